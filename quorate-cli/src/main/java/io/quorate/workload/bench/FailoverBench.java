package io.quorate.workload.bench;

import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.workload.Check;
import io.quorate.workload.Report;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.load.GroupMonitor;
import io.quorate.workload.load.LoadFindings;
import io.quorate.workload.load.NodeObservation;
import io.quorate.workload.load.TableWorkload;
import io.quorate.workload.load.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Replaces the primary repeatedly under load, and measures the longest gap in acknowledged writes each time. */
public final class FailoverBench {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration TIME_AFTER_PROMOTION = Duration.ofSeconds(1);
    private static final Duration STABILIZATION_TIME = Duration.ofSeconds(3);

    /** How the primary is lost. */
    public enum Variant {
        KILL,
        FREEZE,
        ISOLATE,
        /** Killed while every replica has an apply backlog of 2 s. */
        BACKLOG,
        SWITCHOVER,
        /** The primary stays, and only its connections from the router are reset. */
        RESET;

        boolean hasDeadReplica() {
            return this != SWITCHOVER && this != RESET;
        }
    }

    public record Result(
            boolean valid,
            Variant variant,
            double medianGapMs,
            double worstGapMs,
            List<Double> gapsMs,
            int standbyConnections,
            List<Check> checks,
            Correctness correctness)
            implements Report {
        @Override
        public String formatText() {
            return correctness.formatText()
                    + Check.formatTable(checks)
                    + "standby_connections=%d%n".formatted(standbyConnections)
                    + "write gaps in ms: %s%n%s: median %.1f ms, worst %.1f ms, %s%n"
                            .formatted(
                                    gapsMs,
                                    Names.formatConstant(variant),
                                    medianGapMs,
                                    worstGapMs,
                                    valid ? "valid" : "NOT VALID");
        }
    }

    private final TargetGroup group;
    private final Variant variant;
    private final GroupMonitor monitor;
    private final Traffic traffic;
    private final ObservedFaults faults;
    private final RandomGenerator random;
    private final Consumer<String> log;

    private FailoverBench(
            TargetGroup group, BenchSettings settings, Variant variant, GroupMonitor monitor, Traffic traffic) {
        this.group = group;
        this.variant = variant;
        this.monitor = monitor;
        this.traffic = traffic;
        this.faults = new ObservedFaults(group, settings.log());
        this.log = settings.log();
        this.random = new SplittableRandom(settings.seed());
    }

    public static Result measureGaps(TargetGroup group, BenchSettings settings, Variant variant, int runCount) {
        try (TableWorkload workload = settings.loadTable(group.getEndpoints())) {
            List<Double> gaps = new ArrayList<>();
            try (Traffic traffic = workload.startTraffic(settings.load())) {
                settings.waitForWarmUp(traffic);
                FailoverBench bench = new FailoverBench(group, settings, variant, workload.getMonitor(), traffic);
                while (gaps.size() < runCount) {
                    gaps.add(bench.measureGap());
                }
            }
            Correctness correctness = settings.verifyWorkload(workload, false);
            LoadFindings.Summary clients = correctness.clients();
            boolean expectsNoErrors =
                    group.getEndpoints().router() != null && settings.load().writesPerTransaction() == 1;
            List<Check> checks = correctness.listChecks(
                    expectsNoErrors
                            ? List.of(Check.requireNone(
                                    "write_errors_through_router",
                                    clients.unknownWrites(),
                                    clients.failedWrites(),
                                    clients.retriedWrites()))
                            : List.of());
            List<Double> sorted = gaps.stream().sorted().toList();
            double median = (sorted.get((runCount - 1) / 2) + sorted.get(runCount / 2)) / 2;
            return new Result(
                    Check.areAllPassed(checks),
                    variant,
                    median,
                    sorted.getLast(),
                    gaps,
                    settings.load().standbyConnectionCount(),
                    checks,
                    correctness);
        }
    }

