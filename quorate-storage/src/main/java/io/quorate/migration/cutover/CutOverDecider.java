package io.quorate.migration.cutover;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.Majority;
import io.quorate.migration.BuildReport;
import io.quorate.migration.Controls;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides the cut-over of one build, on the primary of one epoch. Not thread-safe.
 *
 * <p>A cut-over needs a majority, the primary included, to be ready in reports that answer a confirmation round.
 * Time only decides how long to wait for the other voters.
 */
public final class CutOverDecider {
    /**
     * A switchover closes client connections, so the primary must both be and stay this far behind a ready majority.
     */
    static final Duration SWITCHOVER_THRESHOLD = Duration.ofSeconds(15);

    /** The wait for a primary without an estimate. A build reports no progress while it copies a large statement's changes. */
    static final Duration STALLED_PRIMARY_TIMEOUT = Duration.ofMinutes(2);

    /** Bounds the wait for a primary whose apply lag, or an estimate that is too low, keeps the other timers from expiring. */
    static final Duration BUSY_PRIMARY_TIMEOUT = Duration.ofMinutes(5);

    /** From this apply lag, the primary's build waits for large writes, which would delay a new primary as well. */
    static final Duration BUSY_PRIMARY_APPLY_LAG = Duration.ofMillis(250);

    /** The least time for which failed builds wait for a silent voter or a switchover. It covers the restart of a process. */
    static final Duration MIN_SILENT_VOTER_TIMEOUT = Duration.ofSeconds(5);

    static final Duration ROUND_TIMEOUT = Duration.ofSeconds(1);

    /** At peak load a healthy primary needs about twice as long as the replicas. */
    private static final int TOLERATED_PRIMARY_DELAY_FACTOR = 2;

    /** Failed builds are awaited for this part of the elapsed time. */
    private static final int FAILURE_TIMEOUT_DIVISOR = 20;

    private record Round(long number, long startNanos) {}

    private final String primaryNode;
    private final LongSupplier roundNumbers;
    private final GracePeriod gracePeriod;
    private OptionalLong majorityReadyNanos = OptionalLong.empty();
    private OptionalLong silentVoterRequiredNanos = OptionalLong.empty();
    private OptionalLong primaryFarBehindNanos = OptionalLong.empty();
    private OptionalLong primaryDelayedNanos = OptionalLong.empty();
    private OptionalLong primaryBusyNanos = OptionalLong.empty();
    private OptionalLong lastMajorityFailureNanos = OptionalLong.empty();

    /** A sum, because a build with a persistent I/O error leaves the phase FAILED at each repetition. */
    private Duration majorityFailureTime = Duration.ZERO;

    /** The sum of the time for which the primary's build was failed, while every ready voter had refused to replace it. */
    private Duration refusalTime = Duration.ZERO;

    private OptionalLong lastRefusalNanos = OptionalLong.empty();

    private final SwitchoverTargets switchoverTargets = new SwitchoverTargets();
    private Duration inheritedTime = Duration.ZERO;
    private @Nullable Round round;

    /** The time until a majority was first ready. A postponement or a later restart of a replica does not add to it. */
    private @Nullable Duration majorityBuildTime;

    /** {@code roundNumbers} gives increasing positive numbers; all deciders of one epoch share it. */
    public CutOverDecider(String primaryNode, LongSupplier roundNumbers, Duration maxGracePeriod) {
        gracePeriod = new GracePeriod(maxGracePeriod);
        this.primaryNode = primaryNode;
        this.roundNumbers = roundNumbers;
    }

    /**
     * Returns the next step. Call it after each report and periodically.
     *
     * @param voters all voters, the primary included
     * @param elapsedTime the time since the migration was submitted
     */
    public Decision decideNextStep(List<VoterState> voters, Controls controls, Duration elapsedTime, long nowNanos) {
        OptionalLong previousRefusalNanos = lastRefusalNanos;
        lastRefusalNanos = OptionalLong.empty();
        Decision alternative = checkPreconditions(voters, controls, elapsedTime, nowNanos);
        if (isSwitchoverRefused()) {
            refusalTime = refusalTime.plusNanos(nowNanos - previousRefusalNanos.orElse(nowNanos));
            if (refusalTime.compareTo(computeFailureTimeout(elapsedTime)) >= 0) {
                alternative = new Decision.Rollback(ErrorCode.STORAGE_ERROR, describeRefusal(voters));
            }
        }
        if (alternative != null) {
            round = null;
            return alternative;
        }
        return reconfirmMajority(voters, nowNanos);
    }

    /** Sets the part of the elapsed time that wall clocks have measured. It never extends the wait for the primary. */
    void setInheritedTime(Duration time) {
        inheritedTime = time;
    }

    /** Returns whether builds have failed, so that only a voter without a report could complete a majority. */
    boolean isWaitingForSilentVoter() {
        return silentVoterRequiredNanos.isPresent();
    }

