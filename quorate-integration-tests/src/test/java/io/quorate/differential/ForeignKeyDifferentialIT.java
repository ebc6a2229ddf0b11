package io.quorate.differential;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.mysql.cj.jdbc.JdbcConnection;
import io.quorate.testing.BinlogPosition;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.MysqlReplica;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.TableComparison;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs random constraints, cascades and schema changes on a group and on a real MySQL server, while a second server replicates from the group. */
class ForeignKeyDifferentialIT {
    private static final int ROUND_COUNT = 4;
    private static final int WRITES_PER_ROUND = 40;

    private static final String ROWS_QUERY = ForeignKeyGenerator.TABLES.stream()
            .map(table -> "SELECT '%s' AS name, id, u, a, b, c FROM %1$s".formatted(table))
            .collect(joining(" UNION ALL ", "", " ORDER BY name, id"));

    @RegisterExtension
    @Order(1)
    static final MysqlServer MYSQL = new MysqlServer();

    @RegisterExtension
    @Order(2)
    static final MysqlServer REPLICA = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(1).withNodesPerGroup(3).withRouters(1);

    private final ComparisonReport report = new ComparisonReport();
    private final MysqlReplica replica = new MysqlReplica(REPLICA, CLUSTER);
    private Connection quorate;
    private Connection mysql;

    @BeforeEach
    void startReplication() throws SQLException {
        quorate = CLUSTER.connectToPrimary("g1");
        mysql = MYSQL.openConnection();
        replica.startAfterGtids(
                CLUSTER.getConfig().getRouter(null).writeAddress(),
                BinlogPosition.read(quorate).gtids());
    }

    @AfterEach
    void stopReplication() throws SQLException {
        try (Connection connection = REPLICA.openConnection()) {
            executeSql(connection, "STOP REPLICA");
        }
        quorate.close();
        mysql.close();
    }

    @Test
    void answersGeneratedStatementsAsMysql() throws SQLException {
        for (long seed : Seeds.listSeeds().toArray()) {
            ServerPair servers = openDatabase("keys" + seed);
            compareStatements(servers, Seeds.createRandom(seed), "seed " + seed);
            assertReplicaEqualsGroup("keys" + seed);
        }
        report.assertAgreement();
    }

    private void compareStatements(ServerPair servers, Random random, String context) {
        ForeignKeyGenerator generator = new ForeignKeyGenerator(random);
        generator.generateSetup().forEach(sql -> servers.compareStatement(sql, false, context));
        for (int round = 0; round < ROUND_COUNT; round++) {
            String definitions = compareDefinitions(servers, context);
            for (int count = 0; count <= WRITES_PER_ROUND && servers.getDifferenceCount() == 0; count++) {
                String sql = count < WRITES_PER_ROUND ? generator.generateWrite() : generator.generateAlteration();
                String description = context + ": " + sql + "\n" + definitions + readRows();
                servers.compareStatement(sql, count < WRITES_PER_ROUND && random.nextBoolean(), description);
                servers.compareRows(ROWS_QUERY, false, description);
            }
        }
        compareDefinitions(servers, context);
    }

    private Object readRows() {
        return ((Outcome.Rows) Outcome.executeStatement(quorate, ROWS_QUERY)).rows();
    }

    private static String compareDefinitions(ServerPair servers, String context) {
        return ForeignKeyGenerator.TABLES.stream()
                .map(table -> servers.compareRows("SHOW CREATE TABLE " + table, false, context))
                .map(outcome -> ((Outcome.Rows) outcome).rows().toString())
                .collect(joining("\n", "", "\n"));
    }

