package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.differential.EngineSchedule.Step;
import io.quorate.sql.TestEngine;
import io.quorate.sql.TestSession;
import io.quorate.testing.MysqlServer;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Interleaves two or three connections of an engine whose apply and reads the test delays. All replies and the final rows
 * must be those of MySQL, either when it runs each statement only at its completion, or when it runs the same schedule.
 */
class InterleavingDifferentialIT {
    private static final int SCHEDULES_PER_SEED = 6;
    private static final int SESSION_COUNT = 3;
    private static final String DEADLOCK = "error 1213";
    private static final String MYSQL_WAIT_QUERY = "SELECT (" + InterleavedSession.MYSQL_WAIT_QUERY + """
            ) + (SELECT COUNT(*) FROM performance_schema.metadata_locks
            WHERE lock_status = 'PENDING' AND owner_thread_id = PS_THREAD_ID(?))""";

    @RegisterExtension
    static final MysqlServer MYSQL = new MysqlServer();

    /** The replies of MySQL by step, followed by the final rows. {@code hasWaited} is true if any statement has waited. */
    private record Replay(Map<Step, String> replies, List<String> rows, boolean hasWaited) {
        boolean matches(List<Step> steps, List<String> engineRows) {
            return rows.equals(engineRows)
                    && steps.stream().allMatch(step -> step.reply().join().equals(replies.get(step)));
        }
    }

    private final List<InterleavedSession> mysql = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private TestEngine engine;
    private List<TestSession> sessions;
    private TestSession observer;
    private int comparedWaitCount;

    @BeforeEach
    void createTables(@TempDir Path directory) throws Exception {
        engine = new TestEngine(directory);
        engine.raiseGroupVersion();
        sessions = Stream.generate(engine::openSession).limit(SESSION_COUNT).toList();
        observer = engine.openSession();
        observer.executeAll(CartWorkload.SCHEMA.toArray(String[]::new));
        String url = "jdbc:mysql://127.0.0.1:" + MYSQL.getPort() + "/?useAffectedRows=true";
        for (int index = 0; index < SESSION_COUNT; index++) {
            mysql.add(new InterleavedSession(
                    () -> DriverManager.getConnection(url, "root", MYSQL.getPassword()), MYSQL_WAIT_QUERY, "carts"));
        }
        mysql.getFirst().executeAll("DROP TABLE IF EXISTS items, notes, carts");
        mysql.getFirst().executeAll(CartWorkload.SCHEMA.toArray(String[]::new));
    }

    @AfterEach
    void closeServers() throws SQLException {
        for (InterleavedSession session : mysql) {
            session.close();
        }
        engine.getLog().applyDelayedEntries();
        engine.close();
    }

    @ParameterizedTest(name = "slowApply={0}, coldTables={1}")
    @CsvSource({"false, false, 0", "true, false, 1000000", "true, true, 2000000"})
    void answersAsMysql(boolean hasSlowApply, boolean hasColdTables, long seedOffset) throws Exception {
        if (hasSlowApply) {
            engine.getLog().delayApply();
        }
        if (hasColdTables) {
            engine.suspendReads();
        }

        long[] seeds = Seeds.listSeeds().toArray();
        for (long seed : seeds) {
            for (int index = 0; index < SCHEDULES_PER_SEED; index++) {
                compareSchedule(seed, Seeds.createRandom(seedOffset + seed * SCHEDULES_PER_SEED + index));
            }
        }

        assertThat(failures).isEmpty();
        assertThat(comparedWaitCount).as("waits in compared schedules").isGreaterThan(seeds.length);
    }

