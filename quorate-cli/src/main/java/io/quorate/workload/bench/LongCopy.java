package io.quorate.workload.bench;

import io.quorate.base.Majority;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.workload.Check;
import io.quorate.workload.Findings;
import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.load.NodeObservation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A migration that is throttled to last for a given time, through restarts, absences, an erased disk and a pause. Times are
 * in sixtieths of that duration, which are minutes by default. A step that fails makes the run invalid, but does not end it.
 */
public final class LongCopy implements FaultPlan {
    static final String MIGRATION_ID = "long-copy";

    private static final int UNIT_COUNT = 60;
    private static final int RESTART_INTERVAL = 2;
    private static final int ABSENCE_LENGTH = 10;
    private static final int PAUSE_START = 43;
    private static final int PAUSE_LENGTH = 10;
    private static final int MIN_PRIMARY_RESTART_COUNT = 3;
    /** Every so many restarts, the primary is chosen instead of a random node. */
    private static final int PRIMARY_RESTART_PERIOD = 6;

    /** A fifth of a write's log. The second absence exceeds that budget at any scale, and a feed's reconnection does not. */
    private static final long RETAINED_BYTES_PER_MISSED_WRITE = 64;

    private static final double MAX_RATE_FACTOR = 2;
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration OBSERVATION_INTERVAL = Duration.ofMillis(500);

    /** Each begins at the first odd time from its own at which every node is healthy, so they follow one after the other. */
    private enum Outage {
        ABSENCE(5),
        ABSENCE_BEYOND_RETENTION(19),
        ERASURE(35);

        private final int earliestTime;

        Outage(int earliestTime) {
            this.earliestTime = earliestTime;
        }
    }

    private final BenchSettings settings;
    private final Duration unit;
    private final RandomGenerator random;
    private final LongCopyObserver observer;
    private final Findings failedSteps = new Findings();
    private final Findings unexpectedExits = new Findings();
    private final AtomicInteger primaryRestartCount = new AtomicInteger();
    private final Deque<Outage> pendingOutages = new ArrayDeque<>(List.of(Outage.values()));
    private @Nullable NodeObservation absentNode;
    private int absenceEndTime;
    private volatile long retentionLimitBytes;
    private volatile boolean isScheduleComplete;

    private LongCopy(BenchSettings settings, Duration duration) {
        this.settings = settings;
        unit = duration.dividedBy(UNIT_COUNT);
        random = new SplittableRandom(settings.seed());
        observer = new LongCopyObserver(settings.log());
    }

    public static MigrationResult runCopy(Supplier<TargetGroup> groups, BenchSettings settings, Duration duration) {
        return MigrationRun.runWithFaults(groups, settings, new LongCopy(settings, duration));
    }

    /** The cut-over is postponed until the schedule's end, so that no error of the rate shortens the run. */
    @Override
    public boolean submitMigration(FaultPlan.Target target) {
        target.group()
                .getAdmin()
                .startPostponedMigration(
                        MIGRATION_ID, settings.change().getStatement(), computeRate(settings.rowCount(), unit, 0));
        return true;
    }

    @Override
    public void scheduleFaults(FaultPlan.Target target, Tasks tasks, BooleanSupplier hasEnded) {
        long startNanos = Timing.getNanos();
        tasks.start("faults", () -> {
            for (int time = 1; !hasEnded.getAsBoolean(); time++) {
                Timing.sleepUntil(startNanos + unit.multipliedBy(time).toNanos());
                try {
                    if (!hasEnded.getAsBoolean()) {
                        runStep(target, time);
                    }
                } catch (OperationException e) {
                    recordFinding(failedSteps, "step %d failed: %s".formatted(time, e.getMessage()));
                }
            }
        });
        tasks.start("observer", () -> {
            try (SqlSession session = new SqlSession(Duration.ofSeconds(5))) {
                while (tasks.isRunning()) {
                    // A request that meets a fault is repeated in the next round.
                    GroupAdmin.tryCommand(() -> observer.observeGroup(
                            target,
                            session,
                            Timing.toSeconds(Timing.getNanos() - startNanos),
                            node -> restartAfterExit(target, node)));
                    limitRetention(target);
                    Timing.sleep(OBSERVATION_INTERVAL);
                }
            }
        });
    }