    @Test
    void altersRelatedTablesAsMysql() throws IOException, SQLException {
        ServerPair servers = openDatabase("alterations");
        for (String sql : Files.readAllLines(Path.of("src/test/resources/differential/foreign-key-alterations.sql"))) {
            if (sql.startsWith("SHOW") || sql.startsWith("SELECT")) {
                servers.compareRows(sql, false, "");
            } else {
                servers.compareStatement(sql, false, "");
            }
        }
        report.assertAgreement();
        assertReplicaEqualsGroup("alterations");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void describesKeysToConnectorJAsMysql(boolean usesInformationSchema) throws SQLException {
        String database = "metadata_" + usesInformationSchema;
        List<List<String>> results = new ArrayList<>();
        for (Connection connection : List.of(mysql, quorate)) {
            executeSql(
                    connection,
                    "CREATE DATABASE " + database,
                    "USE " + database,
                    "CREATE TABLE p (a INT, b INT, PRIMARY KEY (a, b))",
                    "CREATE TABLE c (x INT, y INT, FOREIGN KEY (y, x) REFERENCES p (a, b) ON DELETE CASCADE ON UPDATE SET NULL)");
            connection
                    .unwrap(JdbcConnection.class)
                    .getPropertySet()
                    .getBooleanProperty("useInformationSchema")
                    .setValue(usesInformationSchema);
            DatabaseMetaData metadata = connection.getMetaData();
            results.add(List.of(
                    formatRows(metadata.getImportedKeys(database, null, "c")),
                    formatRows(metadata.getExportedKeys(database, null, "p")),
                    formatRows(metadata.getCrossReference(database, null, "p", database, null, "c"))));
        }
        assertThat(results.getLast()).isEqualTo(results.getFirst()).allMatch(rows -> rows.contains("c_ibfk_1"));
    }

    private static String formatRows(ResultSet rows) throws SQLException {
        try (rows) {
            StringJoiner values = new StringJoiner("|");
            while (rows.next()) {
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    values.add(rows.getString(column));
                }
            }
            return values.toString();
        }
    }

    @Test
    void replicatesTheWideningOfAKeyAndItsRevert() throws SQLException {
        executeSql(
                quorate,
                "CREATE DATABASE widened",
                "USE widened",
                "CREATE TABLE p (id INT AUTO_INCREMENT PRIMARY KEY)",
                "CREATE TABLE c (p INT, FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE)",
                "CREATE TABLE d (p INT PRIMARY KEY, FOREIGN KEY (p) REFERENCES p (id))",
                "INSERT INTO p VALUES (1), (2)",
                "INSERT INTO c VALUES (1), (2)",
                "INSERT INTO d VALUES (1)");
        String widenParent = "ALTER TABLE p MODIFY id BIGINT AUTO_INCREMENT";
        assertSqlError(3780, () -> executeSql(quorate, "ALTER TABLE c MODIFY p BIGINT"));
        for (String table : List.of("c", "d")) {
            assertThat(startMigration("p", widenParent).assertExitCode(3).stderr())
                    .contains("3780");
            startMigration(table, "ALTER TABLE " + table + " MODIFY p BIGINT" + (table.equals("d") ? " NOT NULL" : ""))
                    .assertExitCode(0);
            assertEnforced();
        }
        startMigration("p", widenParent).assertExitCode(0);
        assertEnforced();
        executeSql(quorate, "INSERT INTO p VALUES (5000000000)", "INSERT INTO c VALUES (5000000000)");
        assertReplicaEqualsGroup("widened");

        executeSql(quorate, "DELETE FROM p WHERE id > 1");
        for (String id : List.of("p", "d", "c")) {
            CLUSTER.runCommand("migration", "revert", id, "--wait").assertExitCode(0);
            assertEnforced();
        }
        assertReplicaEqualsGroup("widened");
    }

    private static CommandResult startMigration(String id, String statement) {
        return CLUSTER.runCommand("migration", "start", statement, "--database=widened", "--id=" + id, "--wait");
    }

    private void assertEnforced() {
        assertSqlError(1452, () -> executeSql(quorate, "INSERT INTO c VALUES (3)"));
        assertSqlError(1452, () -> executeSql(quorate, "INSERT INTO d VALUES (3)"));
        assertSqlError(1451, () -> executeSql(quorate, "DELETE FROM p WHERE id = 1"));
    }

    /** MySQL's COPY algorithm, which the pair selects, refuses changes of related tables that its default one makes. */
    private ServerPair openDatabase(String name) throws SQLException {
        ServerPair servers = new ServerPair(quorate, mysql, name, report);
        executeSql(mysql, "SET old_alter_table = OFF, range_optimizer_max_mem_size = DEFAULT");
        return servers;
    }

    private void assertReplicaEqualsGroup(String database) throws SQLException {
        replica.assertSameTables(database);
        try (Connection connection = REPLICA.openConnection()) {
            TableComparison.assertSameRows(
                    connection,
                    quorate,
                    "SELECT CONSTRAINT_NAME, TABLE_NAME, REFERENCED_TABLE_NAME, UPDATE_RULE, DELETE_RULE FROM information_schema.REFERENTIAL_CONSTRAINTS WHERE CONSTRAINT_SCHEMA = '"
                            + database + "'");
        }
    }
}
