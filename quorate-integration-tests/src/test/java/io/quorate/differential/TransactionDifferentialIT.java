package io.quorate.differential;

import static io.quorate.differential.LockingStatementGenerator.READ_TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlServer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs random interleavings of transactions on a five-node group and on a real MySQL server. */
class TransactionDifferentialIT {
    private static final int SESSION_COUNT = 3;
    private static final int STEP_COUNT = 100;

    @RegisterExtension
    @Order(1)
    static final MysqlServer MYSQL = new MysqlServer();

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    /** The statements of an open transaction. The last one has no outcome while it waits. */
    private record History(List<String> statements, List<Outcome> outcomes) {
        void clear() {
            statements.clear();
            outcomes.clear();
        }
    }

    private interface Comparison {
        void compareServers(Random random) throws Exception;
    }

    private final List<InterleavedSession> quorate = new ArrayList<>();
    private final List<InterleavedSession> mysql = new ArrayList<>();
    private final List<String> trace = new ArrayList<>();
    private long comparedCount;
    private long waitCount;

    @BeforeEach
    void openSessions() throws Exception {
        String primary = CLUSTER.waitForPrimary("g1");
        for (int index = 0; index < SESSION_COUNT; index++) {
            quorate.add(new InterleavedSession(
                    () -> CLUSTER.connectToNode(primary), InterleavedSession.QUORATE_WAIT_QUERY, "locking"));
            mysql.add(new InterleavedSession(MYSQL::openConnection, InterleavedSession.MYSQL_WAIT_QUERY, "locking"));
        }
    }

    @AfterEach
    void closeSessions() throws SQLException {
        for (InterleavedSession session :
                Stream.concat(quorate.stream(), mysql.stream()).toList()) {
            session.close();
        }
    }

    /**
     * A statement may wait only if it does in MySQL, which also locks gaps beyond a range. After a wait, the other
     * transactions end one by one, and the outcome must be MySQL's whether or not Quorate has waited.
     */
    @Test
    void answersAsMysqlAndWaitsOnlyIfMysqlDoes() throws Exception {
        runSeeds(this::compareInterleaving);
    }

    private void compareInterleaving(Random random) throws Exception {
        LockingStatementGenerator generator = createTables(random);
        for (int index = 0; index < SESSION_COUNT; index++) {
            executeOnBoth(
                    index,
                    "SET SESSION TRANSACTION ISOLATION LEVEL "
                            + generator.chooseFrom("REPEATABLE READ", "READ COMMITTED"));
        }
        for (int step = 0; step < STEP_COUNT; step++) {
            int index = random.nextInt(SESSION_COUNT);
            String sql = random.nextInt(4) == 0
                    ? generator.chooseFrom("BEGIN", "BEGIN", "BEGIN", "BEGIN", "ROLLBACK", READ_TABLE)
                    : generator.generateStatement();
            trace.add(index + ": " + sql);
            boolean mysqlReplied = mysql.get(index).startStatement(sql);
            boolean quorateReplied = quorate.get(index).startStatement(sql);
            waitCount += quorateReplied ? 0 : 1;
            for (int offset = 1; !mysqlReplied && offset < SESSION_COUNT; offset++) {
                executeOnBoth((index + offset) % SESSION_COUNT, generator.chooseFrom("COMMIT", "COMMIT", "ROLLBACK"));
                executeOnBoth((index + offset) % SESSION_COUNT, "BEGIN");
                mysqlReplied = mysql.get(index).awaitReplyOrLockWait();
                quorateReplied = quorate.get(index).awaitReplyOrLockWait();
            }
            assertThat(quorateReplied)
                    .as(() -> "a reply without a wait\n" + describeTrace())
                    .isTrue();
            assertSameOutcome(
                    quorate.get(index).awaitOutcome(), mysql.get(index).awaitOutcome());
        }
        for (int index = 0; index < SESSION_COUNT; index++) {
            executeOnBoth(index, "COMMIT");
        }
        assertSameOutcome(
                quorate.getFirst().execute(READ_TABLE), mysql.getFirst().execute(READ_TABLE));
    }

    /**
     * At REPEATABLE READ, transactions without plain reads are serializable in commit order. Here the others continue
     * while one waits, and MySQL runs each committed transaction alone.
     */
    @Test
    void answersAsMysqlDoesInCommitOrder() throws Exception {
        runSeeds(this::compareWithCommitOrder);
    }

    private void compareWithCommitOrder(Random random) throws Exception {
        LockingStatementGenerator generator = createTables(random);
        List<History> histories = new ArrayList<>();
        for (InterleavedSession session : quorate) {
            session.executeAll("SET autocommit = 0");
            histories.add(new History(new ArrayList<>(), new ArrayList<>()));
        }
        long expectedCount = comparedCount + STEP_COUNT;
        while (comparedCount < expectedCount
                || histories.stream().anyMatch(history -> !history.statements().isEmpty())) {
            int index = random.nextInt(SESSION_COUNT);
            InterleavedSession session = quorate.get(index);
            History history = histories.get(index);
            if (!session.awaitReplyOrLockWait()) {
                continue;
            }
            if (!history.statements().isEmpty()) {
                history.outcomes().add(session.awaitOutcome());
                if (session.awaitOutcome().hasErrorCode(ErrorCode.DEADLOCK.getNumber())) {
                    history.clear();
                }
            }
            if (random.nextInt(4) == 0 || comparedCount >= expectedCount) {
                trace.add(index + ": COMMIT");
                session.executeAll("COMMIT");
                replayOnMysql(history);
                history.clear();
            } else {
                history.statements().add(generator.generateStatement());
                trace.add(index + ": " + history.statements().getLast());
                waitCount += session.startStatement(history.statements().getLast()) ? 0 : 1;
            }
        }
    }

    private void runSeeds(Comparison comparison) throws Exception {
        for (long seed : Seeds.listSeeds().toArray()) {
            trace.clear();
            trace.add("seed " + seed);
            comparison.compareServers(Seeds.createRandom(seed));
        }
        System.out.printf("compared=%d lock_waits=%d%n", comparedCount, waitCount);
        assertThat(waitCount).isGreaterThanOrEqualTo(Seeds.listSeeds().count());
    }

    private void replayOnMysql(History history) {
        for (int index = 0; index < history.statements().size(); index++) {
            trace.add("MySQL: " + history.statements().get(index));
            assertSameOutcome(
                    history.outcomes().get(index),
                    mysql.getFirst().execute(history.statements().get(index)));
        }
    }

    private LockingStatementGenerator createTables(Random random) throws SQLException {
        LockingStatementGenerator generator = new LockingStatementGenerator(random);
        for (String sql : generator.generateSetup()) {
            executeOnBoth(0, sql);
        }
        // An earlier seed may have turned autocommit off, and a deadlock must not roll back the initial rows.
        executeOnBoth(0, "COMMIT");
        return generator;
    }

    private void executeOnBoth(int index, String sql) throws SQLException {
        trace.add(index + ": " + sql);
        mysql.get(index).executeAll(sql);
        quorate.get(index).executeAll(sql);
    }

    private void assertSameOutcome(Outcome actual, Outcome expected) {
        comparedCount++;
        assertThat(actual.matches(expected))
                .withFailMessage(() -> "%s%nQuorate: %s%nMySQL: %s".formatted(describeTrace(), actual, expected))
                .isTrue();
    }

    private String describeTrace() {
        return String.join("\n", trace);
    }
}
