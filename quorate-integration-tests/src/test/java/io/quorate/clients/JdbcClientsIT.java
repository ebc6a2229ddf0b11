package io.quorate.clients;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.quorate.cluster.security.Credentials;
import io.quorate.testing.ClusterFixture;
import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Connector/J and MariaDB Connector/J behind HikariCP, with default settings and with server-side statements. */
class JdbcClientsIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private static final int ROW_COUNT = 700;

    static Stream<Arguments> listConfigurations() {
        return Arrays.stream(ClientTarget.values())
                .flatMap(target -> Stream.of(
                        Arguments.of(target, "mysql", ""),
                        Arguments.of(
                                target,
                                "mysql",
                                "useServerPrepStmts=true&useCursorFetch=true&rewriteBatchedStatements=true&sslMode=DISABLED"),
                        Arguments.of(target, "mariadb", ""),
                        Arguments.of(target, "mariadb", "useServerPrepStmts=true&sslMode=disable")));
    }

    private static HikariDataSource openPool(ClientTarget target, String driver, String options) {
        HikariConfig config = new HikariConfig();
        config.setJdbcUrl(
                "jdbc:%s://%s/%s?%s".formatted(driver, target.getAddress(CLUSTER), ClientTarget.DATABASE, options));
        config.setUsername(Credentials.ADMIN_USER);
        config.setPassword(CLUSTER.getCluster().getCredentials().adminPassword());
        config.setMaximumPoolSize(1);
        return new HikariDataSource(config);
    }

    @ParameterizedTest
    @MethodSource("listConfigurations")
    void runsApplicationScenario(ClientTarget target, String driver, String options) throws SQLException {
        ClientTarget.resetDatabase(CLUSTER);
        try (HikariDataSource pool = openPool(target, driver, options);
                Connection connection = pool.getConnection()) {
            checkValueRoundTrip(connection);
            checkBatchesAndFetching(connection);
            checkTransactions(connection);
            checkMetadata(connection.getMetaData());
            checkPreparedStatementAcrossMigration(connection);
            checkQueryTimeout(connection);
        }
    }

    private static void checkValueRoundTrip(Connection connection) throws SQLException {
        executeSql(connection, """
                CREATE TABLE typed (id INT AUTO_INCREMENT PRIMARY KEY, a BOOLEAN, b MEDIUMINT, c BIGINT UNSIGNED,
                d DECIMAL(10,3), e DOUBLE, f VARCHAR(20), g DATE, h TIME(3), i DATETIME(6), j TIMESTAMP NULL,
                k ENUM('x','y'), l JSON, content MEDIUMBLOB)""");
        List<Object> values = List.of(
                true,
                -8_000_000,
                new BigDecimal("18446744073709551615"),
                new BigDecimal("-12.500"),
                1.0e-7,
                "it's \\ 😀",
                LocalDate.of(2024, 2, 29),
                LocalTime.parse("23:59:58.125"),
                LocalDateTime.parse("1999-12-31T01:02:03.000004"),
                LocalDateTime.parse("2024-01-01T00:00:00"),
                "y",
                "{\"a\": [1, 2]}");
        byte[] content = new byte[300_000];
        new Random(1).nextBytes(content);
        try (PreparedStatement insert = connection.prepareStatement(
                "INSERT INTO typed VALUES (NULL" + ", ?".repeat(values.size() + 1) + ")",
                Statement.RETURN_GENERATED_KEYS)) {
            for (int index = 0; index < values.size(); index++) {
                insert.setObject(index + 1, values.get(index));
            }
            insert.setBinaryStream(values.size() + 1, new ByteArrayInputStream(content));
            assertThat(insert.executeUpdate()).isEqualTo(1);
            assertThat(readFirstRow(insert.getGeneratedKeys()).getInt(1)).isEqualTo(1);
        }
        try (PreparedStatement select = connection.prepareStatement("SELECT * FROM typed")) {
            ResultSet row = readFirstRow(select.executeQuery());
            for (int index = 0; index < values.size(); index++) {
                assertThat((Object) row.getObject(index + 2, values.get(index).getClass()))
                        .isEqualTo(values.get(index));
            }
            assertThat(row.getBytes("content")).isEqualTo(content);
        }
    }

    private static void checkBatchesAndFetching(Connection connection) throws SQLException {
        executeSql(
                connection,
                "CREATE TABLE items (id INT PRIMARY KEY, stock INT NOT NULL, note TEXT, KEY by_stock (stock))");
        executeBatch(connection, "INSERT INTO items VALUES (?, 0, '" + "x".repeat(200) + "')", ROW_COUNT);
        assertThat(executeBatch(connection, "UPDATE items SET stock = stock + 1 WHERE id = ?", 20))
                .containsOnly(1);
        try (PreparedStatement select = connection.prepareStatement("SELECT * FROM items ORDER BY id LIMIT ?")) {
            select.setFetchSize(300);
            select.setInt(1, ROW_COUNT - 1);
            ResultSet rows = select.executeQuery();
            for (int id = 0; id < ROW_COUNT - 1; id++) {
                assertThat(rows.next()).isTrue();
                assertThat(List.of(rows.getInt("id"), rows.getInt("stock"))).containsExactly(id, id < 20 ? 1 : 0);
            }
            assertThat(rows.next()).isFalse();
        }
    }

    private static void checkTransactions(Connection connection) throws SQLException {
        connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
        connection.setAutoCommit(false);
        executeSql(connection, "DELETE FROM items WHERE id >= 10");
        Savepoint savepoint = connection.setSavepoint();
        executeSql(connection, "DELETE FROM items");
        connection.rollback(savepoint);
        connection.commit();
        connection.setAutoCommit(true);
        assertThat(queryLong(connection, "SELECT COUNT(*) FROM items")).isEqualTo(10);
    }

    private static void checkMetadata(DatabaseMetaData metadata) throws SQLException {
        String database = ClientTarget.DATABASE;
        assertThat(metadata.getConnection().getCatalog()).isEqualTo(database);
        assertThat(readColumn(metadata.getCatalogs(), "TABLE_CAT")).contains(database);
        assertThat(readColumn(metadata.getTables(database, null, "%", null), "TABLE_NAME"))
                .containsExactly("items", "typed");
        assertThat(readColumn(metadata.getColumns(database, null, "items", "%"), "TYPE_NAME"))
                .containsExactly("INT", "INT", "TEXT");
        assertThat(readColumn(metadata.getPrimaryKeys(database, null, "items"), "COLUMN_NAME"))
                .containsExactly("id");
        assertThat(readColumn(metadata.getIndexInfo(database, null, "items", false, false), "INDEX_NAME"))
                .containsExactly("PRIMARY", "by_stock");
        assertThat(readColumn(metadata.getImportedKeys(database, null, "items"), "FK_NAME"))
                .isEmpty();
    }

    private static void checkPreparedStatementAcrossMigration(Connection connection) throws SQLException {
        try (PreparedStatement select = connection.prepareStatement("SELECT id, stock FROM items WHERE id = 3")) {
            assertThat(readFirstRow(select.executeQuery()).getObject("stock")).isEqualTo(1);
            executeSql(connection, "ALTER TABLE items MODIFY stock BIGINT NOT NULL, ADD COLUMN priority INT DEFAULT 7");
            assertThat(readFirstRow(select.executeQuery()).getObject("stock")).isEqualTo(1L);
        }
    }

    /** Connector/J cancels with KILL QUERY from a second connection. */
    private static void checkQueryTimeout(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(1);
            assertThatThrownBy(() -> statement.executeQuery("SELECT id FROM items WHERE SLEEP(60) = 0"))
                    .isInstanceOf(SQLException.class)
                    .hasMessageFindingMatch("timeout|interrupted");
        }
    }

    private static int[] executeBatch(Connection connection, String sql, int count) throws SQLException {

        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int id = 0; id < count; id++) {
                statement.setInt(1, id);
                statement.addBatch();
            }
            return statement.executeBatch();
        }
    }

    private static ResultSet readFirstRow(ResultSet rows) throws SQLException {
        assertThat(rows.next()).isTrue();
        return rows;
    }

    private static List<String> readColumn(ResultSet rows, String label) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(label));
        }
        return values;
    }
}
