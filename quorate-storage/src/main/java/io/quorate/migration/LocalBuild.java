package io.quorate.migration;

import io.quorate.base.Deadline;
import io.quorate.migration.pacing.RowLimits;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.shadow.ShadowBuilder;
import io.quorate.migration.shadow.ShadowPlan;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.schema.ConversionVersion;
import io.quorate.store.GroupVersion;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's build of one running migration. A build that was deleted to free disk space is suspended: it has no
 * shadow table. Only the apply thread changes it, unless a method says otherwise.
 */
final class LocalBuild {
    private static final ShadowProgress SUSPENDED_PROGRESS = new ShadowProgress(
            ShadowProgress.Phase.SUSPENDED,
            0,
            0,
            0,
            Throttle.LOW_DISK_SPACE + "; the build was deleted, and restarts when it fits",
            0,
            null);

    private static final ShadowProgress CRASHED_PROGRESS =
            new ShadowProgress(ShadowProgress.Phase.FAILED, 0, 0, 0, null, 0, CrashGuard.FAILURE);
    private static final Duration ESTIMATE_LIFETIME = Duration.ofSeconds(5);

    private record CachedEstimate(BuildEstimate estimate, Deadline expiry) {}

    private final Stage.Running stage;
    private final ZoneId zone;
    private final ConversionVersion conversionVersion;
    private final Function<ShadowPlan, ShadowBuilder> builderFactory;

    private final CrashGuard crashGuard;
    private final Object controlsLock = new Object();
    private final long startNanos = System.nanoTime();
    private volatile RemainingTimeEstimator estimator = new RemainingTimeEstimator();
    private volatile @Nullable ShadowProgress leader;
    private volatile Controls controls;
    private volatile boolean isDeferred;
    private volatile boolean isDelayed;

    /** Whether the build has run at its own speed since the migration started, and its time is yet to be taken. */
    private volatile boolean isTimed;

    private volatile @Nullable ShadowBuilder builder;
    private volatile @Nullable CachedEstimate cachedEstimate;
    private volatile long cutOverIndex;
    private long cutOverNanos;
    private boolean awaitsSnapshot;

    LocalBuild(
            Migration migration,
            Stage.Running stage,
            GroupVersion groupVersion,
            CrashGuard crashGuard,
            Function<ShadowPlan, ShadowBuilder> builderFactory) {
        this.conversionVersion = stage.plan().selectConversionVersion(groupVersion);
        this.stage = stage;
        this.crashGuard = crashGuard;
        isDelayed = crashGuard.delaysBuild(stage.buildId());
        this.zone = migration.spec().zone();
        this.controls = migration.controls();
        this.builderFactory = builderFactory;
    }

    void openBuilder() {
        builder = builderFactory.apply(createShadowPlan());
        setControls(controls);
    }

    /** Thread-safe. */
    ShadowPlan createShadowPlan() {
        return stage.plan().createShadowPlan(stage.buildId(), zone, conversionVersion);
    }

    /** Times the build, which must not have been resumed from an earlier process. A scan alone does not predict a copy. */
    void startTiming() {
        isTimed = stage.plan().buildsKeyspaces() && !isDelayed;
    }

    /** Returns the duration of a timed build once, at the first call after it is ready. */
    Optional<Duration> pollBuildTime() {
        ShadowProgress.Phase phase = findBuilder()
                .map(ShadowBuilder::getProgress)
                .orElse(SUSPENDED_PROGRESS)
                .phase();
        if (!isTimed || (phase != ShadowProgress.Phase.READY && phase != ShadowProgress.Phase.BLOCKED)) {
            return Optional.empty();
        }
        isTimed = false;
        return phase == ShadowProgress.Phase.READY
                ? Optional.of(Duration.ofNanos(System.nanoTime() - startNanos))
                : Optional.empty();
    }

    /** Returns the builder unless the build is suspended. Thread-safe. */
    Optional<ShadowBuilder> findBuilder() {
        return Optional.ofNullable(builder);
    }

    /** Suspends the build, and returns the builder for the caller to end. */
    Optional<ShadowBuilder> detachBuilder() {
        Optional<ShadowBuilder> detached = findBuilder();
        builder = null;
        isTimed = false;
        return detached;
    }

    /** After a committed cut-over the node serves only old data, so that cancels the rate limit and pacing. */
    void setControls(Controls newControls) {
        if (newControls.paused() != controls.paused()
                || newControls.maxRowsPerSecond() != controls.maxRowsPerSecond()) {
            estimator = new RemainingTimeEstimator();
        }
        controls = newControls;
        if (controls.paused() || controls.maxRowsPerSecond() != 0) {
            isTimed = false;
        }
        forwardControls();
    }

