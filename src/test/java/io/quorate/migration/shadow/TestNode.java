package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Throttle;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
    private volatile Store store;
    private volatile ShadowBuilder builder;

    TestNode(Path directory, TableDefinition table) {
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

    void commitPayload(byte[] payload) {
        log.add(payload);
        applyLog();
    }

    /** Opens the builder, and then replays the log while the builder runs, as a restarted node does. */
    void openBuilder(ShadowPlan plan, BuildLimits limits, Throttle throttle, Runnable changeListener) {
        BuildEnvironment environment =
                new BuildEnvironment(store, this, ShadowLayout.fromPlan(plan), limits, throttle, changeListener);
        builder =
                submit(_ -> new ShadowBuilder(environment, getBuildDirectory())).join();
        applyLog();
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

    private Store openStore() {
        return Store.open(directory.resolve("store"), StoreOptions.SMALL);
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

    private void applyLog() {
        for (long next = store.getAppliedIndex() + 1; next <= log.size(); next++) {
            long index = next;
            byte[] payload = log.get((int) index - 1);
            assertThat(submit(_ -> store.getApplier().apply(index, payload)).join())
                    .isEqualTo(ApplyResult.APPLIED);
        }
    }
}