    @Override
    public boolean killsPrimary() {
        return true;
    }

    @Override
    public boolean hasChangeFeed() {
        return true;
    }

    @Override
    public boolean isLongRunning() {
        return true;
    }

    @Override
    public List<Check> listChecks() {
        return Stream.concat(
                        observer.listChecks().stream(),
                        Stream.of(
                                Check.requireAtLeast(
                                        "primary_restarts", primaryRestartCount.get(), MIN_PRIMARY_RESTART_COUNT),
                                Check.requireNone("unexpected_exits", unexpectedExits.summarize()),
                                Check.requireNone("fault_steps_failed", failedSteps.summarize()),
                                Check.requireAtLeast("fault_schedules_completed", isScheduleComplete ? 1 : 0, 1)))
                .toList();
    }

    /** Returns the row limit at which {@code remainingRows} last from {@code time} until the schedule's end. */
    static long computeRate(double remainingRows, Duration unit, int time) {
        int pausedUnitCount = Math.clamp(PAUSE_START + PAUSE_LENGTH - time, 0, PAUSE_LENGTH);
        long millis = unit.multipliedBy(Math.max(1, UNIT_COUNT - time - pausedUnitCount))
                .toMillis();
        return Math.max(1, (long) Math.ceil(1000 * remainingRows / (double) millis));
    }

    private void runStep(FaultPlan.Target target, int time) {
        switch (time) {
            case PAUSE_START -> controlMigration(target, MigrationApi.Action.PAUSE);
            case PAUSE_START + PAUSE_LENGTH -> controlMigration(target, MigrationApi.Action.RESUME);
            case UNIT_COUNT -> {
                controlMigration(target, MigrationApi.Action.COMPLETE);
                isScheduleComplete = pendingOutages.isEmpty() && absentNode == null;
            }
            default -> {
                if (time % RESTART_INTERVAL == 0) {
                    restartRandomNode(target, time / RESTART_INTERVAL % PRIMARY_RESTART_PERIOD == 0);
                } else if (time < UNIT_COUNT) {
                    correctRate(target, time);
                }
            }
        }
        if (absentNode != null && time >= absenceEndTime) {
            endAbsence(target, absentNode);
        } else if (time % RESTART_INTERVAL != 0 && time < UNIT_COUNT) {
            beginDueOutage(target, time);
        }
    }

    private void beginDueOutage(FaultPlan.Target target, int time) {
        Outage outage = pendingOutages.peek();
        if (outage == null || time < outage.earliestTime || absentNode != null) {
            return;
        }
        if (!Timing.pollUntil(
                unit.dividedBy(2), () -> target.monitor().getNodes().stream().allMatch(NodeObservation::isHealthy))) {
            settings.log().accept("step %d: postponed %s until every node has caught up".formatted(time, outage));
            return;
        }
        NodeObservation replica = chooseReplica(target);
        pendingOutages.remove();
        if (outage == Outage.ERASURE) {
            target.faults()
                    .beginFault("erase the disk of", replica, target.group().getNodeControl()::eraseDisk);
            restartNode(target, replica, true);
        } else {
            retentionLimitBytes = outage == Outage.ABSENCE ? 0 : computeSmallRetentionBytes();
            absentNode = replica;
            absenceEndTime = time + ABSENCE_LENGTH;
            target.faults().killNode(replica, "replica for an absence");
        }
    }

    private long computeSmallRetentionBytes() {
        long missedWriteCount = settings.load().writesPerSecond()
                * unit.multipliedBy(ABSENCE_LENGTH).toSeconds();
        return Math.max(1, RETAINED_BYTES_PER_MISSED_WRITE * missedWriteCount);
    }

    private void endAbsence(FaultPlan.Target target, NodeObservation node) {
        boolean needsSnapshot = retentionLimitBytes > 0;
        absentNode = null;
        retentionLimitBytes = 0;
        restartNode(target, node, needsSnapshot);
    }