    /** Returns whether the primary's build has failed, and every ready voter has refused a switchover. */
    boolean isSwitchoverRefused() {
        return lastRefusalNanos.isPresent();
    }

    private @Nullable Decision checkPreconditions(
            List<VoterState> voters, Controls controls, Duration elapsedTime, long nowNanos) {
        Decision failureDecision = decideForFailedBuilds(voters, controls, elapsedTime, nowNanos);
        if (failureDecision != null) {
            majorityReadyNanos = OptionalLong.empty();
            return failureDecision;
        }
        VoterState primary = findPrimary(voters);
        // Only a primary's build confirms a conflict, so blocked voters count toward replacing one that has not found
        // it.
        boolean countsBlocked = !primary.isReady() && !primary.isBlocked();
        List<VoterState> ready = voters.stream()
                .filter(voter -> voter.isReady() || (countsBlocked && voter.isBlocked()))
                .toList();
        boolean hasBlockedVoter = ready.stream().anyMatch(VoterState::isBlocked);
        boolean isMajorityReady = isMajority(ready.size(), voters);
        if (isMajorityReady && majorityBuildTime == null) {
            majorityBuildTime = elapsedTime.minus(inheritedTime);
        }
        if (!isMajorityReady || (hasBlockedVoter ? controls.paused() : !controls.allowsCutOver())) {
            majorityReadyNanos = OptionalLong.empty();
            return new Decision.Wait("%d of %d nodes are ready"
                    .formatted(listNodes(voters, VoterState::isReady).size(), voters.size()));
        }
        if (majorityReadyNanos.isEmpty()) {
            majorityReadyNanos = OptionalLong.of(nowNanos);
            primaryFarBehindNanos = OptionalLong.empty();
            primaryDelayedNanos = OptionalLong.empty();
            primaryBusyNanos = OptionalLong.empty();
        }
        Duration waitedTime = Duration.ofNanos(nowNanos - majorityReadyNanos.orElseThrow());
        boolean staysBehind = trackPrimaryDelay(primary, nowNanos);
        if (primary.isFailed() && controls.allowsCutOver() && switchoverTargets.haveAllRefused(ready)) {
            lastRefusalNanos = OptionalLong.of(nowNanos);
        }
        if (!primary.isReady()) {
            return decideForUnreadyPrimary(primary, ready, staysBehind, nowNanos);
        }
        List<String> awaited =
                listNodes(voters, voter -> gracePeriod.awaitsVoter(voter, elapsedTime, waitedTime, nowNanos));
        return awaited.isEmpty() ? null : new Decision.Wait("grace period for " + String.join(", ", awaited));
    }

    /**
     * Returns null unless builds have failed and the other reporting voters are no majority. The wait for a silent
     * voter, or for the end of an I/O error, is proportional to the work that a rollback discards.
     */
    private @Nullable Decision decideForFailedBuilds(
            List<VoterState> voters, Controls controls, Duration elapsedTime, long nowNanos) {
        List<VoterState> failed = voters.stream().filter(VoterState::isFailed).toList();
        List<String> silent = listNodes(voters, voter -> voter.report() == null);
        boolean hasMajorityFailed = !failed.isEmpty() && !isMajority(voters.size() - failed.size(), voters);
        if (hasMajorityFailed) {
            majorityFailureTime = majorityFailureTime.plusNanos(nowNanos - lastMajorityFailureNanos.orElse(nowNanos));
        }
        lastMajorityFailureNanos = hasMajorityFailed ? OptionalLong.of(nowNanos) : OptionalLong.empty();
        if (failed.isEmpty() || isMajority(voters.size() - failed.size() - silent.size(), voters)) {
            silentVoterRequiredNanos = OptionalLong.empty();
            return null;
        }
        if (hasMajorityFailed) {
            return majorityFailureTime.compareTo(elapsedTime.dividedBy(FAILURE_TIMEOUT_DIVISOR)) >= 0
                    ? new Decision.Rollback(ErrorCode.STORAGE_ERROR, describeFailures(failed))
                    : new Decision.Wait(describeFailures(failed) + "; the migration rolls back unless they recover");
        }
        long startNanos = controls.allowsCutOver() ? silentVoterRequiredNanos.orElse(nowNanos) : nowNanos;
        silentVoterRequiredNanos = OptionalLong.of(startNanos);
        Duration timeout = computeFailureTimeout(elapsedTime);
        String reason = describeFailures(failed) + ", and there is no report from " + String.join(", ", silent);
        return nowNanos - startNanos >= timeout.toNanos()
                ? new Decision.Rollback(ErrorCode.STORAGE_ERROR, reason)
                : new Decision.Wait(
                        "%s; start a node: the migration rolls back after %d s unless it is paused or postponed"
                                .formatted(reason, timeout.toSeconds()));
    }