    private double measureGap() {
        NodeObservation primary = monitor.waitForPrimary();
        List<NodeObservation> replicas = new ArrayList<>(monitor.listReplicas());
        if (!variant.hasDeadReplica()) {
            Timing.sleep(STABILIZATION_TIME);
            return replacePrimary(primary, replicas);
        }
        NodeObservation deadReplica = replicas.remove(random.nextInt(replicas.size()));
        faults.killNode(deadReplica, "replica");
        if (variant == Variant.BACKLOG) {
            replicas.forEach(replica -> faults.delayApply(replica, MigrationRun.APPLY_DELAY));
        }
        Timing.sleep(STABILIZATION_TIME);
        double gapMillis = replacePrimary(primary, replicas);
        faults.restartNode(deadReplica);
        Timing.waitUntil(
                "every node serves reads again",
                RECOVERY_TIMEOUT,
                () -> monitor.getNodes().stream().allMatch(NodeObservation::isServing));
        Timing.sleep(STABILIZATION_TIME);
        traffic.waitForBacklog();
        return gapMillis;
    }

    private double replacePrimary(NodeObservation primary, List<NodeObservation> replicas) {
        long faultNanos = Timing.getNanos();
        Runnable recovery = injectFault(primary, replicas);
        if (variant != Variant.RESET) {
            Timing.waitUntil(
                    "another node is primary",
                    RECOVERY_TIMEOUT,
                    () -> !monitor.waitForPrimary().equals(primary));
        }
        long promotionNanos = Timing.getNanos();
        Timing.sleep(TIME_AFTER_PROMOTION);
        Timing.waitUntil(
                "the new primary acknowledges a write",
                RECOVERY_TIMEOUT,
                () -> traffic.writes()
                        .streamCompletions(new TimeRange(promotionNanos, Timing.getNanos()))
                        .findAny()
                        .isPresent());
        TimeRange gap = traffic.writes()
                .streamGaps(TimeRange.endNow(faultNanos))
                .max(Comparator.comparingLong(TimeRange::getLengthNanos))
                .orElseThrow();
        double gapMillis = Timing.toMillis(gap.getLengthNanos());
        log.accept("write gap of %.1f ms, from %s".formatted(gapMillis, Timing.toInstant(gap.startNanos())));
        recovery.run();
        return gapMillis;
    }

    /** Returns the action that ends the fault. */
    private Runnable injectFault(NodeObservation primary, List<NodeObservation> replicas) {
        return switch (variant) {
            case KILL, BACKLOG -> {
                faults.killNode(primary, "primary");
                if (variant == Variant.BACKLOG) {
                    // The backlog remains to be applied; only the injected delay that built it ends.
                    Parallel.runAll(replicas, replicas.size(), replica -> faults.delayApply(replica, Duration.ZERO));
                }
                yield () -> faults.restartNode(primary);
            }
            case FREEZE -> {
                faults.beginFault("pause primary", primary, group.getFaultInjector()::pauseNode);
                yield () -> faults.endFault("resume", primary, nodeId -> {
                    group.getFaultInjector().resumeNode(nodeId);
                    waitForStepDown(nodeId);
                });
            }
            case ISOLATE -> {
                faults.beginFault(
                        "isolate primary",
                        primary,
                        nodeId -> group.getFaultInjector().isolateNodes(List.of(nodeId)));
                yield () -> faults.endFault("reconnect", primary, nodeId -> {
                    group.getFaultInjector().healNetwork();
                    waitForStepDown(nodeId);
                });
            }
            case SWITCHOVER -> {
                group.getAdmin().switchOver(null);
                yield () -> {};
            }
            case RESET -> {
                resetRouterConnections(primary.getEndpoint().getName());
                yield () -> {};
            }
        };
    }

    private void resetRouterConnections(String nodeId) {
        int connectionCount = group.getAdmin().resetRouterConnections(nodeId);
        if (connectionCount == 0) {
            throw OperationException.ofFailure("node %s has no connection from a router".formatted(nodeId));
        }
        log.accept("reset %d router connections of primary %s".formatted(connectionCount, nodeId));
    }

    private void waitForStepDown(String nodeId) {
        Timing.waitUntil(
                "node %s is a replica".formatted(nodeId),
                RECOVERY_TIMEOUT,
                () -> group.getAdmin()
                        .readGroup()
                        .findNode(nodeId)
                        .orElseThrow()
                        .hasState(NodeStatus.State.STREAMING));
    }
}
