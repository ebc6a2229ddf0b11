package io.quorate.clients;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies a database from MySQL to Quorate and back, with MySQL's own mysqldump and mysql. */
class MysqldumpIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer MYSQL = new MysqlServer();

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private static final int ROW_COUNT = 20_000;

    @TempDir
    private Path directory;

    @BeforeAll
    static void createSourceDatabase() throws SQLException {
        try (Connection connection = MYSQL.openConnection()) {
            executeSql(
                    connection,
                    "CREATE DATABASE shop",
                    "USE shop",
                    "SET cte_max_recursion_depth = " + ROW_COUNT,
                    """
                    CREATE TABLE items (id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY, name VARCHAR(40) NOT NULL UNIQUE,
                    price DECIMAL(10,2) DEFAULT 1.50, weight DOUBLE, size ENUM('small','large'), content BLOB, attributes JSON,
                    created_at DATETIME(3), updated_at TIMESTAMP DEFAULT CURRENT_TIMESTAMP ON UPDATE CURRENT_TIMESTAMP,
                    KEY by_size (size, created_at)) COMMENT 'it''s; a comment'""",
                    """
                    INSERT INTO items (name, price, weight, size, content, attributes, created_at)
                    WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < %d)
                    SELECT CONCAT('😀 ''\\\\;\\n', n), n / 7, n / 7e0, ELT(n MOD 3, 'small', 'large'), UNHEX(SHA2(n, 256)),
                    JSON_OBJECT('é', JSON_ARRAY(n, NULL)), '2024-02-28' + INTERVAL n * 7.001 SECOND FROM numbers
                    """.formatted(ROW_COUNT),
                    "CREATE TABLE `order lines` (city CHAR(10), day DATE, duration TIME, PRIMARY KEY (city, day)) CHARSET latin1",
                    "INSERT INTO `order lines` VALUES ('Zürich', '1999-12-31', '-838:59:59'), ('', '2000-01-01', NULL)",
                    "CREATE TABLE history (item_id BIGINT, note TEXT, KEY (item_id))",
                    "INSERT INTO history VALUES (2, 'b'), (1, NULL), (2, 'b'), (1, NULL)",
                    "CREATE TABLE codes (code INT NOT NULL, UNIQUE KEY by_code (code))",
                    "INSERT INTO codes VALUES (2), (1)",
                    "CREATE TABLE aliases (id INT PRIMARY KEY, code INT, next INT, FOREIGN KEY (code) REFERENCES codes (code) ON DELETE CASCADE, FOREIGN KEY (next) REFERENCES aliases (id))",
                    "INSERT INTO aliases VALUES (2, 1, NULL), (1, 2, 2)",
                    "CREATE TABLE no_rows (id INT PRIMARY KEY)");
        }
    }

    @ParameterizedTest
    @CsvSource({"DIRECT, --single-transaction", "ROUTER, --single-transaction", "ROUTER, --lock-tables"})
    void preservesDefinitionsAndRows(ClientTarget target, String consistencyOption) throws Exception {
        ClientTarget.resetDatabase(CLUSTER);
        Path quorateOptions = target.writeOptionFile(CLUSTER, directory);
        Path mysqlOptions =
                Files.writeString(directory.resolve("mysql.cnf"), """
                [client]
                host=127.0.0.1
                port=%d
                user=root
                password=%s
                """.formatted(MYSQL.getPort(), MYSQL.getPassword()));
        try (Connection connection = MYSQL.openConnection()) {
            executeSql(
                    connection,
                    "RESET BINARY LOGS AND GTIDS",
                    "DROP DATABASE IF EXISTS restored",
                    "CREATE DATABASE restored");

            loadDump(dumpDatabase(mysqlOptions, "shop", consistencyOption), quorateOptions, "shop");
            loadDump(dumpDatabase(quorateOptions, "shop", consistencyOption), mysqlOptions, "restored");

            assertThat(queryLong(connection, "SELECT COUNT(*) FROM restored.items"))
                    .isEqualTo(ROW_COUNT);
        }
        assertThat(dumpDatabase(mysqlOptions, "restored", "--compact"))
                .hasSameBinaryContentAs(dumpDatabase(mysqlOptions, "shop", "--compact"));
    }

    /** With GTIDs, mysqldump takes the global read lock. Only accounts that may read the binary log see them. */
    @Test
    void dumpsAReplicaAsReaderAndAsAdmin() throws Exception {
        ClientTarget.resetDatabase(CLUSTER);
        String password = CLUSTER.runJsonCommand("user", "add", "reporting")
                .get("password")
                .asString();
        String options = "--defaults-file=" + ClientTarget.ROUTER.writeOptionFile(CLUSTER, directory);
        String port = "--port="
                + CLUSTER.getConfig()
                        .getNode(CLUSTER.listReplicas("g1").getFirst())
                        .sqlAddress()
                        .port();
        ClientProgram program = ClientProgram.findMysqlProgram("mysqldump");
        String[] asReader = {options, port, "--user=reporting", "--password=" + password, "--single-transaction", "shop"
        };
        Polling.waitUntil(
                "the replica has the account",
                () -> program.runProgram(null, asReader).exitCode() == 0);

        int readPort = CLUSTER.getConfig().getRouter(null).readAddress().port();
        for (String portOption : new String[] {port, "--port=" + readPort}) {
            assertThat(program.runSuccessfully(null, options, portOption, "--single-transaction", "shop"))
                    .contains("GTID_PURGED", "Dump completed");
        }
        program.runSuccessfully(null, options, port, "--single-transaction", "--set-gtid-purged=OFF", "shop");
    }

    private Path dumpDatabase(Path optionFile, String database, String option) throws IOException {
        Path dump = Files.createTempFile(directory, database, ".sql");
        String diagnostics = ClientProgram.findMysqlProgram("mysqldump")
                .runSuccessfully(null, "--defaults-file=" + optionFile, option, "--result-file=" + dump, database);
        assertThat(diagnostics).doesNotContainIgnoringCase("error");
        return dump;
    }

    private static void loadDump(Path dump, Path optionFile, String database) {
        ClientProgram.findMysqlProgram("mysql").runSuccessfully(dump, "--defaults-file=" + optionFile, database);
    }
}
