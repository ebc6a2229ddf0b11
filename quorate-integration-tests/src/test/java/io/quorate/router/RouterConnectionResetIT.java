package io.quorate.router;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.quorate.base.ErrorCode;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.RouterConfig;
import io.quorate.mysql.Command;
import io.quorate.mysql.Packet;
import io.quorate.mysql.Responses;
import io.quorate.mysql.SocketClient;
import io.quorate.mysql.TestPackets;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.server.ListenerLimits;
import io.quorate.mysql.server.MemoryPool;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resets only the connections between the router and the nodes; the primary stays in its epoch. */
class RouterConnectionResetIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private static final ListenerLimits LIMITS = ListenerLimits.fromHeapSize();

    @AutoClose
    private static ResettingProxy proxy;

    private static Router proxiedRouter;

    private final RouterClient router = new RouterClient(CLUSTER);

    @BeforeAll
    static void startRouterBehindProxy() throws IOException {
        ClusterConfig original = CLUSTER.getConfig();
        proxy = new ResettingProxy(
                original.getGroup(RouterClient.GROUP), CLUSTER.getCluster().getCredentials());
        NodeConfig sparePorts = CLUSTER.getSpareGroup().nodes().getFirst();
        RouterConfig config = new RouterConfig(
                original.getRouter(null).id(),
                null,
                sparePorts.sqlAddress(),
                sparePorts.peerAddress(),
                sparePorts.httpAddress());
        ClusterConfig proxied = new ClusterConfig(
                original.file().resolveSibling("proxied.yaml"),
                original.credentialsDirectory(),
                original.memoryProfile(),
                original.nodeMemory(),
                original.logRetention(),
                original.binlogRetentionHours(),
                original.slowQueryMillis(),
                original.coordinatorGroup(),
                List.of(new GroupConfig(RouterClient.GROUP, proxy.listProxiedNodes())),
                List.of(config),
                List.of());
        ClusterFile.write(proxied);
        proxiedRouter = Router.start(proxied, CLUSTER.getCluster().getCredentials(), config, LIMITS);
    }

    @AfterAll
    static void stopRouter() {
        proxiedRouter.close();
    }

    @BeforeEach
    void resetDatabase() throws SQLException {
        proxy.setResetCondition(_ -> false);
        router.resetDatabase();
    }

    private Connection connectThroughProxy() throws SQLException {
        return router.connectTo(CLUSTER.getSpareGroup().nodes().getFirst().sqlAddress());
    }

    /** Resets the first attempt of every request: while the node runs it, or by dropping its response. */
    private static void resetEachFirstAttempt(boolean dropResponse) {
        AtomicBoolean isFirstAttempt = new AtomicBoolean();
        proxy.setResetCondition(message -> {
            if (message instanceof RelayMessage.Request request) {
                isFirstAttempt.set(request.retryAfterIndex() == RelayMessage.Request.FIRST_ATTEMPT);
                return isFirstAttempt.get() && !dropResponse;
            }
            return dropResponse && isFirstAttempt.get();
        });
    }

    @Test
    void appliesConcurrentStatementsExactlyOnce() throws Exception {
        int expectedResetCount = proxy.getResetCount() + 500;
        Random random = new Random(1);
        proxy.setResetCondition(_ -> random.nextInt(10) == 0);
        CounterLoad.assertExactlyOnceDuring(
                this::connectThroughProxy,
                () -> Polling.waitUntil(
                        "enough connections are reset", () -> proxy.getResetCount() >= expectedResetCount));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void appliesEachKindOfStatementExactlyOnce(boolean dropResponse) throws SQLException {
        try (Connection connection = connectThroughProxy()) {
            int initialResetCount = proxy.getResetCount();
            resetEachFirstAttempt(dropResponse);
            executeSql(
                    connection,
                    "SET @count = 0",
                    "SET @count = @count + 1",
                    "SELECT GET_LOCK('job', 60)",
                    "CREATE TABLE drafts (id INT AUTO_INCREMENT PRIMARY KEY)",
                    "RENAME TABLE drafts TO notes",
                    "TRUNCATE notes",
                    "ALTER TABLE notes ADD COLUMN content BLOB",
                    "ALTER TABLE notes ADD COLUMN size INT, ALGORITHM=COPY",
                    "DROP TABLE counters");
            try (PreparedStatement insert = connection.prepareStatement("INSERT INTO notes (content) VALUES (?)")) {
                insert.setBinaryStream(1, new ByteArrayInputStream(new byte[30_000]));
                assertThat(insert.executeUpdate()).isEqualTo(1);
            }
            assertThat(queryLong(connection, "SELECT SUM(LENGTH(content)) FROM notes"))
                    .isEqualTo(30_000);
            assertThat(queryLong(connection, "SELECT LAST_INSERT_ID()"))
                    .isEqualTo(queryLong(connection, "SELECT id FROM notes"));
            assertThat(queryLong(connection, "SELECT @count")).isEqualTo(1);
            assertThat(queryLong(connection, "SELECT RELEASE_LOCK('job')")).isEqualTo(1);
            assertThat(queryLong(connection, "SELECT IS_FREE_LOCK('job')")).isEqualTo(1);
            assertThat(proxy.getResetCount() - initialResetCount).isGreaterThanOrEqualTo(17);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "SET autocommit = 1", "BEGIN", "CREATE TABLE other (id INT PRIMARY KEY)"})
    void reportsCommitWhoseResponseWasLost(String committingStatement) throws SQLException {
        try (Connection connection = connectThroughProxy()) {
            executeSql(connection, "SET autocommit = 0", "UPDATE counters SET value = value + 1");
            resetEachFirstAttempt(true);
            executeSql(connection, committingStatement);
            proxy.setResetCondition(_ -> false);
            executeSql(connection, "ROLLBACK");
            assertThat(queryLong(connection, "SELECT SUM(value) FROM counters")).isEqualTo(10);
        }
    }

    @Test
    void replacesSilentConnectionAndReleasesLocksOfItsClosedSession() throws Throwable {
        try (Connection writer = connectThroughProxy();
                Connection lockHolder = connectThroughProxy()) {
            executeSql(writer, "SET innodb_lock_wait_timeout = 100");
            executeSql(lockHolder, "SELECT GET_LOCK('silent', 60)", "BEGIN", "UPDATE counters SET value = 100");
            proxy.dropEstablishedConnections();
            lockHolder.abort(Runnable::run);

            executeSql(writer, "UPDATE counters SET value = value + 1");

            assertThat(queryLong(writer, "SELECT SUM(value) FROM counters")).isEqualTo(10);
            assertThat(queryLong(writer, "SELECT GET_LOCK('silent', 60)")).isEqualTo(1);
        }
    }

    /** The router gives up 6 s into the partition, and TCP would retransmit the request 6 s after it was sent. */
    @Test
    void deliversNoRequestAfterItsError() throws Throwable {
        try (Connection connection = connectThroughProxy()) {
            proxy.setPartitioned(true);
            Thread.sleep(Duration.ofSeconds(2));
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> executeSql(connection, "UPDATE counters SET value = 1"))
                    .extracting(SQLException::getErrorCode)
                    .isIn(1180, 1290);
        } finally {
            proxy.setPartitioned(false);
        }
        Thread.sleep(Duration.ofSeconds(7));

        Polling.waitUntil("the router accepts a login", () -> {
            try (Connection connection = connectThroughProxy()) {
                assertThat(queryLong(connection, "SELECT SUM(value) FROM counters"))
                        .isZero();
                return true;
            } catch (SQLException _) {
                return false;
            }
        });
    }

    @Test
    void numbersUnknownOutcomeOfLaterStatementAfterEarlierResponse() throws IOException {
        try (SocketClient client = new SocketClient(
                CLUSTER.getSpareGroup().nodes().getFirst().sqlAddress().port(),
                "admin",
                CLUSTER.getCluster().getCredentials().adminPassword(),
                "shop")) {
            client.sendBytes(TestPackets.encodePacket(new byte[] {Command.SET_OPTION, 0, 0}));
            client.readPacket();
            proxy.setResetCondition(
                    message -> message instanceof RelayMessage.Request request && request.statementOffset() != 0);

            client.sendBytes(TestPackets.encodePacket(
                    TestPackets.createQuery("DO 1; DO 2").payload()));

            assertThat(client.readPacket().getType()).isEqualTo(Responses.OK);
            Packet error = client.readPacket();
            assertThat(Responses.readError(error).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
            assertThat(error.nextSequenceId()).isEqualTo(3);
        }
    }

    @Test
    void stopsQueryAfterResponseThatFoundNoMemory() throws SQLException {
        MemoryPool memory = LIMITS.getResponseMemory();
        try (Connection connection = connectThroughProxy()) {
            long connectionId = queryLong(connection, "SELECT CONNECTION_ID()");
            memory.reserveMemory(memory.getCapacityBytes());
            try {
                assertSqlError(1041, () -> executeSql(connection, "SELECT REPEAT('x', 50000); DELETE FROM counters"));
            } finally {
                memory.releaseMemory(memory.getCapacityBytes());
            }

            try (Connection direct = CLUSTER.connectToPrimary(RouterClient.GROUP)) {
                String countSessions = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE ID = " + connectionId;
                Polling.waitUntil("the session has ended", () -> queryLong(direct, countSessions) == 0);
                assertThat(queryColumn(direct, "SELECT id FROM shop.counters FOR UPDATE"))
                        .hasSize(10);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE counters ADD added INT", "/*!50000 CREATE INDEX added ON counters (value) */"})
    void recoversMigrationThatFollowsReadOnlyTransaction(String statement) throws SQLException {
        try (Connection connection = connectThroughProxy()) {
            executeSql(connection, "SET autocommit = 0", "SELECT * FROM counters");
            resetEachFirstAttempt(true);
            executeSql(connection, statement);
            proxy.setResetCondition(_ -> false);

            executeSql(connection, "COMMIT");
        }
    }

    @Test
    void abortsTransactionWhoseConnectionWasReset() throws SQLException {
        try (Connection connection = connectThroughProxy()) {
            executeSql(connection, "BEGIN", "UPDATE counters SET value = 1 WHERE id = 1");
            AtomicBoolean armed = new AtomicBoolean(true);
            proxy.setResetCondition(_ -> armed.getAndSet(false));
            assertSqlError(1213, () -> executeSql(connection, "UPDATE counters SET value = 1 WHERE id = 2"));
            assertThat(queryLong(connection, "SELECT SUM(value) FROM counters")).isZero();
        }
    }
}
