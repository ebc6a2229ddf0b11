package io.quorate.node.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.ErrorCode;
import io.quorate.cluster.Address;
import io.quorate.cluster.NettyTransport;
import io.quorate.cluster.local.PortReservation;
import io.quorate.cluster.security.AdminTokens;
import io.quorate.cluster.security.Credentials;
import io.quorate.commit.CommitTag;
import io.quorate.migration.pacing.Pacer;
import io.quorate.mysql.Capabilities;
import io.quorate.mysql.Command;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketAssembler;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.PayloadReader;
import io.quorate.mysql.Responses;
import io.quorate.mysql.ServerStatus;
import io.quorate.mysql.TestPackets;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.TestProofs;
import io.quorate.mysql.multiplex.Multiplexer;
import io.quorate.mysql.relay.RelayCodec;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.relay.RelayMessage.Attached;
import io.quorate.mysql.relay.RelayMessage.Refusal;
import io.quorate.mysql.relay.RelayMessage.Request;
import io.quorate.mysql.relay.RelayMessage.Response;
import io.quorate.mysql.relay.SessionState;
import io.quorate.mysql.server.ClientConnection;
import io.quorate.mysql.server.ListenerLimits;
import io.quorate.node.account.AccountRegistry;
import io.quorate.node.account.Authenticator;
import io.quorate.node.metrics.TrafficMonitor;
import io.quorate.node.replica.Replica;
import io.quorate.schema.Collation;
import io.quorate.sql.TestEngine;
import io.quorate.sql.TestLog;
import io.quorate.store.payload.SessionResult;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.testing.ExpectedFailure;
import io.quorate.testing.Polling;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Acts as a router against a node whose commits and epochs the test controls. */
class RelaySessionTest {
    private static final long SESSION_ID = -1;
    private static final long INITIAL_LAST_INSERT_ID = 99;
    private static final int MAX_CONNECTIONS = 20;
    private static final String PASSWORD = "password";
    private static final RelayMessage.GroupIdentity GROUP = new RelayMessage.GroupIdentity("g1", "00000000000000a1");

    private final EventLoopGroup eventLoops = NettyTransport.createEventLoopGroup("test", 2);
    private final ListenerLimits limits = new ListenerLimits(MAX_CONNECTIONS, 128 << 20);
    private TestEngine engine;
    private TestLog log;
    private Authenticator authenticator;
    private PortReservation ports;

