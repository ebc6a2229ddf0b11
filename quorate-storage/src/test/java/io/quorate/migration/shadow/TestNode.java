package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Throttle;
import io.quorate.platform.Directories;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A real store with one table, an apply thread, and a log in memory that survives the store's crashes. */
final class TestNode implements ApplyExecutor, AutoCloseable {
    static final String DATABASE = "test";
    static final String APPLY_THREAD_NAME = "apply";

    private final Path directory;

    private final List<byte[]> log = new ArrayList<>();
    private final ExecutorService applyThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name(APPLY_THREAD_NAME).factory());
    private final TableDefinition source;
    private final AtomicInteger maxTaskBatchBytes = new AtomicInteger();
    private StoreOptions options;
    private TaskRunner taskRunner = TaskRunner.IN_NODE;
    private volatile Store store;
    private volatile ShadowBuilder builder;

    TestNode(Path directory, TableDefinition table) {
        this(directory, table, StoreOptions.SMALL);
    }

    TestNode(Path directory, TableDefinition table, StoreOptions options) {
        this.options = options;
        this.directory = directory;
        store = openStore();
        List<CatalogChange> changes = List.of(
                new CatalogChange.CreateDatabase(new DatabaseDefinition(DATABASE, table.collation())),
                new CatalogChange.CreateTable(table, 0));
        log.add(new CatalogEntry(changes, List.of(), null).encode());
        applyLog();
        source = store.getCatalog().getTable(DATABASE, table.name());
        store.flush();
    }

    Store getStore() {
        return store;
    }

    TableDefinition getSource() {
        return source;
    }

    ShadowBuilder getBuilder() {
        return builder;
    }

    Path getBuildDirectory() {
        return directory.resolve("migrations", "1");
    }

    @Override
    public <T> CompletableFuture<T> submit(Function<Batch, T> task) {
        return CompletableFuture.supplyAsync(() -> store.getApplier().runTask(task), applyThread);
    }

    boolean confirmReady() {
        return submit(_ -> builder.confirmReady()).join();
    }

    long getLayoutVersion() {
        return store.getCatalog().getLayoutVersion(source.id());
    }

    /** Takes effect at the next restart. */
    void setStoreOptions(StoreOptions nextOptions) {
        options = nextOptions;
    }

    /** Takes effect when the builder is next opened. */
    void setTaskRunner(TaskRunner nextRunner) {
        taskRunner = nextRunner;
    }

    /** Adds an entry to the log without applying it. */
    void appendPayload(byte[] payload) {
        log.add(payload);
    }

    void commitPayload(byte[] payload) {
        appendPayload(payload);
        applyLog();
    }

    /** Opens the builder, and then replays the log while the builder runs, as a restarted node does. */
    void openBuilder(ShadowPlan plan, BuildLimits limits, Throttle throttle, Runnable changeListener) {
        openBuilderWithoutReplay(plan, limits, throttle, changeListener);
        applyLog();
    }

    void openBuilderWithoutReplay(ShadowPlan plan, BuildLimits limits, Throttle throttle, Runnable changeListener) {
        BuildEnvironment environment = new BuildEnvironment(
                store, this::submitMeasured, ShadowLayout.fromPlan(plan), limits, throttle, changeListener, taskRunner);
        builder =
                submit(_ -> new ShadowBuilder(environment, getBuildDirectory())).join();
    }

    /** Opens the builder, and replays the whole log before the builder can use the apply thread. */
    void openBuilderAndReplayAtOnce(ShadowPlan plan, Throttle throttle) {
        BuildEnvironment environment = new BuildEnvironment(
                store, this, ShadowLayout.fromPlan(plan), BuildLimits.createDefault(2), throttle, () -> {}, taskRunner);
        builder = submit(_ -> {
                    ShadowBuilder opened = new ShadowBuilder(environment, getBuildDirectory());
                    for (int index = (int) store.getAppliedIndex() + 1; index <= log.size(); index++) {
                        store.getApplier().apply(index, log.get(index - 1));
                    }
                    return opened;
                })
                .join();
    }

    /** Returns the size of the largest batch that the builder has written on the apply thread. */
    int getMaxTaskBatchBytes() {
        return maxTaskBatchBytes.get();
    }

    /** Continues from an export of the running build, as the receiver of a snapshot does. */
    void replaceStoreWithExport() throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        Path files = Files.createDirectory(directory.resolve("export"));
        builder.exportFiles(files, () -> store.createCheckpoint(checkpoint));
        replaceStore(checkpoint);
        Directories.deleteRecursively(Files.createDirectories(getBuildDirectory()));
        Files.move(files, getBuildDirectory());
    }

    /** Restarts on {@code checkpoint}, and leaves the build's files as they are. */
    void replaceStore(Path checkpoint) throws IOException {
        closeStore();
        Path generation = directory.resolve("store", "generation-1");
        assertThat(generation).exists();
        Directories.deleteRecursively(generation);
        Files.move(checkpoint, generation);
        store = openStore();
    }

    /** Loses everything that the store has not flushed. */
    void crashAndReopenStore() {
        closeStore();
        store = openStore();
    }

    @Override
    public void close() {
        closeStore();
        applyThread.close();
    }

    private <T> CompletableFuture<T> submitMeasured(Function<Batch, T> task) {
        return submit(batch -> {
            T result = task.apply(batch);
            maxTaskBatchBytes.accumulateAndGet(batch.getSizeBytes(), Math::max);
            return result;
        });
    }

    private Store openStore() {
        return Store.open(directory.resolve("store"), options);
    }

    private void closeStore() {
        submit(_ -> {
                    if (builder != null) {
                        builder.close();
                    }
                    return true;
                })
                .join();
        CompletableFuture.runAsync(store::close, applyThread).join();
    }

    void applyLog() {
        applyEntries(log.size());
    }

    /** Applies up to {@code maxCount} entries, and returns whether the log has more. */
    boolean applyEntries(int maxCount) {
        long lastIndex = Math.min(log.size(), store.getAppliedIndex() + maxCount);
        for (long next = store.getAppliedIndex() + 1; next <= lastIndex; next++) {
            long index = next;
            byte[] payload = log.get((int) index - 1);
            assertThat(submit(_ -> store.getApplier().apply(index, payload)).join())
                    .isEqualTo(ApplyResult.APPLIED);
        }
        return lastIndex < log.size();
    }
}
