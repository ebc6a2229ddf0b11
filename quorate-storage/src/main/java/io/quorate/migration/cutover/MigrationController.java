package io.quorate.migration.cutover;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.quorate.base.ErrorCode;
import io.quorate.base.Majority;
import io.quorate.migration.Controls;
import io.quorate.migration.DataLossPolicy;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Stage;
import io.quorate.migration.shadow.Conflict;
import io.quorate.store.GroupVersion;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides every step of one attempt of one migration on the primary of one epoch, without I/O, threads or clocks. The
 * caller executes each decision other than {@link Decision.Wait}, and then calls {@link #onStepEnded}. Not thread-safe.
 */
public final class MigrationController {
    public static final int MAX_LISTED_CONFLICTS = 20;

    private static final Duration CONFLICT_CHECK_INTERVAL = Duration.ofMillis(250);
    /** Bounds the share of time for which failed cut-over attempts hold the table's writes. */
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    /** A build that is younger when a primary first sees it has had no other primary. */
    private static final Duration MAX_NEW_BUILD_AGE = Duration.ofSeconds(1);

    /** Bounds the delay that a slow replica causes, however long the migration has run. */
    private static final Duration MAX_GRACE_PERIOD = Duration.ofMinutes(1);

    /** A node replacement moves the primary before it removes the old one, and must get that far before a move back. */
    private static final Duration MIN_TIME_BEFORE_SWITCHOVER = Duration.ofSeconds(2);

    /**
     * What the primary knows.
     *
     * @param migration first in its table's queue
     * @param voters all voters, the primary included, if the migration is running
     * @param hasUnnumberedRows whether this primary has begun to number the rows and has not finished
     * @param elapsedTime the time since the submission, by wall clocks; only the first value counts
     */
    public record Observation(
            Migration migration, List<VoterState> voters, boolean hasUnnumberedRows, Duration elapsedTime) {}

    private final String primaryNode;
    private final CutOverDecider decider;
    private final BuildOrder buildOrder;
    private final long earliestSwitchoverNanos;
    private boolean isFirstPrimary;
    private @Nullable BuildOrderPlanner orderPlanner;
    private @Nullable Decision runningStep;
    private long nextStepNanos;
    private long nextConflictCheckNanos;
    private List<Conflict> conflicts = List.of();
    private boolean hasRetriedBuilds;
    private OptionalLong submissionNanos = OptionalLong.empty();

    /** {@code roundNumbers} gives increasing positive numbers; all controllers of one epoch share it. */
    public MigrationController(String primaryNode, BuildOrder buildOrder, LongSupplier roundNumbers, long nowNanos) {
        this.buildOrder = buildOrder;
        this.primaryNode = primaryNode;
        decider = new CutOverDecider(primaryNode, roundNumbers, MAX_GRACE_PERIOD);
        earliestSwitchoverNanos = nowNanos + MIN_TIME_BEFORE_SWITCHOVER.toNanos();
        nextStepNanos = nowNanos;
        nextConflictCheckNanos = nowNanos;
    }

    public static String describeConflict(Conflict conflict) {
        return "%s (row with primary key %s)".formatted(conflict.message(), conflict.row());
    }

    /** Returns nothing while a step is running or is being delayed. Call it after each event and periodically. */
    public Optional<Decision> decideNextStep(Observation observation, long nowNanos) {
        if (submissionNanos.isEmpty()) {
            submissionNanos = OptionalLong.of(nowNanos - NANOSECONDS.convert(observation.elapsedTime()));
            decider.setInheritedTime(observation.elapsedTime());
            isFirstPrimary = !(observation.migration().stage() instanceof Stage.Running)
                    || observation.elapsedTime().compareTo(MAX_NEW_BUILD_AGE) < 0;
        }
        if (runningStep != null || nowNanos - nextStepNanos < 0) {
            return Optional.empty();
        }
        Decision decision = chooseStep(observation, nowNanos);
        runningStep = decision instanceof Decision.Wait ? null : decision;
        return Optional.of(decision);
    }

    public void onStepEnded(boolean succeeded, long nowNanos) {
        if (!succeeded || runningStep instanceof Decision.Switchover) {
            nextStepNanos = nowNanos + RETRY_INTERVAL.toNanos();
        } else if (runningStep instanceof Decision.RetryBuilds) {
            hasRetriedBuilds = true;
        }
        runningStep = null;
    }

    /** Returns whether the primary's own build must start no task, because the replicas build first. */
    public boolean isPrimaryBuildDeferred() {
        return orderPlanner != null && orderPlanner.isPrimaryBuildDeferred();
    }

    public void onConflictsFound(List<Conflict> found) {
        conflicts = found;
    }

    /** Returns the conflicts that held on the primary's data at the last check. */
    public List<Conflict> getConflicts() {
        return conflicts;
    }

    private Decision chooseStep(Observation observation, long nowNanos) {
        Migration migration = observation.migration();
        Controls controls = migration.controls();
        if (!(migration.stage() instanceof Stage.Running(long _, MigrationPlan plan))) {
            if (!observation.hasUnnumberedRows()) {
                return new Decision.Start();
            }
            return controls.paused()
                    ? new Decision.Wait("paused")
                    : new Decision.NumberRows(controls.maxRowsPerSecond());
        }
        if (mayChangeLaterWrites(migration.spec(), plan)) {
            return new Decision.Rollback(
                    ErrorCode.NOT_SUPPORTED,
                    "release 0.1.0 started this revert, which could round later writes; run 'quorate migration retry "
                            + migration.getId() + "'");
        }
        if (plan.needsReplacement(GroupVersion.OLDEST_SERVED)) {
            conflicts = List.of();
            return new Decision.Requeue();
        }
        if (plan.getMethod() == MigrationPlan.Method.METADATA) {
            return controls.allowsCutOver()
                    ? new Decision.CutOver(List.of())
                    : new Decision.Wait("the cut-over is paused or postponed");
        }
        return chooseBuildStep(observation, nowNanos);
    }

    private static boolean mayChangeLaterWrites(MigrationSpec spec, MigrationPlan plan) {
        return spec.revertedId() != null
                && spec.dataLossPolicy() == DataLossPolicy.DEFAULT
                && plan.getMethod() == MigrationPlan.Method.REWRITE
                && !plan.hasRule(MigrationPlan.Rule.EXACT_VALUES);
    }

    /** Only a failed build causes a switchover without a wait in the decider. */
    private boolean needsSwitchover(List<VoterState> voters) {
        return voters.stream().anyMatch(voter -> voter.node().equals(primaryNode) && voter.isFailed())
                && Majority.isReached(
                        voters.stream()
                                .filter(voter -> voter.isReady() || voter.isBlocked())
                                .count(),
                        voters.size());
    }

    private Decision chooseBuildStep(Observation observation, long nowNanos) {
        Migration migration = observation.migration();
        if (orderPlanner == null) {
            orderPlanner = new BuildOrderPlanner(primaryNode, buildOrder, isFirstPrimary, nowNanos);
        }
        orderPlanner.recordReports(observation.voters(), migration.controls(), nowNanos);
        boolean waitOnConflict = migration.spec().waitOnConflict();
        if (!conflicts.isEmpty() && !waitOnConflict) {
            return new Decision.Rollback(conflicts.getFirst().code(), describeConflict(conflicts.getFirst()));
        }
        if (observation.voters().stream()
                .noneMatch(voter -> voter.node().equals(primaryNode) && voter.hasConflicts())) {
            conflicts = List.of();
        } else if (nowNanos - nextConflictCheckNanos >= 0) {
            nextConflictCheckNanos = nowNanos + CONFLICT_CHECK_INTERVAL.toNanos();
            return new Decision.CheckConflicts(waitOnConflict ? MAX_LISTED_CONFLICTS : 1);
        }
        if (!conflicts.isEmpty()) {
            return new Decision.Wait("rows do not fit the new layout");
        }
        if (nowNanos - earliestSwitchoverNanos < 0 && needsSwitchover(observation.voters())) {
            return new Decision.Wait("a majority is ready, but the new primary " + primaryNode + " is not");
        }
        Duration elapsedTime = Duration.ofNanos(nowNanos - submissionNanos.orElseThrow());
        Optional<String> earlyTarget = nowNanos - earliestSwitchoverNanos < 0
                ? Optional.empty()
                : orderPlanner.chooseSwitchoverTarget(
                        observation.voters(), migration.controls(), elapsedTime, nowNanos);
        if (earlyTarget.isPresent()) {
            return new Decision.Switchover(earlyTarget.get());
        }
        Decision decision = decider.decideNextStep(observation.voters(), migration.controls(), elapsedTime, nowNanos);
        // The rollback after that wait would discard the other builds, although the cause of a failure may have passed.
        boolean shouldRetry = !hasRetriedBuilds
                && migration.controls().allowsCutOver()
                && ((decision instanceof Decision.Wait && decider.isWaitingForSilentVoter())
                        || (decision instanceof Decision.Switchover && decider.isSwitchoverRefused()));
        return shouldRetry ? new Decision.RetryBuilds() : decision;
    }
}