    @BeforeEach
    void startListener(@TempDir Path directory) {
        engine = new TestEngine(directory);
        log = engine.getLog();
        engine.openSession().executeAll("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 0)");
        PrometheusRegistry registry = new PrometheusRegistry();
        AccountRegistry accounts = AccountRegistry.open(
                engine.getStore(),
                new Credentials(directory, UUID.randomUUID(), new AdminTokens(directory, List.of("token")), PASSWORD));
        SqlListener.Backend backend = new SqlListener.Backend(
                engine.getEngine(),
                log,
                createServingReplica(),
                engine.getStore(),
                accounts,
                new Pacer(),
                new TrafficMonitor(registry),
                null,
                () -> new RelayMessage.NodeIdentity(GROUP, 1, null),
                null);
        authenticator = new Authenticator(accounts::findAccount, System::nanoTime);
        ListenerContext context = new ListenerContext(
                backend,
                limits,
                new ListenerStatistics(backend, limits, registry),
                authenticator,
                new OpenLogins(accounts),
                new ConcurrentHashMap<>(),
                ConcurrentHashMap.newKeySet());
        ChannelInitializer<Channel> initializer = new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.pipeline()
                        .addLast(new Multiplexer(
                                channel.eventLoop(),
                                stream -> new ClientConnection(
                                        stream,
                                        "test",
                                        limits,
                                        connection -> new RouterStream(
                                                context,
                                                connection,
                                                new NodeStatePublisher(backend, () -> {}),
                                                () -> {}))));
            }
        };
        ports = PortReservation.reservePorts(1);
        NettyTransport.bindListener(
                new ServerBootstrap().group(eventLoops).childHandler(initializer),
                Address.ofLoopback(ports.getLayout().nodeBasePort()));
    }

    @AfterEach
    void stopListener() {
        authenticator.close();
        eventLoops.shutdownGracefully(0, 1, TimeUnit.MINUTES).syncUninterruptibly();
        ports.close();
        engine.close();
    }

    @Test
    void waitsForPendingCommitOfPreviousAttachment() throws Exception {
        StreamClient first = attachSession(1, 1);
        startUncommittedIncrement(first);
        StreamClient abandoned = sendAttach(2, 1);
        assertThat(first.readPacket()).isNull();
        StreamClient current = sendAttach(3, 1);
        assertThat(abandoned.readPacket()).isNull();
        Thread.sleep(100);
        assertThat(current.hasInput()).isFalse();

        log.resumeCommits();
        assertThat(readMessage(current)).isInstanceOf(Attached.class);
        assertThat(retryIncrement(current).getType()).isEqualTo(Responses.OK);
        assertCounterEquals(1);
    }

    @Test
    void runsRetryThatEarlierEpochDidNotCommit() throws InterruptedException {
        StreamClient first = attachSession(1, 1);
        startUncommittedIncrement(first);
        log.stepDown();
        assertThat(first.readPacket()).isNull();
        log.startNextEpoch();
        log.resumeCommits();

        assertThat(retryIncrement(attachSession(2, 2)).getType()).isEqualTo(Responses.OK);
        assertCounterEquals(1);
    }

    @Test
    void refusesRequestThatWasDelayedIntoLaterEpoch() throws InterruptedException {
        StreamClient first = attachSession(1, 1);
        log.stepDown();
        log.startNextEpoch();

        sendIncrement(first, Request.FIRST_ATTEMPT);
        assertThat(readMessage(first)).isInstanceOf(Refusal.class);
        assertCounterEquals(0);
    }

    @Test
    void refusesDelayedAttachmentAndKeepsLaterOne() throws InterruptedException {
        StreamClient current = attachSession(2, 1);
        assertThat(sendAttach(1, 1).readPacket().getType()).isEqualTo(Responses.ERROR);
        assertThat(retryIncrement(current).getType()).isEqualTo(Responses.OK);
    }

    @Test
    void reportsOutcomeOfAbandonedStatementWithoutRunningIt() throws InterruptedException {
        Request lookup = new Request(2, 0, 0, TestPackets.createQuery("UPDATE t SET n = n + 1"), false);
        StreamClient connection = attachSession(1, 1);
        connection.sendMessage(lookup);
        assertThat(Responses.readError(TestPackets.decodePacket(((Response) readMessage(connection)).packets()))
                        .getCode())
                .isEqualTo(ErrorCode.QUERY_INTERRUPTED);
        assertCounterEquals(0);

        retryIncrement(connection);
        connection.sendMessage(lookup);
        assertThat(TestPackets.decodePacket(((Response) readMessage(connection)).packets())
                        .getType())
                .isEqualTo(Responses.OK);
        assertCounterEquals(1);
    }

    @Test
    void endsSessionInsteadOfDenyingImplicitCommitOfAbandonedStatement() throws InterruptedException {
        StreamClient first = attachSession(1, 1);
        for (String statement : List.of("BEGIN", "UPDATE t SET n = 1", "LOCK TABLES t READ")) {
            assertThat(findErrorCode(first, statement)).isNull();
        }
        StreamClient second = attachAfterLostTransaction();

        second.sendMessage(new Request(2, 0, 0, TestPackets.createQuery("LOCK TABLES t READ"), false));

        assertThat(readPacket(second).getType()).isEqualTo(Responses.ERROR);
        assertThat(second.readPacket()).isNull();
        assertCounterEquals(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK", "SET autocommit = 1", "USE test"})
    void endsSessionWhoseResetIsAbandoned(String statement) throws InterruptedException {
        StreamClient connection = attachSession(1, 1);

        connection.sendMessage(new Request(2, 0, 0, TestPackets.createQuery(statement), false));

        assertThat(readPacket(connection).getType()).isEqualTo(Responses.ERROR);
        assertThat(connection.readPacket()).isNull();
    }

    @Test
    void endsSessionInsteadOfDenyingEffectOfAbandonedMigration() throws InterruptedException {
        engine.recordMigration(new CommitTag(SESSION_ID, 2));
        StreamClient connection = attachSession(1, 1);
        connection.sendMessage(new Request(2, 0, 0, TestPackets.createQuery("ALTER TABLE t DROP n"), false));

        assertThat(readPacket(connection).getType()).isEqualTo(Responses.ERROR);
        assertThat(connection.readPacket()).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET n = 1",
                "UPDATE IGNORE t SET n = '5x'",
                "INSERT IGNORE INTO t VALUES (2, 'x')",
                "INSERT IGNORE INTO t VALUES (1, 1), (2, 2)"
            })
    void recoversWarningsAndSummaryOfCommittedStatement(String statement) throws InterruptedException {
        engine.raiseGroupVersion();
        StreamClient first = attachSession(1, 1);
        byte[] expectedResponse =
                executeQuery(first, statement, Request.FIRST_ATTEMPT).packets();
        byte[] expectedWarnings =
                executeQuery(first, "SHOW WARNINGS", Request.FIRST_ATTEMPT).packets();

        StreamClient second = attachSession(2, 1);

        assertThat(executeQuery(second, statement, 0).packets()).isEqualTo(expectedResponse);
        assertThat(executeQuery(second, "SHOW WARNINGS", Request.FIRST_ATTEMPT).packets())
                .isEqualTo(expectedWarnings);
    }

    @ParameterizedTest
    @CsvSource({"g2, 00000000000000a1, 1", "g2, , 0", "g1, 00000000000000b1, 1", "g1, 00000000000000b1, 0"})
    void refusesAttachmentForOtherGroupOrGeneration(String name, String groupId, long epoch)
            throws InterruptedException {
        SessionState state = new SessionState(false, false, 0, 0, Map.of());

        StreamClient connection =
                sendAttach(SESSION_ID, 1, epoch, state, 0, new RelayMessage.GroupIdentity(name, groupId));

        assertThat(readMessage(connection))
                .isInstanceOfSatisfying(
                        RelayMessage.Refusal.class,
                        refusal -> assertThat(refusal.reason()).contains("it holds group=g1"));
    }

    @Test
    void reportsActivityOnlyOfRetriesAndCountsCommitAsWait() throws InterruptedException {
        StreamClient connection = sendAttach(SESSION_ID, 1, 1, new SessionState(false, false, 0, 0, Map.of()), 0);
        assertThat(readMessage(connection)).isInstanceOf(Attached.class);
        sendQuery(connection, "SELECT SLEEP(0.01)", Request.FIRST_ATTEMPT);
        assertThat(readAnyMessage(connection)).isInstanceOf(Response.class);
        log.pauseCommits();

        sendIncrement(connection, 0);
        Polling.waitUntil("the write is submitted", () -> log.getPendingCount() == 1);

        RelayMessage last = readAnyMessage(connection);
        assertThat(last).isEqualTo(new RelayMessage.Activity(true));
        do {
            last = readAnyMessage(connection);
            Thread.sleep(50);
        } while (connection.hasInput() || last.equals(new RelayMessage.Activity(true)));
        assertThat(last).isEqualTo(new RelayMessage.Activity(false));
        log.resumeCommits();
        assertThat(readAnyMessage(connection)).isEqualTo(new RelayMessage.Activity(true));
        assertThat(readAnyMessage(connection)).isInstanceOf(Response.class);
    }

    @Test
    void refusesRetryWithoutMajorityConfirmation() throws InterruptedException {
        StreamClient connection = attachSession(2, 1);
        log.loseMajority();
        sendIncrement(connection, 0);
        assertThat(readMessage(connection)).isInstanceOf(Refusal.class);
    }

    @Test
    void reportsUnknownOutcomeAfterResultHasExpired() throws InterruptedException {
        assertThat(retryIncrement(attachSession(1, 1)).getType()).isEqualTo(Responses.OK);
        evictSessionResults();

        StreamClient connection = attachSession(2, 1);
        sendIncrement(connection, 0);

        assertThat(Responses.readError(readPacket(connection)).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(connection.readPacket()).isNull();
        assertCounterEquals(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            INSERT INTO items VALUES (NULL); 1
            INSERT INTO items VALUES (7); 99
            UPDATE t SET n = LAST_INSERT_ID(n + 5); 5
            UPDATE t SET n = LAST_INSERT_ID(n) + 1; 0
            """)
    void recoversLastInsertIdOfCommittedStatement(String statement, long expected) throws InterruptedException {
        engine.openSession().executeAll("CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY)");

        Response original = executeQuery(attachSession(1, 1), statement, Request.FIRST_ATTEMPT);
        Response recovered = executeQuery(attachSession(2, 1), statement, 0);

        assertThat(TestPackets.decodePacket(recovered.packets()).getType()).isEqualTo(Responses.OK);
        assertThat(original.update().lastInsertId()).isEqualTo(expected);
        assertThat(recovered.update().lastInsertId()).isEqualTo(expected);
    }

    @Test
    void keepsNamedLocksAndConnectionIdWhenDelayedAttachmentIsRefused() throws InterruptedException {
        SessionState state = executeQuery(attachSession(2, 1), "DO GET_LOCK('job', 0)", Request.FIRST_ATTEMPT)
                .update();
        StreamClient delayed = sendAttach(1, 1, state);
        assertThat(delayed.readPacket().getType()).isEqualTo(Responses.ERROR);
        assertThat(delayed.readPacket()).isNull();

        Thread.sleep(RelaySession.LOCK_RETENTION.plusMillis(500));
        assertThat(
                        engine.openSession()
                                .execute(
                                        "SELECT IS_USED_LOCK('job'), COUNT(*) FROM information_schema.PROCESSLIST WHERE ID = 100"))
                .isEqualTo("100|1");
    }

    /** A driver such as MariaDB Connector/J sends no COMMIT if the last status showed no transaction. */
    @Test
    void reportsLostTransactionAsOpenUntilStatementFails() throws InterruptedException {
        StreamClient connection = attachAfterLostTransaction();
        assertThat(executeControlCommand(connection, Command.PING) & ServerStatus.IN_TRANSACTION)
                .isNotZero();
        Response commit = executeQuery(connection, "COMMIT", Request.FIRST_ATTEMPT);
        assertThat(Responses.readError(TestPackets.decodePacket(commit.packets()))
                        .getCode())
                .isEqualTo(ErrorCode.DEADLOCK);
        assertThat(executeControlCommand(connection, Command.PING) & ServerStatus.IN_TRANSACTION)
                .isZero();
    }

    @Test
    void discardsLostTransactionAtReset() throws InterruptedException {
        StreamClient connection = attachAfterLostTransaction();
        assertThat(executeControlCommand(connection, Command.RESET_CONNECTION) & ServerStatus.IN_TRANSACTION)
                .isZero();
        assertThat(retryIncrement(connection).getType()).isEqualTo(Responses.OK);
    }

    /** The mariadb client sends SELECT DATABASE() before USE, and ignores its error. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET n = n + 1",
                "SELECT n FROM t",
                "COMMIT",
                "BEGIN",
                "SET AUTOCOMMIT = 1",
                "LOCK TABLES t WRITE",
                "DROP TABLE t"
            })
    void reportsLostTransactionAgainToFirstStatementThatDependsOnIt(String statement) throws InterruptedException {
        StreamClient connection = attachAfterLostTransaction();

        assertThat(findErrorCode(connection, "SELECT DATABASE()")).isEqualTo(ErrorCode.DEADLOCK);
        for (String independent : List.of(
                "SHOW WARNINGS",
                "USE test",
                "SET NAMES utf8mb4",
                "SELECT 1",
                "SELECT 1 FROM information_schema.TABLES")) {
            assertThat(findErrorCode(connection, independent)).as(independent).isNull();
        }
        assertThat(executeControlCommand(connection, Command.PING) & ServerStatus.IN_TRANSACTION)
                .isNotZero();
        assertThat(findErrorCode(connection, statement)).isEqualTo(ErrorCode.DEADLOCK);

        assertCounterEquals(0);
        assertThat(findErrorCode(connection, statement)).isNull();
    }

    @Test
    void keepsLostTransactionPendingAfterFailedSavepoint() throws InterruptedException {
        StreamClient connection = attachAfterLostTransaction();

        for (String statement : List.of("SELECT DATABASE()", "SAVEPOINT s", "SAVEPOINT s", "UPDATE t SET n = n + 1")) {
            assertThat(findErrorCode(connection, statement)).as(statement).isEqualTo(ErrorCode.DEADLOCK);
        }

        assertCounterEquals(0);
        assertThat(findErrorCode(connection, "UPDATE t SET n = n + 1")).isEqualTo(ErrorCode.DEADLOCK);
        assertThat(findErrorCode(connection, "ROLLBACK")).isNull();
        assertThat(findErrorCode(connection, "SAVEPOINT s")).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"rollback", "/* x */ ROLLBACK WORK", "/*!40000 ROLLBACK */"})
    void discardsLostTransactionAtRollback(String statement) throws InterruptedException {
        StreamClient connection = attachAfterLostTransaction();
        assertThat(findErrorCode(connection, "ROLLBACK TO s")).isEqualTo(ErrorCode.DEADLOCK);

        assertThat(findErrorCode(connection, statement)).isNull();
        assertThat(findErrorCode(connection, "UPDATE t SET n = 1")).isNull();
    }

    /** A refusal would tell the router that the request had no effect. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN",
                "LOCK TABLES t WRITE",
                "FLUSH TABLES WITH READ LOCK",
                "CREATE TABLE other (id INT PRIMARY KEY)"
            })
    void endsStreamWithoutRefusalAfterImplicitCommit(String statement) throws InterruptedException {
        StreamClient connection = attachSession(1, 1);
        assertThat(findErrorCode(connection, "BEGIN")).isNull();
        assertThat(findErrorCode(connection, "UPDATE t SET n = 1")).isNull();
        log.pauseCommits();
        sendQuery(connection, statement, Request.FIRST_ATTEMPT);
        Polling.waitUntil("the commit is submitted", () -> log.getPendingCount() == 1);

        log.endEpoch();
        log.resumeCommits();

        assertThat(connection.readPacket()).isNull();
        log.startNextEpoch();
        assertCounterEquals(1);
    }

    @Test
    void refusesReadSessionOnceNodeServesNoReads() throws InterruptedException {
        log.stepDown();
        StreamClient connection = attachSession(1, RelayMessage.Attach.READ_ONLY);
        assertThat(findErrorCode(connection, "SELECT n FROM t")).isNull();
        assertThat(findErrorCode(connection, "DELETE FROM t")).isEqualTo(ErrorCode.WRITE_REFUSED);

        log.stopServingReads();
        sendQuery(connection, "SELECT n FROM t", Request.FIRST_ATTEMPT);

        assertThat(readMessage(connection)).isEqualTo(new Refusal("serves no reads"));
    }

    @Test
    void refusesReadSessionOnFormerPrimaryWithUnappliedWrites() throws InterruptedException {
        log.stepDown();
        StreamClient connection = attachSession(1, RelayMessage.Attach.READ_ONLY);
        assertThat(findErrorCode(connection, "SELECT n FROM t")).isNull();

        log.failVisibilityBarrier();
        assertThat(findErrorCode(connection, "DELETE FROM t")).isEqualTo(ErrorCode.WRITE_REFUSED);
        sendQuery(connection, "SELECT n FROM t", Request.FIRST_ATTEMPT);

        assertThat(readMessage(connection)).isEqualTo(new Refusal("unapplied writes"));
    }

    @Test
    void resetsRowCountAtControlCommands() throws InterruptedException {
        StreamClient connection = attachSession(1, 1);
        executeCommand(
                connection, new PacketWriter().writeByte(Command.STMT_PREPARE).writeString("DO 1"));
        for (PacketWriter command : List.of(
                new PacketWriter().writeByte(Command.PING),
                new PacketWriter().writeByte(Command.INIT_DB).writeString("test"),
                new PacketWriter().writeByte(Command.STMT_RESET).writeInt(1))) {
            executeQuery(connection, "UPDATE t SET n = 5", Request.FIRST_ATTEMPT);
            executeCommand(connection, command);
            executeQuery(connection, "UPDATE t SET n = 10 + ROW_COUNT()", Request.FIRST_ATTEMPT);

            assertCounterEquals(10);
        }
    }

    /** mysql_stmt_store_result() fetches once, and takes the response for the whole result. */
    @ParameterizedTest
    @CsvSource({"-1, 30", "25, 25"})
    void sendsAllRequestedRowsOfLargeFetch(int requestedRowCount, int expectedRowCount) throws InterruptedException {
        for (int id = 2; id <= 30; id++) {
            engine.openSession().executeAll("INSERT INTO t VALUES (" + id + ", 0)");
        }
        StreamClient connection = attachSession(1, 1);
        executeCommand(
                connection,
                new PacketWriter().writeByte(Command.STMT_PREPARE).writeString("SELECT REPEAT('x', 100000) FROM t"));
        executeCommand(
                connection,
                new PacketWriter()
                        .writeByte(Command.STMT_EXECUTE)
                        .writeInt(1)
                        .writeByte(1)
                        .writeInt(1));

        List<Packet> response = executeCommand(
                connection,
                new PacketWriter().writeByte(Command.STMT_FETCH).writeInt(1).writeInt(requestedRowCount));

        assertThat(response.stream().filter(packet -> packet.payload().length > 100_000))
                .hasSize(expectedRowCount);
        assertThat(response.getLast().nextSequenceId()).isEqualTo(expectedRowCount + 2);
    }

    /** PHP's driver fetches until a response has fewer rows than it requested. */
    @Test
    void keepsCursorOpenAfterLastCompleteFetch() throws InterruptedException {
        StreamClient connection = attachSession(1, 1);
        executeCommand(
                connection, new PacketWriter().writeByte(Command.STMT_PREPARE).writeString("SELECT id FROM t"));
        executeCommand(
                connection,
                new PacketWriter()
                        .writeByte(Command.STMT_EXECUTE)
                        .writeInt(1)
                        .writeByte(1)
                        .writeInt(1));
        List<Integer> headers = new ArrayList<>();

        for (int fetchCount = 0; fetchCount < 3; fetchCount++) {
            executeCommand(
                            connection,
                            new PacketWriter()
                                    .writeByte(Command.STMT_FETCH)
                                    .writeInt(1)
                                    .writeInt(1))
                    .forEach(packet -> headers.add(Byte.toUnsignedInt(packet.payload()[0])));
        }

        assertThat(headers).as("a row and its end, an empty result, an error").containsExactly(0, 0xFE, 0xFE, 0xFF);
    }

    /** Two routers can issue the same connection id if they run with different cluster files. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesNamedLockThatOtherSessionWithSameConnectionIdHasHeld(boolean released) throws InterruptedException {
        engine.raiseGroupVersion();
        StreamClient holder = attachSession(1, 1);
        SessionState state = executeQuery(holder, "DO GET_LOCK('job', 0)", Request.FIRST_ATTEMPT)
                .update();
        assertThat(findErrorCode(holder, "DO RELEASE_LOCK('job')")).isNull();
        StreamClient other = sendAttach(SESSION_ID + 2, 1, 1, new SessionState(false, false, 0, 0, Map.of()), 0);
        assertThat(readMessage(other)).isInstanceOf(Attached.class);
        assertThat(findErrorCode(other, "DO GET_LOCK('job', 0)" + (released ? ", RELEASE_LOCK('job')" : "")))
                .isNull();

        Packet reply = sendAttach(2, 1, state).readPacket();

        assertThat(reply.getType()).isEqualTo(Responses.ERROR);
        assertThat(Responses.readError(reply)).hasMessageContaining("Cannot restore named lock 'job'");
    }

    /** The router replaces an idle attachment for the next request, and then no longer reads its stream. */
    @Test
    void refusesNextAttachmentOfKilledSession() throws InterruptedException {
        StreamClient idle = sendAttach(SESSION_ID, 1, 1, new SessionState(false, false, 0, 0, Map.of()), 1);
        assertThat(readMessage(idle)).isInstanceOf(Attached.class);
        engine.openSession().executeAll("KILL 100");

        Packet reply = sendAttach(2, 1).readPacket();

        assertThat(reply.getType()).isEqualTo(Responses.ERROR);
        assertThat(Responses.readError(reply)).hasMessageContaining("killed");
    }

    @Test
    void countsIdleTimeOfEarlierAttachmentsTowardWaitTimeout() throws InterruptedException {
        StreamClient connection =
                sendAttach(SESSION_ID, 1, 1, new SessionState(false, false, 0, 0, Map.of()), TimeUnit.DAYS.toMillis(1));

        assertThat(readMessage(connection)).isInstanceOf(Attached.class);
        assertThat(Responses.readError(connection.readPacket())).hasMessageContaining("wait_timeout");
    }

    @Test
    void relaysSessionStateLargerThanOneFrame() throws InterruptedException {
        StreamClient first = attachSession(1, 1);
        Map<Long, byte[]> entries = new HashMap<>();
        for (PacketWriter command : List.of(
                new PacketWriter().writeByte(Command.STMT_PREPARE).writeString("UPDATE t SET n = LENGTH(?)"),
                createLongData(17 << 20))) {
            first.sendMessage(new Request(2, Request.FIRST_ATTEMPT, 0, new Packet(command.drainBytes(), 1)));
            entries.putAll(((Response) readMessage(first)).update().entries());
        }

        StreamClient second = sendAttach(2, 1, new SessionState(false, false, 0, 0, entries));

        assertThat(readMessage(second)).isInstanceOf(Attached.class);
        assertThat(executeCommand(second, createExecutionWithLongData())
                        .getFirst()
                        .getType())
                .isEqualTo(Responses.OK);
        assertCounterEquals(17 << 20);
    }

    /** An earlier release records a statement without its collation, and then the session's applies. */
    @ParameterizedTest
    @CsvSource({"true, 11", "false, 10"})
    void restoresCollationOfPreparedStatement(boolean hasCollation, int expectedCounter) throws InterruptedException {
        StreamClient first = attachSession(1, 1);
        PacketWriter prepare =
                new PacketWriter().writeByte(Command.STMT_PREPARE).writeString("UPDATE t SET n = 10 + ('a' = 'A')");
        first.sendMessage(new Request(2, Request.FIRST_ATTEMPT, 0, new Packet(prepare.drainBytes(), 1)));
        Map<Long, byte[]> entries =
                new HashMap<>(((Response) readMessage(first)).update().entries());
        entries.putAll(executeQuery(first, "SET NAMES utf8mb4 COLLATE utf8mb4_bin", Request.FIRST_ATTEMPT)
                .update()
                .entries());
        if (!hasCollation) {
            int collationBytes = 1 + Collation.DEFAULT.getSqlName().length();
            entries.compute(1L << Integer.SIZE, (_, entry) -> Arrays.copyOf(entry, entry.length - collationBytes));
        }

        StreamClient second = sendAttach(2, 1, new SessionState(false, false, 0, 0, entries));
        assertThat(readMessage(second)).isInstanceOf(Attached.class);
        executeCommand(
                second,
                new PacketWriter()
                        .writeByte(Command.STMT_EXECUTE)
                        .writeInt(1)
                        .writeByte(0)
                        .writeInt(1));

        assertCounterEquals(expectedCounter);
    }

    @Test
    void endsSessionIfRetriedExecutionFailsBeforeLookup() throws InterruptedException {
        StreamClient connection = attachSession(1, 1);
        executeCommand(
                connection,
                new PacketWriter().writeByte(Command.STMT_PREPARE).writeString("UPDATE t SET n = LENGTH(?)"));
        limits.getRequestMemory().reserveMemory(limits.getRequestMemory().getCapacityBytes() - 5_000);
        executeCommand(connection, createLongData(10_000));

        connection.sendMessage(
                new Request(2, 0, 0, new Packet(createExecutionWithLongData().drainBytes(), 1)));

        assertThat(readPacket(connection).getType()).isEqualTo(Responses.ERROR);
        assertThat(connection.readPacket()).isNull();
    }

    private static PacketWriter createLongData(int byteCount) {
        return new PacketWriter()
                .writeByte(Command.STMT_SEND_LONG_DATA)
                .writeInt(1)
                .writeShort(0)
                .writeBytes(new byte[byteCount]);
    }

    /** Executes statement 1, whose only parameter is a streamed BLOB. */
    private static PacketWriter createExecutionWithLongData() {
        return new PacketWriter()
                .writeByte(Command.STMT_EXECUTE)
                .writeInt(1)
                .writeByte(0)
                .writeInt(1)
                .writeByte(0)
                .writeByte(1)
                .writeShort(0xFC);
    }

    @Test
    void retriesStatementsThatCannotHaveCommittedAfterResultsHaveExpired() throws InterruptedException {
        engine.raiseGroupVersion();
        evictSessionResults();

        assertThat(TestPackets.decodePacket(executeQuery(attachSession(1, 1), "SELECT n FROM t", 0)
                                .packets())
                        .getType())
                .isNotEqualTo(Responses.ERROR);
        StreamClient connection = attachAfterLostTransaction();
        assertThat(Responses.readError(retryIncrement(connection)).getCode()).isEqualTo(ErrorCode.DEADLOCK);

        StreamClient committer = sendAttach(3, 1, new SessionState(true, false, 0, 0, Map.of()));
        assertThat(readMessage(committer)).isInstanceOf(Attached.class);
        sendQuery(committer, "COMMIT", 0);
        assertThat(Responses.readError(readPacket(committer)).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(committer.readPacket()).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE IF EXISTS t, absent",
                "CREATE TABLE other (id INT PRIMARY KEY) ENGINE=MyISAM",
                "DROP DATABASE test"
            })
    void recoversWarningsAndDatabaseOfCommittedDdl(String statement) throws InterruptedException {
        engine.raiseGroupVersion();
        StreamClient first = attachSession(1, 1);
        Map<Long, byte[]> entries = executeQuery(first, "SET sql_mode = ''", Request.FIRST_ATTEMPT)
                .update()
                .entries();
        List<byte[]> expected = executeAndDescribeSession(first, statement, Request.FIRST_ATTEMPT);

        StreamClient second = sendAttach(2, 1, new SessionState(false, false, 0, 0, entries));
        assertThat(readMessage(second)).isInstanceOf(Attached.class);

        assertThat(executeAndDescribeSession(second, statement, 0)).containsExactlyElementsOf(expected);
    }

    @Test
    void answersUnknownDatabaseOnlyWithMajority() throws InterruptedException {
        StreamClient connection = attachSession(1, 1);
        Supplier<PacketWriter> command =
                () -> new PacketWriter().writeByte(Command.INIT_DB).writeString("abs`ent");
        assertThat(Responses.readError(executeCommand(connection, command.get()).getFirst()))
                .hasMessage("Unknown database 'abs`ent'");
        engine.openSession().executeAll("DROP DATABASE test");

        log.loseMajority();

        assertThat(Responses.readError(executeCommand(connection, command.get()).getFirst())
                        .getCode())
                .isEqualTo(ErrorCode.WRITE_REFUSED);
        assertThat(Responses.readError(sendAttach(2, 1).readPacket()).getCode()).isEqualTo(ErrorCode.WRITE_REFUSED);
    }

    private static List<byte[]> executeAndDescribeSession(
            StreamClient connection, String statement, long retryAfterIndex) throws InterruptedException {
        return List.of(
                executeQuery(connection, statement, retryAfterIndex).packets(),
                executeQuery(connection, "SHOW WARNINGS", Request.FIRST_ATTEMPT).packets(),
                executeQuery(connection, "SELECT DATABASE()", Request.FIRST_ATTEMPT)
                        .packets());
    }

    private void evictSessionResults() {
        for (long otherSessionId = 1; engine.getStore().getExpiredSessionIndex() == 0; otherSessionId++) {
            log.submit(1, new WriteEntryBuilder().build(new SessionResult(otherSessionId, 2, 0, 0)), _ -> {});
        }
    }

    @Test
    void limitsIdleAttachmentsSeparatelyFromSessionsWithRequests() throws InterruptedException {
        StreamClient active = attachSession(1, 1);
        PacketWriter preparation =
                new PacketWriter().writeByte(Command.STMT_PREPARE).writeString("SELECT 1");
        active.sendMessage(new Request(2, Request.FIRST_ATTEMPT, 0, new Packet(preparation.drainBytes(), 1)));
        SessionState state = ((Response) readMessage(active)).update();
        executeControlCommand(active, Command.RESET_CONNECTION);

        for (long sessionId = 1; sessionId <= MAX_CONNECTIONS; sessionId++) {
            assertThat(readMessage(sendAttach(sessionId, 1, 1, state, 1))).isInstanceOf(Attached.class);
        }

        assertThat(limits.getConnectionCount()).isEqualTo(1);
        limits.getRequestMemory().reserveMemory(limits.getRequestMemory().getCapacityBytes());
        assertThat(readMessage(sendAttach(MAX_CONNECTIONS + 1, 1, 1, state, 1))).isInstanceOf(Refusal.class);
        assertThat(findErrorCode(attachSession(2, 1), "UPDATE t SET n = 1")).isNull();
    }

    @Test
    void acceptsMonitorAtConnectionLimit() throws InterruptedException {
        for (long sessionId = 1; sessionId <= MAX_CONNECTIONS; sessionId++) {
            assertThat(readMessage(sendAttach(sessionId, 1, 1, new SessionState(false, false, 0, 0, Map.of()), 0)))
                    .isInstanceOf(Attached.class);
        }
        assertThat(limits.getConnectionCount()).isEqualTo(MAX_CONNECTIONS);
        StreamClient monitor =
                StreamClient.openStream(eventLoops.next(), ports.getLayout().nodeBasePort());

        // The write fails if the node has already refused the stream.
        var _ = catchThrowable(() -> monitor.sendMessage(new RelayMessage.Watch()));

        Packet reply = monitor.readPacket();
        ExpectedFailure.assertStillFails(
                "bug-connection-limit-hides-primary-from-router",
                () -> assertThat(reply.getType()).isNotEqualTo(Responses.ERROR));
    }

    /** Returns the packets that the client would receive. */
    private static List<Packet> executeCommand(StreamClient connection, PacketWriter command)
            throws InterruptedException {
        connection.sendMessage(new Request(2, Request.FIRST_ATTEMPT, 0, new Packet(command.drainBytes(), 1)));
        ByteBuf bytes = Unpooled.buffer();
        RelayMessage message = readMessage(connection);
        while (message instanceof RelayMessage.ResponsePart part) {
            bytes.writeBytes(part.packets());
            message = readMessage(connection);
        }
        bytes.writeBytes(((Response) message).packets());
        PacketAssembler assembler = new PacketAssembler(_ -> {});
        return Stream.generate(() -> assembler.readPacket(bytes))
                .takeWhile(Objects::nonNull)
                .toList();
    }

    /** Returns a replica that answers only {@link Replica#isServingReads}. */
    private static Replica createServingReplica() {
        return (Replica) Proxy.newProxyInstance(
                Replica.class.getClassLoader(), new Class<?>[] {Replica.class}, (_, method, _) -> {
                    assertThat(method.getName()).isEqualTo("isServingReads");
                    return true;
                });
    }

    /** Runs {@code query}, and returns null if it succeeds. */
    private static ErrorCode findErrorCode(StreamClient connection, String query) throws InterruptedException {
        Packet first = TestPackets.decodePacket(
                executeQuery(connection, query, Request.FIRST_ATTEMPT).packets());
        return first.getType() == Responses.ERROR ? Responses.readError(first).getCode() : null;
    }

    private StreamClient attachAfterLostTransaction() throws InterruptedException {
        StreamClient connection = sendAttach(2, 1, new SessionState(true, false, 0, 0, Map.of()));
        assertThat(readMessage(connection)).isInstanceOf(Attached.class);
        return connection;
    }

    /** Returns the status flags of the OK packet. */
    private static int executeControlCommand(StreamClient connection, int command) throws InterruptedException {
        connection.sendMessage(new Request(2, Request.FIRST_ATTEMPT, 0, new Packet(new byte[] {(byte) command}, 1)));
        PayloadReader body = TestPackets.decodePacket(((Response) readMessage(connection)).packets())
                .readBody();
        body.skipBytes(2);
        return body.readShort();
    }

    private StreamClient sendAttach(int generation, long epoch) {
        return sendAttach(generation, epoch, new SessionState(false, false, INITIAL_LAST_INSERT_ID, 0, Map.of()));
    }

    private StreamClient sendAttach(int generation, long epoch, SessionState state) {
        return sendAttach(SESSION_ID, generation, epoch, state, 0);
    }

    private StreamClient sendAttach(long sessionId, int generation, long epoch, SessionState state, long idleMillis) {
        return sendAttach(sessionId, generation, epoch, state, idleMillis, GROUP);
    }

    private StreamClient sendAttach(
            long sessionId,
            int generation,
            long epoch,
            SessionState state,
            long idleMillis,
            RelayMessage.GroupIdentity group) {
        StreamClient connection =
                StreamClient.openStream(eventLoops.next(), ports.getLayout().nodeBasePort());
        connection.sendMessage(new RelayMessage.Attach(
                sessionId,
                generation,
                epoch,
                new Login(
                        100, Credentials.ADMIN_USER, "host", "test", Capabilities.SUPPORTED, Collation.DEFAULT.getId()),
                TestProofs.createProof(Credentials.ADMIN_USER, PASSWORD),
                state,
                idleMillis,
                group));
        return connection;
    }

    private StreamClient attachSession(int generation, long epoch) throws InterruptedException {
        StreamClient connection = sendAttach(generation, epoch);
        assertThat(readMessage(connection)).isInstanceOf(Attached.class);
        return connection;
    }

    private void startUncommittedIncrement(StreamClient connection) {
        log.pauseCommits();
        sendIncrement(connection, Request.FIRST_ATTEMPT);
        Polling.waitUntil("the write is submitted", () -> log.getPendingCount() == 1);
    }

    private static void sendIncrement(StreamClient connection, long retryAfterIndex) {
        sendQuery(connection, "UPDATE t SET n = n + 1", retryAfterIndex);
    }

    private static void sendQuery(StreamClient connection, String query, long retryAfterIndex) {
        connection.sendMessage(new Request(2, retryAfterIndex, 0, TestPackets.createQuery(query)));
    }

    private static Response executeQuery(StreamClient connection, String query, long retryAfterIndex)
            throws InterruptedException {
        sendQuery(connection, query, retryAfterIndex);
        return (Response) readMessage(connection);
    }

    /** Returns the packet that the client would receive. */
    private static Packet retryIncrement(StreamClient connection) throws InterruptedException {
        sendIncrement(connection, 0);
        return TestPackets.decodePacket(((Response) readMessage(connection)).packets());
    }

    /** Skips the reports of activity that precede the answer to a repeated request. */
    private static Packet readPacket(StreamClient connection) throws InterruptedException {
        Packet packet = connection.readPacket();
        return packet.getType() != Responses.ERROR && RelayCodec.decodeMessage(packet) instanceof RelayMessage.Activity
                ? readPacket(connection)
                : packet;
    }

    private static RelayMessage readMessage(StreamClient connection) throws InterruptedException {
        return RelayCodec.decodeMessage(readPacket(connection));
    }

    private static RelayMessage readAnyMessage(StreamClient connection) throws InterruptedException {
        return RelayCodec.decodeMessage(connection.readPacket());
    }

    private void assertCounterEquals(int expected) {
        assertThat(engine.openSession().execute("SELECT n FROM t")).isEqualTo(Integer.toString(expected));
    }
}