    private static void controlMigration(FaultPlan.Target target, MigrationApi.Action action) {
        target.faults().recordEvent("migration control " + action);
        Timing.waitUntil(
                "the primary accepts the control " + action,
                COMMAND_TIMEOUT,
                () -> GroupAdmin.tryCommand(() -> target.group().getAdmin().controlMigration(MIGRATION_ID, action)));
    }

    /** The load deletes a sixth of the rows before the scan reaches them, so a constant rate would end the copy early. */
    private void correctRate(FaultPlan.Target target, int time) {
        GroupMigration migration = observer.getMigration();
        if (migration == null || migration.progress() == null) {
            return;
        }
        double rowCount = migration.nodes().stream()
                .flatMap(node -> Stream.ofNullable(node.estimatedRows()))
                .mapToLong(Long::longValue)
                .filter(count -> count > 0)
                .average()
                .orElse(settings.rowCount());
        double initialRate = (double) computeRate(settings.rowCount(), unit, 0);
        long rate = (long) Math.ceil(Math.clamp(
                (double) computeRate(rowCount * (1 - migration.getMinProgress()), unit, time),
                initialRate / MAX_RATE_FACTOR,
                initialRate * MAX_RATE_FACTOR));
        GroupAdmin.tryCommand(() -> target.group()
                .getAdmin()
                .controlMigration(new MigrationApi.ControlRequest(MIGRATION_ID, MigrationApi.Action.THROTTLE, rate)));
    }

    private void restartRandomNode(FaultPlan.Target target, boolean choosesPrimary) {
        List<NodeObservation> nodes = waitForSpareNode(target);
        NodeObservation primary = target.monitor().waitForPrimary();
        NodeObservation node = choosesPrimary ? primary : nodes.get(random.nextInt(nodes.size()));
        if (node.equals(primary)) {
            primaryRestartCount.incrementAndGet();
            target.faults().killPrimary(node);
        } else {
            target.faults().killNode(node, "replica");
        }
        restartNode(target, node, false);
    }

    /** The lock keeps {@link #restartAfterExit} from seeing a fault's kill together with its end. */
    private synchronized void restartNode(FaultPlan.Target target, NodeObservation node, boolean needsSnapshot) {
        observer.getProgressLoss().recordRestart(node.getEndpoint().getName(), needsSnapshot);
        target.faults().restartNode(node);
    }

    /** A node that has exited by itself, for example at its memory limit, would otherwise count towards the majority. */
    private synchronized void restartAfterExit(FaultPlan.Target target, NodeObservation node) {
        String nodeId = node.getEndpoint().getName();
        if (target.group().getNodeControl().measureUsage(nodeId).residentBytes() == 0 && !node.isFaulted()) {
            recordFinding(
                    unexpectedExits, "%s exited before %s".formatted(nodeId, Timing.toInstant(Timing.getNanos())));
            target.faults().killNode(node, "exited node");
            target.faults().restartNode(node);
        }
    }

    private void recordFinding(Findings findings, String message) {
        findings.add(message);
        settings.log().accept(message);
    }

    /** A restart clears the limit, so it is sent in every round. */
    private void limitRetention(FaultPlan.Target target) {
        for (NodeObservation node : listHealthyNodes(target)) {
            GroupAdmin.tryCommand(() ->
                    target.group().getAdmin().limitRetention(node.getEndpoint().getName(), retentionLimitBytes));
        }
    }

    private NodeObservation chooseReplica(FaultPlan.Target target) {
        List<NodeObservation> replicas = new ArrayList<>(waitForSpareNode(target));
        replicas.remove(target.monitor().waitForPrimary());
        return replicas.get(random.nextInt(replicas.size()));
    }

    /** Waits until the healthy nodes are one more than a majority, and returns them. */
    private List<NodeObservation> waitForSpareNode(FaultPlan.Target target) {
        int nodeCount = target.monitor().getNodes().size();
        Timing.waitUntil(
                "the group can lose a node",
                unit.multipliedBy(RESTART_INTERVAL),
                () -> listHealthyNodes(target).size() > Majority.computeSize(nodeCount));
        return listHealthyNodes(target);
    }

    private static List<NodeObservation> listHealthyNodes(FaultPlan.Target target) {
        return target.monitor().getNodes().stream()
                .filter(NodeObservation::isHealthy)
                .toList();
    }
}