    private void compareSchedule(long seed, Random random) throws Exception {
        CartWorkload workload = new CartWorkload(random);
        String[] rows = workload.generateRows().toArray(String[]::new);
        int cartId = 1 + random.nextInt(CartWorkload.CART_COUNT - 1);
        boolean locksTables = random.nextInt(8) == 0;
        List<List<String>> scripts = new ArrayList<>();
        scripts.add(locksTables ? workload.generateLockedWrites(cartId) : workload.generateCartTransaction(cartId));
        scripts.add(workload.generateOtherTransaction(cartId));
        if (random.nextBoolean()) {
            // A scan that waits for the first cart has yet to reach this one.
            scripts.add(workload.generateCartTransaction(CartWorkload.CART_COUNT));
        }
        List<String> levels = new ArrayList<>();
        for (int index = 0; index < SESSION_COUNT; index++) {
            levels.add(random.nextBoolean() ? "READ COMMITTED" : "REPEATABLE READ");
            String setting = "SET SESSION TRANSACTION ISOLATION LEVEL " + levels.getLast();
            sessions.get(index).executeAll(setting);
            mysql.get(index).executeAll(setting);
        }

        observer.executeAll(rows);
        EngineSchedule schedule = new EngineSchedule(sessions, observer);
        schedule.runScripts(scripts, 2, random);
        List<String> engineRows =
                CartWorkload.FINAL_QUERIES.stream().map(observer::execute).toList();

        List<Step> steps = schedule.listInStartOrder();
        Replay serial = replaySteps(rows, schedule.listInCompletionOrder());
        Replay concurrent = serial.matches(steps, engineRows) ? serial : replaySteps(rows, steps);
        boolean hasDeadlock =
                steps.stream().anyMatch(step -> step.reply().join().equals(DEADLOCK));
        if (concurrent.matches(steps, engineRows)) {
            comparedWaitCount += schedule.getWaitCount();
        } else if (!serial.hasWaited() && !(hasDeadlock && concurrent.replies().containsValue(DEADLOCK))) {
            // Otherwise InnoDB's wider gap locks have reordered the statements, or it has chosen another victim.
            failures.add("\nseed=%d, levels=%s\n%s\n%s\nrows=%s\nserial=%s\nconcurrent=%s"
                    .formatted(
                            seed,
                            levels,
                            String.join(";\n", rows),
                            steps.stream()
                                    .map(step -> "%d: %s -> %s (completion=%d, serial=%s, concurrent=%s)"
                                            .formatted(
                                                    step.sessionIndex(),
                                                    step.sql(),
                                                    step.reply().join(),
                                                    schedule.listInCompletionOrder()
                                                            .indexOf(step),
                                                    serial.replies().get(step),
                                                    concurrent.replies().get(step)))
                                    .collect(Collectors.joining("\n")),
                            engineRows,
                            serial.rows(),
                            concurrent.rows()));
        }
    }

    /** The steps of a session whose statement waits are postponed until that has ended. */
    private Replay replaySteps(String[] rows, List<Step> steps) throws Exception {
        mysql.getFirst().executeAll(rows);
        Map<Step, String> replies = new HashMap<>();
        Map<Integer, Step> runningSteps = new HashMap<>();
        List<Step> remaining = new ArrayList<>(steps);
        boolean hasWaited = false;
        while (!remaining.isEmpty() || !runningSteps.isEmpty()) {
            Step next = remaining.stream()
                    .filter(step -> !runningSteps.containsKey(step.sessionIndex()))
                    .findFirst()
                    .orElse(null);
            if (next != null) {
                remaining.remove(next);
                runningSteps.put(next.sessionIndex(), next);
                hasWaited |= !mysql.get(next.sessionIndex()).startStatement(next.sql());
            }
            for (Step step : List.copyOf(runningSteps.values())) {
                InterleavedSession session = mysql.get(step.sessionIndex());
                if (session.awaitReplyOrLockWait()) {
                    replies.put(step, summarizeOutcome(session.awaitOutcome()));
                    runningSteps.remove(step.sessionIndex());
                }
            }
        }
        return new Replay(
                replies,
                CartWorkload.FINAL_QUERIES.stream()
                        .map(query -> summarizeOutcome(mysql.getFirst().execute(query)))
                        .toList(),
                hasWaited);
    }

    private static String summarizeOutcome(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Failure failure -> "error " + failure.errorCode();
            case Outcome.Update update -> "ok " + update.affectedRows();
            case Outcome.Rows result ->
                result.rows().stream()
                        .map(row -> String.join("|", row).replace("'", ""))
                        .collect(Collectors.joining("; "));
        };
    }
}
