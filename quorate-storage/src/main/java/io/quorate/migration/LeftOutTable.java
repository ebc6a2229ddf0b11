package io.quorate.migration;

import static java.util.Objects.requireNonNull;

import io.quorate.migration.pacing.WorkerPool;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.Batch;
import io.quorate.store.ReadView;
import io.quorate.store.StagedWrites;
import io.quorate.store.Store;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a table whose writes are {@linkplain StagedWrites staged}: waits for its build, and then merges those writes
 * in bounded steps between the batches of apply. Methods are for the apply thread unless they say otherwise.
 */
final class LeftOutTable implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeftOutTable.class);

    /** Holds the migration as it was before the cut-over, because its replicated record can expire. */
    private static final String MIGRATION_KEY = "left-out-migration";

    private static final Executor POLL_EXECUTOR = CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS);
    private static final int READER_COUNT = 8;
    private static final int READS_PER_JOB = 128;
    private static final int ESTIMATED_ENTRIES_PER_SECOND = 100_000;

    private static final int MIN_STEP_ENTRY_COUNT = 8;
    private static final int MAX_STEP_ENTRY_COUNT = 4096;

    private final Store store;
    private final ApplyExecutor applyExecutor;
    private final Stage.Running stage;
    private final StagedWrites stagedWrites;
    private final Predicate<Batch> buildFinisher;
    private final WorkerPool readers = new WorkerPool(READER_COUNT);
    private volatile @Nullable BuildReport mergeReport;
    private long mergedEntryCount;
    private long estimatedEntryCount;
    private volatile boolean isClosed;

    /** {@code buildFinisher} ends the build and returns true if it is verified. */
    LeftOutTable(Store store, ApplyExecutor applyExecutor, Stage.Running stage, Predicate<Batch> buildFinisher) {
        this.store = store;
        this.applyExecutor = applyExecutor;
        this.stage = stage;
        this.buildFinisher = buildFinisher;
        stagedWrites = requireNonNull(store.getApplier().getStagedWrites());
    }

    static void saveMigration(Migration migration, Batch batch) {
        batch.putLocalMetadata(MIGRATION_KEY, MigrationCodec.encodeMigration(migration));
    }

    static Optional<Migration> loadMigration(Store store) {
        return Optional.ofNullable(store.readLocalMetadata(MIGRATION_KEY)).map(MigrationCodec::decodeMigration);
    }

    /** Returns the state of the merge, from its start until the table is served. Thread-safe. */
    Optional<LocalBuilds.BlockedCutOver> findMerge() {
        return Optional.ofNullable(mergeReport)
                .map(report -> new LocalBuilds.BlockedCutOver(stagedWrites.getCutOverIndex(), report));
    }

    void start() {
        submitStep(stagedWrites.isMerging() ? _ -> readNextEntries() : this::pollBuild);
    }

    /** Thread-safe. */
    private void submitStep(Consumer<Batch> step) {
        var _ = applyExecutor.submit(batch -> {
            if (!isClosed) {
                step.accept(batch);
            }
            return true;
        });
    }

    private void pollBuild(Batch batch) {
        if (buildFinisher.test(batch)) {
            store.getApplier().startMergeOfStagedWrites(AutoIncrementStart.computeValue(store, stage.plan()));
            batch.runAfterWrite(this::readNextEntries);
        } else {
            POLL_EXECUTOR.execute(() -> submitStep(this::pollBuild));
        }
    }

    /** Reads the built entries of the next step in parallel, because they can be on the disk. A step repeats a failed read. */
    private void readNextEntries() {
        updateReport(null);
        List<byte[]> keys;
        try (ReadView view = store.openLatestView()) {
            keys = stagedWrites.listNextKeys(getStepEntryCount(), view);
        }
        Map<ByteBuffer, Long> builtHashes = new ConcurrentHashMap<>();
        List<CompletableFuture<Boolean>> jobs = readers.submitAll(
                keys.stream().gather(Gatherers.windowFixed(READS_PER_JOB)).toList(), (_, group) -> {
                    try (ReadView view = store.openLatestView()) {
                        group.forEach(
                                key -> builtHashes.put(ByteBuffer.wrap(key), stagedWrites.hashBuiltEntry(key, view)));
                        return true;
                    }
                });
        var _ = CompletableFuture.allOf(jobs.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> submitStep(batch -> mergeEntries(builtHashes, batch)));
    }

    private void mergeEntries(Map<ByteBuffer, Long> builtHashes, Batch batch) {
        int maxEntryCount = getStepEntryCount();
        mergedEntryCount += builtHashes.size();
        try (ReadView view = store.openLatestView()) {
            if (stagedWrites.mergeEntries(maxEntryCount, builtHashes, view, batch)) {
                finishMerge(batch);
            } else {
                batch.runAfterWrite(this::readNextEntries);
            }
        }
    }

    /** The steps grow, because the first ones run code that is not compiled yet. */
    private int getStepEntryCount() {
        return Math.clamp(mergedEntryCount, MIN_STEP_ENTRY_COUNT, MAX_STEP_ENTRY_COUNT);
    }

    private void finishMerge(Batch batch) {
        if (stagedWrites.isVerified()) {
            store.getApplier().finishMergeOfStagedWrites();
            batch.deleteLocalMetadata(MIGRATION_KEY);
            batch.runAfterWrite(() -> mergeReport = null);
            LOG.info(
                    "migration build {}: merged the writes since the cut-over, about {} entries",
                    stage.buildId(),
                    mergedEntryCount);
        } else {
            String failure = "verification of the writes since the cut-over failed: they do not match the built table";
            LOG.error("migration build {}: {}", stage.buildId(), failure);
            updateReport(failure);
        }
        close();
    }

    private void updateReport(@Nullable String failure) {
        if (mergeReport == null) {
            estimatedEntryCount = stagedWrites.estimateEntryCount();
        }
        long remainingCount = Math.max(0, estimatedEntryCount - mergedEntryCount);
        mergeReport = new BuildReport(
                stage.buildId(),
                new ShadowProgress(
                        failure == null ? ShadowProgress.Phase.VERIFY : ShadowProgress.Phase.FAILED,
                        0,
                        0,
                        1,
                        "merging the writes since the cut-over",
                        0,
                        failure),
                Duration.ofSeconds(remainingCount / ESTIMATED_ENTRIES_PER_SECOND));
    }

    @Override
    public void close() {
        isClosed = true;
        readers.close();
    }
}
