package io.quorate.binlog;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static io.quorate.testing.SqlAssertions.queryLong;
import static io.quorate.testing.SqlAssertions.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.binlog.EventReader.Event;
import io.quorate.cluster.Address;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.RouterConfig;
import io.quorate.testing.BinlogPosition;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.workload.group.GroupAdmin;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The guarantees of the binary log, seen through its protocol and through {@code mysqlbinlog}. */
class BinaryLogIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(1).withNodesPerGroup(3).withRouters(1).withCoordinators(1);

    private BinlogPosition start;

    @BeforeEach
    void createTable() throws SQLException {
        CLUSTER.executeSql("g1", "DROP DATABASE IF EXISTS shop");
        start = readPosition();
        CLUSTER.executeSql("g1", "CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY, content LONGTEXT)");
    }

    private static BinlogPosition readPosition() throws SQLException {
        try (Connection connection = CLUSTER.connectToPrimary("g1")) {
            return BinlogPosition.read(connection);
        }
    }

    private static Address getPrimaryAddress() {
        return CLUSTER.getConfig().getNode(CLUSTER.waitForPrimary("g1")).sqlAddress();
    }

    private static EventReader connectToPrimary() throws IOException {
        return new EventReader(CLUSTER, getPrimaryAddress());
    }

    private static void assertRefused(EventReader reader, ErrorCode code, String message) {
        assertThatThrownBy(reader::readTransactions)
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.getCode()).isEqualTo(code))
                .hasMessageContaining(message);
    }

    private static void waitUntilApplied() throws SQLException {
        String query = "SELECT GTID_SUBSET('%s', @@gtid_executed)"
                .formatted(readPosition().gtids());
        for (NodeConfig node : CLUSTER.getConfig().listNodes()) {
            try (Connection connection = CLUSTER.connectToNode(node)) {
                Polling.waitUntil(node.id() + " is current", () -> queryLong(connection, query) == 1);
            }
        }
    }

    @Test
    void sendsTheSameEventsFromEveryNodeByGtidsAndByPosition() throws Exception {
        CLUSTER.executeSql(
                "g1",
                "INSERT INTO shop.t VALUES (1, 'dropped value')",
                "INSERT INTO shop.t VALUES (2, REPEAT('x', 9000000))");
        CLUSTER.runCommand("switchover", "g1", "--yes").assertExitCode(0);
        CLUSTER.runCommand("migration", "start", "ALTER TABLE t ADD n INT, DROP content", "--database=shop", "--wait")
                .assertExitCode(0);
        BinlogPosition afterDrop = readPosition();
        CLUSTER.executeSql(
                "g1",
                "UPDATE shop.t SET n = 1",
                "ALTER TABLE shop.t DROP PRIMARY KEY, DROP id",
                "ALTER TABLE shop.t FORCE");
        List<Event> expected =
                connectToPrimary().requestGtids(start.gtids(), true).readTransactions();
        waitUntilApplied();

        RouterConfig router = CLUSTER.getConfig().getRouter(null);
        for (Address address : Stream.concat(
                        CLUSTER.getConfig().listNodes().stream().map(NodeConfig::sqlAddress),
                        Stream.of(router.writeAddress(), router.readAddress()))
                .toList()) {
            assertThat(new EventReader(CLUSTER, address)
                            .requestGtids(start.gtids(), true)
                            .readTransactions()
                            .subList(0, expected.size()))
                    .isEqualTo(expected);
            assertThat(new EventReader(CLUSTER, address)
                            .requestPosition(start.fileName(), start.offset(), true)
                            .readTransactions()
                            .subList(0, expected.size()))
                    .isEqualTo(expected);
        }
        assertThat(expected)
                .filteredOn(event -> event.getType() == EventReader.XID)
                .hasSize(3);
        assertThat(expected)
                .filteredOn(event -> event.containsText("ALTER TABLE"))
                .hasSize(3);
        assertThat(connectToPrimary().requestGtids(afterDrop.gtids(), true).readTransactions())
                .noneMatch(event -> event.containsText("dropped value"));
        assertThat(expected)
                .noneMatch(event -> event.containsText("quorate_coordinator")
                        || event.containsText("row id")
                        || event.containsText("row number"));
    }

    @Test
    void reportsThePositionOfAConsistentSnapshotOnAReplica() throws Exception {
        CLUSTER.executeSql("g1", "INSERT INTO shop.t VALUES (1, 'before')");
        waitUntilApplied();
        try (Connection replica =
                CLUSTER.connectToNode(CLUSTER.listReplicas("g1").getFirst())) {
            executeSql(replica, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
            CLUSTER.executeSql("g1", "INSERT INTO shop.t VALUES (2, 'after')");
            waitUntilApplied();
            BinlogPosition position = BinlogPosition.read(replica);

            assertThat(queryColumn(replica, "SELECT content FROM shop.t")).containsExactly("before");
            assertThat(queryString(replica, "SELECT @@global.gtid_executed")).isEqualTo(position.gtids());
            assertThat(connectToPrimary()
                            .requestPosition(position.fileName(), position.offset(), true)
                            .readTransactions())
                    .filteredOn(event -> event.getType() == EventReader.WRITE_ROWS)
                    .singleElement()
                    .matches(event -> event.containsText("after"));
            executeSql(replica, "COMMIT");
            assertThat(BinlogPosition.read(replica)).isNotEqualTo(position);
        }
    }

    @Test
    void sendsHeartbeatsAndNoUncommittedEntryAndEndsOnAnIsolatedNode() throws Exception {
        String primary = CLUSTER.waitForPrimary("g1");
        List<String> replicas = CLUSTER.listReplicas("g1");
        GroupAdmin admin = CLUSTER.createAdmin("g1");
        try (EventReader reader = connectToPrimary().requestGtids(start.gtids(), false);
                Connection connection = CLUSTER.connectToNode(primary)) {
            Event event = reader.readEvent();
            while (!event.containsText("CREATE TABLE")) {
                event = reader.readEvent();
            }
            Event previous;
            do {
                previous = event;
                event = reader.readEvent();
            } while (event.getType() != EventReader.HEARTBEAT);
            assertThat(event.getEndPosition()).isEqualTo(previous.getEndPosition());

            replicas.forEach(replica -> admin.blockPeers(replica, List.of(primary)));
            admin.blockPeers(primary, replicas);
            assertThatThrownBy(() -> executeSql(connection, "INSERT INTO shop.t VALUES (1, 'uncommitted')"))
                    .isInstanceOf(SQLException.class);
            for (event = reader.readEvent(); event != null; event = reader.readEvent()) {
                assertThat(event.containsText("uncommitted")).isFalse();
            }
        } finally {
            admin.listNodeIds().forEach(node -> admin.blockPeers(node, List.of()));
        }
    }

    /** Only one stream may hold the entry, which exceeds the buffers of a socket. */
    @Test
    void sendsALargeTransactionWhileOtherClientsAreStalledInIt() throws Exception {
        try (Connection connection = CLUSTER.connectToPrimary("g1")) {
            executeSql(connection, "REPLACE INTO shop.t VALUES (1, REPEAT('x', 6000000)), (2, REPEAT('y', 6000000))");
            executeSql(connection, "REPLACE INTO shop.t VALUES (3, 'z')");
        }
        List<EventReader> readers = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            readers.add(connectToPrimary().requestGtids(start.gtids(), true));
        }

        // A client that was disconnected for its stall would lack the transactions.
        for (EventReader reader : readers.reversed()) {
            assertThat(reader.readTransactions())
                    .filteredOn(event -> event.getType() == EventReader.XID)
                    .hasSize(2);
        }
    }

    @Test
    void outrunsAStalledClientAndRefusesPurgedAndInvalidPositions() throws Exception {
        GroupAdmin admin = CLUSTER.createAdmin("g1");
        String primary = CLUSTER.waitForPrimary("g1");
        try (EventReader stalled = connectToPrimary().requestGtids(start.gtids(), false);
                Connection connection = CLUSTER.connectToNode(primary)) {
            // The log exceeds what a node keeps without the binary log.
            for (int id = 0; id < 20; id++) {
                executeSql(
                        connection,
                        "REPLACE INTO shop.t VALUES (%d, REPEAT('x', %d))"
                                .formatted(id, id < 10 ? 1_000_000 : 5_000_000));
            }
            assertThat(connectToPrimary().requestGtids(start.gtids(), true).readTransactions())
                    .filteredOn(event -> event.getType() == EventReader.XID)
                    .hasSize(20);

            admin.limitRetention(primary, 16 << 20);
            Polling.waitUntil(
                    "the log is trimmed",
                    () -> queryLong(connection, "SELECT GTID_SUBSET(@@gtid_purged, '%s')".formatted(start.gtids()))
                            == 0);
            assertRefused(
                    connectToPrimary().requestGtids(start.gtids(), true),
                    ErrorCode.BINLOG_UNREADABLE,
                    "purged required");
            assertRefused(
                    connectToPrimary().requestPosition(start.fileName(), 4, true),
                    ErrorCode.BINLOG_UNREADABLE,
                    "this node lacks");
            assertThat(queryColumn(connection, "SHOW BINARY LOGS"))
                    .doesNotContain(start.fileName())
                    .endsWith(readPosition().fileName());
            assertRefused(stalled, ErrorCode.BINLOG_UNREADABLE, "is trimmed");

            BinlogPosition end = readPosition();
            for (long offset : List.of(5L, end.offset() + 1_000_000)) {
                assertRefused(
                        connectToPrimary().requestPosition(end.fileName(), offset, false),
                        ErrorCode.BINLOG_UNREADABLE,
                        "No event");
            }
            assertRefused(
                    connectToPrimary().requestGtids(end.gtids() + "000", false),
                    ErrorCode.BINLOG_UNREADABLE,
                    "more GTIDs");
        } finally {
            admin.limitRetention(primary, 0);
        }
    }

    @Test
    void servesOnlyAdminsAndTheReplicationRole() throws Exception {
        for (String role : List.of("reader", "writer", "replication")) {
            String password = CLUSTER.runJsonCommand("user", "add", role, "--role=" + role)
                    .get("password")
                    .asString();
            EventReader reader = new EventReader(getPrimaryAddress(), role, password).requestGtids(start.gtids(), true);
            try (Connection connection =
                    DriverManager.getConnection("jdbc:mysql://" + getPrimaryAddress() + "/shop", role, password)) {
                if (role.equals("replication")) {
                    assertThat(reader.readTransactions()).isNotEmpty();
                    executeSql(
                            connection,
                            "FLUSH TABLES WITH READ LOCK",
                            "SHOW BINARY LOGS",
                            "UNLOCK TABLES",
                            "LOCK TABLES t READ",
                            "UNLOCK TABLES");
                    assertSqlError(1142, () -> executeSql(connection, "DELETE FROM t"));
                    assertSqlError(1142, () -> executeSql(connection, "LOCK TABLES t WRITE"));
                } else {
                    assertRefused(reader, ErrorCode.PRIVILEGE_REQUIRED, "replication or admin role");
                    assertSqlError(1227, () -> BinlogPosition.read(connection));
                    assertSqlError(1142, () -> executeSql(connection, "FLUSH TABLES WITH READ LOCK"));
                    assertThat(queryString(connection, "SELECT @@gtid_mode")).isEqualTo("OFF");
                }
            }
        }
    }
}