    private static Duration computeFailureTimeout(Duration elapsedTime) {
        return Collections.max(List.of(MIN_SILENT_VOTER_TIMEOUT, elapsedTime.dividedBy(FAILURE_TIMEOUT_DIVISOR)));
    }

    /** Updates the timers of the primary's delay, and returns whether one has expired. */
    private boolean trackPrimaryDelay(VoterState primary, long nowNanos) {
        Duration threshold = computeToleratedPrimaryDelay(requireNonNull(majorityBuildTime));
        Duration remainingTime = primary.getRemainingTime();
        boolean isFarBehind =
                remainingTime == null ? primary.reportsNoCompletedWork() : remainingTime.compareTo(threshold) > 0;
        boolean isSlow = isFarBehind && primary.applyLag().compareTo(BUSY_PRIMARY_APPLY_LAG) < 0;
        primaryFarBehindNanos = updateTimer(primaryFarBehindNanos, isSlow, nowNanos);
        primaryDelayedNanos = updateTimer(primaryDelayedNanos, isSlow || remainingTime == null, nowNanos);
        primaryBusyNanos = updateTimer(primaryBusyNanos, isFarBehind, nowNanos);
        return nowNanos - primaryFarBehindNanos.orElse(nowNanos) >= SWITCHOVER_THRESHOLD.toNanos()
                || nowNanos - primaryBusyNanos.orElse(nowNanos) >= BUSY_PRIMARY_TIMEOUT.toNanos()
                || nowNanos - majorityReadyNanos.orElseThrow()
                        >= threshold.plus(BUSY_PRIMARY_TIMEOUT).toNanos()
                || nowNanos - primaryDelayedNanos.orElse(nowNanos) >= STALLED_PRIMARY_TIMEOUT.toNanos();
    }

    /** Returns the remaining time up to which a ready majority waits for the primary instead of replacing it. */
    static Duration computeToleratedPrimaryDelay(Duration majorityBuildTime) {
        return Collections.max(
                List.of(SWITCHOVER_THRESHOLD, majorityBuildTime.multipliedBy(TOLERATED_PRIMARY_DELAY_FACTOR)));
    }

    private static OptionalLong updateTimer(OptionalLong startNanos, boolean isRunning, long nowNanos) {
        return isRunning ? OptionalLong.of(startNanos.orElse(nowNanos)) : OptionalLong.empty();
    }

    private Decision decideForUnreadyPrimary(
            VoterState primary, List<VoterState> ready, boolean staysBehind, long nowNanos) {
        if (!primary.isFailed() && !staysBehind) {
            return new Decision.Wait("a majority is %s, but the primary %s is not"
                    .formatted(
                            ready.stream().allMatch(VoterState::isReady) ? "ready" : "ready or blocked", primaryNode));
        }
        majorityReadyNanos = OptionalLong.empty();
        return new Decision.Switchover(switchoverTargets.chooseTarget(ready, nowNanos));
    }

    private Decision reconfirmMajority(List<VoterState> voters, long nowNanos) {
        if (round != null) {
            long number = round.number();
            List<String> confirmed = listNodes(
                    voters,
                    voter -> voter.isReady() && (voter.node().equals(primaryNode) || voter.confirmedRound() >= number));
            if (isMajority(confirmed.size(), voters)) {
                round = null;
                return new Decision.CutOver(listNodes(voters, voter -> !voter.isReady()));
            }
            if (nowNanos - round.startNanos() < ROUND_TIMEOUT.toNanos()) {
                return new Decision.Wait("reconfirming that a majority is ready");
            }
        }
        round = new Round(roundNumbers.getAsLong(), nowNanos);
        return new Decision.Reconfirm(round.number());
    }

    private static boolean isMajority(int count, List<VoterState> voters) {
        return Majority.isReached(count, voters.size());
    }

    private static List<String> listNodes(List<VoterState> voters, Predicate<VoterState> filter) {
        return voters.stream().filter(filter).map(VoterState::node).toList();
    }

    private String describeRefusal(List<VoterState> voters) {
        BuildReport report = requireNonNull(findPrimary(voters).report());
        return "the build of the primary %s has failed (%s), and every ready node has refused a switchover; see 'quorate status'"
                .formatted(primaryNode, report.progress().failure());
    }

    private VoterState findPrimary(List<VoterState> voters) {
        return voters.stream()
                .filter(voter -> voter.node().equals(primaryNode))
                .findAny()
                .orElseThrow();
    }

    private static String describeFailures(List<VoterState> failed) {
        return failed.stream()
                .map(voter -> voter.node() + ": "
                        + requireNonNull(voter.report()).progress().failure())
                .collect(Collectors.joining("; ", "no majority can build the shadow table (", ")"));
    }
}