    /** While {@code deferred}, the build starts no task unless its cut-over is committed. Thread-safe. */
    void setDeferred(boolean deferred) {
        if (deferred != isDeferred) {
            isDeferred = deferred;
            isTimed = false;
            estimator = new RemainingTimeEstimator();
            forwardControls();
        }
    }

    /** Thread-safe. */
    void endDelayIfDue() {
        if (isDelayed && !crashGuard.delaysBuild(stage.buildId())) {
            isDelayed = false;
            estimator = new RemainingTimeEstimator();
            forwardControls();
        }
    }

    /** Returns whether the build must stay without a builder. A committed cut-over may need it on every node. Thread-safe. */
    boolean hasCrashed() {
        return crashGuard.failsBuild(stage.buildId()) && cutOverIndex == 0;
    }

    private void forwardControls() {
        synchronized (controlsLock) {
            findBuilder()
                    .ifPresent(current -> current.setControls(
                            controls.paused() || isDeferred || isDelayed,
                            controls.maxRowsPerSecond(),
                            cutOverIndex != 0));
        }
    }

    /** Lets the build exceed its row limit until it has reached {@code progress} of another node. Thread-safe. */
    void followLeader(ShadowProgress progress, double rateFactor) {
        leader = progress;
        findBuilder().ifPresent(current -> current.followLeader(progress, rateFactor));
    }

    boolean confirmReady() {
        return findBuilder().filter(ShadowBuilder::confirmReady).isPresent();
    }

    void recordCommittedCutOver(long index) {
        if (cutOverIndex == 0) {
            cutOverIndex = index;
            // A builder that opens later starts a new attempt, which has no tasks to recover.
            findBuilder().ifPresent(ShadowBuilder::markSourceFinal);
            cutOverNanos = System.nanoTime();
            estimator = new RemainingTimeEstimator();
            setControls(controls);
        }
    }

    /** Keeps apply at the cut-over, because a snapshot cannot lower the applied index. */
    void recordSnapshotRequest() {
        awaitsSnapshot = true;
    }

    /** Returns whether apply should pass the committed cut-over instead of waiting for this build any longer. */
    boolean shouldStageWrites() {
        BuildReport report = createReport();
        return !awaitsSnapshot
                && !report.isFailed()
                && (findBuilder().filter(current -> !current.isDiskSpaceLow()).isEmpty()
                        || ApplyBlockLimit.isExceeded(
                                Duration.ofNanos(System.nanoTime() - cutOverNanos), report.remainingTime()));
    }

    /** Returns the index of the committed cut-over that waits for this build, or 0. Thread-safe. */
    long getCutOverIndex() {
        return cutOverIndex;
    }

    /** Returns the last result of {@code source}, which reads the table's files, while that is recent. Thread-safe. */
    BuildEstimate getRecentEstimate(Supplier<BuildEstimate> source) {
        CachedEstimate cached = cachedEstimate;
        if (cached == null || cached.expiry().isExpired()) {
            cached = new CachedEstimate(source.get(), Deadline.after(ESTIMATE_LIFETIME));
            cachedEstimate = cached;
        }
        return cached.estimate();
    }

    MigrationPlan getPlan() {
        return stage.plan();
    }

    ZoneId getZone() {
        return zone;
    }

    /** Thread-safe. */
    synchronized BuildReport createReport() {
        if (hasCrashed()) {
            return new BuildReport(stage.buildId(), CRASHED_PROGRESS, null);
        }
        ShadowProgress progress = findBuilder().map(ShadowBuilder::getProgress).orElse(SUSPENDED_PROGRESS);
        if (isDelayed && !controls.paused() && cutOverIndex == 0 && progress.waitReason() != null) {
            progress = progress.withWaitReason(CrashGuard.WAIT_REASON);
        }
        if (isDeferred && !controls.paused()) {
            progress = progress.withWaitReason("the replicas build first");
        }
        return new BuildReport(stage.buildId(), progress, estimateRemainingTime(progress));
    }

    private @Nullable Duration estimateRemainingTime(ShadowProgress progress) {
        if (progress.phase() == ShadowProgress.Phase.READY) {
            return Duration.ZERO;
        }
        long maxRowsPerSecond = controls.maxRowsPerSecond();
        if (maxRowsPerSecond == 0 || cutOverIndex != 0 || progress.estimatedRowCount() == 0) {
            return estimator.estimateRemainingTime(progress.fraction(), System.nanoTime());
        }
        ShadowProgress leading = leader;
        long deficitRows = leading == null ? 0 : Math.max(0, progress.countRowsBehind(leading));
        double remainingRows = Math.max(
                (double) (progress.getRemainingRowCount() - deficitRows),
                progress.getRemainingRowCount() / RowLimits.estimateCatchUpSpeedup(maxRowsPerSecond));
        return estimator.estimateLimitedTime(progress.fraction(), remainingRows, maxRowsPerSecond, System.nanoTime());
    }
}
