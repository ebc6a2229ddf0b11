package io.quorate.binlog;

import static io.quorate.testing.SqlAssertions.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.clients.ClientProgram;
import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.security.ClientOptionFile;
import io.quorate.testing.BinlogPosition;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlReplica;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.Polling;
import io.quorate.testing.TableComparison;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A real MySQL server replicates from a group. */
class MysqlReplicaIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer MYSQL = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(1).withNodesPerGroup(3).withRouters(1);

    private final MysqlReplica replica = new MysqlReplica(MYSQL, CLUSTER);

    @BeforeEach
    void resetServers() throws SQLException {
        CLUSTER.executeSql("g1", "DROP DATABASE IF EXISTS shop");
        resetReplica();
    }

    private static void resetReplica() throws SQLException {
        try (Connection connection = MYSQL.openConnection()) {
            executeSql(connection, "STOP REPLICA", "DROP DATABASE IF EXISTS shop", "RESET BINARY LOGS AND GTIDS");
        }
    }

    private static BinlogPosition readPosition() throws SQLException {
        try (Connection connection = CLUSTER.connectToPrimary("g1")) {
            return BinlogPosition.read(connection);
        }
    }

    private static RouterConfig getRouter() {
        return CLUSTER.getConfig().getRouter(null);
    }

    @Test
    void followsByGtidsFromADumpThatWasTakenUnderWrites(@TempDir Path directory) throws Exception {
        ShopWorkload.createTables(CLUSTER);
        try (ShopWorkload workload = new ShopWorkload(CLUSTER)) {
            workload.waitForCommits();
            Path dump = directory.resolve("shop.sql");
            ClientProgram.findMysqlProgram("mysqldump")
                    .runSuccessfully(
                            null,
                            "--defaults-file=" + ClientOptionFile.getPath(CLUSTER.getConfig()),
                            "--single-transaction",
                            "--result-file=" + dump,
                            "--databases",
                            "shop");
            loadScript(dump);
            replica.startAfterGtids(getRouter().writeAddress(), "");
            workload.changeSchemaAndKillPrimaries();
        }
        replica.assertSameTables("shop");
    }

    @Test
    void followsByFileAndPositionAsMysqlbinlogDoes(@TempDir Path directory) throws Exception {
        BinlogPosition start = readPosition();
        replica.startAtPosition(getRouter().writeAddress(), start);
        ShopWorkload.createTables(CLUSTER);
        try (ShopWorkload workload = new ShopWorkload(CLUSTER)) {
            workload.changeSchemaAndKillPrimaries();
        }
        CLUSTER.executeSql(
                "g1",
                "CREATE TABLE shop.files (id INT PRIMARY KEY, content LONGBLOB)",
                "INSERT INTO shop.files VALUES (1, REPEAT('x', 9000000))",
                "UPDATE shop.files SET content = REPEAT('y', 7500000)",
                "INSERT INTO shop.files VALUES (2, '')");
        replica.assertSameTables("shop");
        Polling.waitUntil("the replica has the group's position", () -> {
            BinlogPosition position = readPosition();
            return replica.readStatus("Relay_Source_Log_File").equals(position.fileName())
                    && Long.parseLong(replica.readStatus("Exec_Source_Log_Pos")) == position.offset();
        });

        Path script = directory.resolve("changes.sql");
        ClientProgram.findMysqlProgram("mysqlbinlog")
                .runSuccessfully(
                        null,
                        "--defaults-file=" + ClientOptionFile.getPath(CLUSTER.getConfig()),
                        "--read-from-remote-server",
                        "--verify-binlog-checksum",
                        "--to-last-log",
                        "--start-position=" + start.offset(),
                        "--result-file=" + script,
                        start.fileName());
        resetReplica();
        loadScript(script);
        try (Connection source = CLUSTER.connectToPrimary("g1");
                Connection copy = MYSQL.openConnection()) {
            TableComparison.assertSameTables(copy, source, "shop");
        }
    }

    @Test
    void repeatsMigrationsThatDependOnTheTimeOrNumberRowsAndStopsWhereItCannot() throws Exception {
        replica.startAfterGtids(getRouter().readAddress(), readPosition().gtids());
        CLUSTER.executeSql(
                "g1",
                "CREATE DATABASE shop",
                "USE shop",
                "SET time_zone = '+05:30'",
                "CREATE TABLE t (code CHAR(2) PRIMARY KEY, seen DATETIME, CHECK (code <> ''))",
                "INSERT INTO t VALUES ('b', '2024-01-01'), ('a', NULL), ('c', '2001-02-03 04:05:06')",
                "ALTER TABLE t MODIFY seen TIMESTAMP NULL DEFAULT '2020-01-01'",
                "ALTER TABLE t ADD a DATETIME DEFAULT NOW(), ADD b DATETIME(6) DEFAULT NOW(6)",
                "ALTER TABLE t ADD c TIMESTAMP(3) NOT NULL DEFAULT NOW(3)",
                "ALTER TABLE t DROP PRIMARY KEY, ADD id INT AUTO_INCREMENT PRIMARY KEY FIRST, AUTO_INCREMENT = 7, RENAME TO u",
                "ALTER TABLE u DROP COLUMN id",
                "ALTER TABLE u FORCE",
                "INSERT INTO u (code) VALUES ('a'), ('a')",
                "DELETE FROM u WHERE code = 'a' LIMIT 2");
        replica.assertSameTables("shop");

        CLUSTER.executeSql("g1", "ALTER TABLE shop.u ADD id INT AUTO_INCREMENT PRIMARY KEY");
        Polling.waitUntil(
                "the replica stops",
                () -> replica.readStatus("Replica_IO_Running").equals("No"));
        assertThat(replica.readStatus("Last_IO_Error")).contains("1236", "adds an AUTO_INCREMENT column to shop.u");
    }

    @Test
    void followsChangesWithoutACopyAndOneThatOvertakesARewrite() throws Exception {
        replica.startAfterGtids(getRouter().readAddress(), readPosition().gtids());
        CLUSTER.executeSql(
                "g1",
                "CREATE DATABASE shop",
                "USE shop",
                "CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(8,2))",
                "INSERT INTO t VALUES (1, 1.5), (2, 2.5), (3, 3.5)",
                "ALTER TABLE t ADD stock BIGINT DEFAULT 300",
                "ALTER TABLE t MODIFY stock SMALLINT NOT NULL, ADD CHECK (id > 0)",
                "ALTER TABLE t MODIFY price DECIMAL(9,3)",
                "UPDATE t SET price = 0.125 WHERE id = 2");
        String rewrite = "ALTER TABLE t MODIFY price DECIMAL(12,4), ADD priority INT DEFAULT 3, ALGORITHM=COPY";
        CLUSTER.runCommand(
                        "migration", "start", rewrite, "--database=shop", "--id=slow", "--postpone-cut-over", "--wait")
                .assertExitCode(0);

        CLUSTER.executeSql(
                "g1",
                "ALTER TABLE shop.t ADD seen DATETIME(6) DEFAULT NOW(6)",
                "UPDATE shop.t SET seen = NULL WHERE id = 1");
        CLUSTER.runCommand("migration", "complete", "slow", "--wait").assertExitCode(0);
        CLUSTER.executeSql("g1", "UPDATE shop.t SET priority = id WHERE id < 3");

        replica.assertSameTables("shop");
    }

    private static void loadScript(Path script) {
        ClientProgram.findMysqlProgram("mysql")
                .runSuccessfully(
                        script,
                        "--no-defaults",
                        "--max-allowed-packet=1G",
                        "-h127.0.0.1",
                        "-P" + MYSQL.getPort(),
                        "-uroot",
                        "-p" + MYSQL.getPassword());
    }
}
