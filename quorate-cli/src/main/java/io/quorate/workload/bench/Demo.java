package io.quorate.workload.bench;

import io.quorate.base.Majority;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.workload.Check;
import io.quorate.workload.Findings;
import io.quorate.workload.Report;
import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.client.WriteOutcome;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.load.GroupMonitor;
import io.quorate.workload.load.LoadFindings;
import io.quorate.workload.load.LoadSettings;
import io.quorate.workload.load.NodeObservation;
import io.quorate.workload.load.TableWorkload;
import io.quorate.workload.load.Traffic;
import io.quorate.workload.table.TableChange;
import io.quorate.workload.table.TableLayout;
import io.quorate.workload.table.TableShape;
import io.quorate.workload.table.TableVerifier;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The main job in one run sized to the machine, with a verdict on each promise from what the clients recorded. */
public final class Demo {
    private static final String MIGRATION_ID = "demo";
    private static final String PROBE_TABLE = TableLayout.DATABASE + ".refused_writes";
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);
    private static final int MAIN_JOB_ROW_COUNT = 3_000_000;
    private static final int MIN_ROW_COUNT = 50_000;
    private static final int PEAK_LOAD_CORE_COUNT = 32;
    /** The share of the main job's table and load at which the demo takes about two minutes. */
    private static final double MAX_SHARE = 0.5;
    /** The backfill is limited to this duration, so that there is time to follow it. */
    private static final int MIN_BACKFILL_SECONDS = 15;

    public record Verdict(String promise, boolean kept, String evidence, List<String> violations) {
        static Verdict ofViolations(String promise, String evidence, Findings.Summary... violations) {
            Check check = Check.requireNone(promise, violations);
            return new Verdict(promise, check.passed(), evidence, check.examples());
        }
    }

    public record Result(boolean valid, double migrationSeconds, double longestWriteGapMs, List<Verdict> verdicts)
            implements Report {
        @Override
        public String formatText() {
            StringBuilder text = new StringBuilder(
                    "%nThe migration took %.1f s. The longest gap in acknowledged writes was %.0f ms.%n%n"
                            .formatted(migrationSeconds, longestWriteGapMs));
            for (Verdict verdict : verdicts) {
                text.append("%s  %s%n      %s%n"
                        .formatted(verdict.kept() ? "PASS" : "FAIL", verdict.promise(), verdict.evidence()));
                verdict.violations().forEach(violation -> text.append("      violation: %s%n".formatted(violation)));
            }
            return text.toString();
        }
    }

    private final TargetGroup group;
    private final BenchSettings settings;
    private final TableWorkload workload;
    private final GroupMonitor monitor;
    private final ObservedFaults faults;
    private final Findings deposedPrimaryWrites = new Findings();
    private final Findings minorityWrites = new Findings();
    /** The findings of each write that had to be refused, at the index that is its id in the probe table. */
    private final List<Findings> probes = new ArrayList<>();

    private Demo(TargetGroup group, BenchSettings settings, TableWorkload workload) {
        this.group = group;
        this.settings = settings;
        this.workload = workload;
        this.monitor = workload.getMonitor();
        this.faults = new ObservedFaults(group, line -> settings.log().accept("FAULT: " + line));
    }

    /** Table and load shrink faster than the core count, to leave a small machine enough CPU for five JVMs. */
    public static BenchSettings createSettings(int coreCount, long seed, Consumer<String> log) {
        double share = Math.min(MAX_SHARE, Math.pow((double) coreCount / PEAK_LOAD_CORE_COUNT, 1.6));
        LoadSettings load = LoadSettings.PEAK.withRates((int) (share * LoadSettings.PEAK_WRITES_PER_SECOND), (int)
                (share * LoadSettings.PEAK_READS_PER_SECOND));
        return new BenchSettings(
                TableShape.ORDERS,
                TableChange.MAIN_JOB,
                Math.max(MIN_ROW_COUNT, (int) (share * MAIN_JOB_ROW_COUNT)),
                seed,
                load,
                Duration.ofSeconds(8),
                Duration.ZERO,
                true,
                false,
                BenchSettings.NO_DEADLINE,
                _ -> List.of(),
                log);
    }

    public static Result runDemo(TargetGroup group, BenchSettings settings) {
        try (TableWorkload workload = settings.loadTable(group.getEndpoints())) {
            return new Demo(group, settings, workload).runSteps();
        }
    }

    private Result runSteps() {
        monitor.waitForPrimary()
                .getEndpoint()
                .executeStatements("CREATE TABLE " + PROBE_TABLE + " (id INT NOT NULL PRIMARY KEY)");
        TimeRange migration;
        Traffic traffic = workload.startTraffic(settings.load());
        long trafficStartNanos = Timing.getNanos();
        try (traffic;
                Tasks tasks = new Tasks()) {
            tasks.start("progress", () -> ProgressLog.logProgress(group, traffic, settings.log(), tasks, _ -> {}));
            settings.waitForWarmUp(traffic);
            migration = migrateThroughFaults();
            Timing.sleep(Duration.ofSeconds(2));
        }
        TimeRange loaded = TimeRange.endNow(trafficStartNanos);
        writeWithoutMajority();
        Correctness correctness = settings.verifyWorkload(workload, true);
        checkProbeTable();
        List<Verdict> verdicts = listVerdicts(
                correctness,
                traffic.writes().summarize(loaded).completed(),
                traffic.reads().summarize(loaded).completed());
        return new Result(
                verdicts.stream().allMatch(Verdict::kept),
                Timing.toSeconds(migration.getLengthNanos()),
                traffic.writes().findLongestGapMillis(migration),
                verdicts);
    }

    private TimeRange migrateThroughFaults() {
        int maxRowsPerSecond = Math.ceilDiv(settings.rowCount(), MIN_BACKFILL_SECONDS);
        settings.log()
                .accept("starting, with max_rows_per_second=%d: %s"
                        .formatted(maxRowsPerSecond, settings.change().getStatement()));
        long startNanos = Timing.getNanos();
        group.getAdmin().startPostponedMigration(MIGRATION_ID, settings.change().getStatement(), maxRowsPerSecond);

        waitForMigration("is 15% done", migration -> migration.getMinProgress() >= 0.15);
        NodeObservation replica = monitor.listReplicas().getLast();
        faults.killNode(replica, "replica");
        waitForMigration("is 35% done", migration -> migration.getMinProgress() >= 0.35);
        NodeObservation primary = monitor.waitForPrimary();
        faults.killNode(primary, "primary");
        Timing.waitUntil(
                "another node is primary",
                STEP_TIMEOUT,
                () -> !monitor.waitForPrimary().equals(primary) && !primary.isServing());
        settings.log().accept("the new primary is " + monitor.waitForPrimary().getEndpoint());
        faults.restartNode(primary);
        Timing.waitUntil("the former primary serves reads", STEP_TIMEOUT, primary::isServing);
        expectRefusal(primary, deposedPrimaryWrites);

        group.getAdmin().controlMigration(MIGRATION_ID, MigrationApi.Action.COMPLETE);
        waitForMigration("is completed", migration -> migration.state() == GroupMigration.State.COMPLETED);
        TimeRange migration = TimeRange.endNow(startNanos);
        settings.log().accept("the migration completed without " + replica.getEndpoint());
        faults.restartNode(replica);
        return migration;
    }

    private void waitForMigration(String description, Predicate<GroupMigration> condition) {
        Timing.waitUntil("the migration " + description, STEP_TIMEOUT, () -> {
            Timing.sleep(Duration.ofMillis(100));
            Optional<GroupMigration> migration = group.getAdmin().findLatestMigration();
            if (migration.isPresent() && migration.get().state() == GroupMigration.State.ROLLED_BACK) {
                throw OperationException.ofFailure(
                        "the migration rolled back: " + migration.get().error());
            }
            return migration.filter(condition).isPresent();
        });
    }

    private void writeWithoutMajority() {
        NodeObservation primary = monitor.waitForPrimary();
        List<NodeObservation> killed = monitor.listReplicas()
                .subList(0, Majority.computeSize(monitor.getNodes().size()));
        killed.forEach(node -> faults.killNode(node, "replica"));
        // A write that arrives before the primary has noticed the loss gets an unknown outcome instead of a refusal.
        Timing.pollUntil(
                Duration.ofSeconds(30),
                () -> group.getAdmin().readGroup().findPrimary().isEmpty());
        expectRefusal(primary, minorityWrites);
        if (GroupAdmin.tryCommand(
                () -> group.getAdmin().requestFailover(primary.getEndpoint().getName()))) {
            minorityWrites.add("a failover succeeded without a majority");
        }
        killed.forEach(faults::restartNode);
    }

    private void expectRefusal(NodeObservation node, Findings violations) {
        String insert = "INSERT INTO %s (id) VALUES (%d)".formatted(PROBE_TABLE, probes.size());
        probes.add(violations);
        try (SqlSession session = new SqlSession(Duration.ofSeconds(30))) {
            session.execute(
                    node.getEndpoint(), () -> session.prepareStatement(insert).executeUpdate());
            violations.add(node.getEndpoint() + " acknowledged the write");
        } catch (SQLException e) {
            settings.log().accept("a write to %s got %s".formatted(node.getEndpoint(), SqlSession.describeFailure(e)));
            if (e.getErrorCode() != WriteOutcome.NOT_PRIMARY_ERROR) {
                violations.add("expected error %d, got %s"
                        .formatted(WriteOutcome.NOT_PRIMARY_ERROR, SqlSession.describeFailure(e)));
            }
        }
    }

    private void checkProbeTable() {
        try (Connection connection = monitor.waitForPrimary().getEndpoint().openConnection();
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT id FROM " + PROBE_TABLE)) {
            while (rows.next()) {
                probes.get(rows.getInt(1)).add("the write took effect");
            }
        } catch (SQLException e) {
            throw OperationException.ofFailure("cannot read " + PROBE_TABLE, e);
        }
    }

    private List<Verdict> listVerdicts(Correctness correctness, long writeCount, long readCount) {
        LoadFindings.Summary clients = correctness.clients();
        TableVerifier.Result table = correctness.table();
        return List.of(
                Verdict.ofViolations(
                        "P1 An acknowledged write survives.",
                        "%,d acknowledged writes and %,d with an unknown outcome were compared with every node's rows."
                                .formatted(writeCount, clients.unknownWrites().count()),
                        table.lostOrRepeatedWrites(),
                        clients.lostRows()),
                Verdict.ofViolations(
                        "P2 A deposed primary refuses writes.",
                        "A write was sent to the former primary after its restart.",
                        deposedPrimaryWrites.summarize()),
                Verdict.ofViolations(
                        "P3 Every read sees the old or the new layout, and no node goes back.",
                        "The layout and values of %,d reads were checked.".formatted(readCount),
                        clients.failedReads(),
                        clients.wrongLayouts(),
                        clients.wrongRows()),
                Verdict.ofViolations(
                        "P4 A migration finishes with every row exactly once, through a crash and a failover.",
                        "%,d rows and their index entries were compared on %d nodes."
                                .formatted(table.rowCount(), table.nodes().size()),
                        table.differences(),
                        table.lostOrRepeatedWrites()),
                Verdict.ofViolations(
                        "P5 Without a majority, writes and promotions are refused.",
                        "A write and a failover were requested with two of five nodes running.",
                        minorityWrites.summarize()));
    }
}
