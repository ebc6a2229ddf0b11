package io.quorate.migration;

import static java.util.Objects.requireNonNull;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.RowLimits;
import io.quorate.migration.shadow.Conflict;
import io.quorate.migration.shadow.ShadowBuilder;
import io.quorate.migration.shadow.ShadowPlan;
import io.quorate.migration.worker.BuildWorker;
import io.quorate.platform.Directories;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.Batch;
import io.quorate.store.KeyspaceName;
import io.quorate.store.StagedWrites;
import io.quorate.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shadow table builds of this node, one for each running migration that is not metadata-only. The public methods
 * are thread-safe; the others run on the apply thread.
 */
public final class LocalBuilds implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalBuilds.class);

    /** The subdirectory that belongs to the {@link BuildWorker}. */
    public static final String WORKER_DIRECTORY = "worker";

    private static final String RECEIVED_DIRECTORY = "received";

    /** A keyspace of release 0.1.0 that no later build reads. */
    private static final String VERSION_1_DELTA_LABEL = "write-optimized";

    private static final int MAX_EXPORT_ATTEMPTS = 3;

    /** A committed cut-over at {@code logIndex} that waits for this node's build. */
    public record BlockedCutOver(long logIndex, BuildReport report) {}

    private final Store store;
    private final ApplyExecutor applyExecutor;
    private final Pacer pacer;
    private final @Nullable BuildWorker worker;
    private final CrashGuard crashGuard;
    private final Path directory;
    private final BuildSpeed speed;
    private final TableWriteRates writeRates;
    private final Runnable changeListener;
    private final Map<Long, LocalBuild> builds = new ConcurrentHashMap<>();
    // These delete their data in the background.
    private final List<ShadowBuilder> endedBuilders = new ArrayList<>();
    // By build id. Includes the ended ones, whose state is in the store until the batch that ends them is written.
    private final Map<Long, ShadowBuilder> exportedBuilders = new ConcurrentHashMap<>();
    // Completes once the running last attempts of exports have ended. Guarded by the monitor of exportLock.
    private CompletableFuture<?> lastAttemptsEnd = CompletableFuture.completedFuture(null);
    private final Object exportLock = new Object();
    private volatile @Nullable LeftOutTable leftOutTable;
    private boolean isAdopting;

    /** Creates builds that run every task in this process. */
    public LocalBuilds(Store store, ApplyExecutor applyExecutor, Pacer pacer, Path directory, Runnable changeListener) {
        this(store, applyExecutor, pacer, null, CrashGuard.INACTIVE, directory, changeListener);
    }

    /** {@code changeListener} runs, on any thread, when the phase or the conflicts of a build change. */
    public LocalBuilds(
            Store store,
            ApplyExecutor applyExecutor,
            Pacer pacer,
            @Nullable BuildWorker worker,
            CrashGuard crashGuard,
            Path directory,
            Runnable changeListener) {
        this.worker = worker;
        this.crashGuard = crashGuard;
        this.store = store;
        this.applyExecutor = applyExecutor;
        this.pacer = pacer;
        this.directory = directory;
        this.speed = new BuildSpeed(pacer);
        this.writeRates = new TableWriteRates(store, System.nanoTime());
        this.changeListener = changeListener;
    }

    public List<BuildReport> listReports() {
        // In this order, a build whose merge is just starting is never listed twice.
        return Stream.concat(
                        streamMerge().map(BlockedCutOver::report),
                        builds.values().stream().map(LocalBuild::createReport))
                .toList();
    }

    private Stream<BlockedCutOver> streamMerge() {
        return Stream.ofNullable(leftOutTable).flatMap(table -> table.findMerge().stream());
    }

    /** Estimates a build with the growth at the table's current write rate. {@code maxRowsPerSecond} is 0 for no limit. */
    public BuildEstimate estimateBuild(MigrationPlan plan, ZoneId zone, long maxRowsPerSecond) {
        BuildEstimate estimate = BuildEstimate.estimateBuild(store, plan, zone);
        long millis = Math.max(
                speed.estimateTime(estimate, Runtime.getRuntime().availableProcessors())
                        .toMillis(),
                maxRowsPerSecond == 0 ? 0 : 1000 * estimate.rowCount() / maxRowsPerSecond);
        return estimate.addGrowth(writeRates.getRate(plan.source(), System.nanoTime()), Duration.ofMillis(millis));
    }

    private BuildEstimate estimateBuild(LocalBuild build) {
        return estimateBuild(build.getPlan(), build.getZone(), 0);
    }

    private long estimateRemainingBytes(LocalBuild build) {
        return build.getRecentEstimate(() -> estimateBuild(build))
                .getRemainingBytes(build.createReport().progress().fraction());
    }

    /** Lets each build that is behind its counterpart in {@code leaders} exceed its row limit. Call it regularly. */
    public void followLeaders(List<BuildReport> leaders, boolean isServingReads) {
        double rateFactor = isServingReads ? RowLimits.CATCH_UP_FACTOR : RowLimits.OUT_OF_SERVICE_CATCH_UP_FACTOR;
        for (BuildReport leader : leaders) {
            Optional.ofNullable(builds.get(leader.buildId()))
                    .ifPresent(build -> build.followLeader(leader.progress(), rateFactor));
        }
    }

    /** Makes exactly the builds of {@code buildIds} wait for those of the replicas. One thread at a time may call it. */
    public void setDeferredBuilds(Set<Long> buildIds) {
        builds.forEach((buildId, build) -> build.setDeferred(buildIds.contains(buildId)));
    }

    /** Resumes the builds that the {@link CrashGuard} has delayed for long enough. Call it regularly. */
    public void endExpiredDelays() {
        builds.values().forEach(LocalBuild::endDelayIfDue);
    }

    public Pacer getPacer() {
        return pacer;
    }

    public BuildSpeed getSpeed() {
        return speed;
    }

    /**
     * Records the write rate, and the duration of each build that has just become ready. One thread at a time may call
     * it.
     */
    public void measureSpeed() {
        writeRates.takeSampleIfDue(System.nanoTime());
        speed.recordAppliedIndex(store.getAppliedIndex(), System.nanoTime());
        for (LocalBuild build : builds.values()) {
            build.pollBuildTime().ifPresent(time -> speed.recordBuild(estimateBuild(build), time));
        }
    }

    /** Returns the first cut-over that this node has reached but cannot serve yet. */
    public Optional<BlockedCutOver> findBlockedCutOver() {
        return Stream.concat(
                        streamMerge(),
                        builds.values().stream()
                                .filter(build -> build.getCutOverIndex() != 0)
                                .map(build -> new BlockedCutOver(build.getCutOverIndex(), build.createReport())))
                .min(Comparator.comparingLong(BlockedCutOver::logIndex));
    }

    /** Stops apply until the blocked cut-over is served, and completes with the index that a snapshot must reach. */
    public CompletableFuture<Long> stopApplyForSnapshot() {
        return applyExecutor.submit(batch -> {
            builds.values().stream()
                    .filter(build -> build.getCutOverIndex() != 0)
                    .forEach(LocalBuild::recordSnapshotRequest);
            StagedWrites staged = store.getApplier().getStagedWrites();
            if (staged != null && !staged.stopsApply()) {
                staged.stopApply();
                // Otherwise a restart would apply beyond the snapshot whose transfer it could resume.
                batch.runAfterWrite(() -> {
                    var _ = CompletableFuture.supplyAsync(store::flush);
                });
            }
            return store.getAppliedIndex();
        });
    }

    /** Completes with whether the shadow table is verified and has no conflict at the current applied index. */
    public CompletableFuture<Boolean> confirmReady(Stage.Running stage) {
        return stage.plan().getMethod() == MigrationPlan.Method.METADATA
                ? CompletableFuture.completedFuture(true)
                : applyExecutor.submit(
                        _ -> findBuild(stage).filter(LocalBuild::confirmReady).isPresent());
    }

    /** Returns whether {@code stage} has a build that {@linkplain ShadowPlan#isConflictFree stays ready}. */
    public boolean isConflictFree(Stage.Running stage) {
        return findBuild(stage)
                .filter(build -> build.createShadowPlan().isConflictFree())
                .isPresent();
    }

    /** Completes with up to {@code limit} conflicts that hold on the current data. */
    public CompletableFuture<List<Conflict>> findConflicts(Stage.Running stage, int limit) {
        return applyExecutor.submit(_ -> findBuild(stage)
                .flatMap(LocalBuild::findBuilder)
                .map(builder -> builder.findConflicts(limit))
                .orElse(List.of()));
    }

    /**
     * Returns the result of {@code checkpointCreator}, which creates a checkpoint of the store in {@code target}, and adds
     * immutable files to that directory that continue every build from that checkpoint. The builds wait meanwhile. Blocks; not for
     * the apply thread.
     */
    public <T> T exportBuilds(Path target, Supplier<T> checkpointCreator) {
        for (int attempt = 1; attempt < MAX_EXPORT_ATTEMPTS; attempt++) {
            SortedMap<Long, ShadowBuilder> builders = new TreeMap<>(exportedBuilders);
            T checkpoint = exportBuilders(builders, target, checkpointCreator);
            // The checkpoint can have data of a build that started meanwhile, which a receiver would have to discard.
            if (builders.entrySet().containsAll(exportedBuilders.entrySet())) {
                return checkpoint;
            }
            Directories.deleteRecursively(target);
        }
        return exportWithoutNewBuilds(target, checkpointCreator);
    }

    /** A build that opens meanwhile starts only afterwards, so the checkpoint has nothing of it. */
    private <T> T exportWithoutNewBuilds(Path target, Supplier<T> checkpointCreator) {
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        SortedMap<Long, ShadowBuilder> builders;
        synchronized (exportLock) {
            lastAttemptsEnd = CompletableFuture.allOf(lastAttemptsEnd, end);
            builders = new TreeMap<>(exportedBuilders);
        }
        try {
            return exportBuilders(builders, target, checkpointCreator);
        } finally {
            end.complete(true);
        }
    }

    /** Concurrent exports lock the builders in the same order. */
    private static <T> T exportBuilders(
            SortedMap<Long, ShadowBuilder> builders, Path target, Supplier<T> checkpointCreator) {
        Path root = target.resolve("builds");
        Supplier<T> export = checkpointCreator;
        for (Map.Entry<Long, ShadowBuilder> builder : builders.entrySet()) {
            Supplier<T> nested = export;
            export = () ->
                    builder.getValue().exportFiles(root.resolve(builder.getKey().toString()), nested);
        }
        T checkpoint = export.get();
        try {
            ExportedFiles.moveToSnapshot(root, target);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot export the builds to " + target, e);
        }
        return checkpoint;
    }

    /**
     * For the apply thread: takes the builds' files from {@code snapshot}, a durable copy of an export, and returns the
     * result of {@code installer}, which installs the rest with its local state. If it does, those builds replace this
     * node's. They keep their data, but are not ready until they are verified again.
     */
    public boolean adoptBuilds(Path snapshot, BooleanSupplier installer) {
        try {
            ExportedFiles.moveFromSnapshot(snapshot, directory.resolve(RECEIVED_DIRECTORY));
            isAdopting = true;
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("cannot take the builds from {}, so they start again: {}", snapshot, e.toString());
        }
        try {
            return installer.getAsBoolean();
        } finally {
            if (isAdopting) {
                isAdopting = false;
                Directories.deleteRecursively(directory.resolve(RECEIVED_DIRECTORY));
            }
        }
    }

    /** While {@code isLow}, the builds keep their work and record writes, but start no task. Call it regularly. */
    public void setDiskSpaceLow(boolean isLow) {
        builds.values().forEach(build -> build.findBuilder().ifPresent(builder -> builder.setDiskSpaceLow(isLow)));
    }

    /**
     * While {@code availableBytes} is negative, deletes one unfinished build after another, so that their space goes to
     * the log, and otherwise restarts such a build once it fits beside the others. A ready build is kept, because the
     * cut-over may already count on it.
     */
    public void adaptToDiskSpace(long availableBytes) {
        Map<Boolean, List<LocalBuild>> buildsByActivity = builds.values().stream()
                .filter(build -> !build.hasCrashed())
                .collect(Collectors.partitioningBy(build -> build.findBuilder().isPresent()));
        List<LocalBuild> activeBuilds = buildsByActivity.getOrDefault(true, List.of());
        List<LocalBuild> suspendedBuilds = buildsByActivity.getOrDefault(false, List.of());
        if (availableBytes < 0) {
            activeBuilds.stream()
                    .filter(build -> !build.createReport().isReady())
                    .min(Comparator.comparingLong(
                            build -> build.createReport().progress().copiedRowCount()))
                    .ifPresent(build -> {
                        var _ = applyExecutor.submit(batch -> suspendBuild(build, batch));
                    });
        } else if (!suspendedBuilds.isEmpty()) {
            restartBuildsWithin(
                    suspendedBuilds,
                    availableBytes
                            - activeBuilds.stream()
                                    .mapToLong(this::estimateRemainingBytes)
                                    .sum());
        }
    }

    /** Deletes every build, a ready one too, unless the tables have reached {@code logBaseIndex} by a snapshot. */
    void discardBuildsBelow(long logBaseIndex) {
        for (LocalBuild build : builds.values()) {
            if (store.getAppliedIndex() < logBaseIndex && build.findBuilder().isPresent()) {
                var _ = applyExecutor.submit(batch -> {
                    boolean isObsolete = store.getAppliedIndex() < logBaseIndex && builds.containsValue(build);
                    if (isObsolete) {
                        endBuilder(build, builder -> builder.discard(batch));
                    }
                    return isObsolete;
                });
            }
        }
    }

    private void restartBuildsWithin(List<LocalBuild> suspendedBuilds, long availableBytes) {
        long unclaimedBytes = availableBytes;
        for (LocalBuild build : suspendedBuilds) {
            long requiredBytes = estimateRemainingBytes(build);
            if (requiredBytes < unclaimedBytes) {
                unclaimedBytes -= requiredBytes;
                var _ = applyExecutor.submit(_ -> restartBuild(build));
            }
        }
    }

    private boolean suspendBuild(LocalBuild build, Batch batch) {
        BuildReport report = build.createReport();
        if (!builds.containsValue(build) || build.findBuilder().isEmpty() || report.isReady() || isCleanupPending()) {
            return false;
        }
        LOG.warn("suspending migration build {} and deleting its files: the disk is almost full", report.buildId());
        endBuilder(build, builder -> builder.discard(batch));
        return true;
    }

    private boolean isCleanupPending() {
        return !endedBuilders.stream().allMatch(ShadowBuilder::isCleanedUp);
    }

    private boolean restartBuild(LocalBuild build) {
        long buildId = build.createReport().buildId();

        if (!builds.containsValue(build) || build.findBuilder().isPresent() || isCleanupPending()) {
            return false;
        }
        LOG.info("restarting migration build {}: the disk has space again", buildId);
        build.openBuilder();
        return true;
    }

    /** Opens the builds of {@code migrations}, after reclaiming the keyspaces and files of all others. */
    void resumeBuilds(List<Migration> migrations) {
        Map<Migration, Stage.Running> stages = new LinkedHashMap<>();
        for (Migration migration : migrations) {
            if (migration.stage() instanceof Stage.Running running) {
                stages.put(migration, running);
            }
        }
        store.getApplier()
                .dropUnclaimedKeyspaces(name -> stages.values().stream().anyMatch(stage -> ownsKeyspace(stage, name)));
        deleteDirectoriesExcept(stages.values().stream()
                .map(stage -> resolveDirectory(stage.buildId()))
                .toList());
        stages.values().forEach(stage -> moveReceivedFiles(stage.buildId()));
        stages.forEach((migration, stage) -> openBuild(migration, stage, false));
    }

    private void moveReceivedFiles(long buildId) {
        Path received = directory.resolve(RECEIVED_DIRECTORY, Long.toString(buildId));
        if (isAdopting && Files.exists(received)) {
            try {
                Files.move(received, resolveDirectory(buildId));
                Directories.syncDirectory(directory);
            } catch (IOException | UncheckedIOException e) {
                LOG.warn("cannot adopt {}, so migration build {} starts again: {}", received, buildId, e.toString());
            }
        }
    }

    private static boolean ownsKeyspace(Stage.Running stage, KeyspaceName name) {
        return switch (name) {
            case KeyspaceName.Shared _ -> false;
            case KeyspaceName.Local local ->
                local.ownerId() == stage.buildId() && !local.label().equals(VERSION_1_DELTA_LABEL);
            case KeyspaceName.Index(long keyspaceId) ->
                stage.plan().listBuiltIndexes().stream().anyMatch(index -> index.keyspaceId() == keyspaceId);
        };
    }

    /** Stops all builds and deletes their files, because a snapshot replaces the data that they were built from. */
    void abandonBuilds() {
        close();
        deleteDirectoriesExcept(List.of());
    }

    void openBuild(Migration migration, Stage.Running stage, boolean isNew) {
        if (stage.plan().getMethod() != MigrationPlan.Method.METADATA) {
            LocalBuild build = new LocalBuild(
                    migration,
                    stage,
                    store.getApplier().getGroupVersion(),
                    crashGuard,
                    plan -> openBuilder(stage.buildId(), plan));
            if (isNew) {
                build.startTiming();
            }
            build.openBuilder();
            if (build.hasCrashed()) {
                endBuilder(build, builder -> builder.discard(store.getApplier().getBatch()));
            }
            builds.put(stage.buildId(), build);
        }
    }

    private ShadowBuilder openBuilder(long buildId, ShadowPlan plan) {
        synchronized (exportLock) {
            ShadowBuilder builder = ShadowBuilder.open(
                    store,
                    deferApplyTasks(lastAttemptsEnd),
                    pacer,
                    worker,
                    resolveDirectory(buildId),
                    plan,
                    changeListener);
            exportedBuilders.values().removeIf(ShadowBuilder::isCleanedUp);
            exportedBuilders.put(buildId, builder);
            return builder;
        }
    }

    /** Returns an executor that submits no task before {@code start} completes. A build writes nothing before its first task. */
    private ApplyExecutor deferApplyTasks(CompletableFuture<?> start) {
        return new ApplyExecutor() {
            @Override
            public <T extends @Nullable Object> CompletableFuture<T> submit(Function<Batch, T> task) {
                return start.isDone() ? applyExecutor.submit(task) : start.thenCompose(_ -> applyExecutor.submit(task));
            }
        };
    }

    void setControls(Stage.Running stage, Controls controls) {
        findBuild(stage).ifPresent(build -> build.setControls(controls));
        if (controls.allowsCutOver()) {
            findBuild(stage).flatMap(LocalBuild::findBuilder).ifPresent(ShadowBuilder::requestRetry);
        }
    }

    /** Returns whether the committed cut-over at {@code index} can be applied now. */
    boolean prepareCutOver(Stage.Running stage, long index) {
        LocalBuild build = findBuild(stage).orElseThrow();
        if (build.confirmReady()) {
            return true;
        }
        build.recordCommittedCutOver(index);
        return false;
    }

    /** After {@link #prepareCutOver} has returned false: returns whether apply should continue without the build. */
    boolean shouldStageWrites(Stage.Running stage) {
        return findBuild(stage).orElseThrow().shouldStageWrites();
    }

    /** Finishes the build, unless it has ended, and then merges the table's staged writes. */
    void completeLeftOutTable(Stage.Running stage) {
        long cutOverIndex = requireNonNull(store.getApplier().getStagedWrites()).getCutOverIndex();
        LOG.info("migration build {}: staging the writes after cut_over_index={}", stage.buildId(), cutOverIndex);
        LeftOutTable table = new LeftOutTable(store, applyExecutor, stage, batch -> {
            boolean isReady = prepareCutOver(stage, cutOverIndex);
            if (isReady) {
                finishBuild(stage, batch);
            }
            return isReady;
        });
        leftOutTable = table;
        table.start();
    }

    void finishBuild(Stage.Running stage, Batch batch) {
        removeBuild(stage, builder -> builder.finishCutOver(batch));
    }

    void discardBuild(Stage.Running stage, Batch batch) {
        removeBuild(stage, builder -> builder.discard(batch));
    }

    /** Removes the build first, so that no report shows it as suspended. */
    private void removeBuild(Stage.Running stage, Consumer<ShadowBuilder> endAction) {
        Optional.ofNullable(builds.remove(stage.buildId())).ifPresent(build -> endBuilder(build, endAction));
    }

    private void endBuilder(LocalBuild build, Consumer<ShadowBuilder> endAction) {
        endedBuilders.removeIf(ShadowBuilder::isCleanedUp);
        build.detachBuilder().ifPresent(endAction.andThen(endedBuilders::add));
    }

    private Optional<LocalBuild> findBuild(Stage.Running stage) {
        return Optional.ofNullable(builds.get(stage.buildId()));
    }

    private Path resolveDirectory(long buildId) {
        return directory.resolve(Long.toString(buildId));
    }

    private void deleteDirectoriesExcept(List<Path> retained) {
        try {
            Directories.listChildren(Files.createDirectories(directory)).stream()
                    .filter(path -> !path.endsWith(WORKER_DIRECTORY))
                    .filter(path -> !retained.contains(path) && !(isAdopting && path.endsWith(RECEIVED_DIRECTORY)))
                    .forEach(Directories::deleteRecursively);
            Directories.syncDirectory(directory);
        } catch (IOException e) {
            // The node can serve without this directory; only its builds fail.
            LOG.warn("cannot clean the migration directory {}: {}", directory, e.toString());
        }
    }

    /** Stops the builds, which resume at the next start. */
    @Override
    public void close() {
        builds.values().forEach(build -> build.findBuilder().ifPresent(ShadowBuilder::close));
        builds.clear();
        Optional.ofNullable(leftOutTable).ifPresent(LeftOutTable::close);
        leftOutTable = null;
        endedBuilders.forEach(ShadowBuilder::close);
        endedBuilders.clear();
        exportedBuilders.clear();
    }
}
