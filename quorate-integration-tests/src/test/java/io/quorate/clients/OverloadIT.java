package io.quorate.clients;

import static io.quorate.clients.LargeStatementGenerator.joinTerms;
import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static io.quorate.testing.SqlAssertions.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.local.LocalProcess;
import io.quorate.cluster.security.Credentials;
import io.quorate.mysql.Packet;
import io.quorate.mysql.SocketClient;
import io.quorate.mysql.TestPackets;
import io.quorate.schema.ServerProperties;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Large requests, large results and overload, none of which may end a process or cause a promotion. */
class OverloadIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private long initialEpoch;

    @BeforeEach
    void createTable() throws SQLException {
        ClientTarget.resetDatabase(CLUSTER);
        CLUSTER.executeSql("g1", "CREATE TABLE shop.items (id INT PRIMARY KEY)");
        initialEpoch = readEpoch();
    }

    @AfterEach
    void checkClusterIsUnaffected() {
        assertThat(CLUSTER.getCluster().listProcesses()).allMatch(LocalProcess::isRunning);
        assertThat(readEpoch()).isEqualTo(initialEpoch);
    }

    private static long readEpoch() {
        return CLUSTER.runJsonCommand("status").requiredAt("/groups/0/epoch").asLong();
    }

    @ParameterizedTest
    @EnumSource
    void transfersLargePacketAndRefusesOversizedOne(ClientTarget target) throws SQLException {
        try (Connection connection = target.connectAsAdmin(CLUSTER, "sslMode=disable&maxAllowedPacket=1000000000")) {
            assertThat(queryLong(connection, "SELECT 1" + " ".repeat(17 << 20) + "+ 1"))
                    .isEqualTo(2);
            assertThat(queryString(connection, "SELECT REPEAT('x', 9000000), REPEAT('y', 9000000)")
                            .length())
                    .isEqualTo(9_000_000);
            assertThatThrownBy(() -> executeSql(connection, "SELECT 1" + " ".repeat(ServerProperties.MAX_PACKET_BYTES)))
                    .hasMessageContaining("limit=");
        }
    }

    /** Each statement computes, holds or encodes many times the node's heap. */
    @ParameterizedTest
    @EnumSource
    void refusesStatementsWhoseValuesExceedMemoryLimit(ClientTarget target) throws SQLException {
        try (Connection connection = target.connectAsAdmin(CLUSTER, "")) {
            executeSql(
                    connection,
                    "INSERT INTO items VALUES (1)",
                    "CREATE TABLE wide (id INT PRIMARY KEY, " + joinTerms(70, ",", "c# LONGBLOB") + ")");
            String values = joinTerms(70, ",", "REPEAT('a', 16000000)");
            for (String statement : List.of(
                    "SELECT LENGTH(CONCAT(" + values + "))",
                    "SELECT LENGTH(CONCAT_WS('', " + values + "))",
                    "SELECT " + values,
                    "SELECT 'b' IN (" + joinTerms(200, ",", "REPEAT('a', 4000000)") + ")",
                    "SELECT REPEAT('\uFDFA', 1500000) = 'a'",
                    "SELECT " + "IF(REPEAT(id, 8000000) = ".repeat(50) + "'a'" + ", 'a', 'b')".repeat(50)
                            + " FROM items",
                    "SELECT " + joinTerms(25_000, ",", "wide.*") + " FROM wide",
                    "SET " + joinTerms(70, ",", "@v# = REPEAT('a', 16000000)"),
                    "INSERT INTO wide VALUES (1, " + values + ")",
                    "INSERT INTO wide VALUES (1, REPEAT('a', 8000000)" + ", c0".repeat(69) + ")")) {
                assertSqlError(1041, () -> executeSql(connection, statement)).hasMessageContaining("limit=");
            }
            assertSqlError(
                    1038,
                    () -> executeSql(
                            connection,
                            "SELECT " + joinTerms(200, ",", "LENGTH(MAX(REPEAT(id, 4000000 + #)))") + " FROM items"));
            assertThat(queryLong(connection, "SELECT LENGTH(REPEAT('a', 16000000))"))
                    .isEqualTo(16_000_000);
        }
    }

    @ParameterizedTest
    @EnumSource
    void answersAllClientsWithLongValueLists(ClientTarget target) throws Exception {
        CLUSTER.executeSql("g1", "INSERT INTO shop.items VALUES (100001), (100002), (7)");

        runConcurrently(
                target,
                300,
                (connection, index) -> assertThat(queryLong(
                                connection,
                                "SELECT COUNT(*) FROM items WHERE id IN ("
                                        + joinTerms(20_000 + index % 3, ",", "10000#") + ")"))
                        .isEqualTo(2));
    }

    @ParameterizedTest
    @EnumSource
    void answersAllClientsThatWriteAndReadLargeRows(ClientTarget target) throws Exception {
        CLUSTER.executeSql("g1", "CREATE TABLE shop.files (id INT PRIMARY KEY, content LONGTEXT)");
        String content = "x".repeat(3_000_000);

        runConcurrently(
                target,
                20,
                (connection, index) ->
                        executeSql(connection, "INSERT INTO files VALUES (" + index + ", '" + content + "')"));
        runConcurrently(
                target,
                100,
                (connection, index) -> assertThat(
                                queryString(connection, "SELECT content FROM files WHERE id = " + index % 20)
                                        .length())
                        .isEqualTo(content.length()));
    }

    /** Without a check of their work, these statements would keep an event loop, or the whole JVM, for minutes. */
    @ParameterizedTest
    @MethodSource("listExpensiveExpressions")
    void interruptsExpensiveExpression(String expression) throws SQLException {
        try (Connection connection = CLUSTER.connectToPrimary("g1")) {
            connection.setNetworkTimeout(Runnable::run, 30_000);
            executeSql(connection, "INSERT INTO shop.items VALUES (5)", "SET max_execution_time = 100");

            assertSqlError(3024, () -> executeSql(connection, "SELECT " + expression + " FROM shop.items"));
        }
    }

    static List<String> listExpensiveExpressions() {
        String operands = "REPEAT('a', 4000000), CONCAT(REPEAT('a', 2000000), 'b')";
        return List.of(
                "(".repeat(50) + "id" + " IN (id + 1, id + 2))".repeat(50),
                "REPLACE(" + operands + ", '')",
                "SUBSTRING_INDEX(" + operands + ", 1)",
                "FIND_IN_SET(REPEAT('a', 100000), REPEAT(',', 4000000))");
    }

    @FunctionalInterface
    private interface ClientTask {
        void run(Connection connection, int index) throws SQLException;
    }

    /** Runs {@code task} on {@code clientCount} connections, starting when all are open. */
    private static void runConcurrently(ClientTarget target, int clientCount, ClientTask task) throws Exception {
        List<Connection> connections = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(clientCount)) {
            while (connections.size() < clientCount) {
                connections.add(target.connectAsAdmin(CLUSTER, "sslMode=disable"));
            }
            List<Callable<Boolean>> clients = IntStream.range(0, clientCount)
                    .<Callable<Boolean>>mapToObj(index -> () -> {
                        task.run(connections.get(index), index);
                        return true;
                    })
                    .toList();
            for (Future<Boolean> result : executor.invokeAll(clients)) {
                result.get();
            }
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    /** The result is larger than the heaps of the node and the router. */
    @ParameterizedTest
    @EnumSource
    void streamsLargeResultToClientThatPausesReading(ClientTarget target) throws SQLException {
        int rowCount = 6_000;
        try (Connection slow = target.connectAsAdmin(CLUSTER, "sslMode=disable");
                Statement statement = slow.createStatement();
                Connection other = target.connectAsAdmin(CLUSTER, "")) {
            executeSql(
                    other,
                    IntStream.range(0, rowCount)
                            .mapToObj(id -> "(" + id + ")")
                            .collect(Collectors.joining(",", "INSERT INTO items VALUES ", "")));
            statement.setFetchSize(1);
            ResultSet rows = statement.executeQuery("SELECT id, REPEAT('x', 100000) FROM items");
            executeSql(other, "DELETE FROM items", "ALTER TABLE items MODIFY id BIGINT NOT NULL");
            for (int id = 0; id < rowCount; id++) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(id);
            }
            assertThat(rows.next()).isFalse();
        }
    }

    @ParameterizedTest
    @EnumSource
    void releasesLocksOfIdleTransactionAfterWaitTimeout(ClientTarget target) throws SQLException {
        try (Connection idle = target.connectAsAdmin(CLUSTER, "");
                Connection other = target.connectAsAdmin(CLUSTER, "")) {
            executeSql(idle, "BEGIN", "INSERT INTO items VALUES (1)", "SET wait_timeout = 1");
            executeSql(other, "INSERT INTO items VALUES (1)");
            assertThatThrownBy(() -> executeSql(idle, "COMMIT")).isInstanceOf(SQLException.class);
        }
    }

    /** The stalled statement holds most of a statement's limit, and would keep it until the write timeout of 60 s. */
    @Test
    void disconnectsClientThatStopsReadingWhileOthersWaitForItsMemory() throws Exception {
        String password = CLUSTER.getCluster().getCredentials().adminPassword();
        int port = ClientTarget.ROUTER.getAddress(CLUSTER).port();
        try (SocketClient stalled = new SocketClient(port, Credentials.ADMIN_USER, password, ClientTarget.DATABASE);
                Connection other = ClientTarget.ROUTER.connectAsAdmin(CLUSTER, "")) {
            executeSql(
                    other,
                    "INSERT INTO items VALUES (1), (2), (3), (4), (5), (6), (7), (8)",
                    "SET max_execution_time = 45000");
            stalled.sendBytes(
                    TestPackets.encodePacket(TestPackets.createQuery("SELECT REPEAT('x', 12000000) FROM items")
                            .payload()));
            String countStalled =
                    "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO LIKE 'SELECT REPEAT%'";
            Polling.waitUntil("the query runs", () -> queryLong(other, countStalled) == 1);

            Polling.waitUntil("the client is disconnected", () -> {
                assertThat(queryLong(other, "SELECT LENGTH(REPEAT('y', 12000000))"))
                        .isEqualTo(12_000_000);
                return queryLong(other, countStalled) == 0;
            });
        }
    }

    /** The buffered rows of all stalled scans would together exceed the memory that statements share. */
    @ParameterizedTest
    @EnumSource
    void servesRangesAndProcessListWhileManyScansOfSmallRowsAreStalled(ClientTarget target) throws Exception {
        int clientCount = 90;
        int port = target.getAddress(CLUSTER).port();
        String password = CLUSTER.getCluster().getCredentials().adminPassword();
        Packet query = TestPackets.createQuery("SELECT REPEAT('x', 4000) FROM items");
        List<SocketClient> stalledClients = new ArrayList<>();
        try (Connection other = target.connectAsAdmin(CLUSTER, "")) {
            executeSql(
                    other, "INSERT INTO items VALUES " + joinTerms(5000, ",", "(#)"), "SET max_execution_time = 20000");
            while (stalledClients.size() < clientCount) {
                stalledClients.add(new SocketClient(port, Credentials.ADMIN_USER, password, ClientTarget.DATABASE));
                stalledClients.getLast().sendBytes(TestPackets.encodePacket(query.payload()));
                for (int rowCount : List.of(50, 100)) {
                    assertThat(queryLong(other, "SELECT id, REPEAT('y', 4000) FROM items LIMIT " + rowCount))
                            .isZero();
                }
            }
            assertThat(queryLong(
                            other,
                            "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO LIKE 'SELECT REPEAT%'"))
                    .isEqualTo(clientCount);
        } finally {
            for (SocketClient client : stalledClients) {
                client.close();
            }
        }
    }

    /** One unread row of each client would together exceed the node's heap. */
    @ParameterizedTest
    @EnumSource
    void servesOtherClientsWhileManyStopReading(ClientTarget target) throws Exception {
        int port = target.getAddress(CLUSTER).port();
        String password = CLUSTER.getCluster().getCredentials().adminPassword();
        Packet query = TestPackets.createQuery("SELECT REPEAT('x', 4000000) FROM items");
        List<SocketClient> stalledClients = new ArrayList<>();
        try (Connection other = target.connectAsAdmin(CLUSTER, "")) {
            executeSql(other, "INSERT INTO items VALUES (1), (2), (3), (4), (5), (6), (7), (8)");
            for (int count = 0; count < 100; count++) {
                stalledClients.add(new SocketClient(port, Credentials.ADMIN_USER, password, ClientTarget.DATABASE));
                stalledClients.getLast().sendBytes(TestPackets.encodePacket(query.payload()));
                executeSql(other, "INSERT INTO items VALUES (" + (100 + count) + ")");
            }
            assertThat(queryLong(other, "SELECT COUNT(*) FROM items")).isEqualTo(108);
        } finally {
            for (SocketClient client : stalledClients) {
                client.close();
            }
        }
    }
}
