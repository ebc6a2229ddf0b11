package io.quorate.migration.cutover;

import io.quorate.base.Majority;
import io.quorate.migration.BuildReport;
import io.quorate.migration.Controls;
import io.quorate.migration.shadow.ShadowProgress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Carries out a {@link BuildOrder} for one build, on the primary of one epoch. Not thread-safe. */
final class BuildOrderPlanner {
    /** A smaller build costs the primary less than a switchover. */
    static final long MIN_ROW_COUNT = 1_000_000;

    /** A replica without a report for this long no longer counts toward a majority. It covers a late start. */
    static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);

    /** The same for a replica whose build does not advance. */
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

    /** A primary that needs less than this, or than a quarter of the elapsed time, is nearly ready. */
    private static final Duration MIN_REMAINING_TIME = Duration.ofSeconds(2);

    private static final int REMAINING_TIME_DIVISOR = 4;
    private static final int MAX_SWITCHOVER_COUNT = 3;

    /** A replica with more apply lag would begin as the primary with a backlog. */
    private static final Duration MAX_TARGET_APPLY_LAG = Duration.ofMillis(100);

    /** The last report of a replica's build, and the last one that showed progress. */
    private record Activity(double fraction, long reportNanos, long progressNanos) {}

    private final String primaryNode;
    private final BuildOrder order;
    private final long startNanos;
    private final SwitchoverTargets targets = new SwitchoverTargets();
    private final Map<String, Activity> activities = new HashMap<>();
    private boolean mayDefer;
    private boolean isDeferred;
    private int switchoverCount;

    /** Only the first primary of a build defers it, so that no series of failed promotions keeps all nodes from building. */
    BuildOrderPlanner(String primaryNode, BuildOrder order, boolean isFirstPrimary, long nowNanos) {
        this.primaryNode = primaryNode;
        this.order = order;
        startNanos = nowNanos;
        mayDefer = order == BuildOrder.REPLICAS_FIRST && isFirstPrimary;
    }

    /** Returns whether the primary's build must start no task. Once it has continued, it is not deferred again. */
    boolean isPrimaryBuildDeferred() {
        return isDeferred;
    }

    /** Call it after each report and periodically. {@code voters} includes the primary. */
    void recordReports(List<VoterState> voters, Controls controls, long nowNanos) {
        if (mayDefer) {
            long builderCount = voters.stream()
                    .filter(voter -> !voter.node().equals(primaryNode) && isBuilding(voter, controls, nowNanos))
                    .count();
            mayDefer = Majority.isReached(builderCount, voters.size()) && permitsSwitchover(controls);
        }
        isDeferred = mayDefer && findLargePrimaryBuild(voters).isPresent();
    }

    /** Returns the ready replica that should replace the primary before a majority is ready. */
    Optional<String> chooseSwitchoverTarget(
            List<VoterState> voters, Controls controls, Duration elapsedTime, long nowNanos) {
        List<VoterState> candidates = voters.stream()
                .filter(voter -> voter.isReady() && voter.applyLag().compareTo(MAX_TARGET_APPLY_LAG) < 0)
                .toList();
        boolean isPrimaryBehind = findLargePrimaryBuild(voters)
                .filter(build -> isDeferred || isFarFromReady(build, elapsedTime))
                .isPresent();
        if (!isPrimaryBehind || candidates.isEmpty() || controls.paused() || !permitsSwitchover(controls)) {
            return Optional.empty();
        }
        switchoverCount++;
        return Optional.of(targets.chooseTarget(candidates, nowNanos));
    }

    /** Under a row limit or a postponement, a faster primary would not end the migration sooner. */
    private boolean permitsSwitchover(Controls controls) {
        return order != BuildOrder.ALL_NODES
                && switchoverCount < MAX_SWITCHOVER_COUNT
                && controls.maxRowsPerSecond() == 0
                && !controls.postponeCutOver();
    }

    private Optional<BuildReport> findLargePrimaryBuild(List<VoterState> voters) {
        return voters.stream()
                .filter(voter -> voter.node().equals(primaryNode) && !voter.isReady())
                .findAny()
                .map(VoterState::report)
                .filter(build -> build.progress().estimatedRowCount() >= MIN_ROW_COUNT);
    }

    private static boolean isFarFromReady(BuildReport build, Duration elapsedTime) {
        Duration remainingTime = build.remainingTime();
        return remainingTime != null
                && remainingTime.compareTo(MIN_REMAINING_TIME) > 0
                && remainingTime.compareTo(elapsedTime.dividedBy(REMAINING_TIME_DIVISOR)) > 0;
    }

    /** A replica with conflicts does not count, because only the primary's build can confirm them. */
    private boolean isBuilding(VoterState replica, Controls controls, long nowNanos) {
        Activity activity = activities.getOrDefault(replica.node(), new Activity(0, startNanos, startNanos));
        BuildReport build = replica.report();
        if (build == null) {
            return nowNanos - activity.reportNanos() < SILENCE_TIMEOUT.toNanos();
        }
        double fraction = build.progress().fraction();
        boolean hasAdvanced = fraction > activity.fraction() || build.isReady() || controls.paused();
        long progressNanos = hasAdvanced ? nowNanos : activity.progressNanos();
        activities.put(replica.node(), new Activity(fraction, nowNanos, progressNanos));
        return !build.isFailed()
                && !replica.hasConflicts()
                && build.progress().phase() != ShadowProgress.Phase.SUSPENDED
                && nowNanos - progressNanos < STALL_TIMEOUT.toNanos();
    }
}
