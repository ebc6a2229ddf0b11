package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.Deadline;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.Migration;
import io.quorate.migration.Stage;
import io.quorate.migration.StoredMigrations;
import io.quorate.migration.pacing.Pacer;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import io.quorate.testing.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * A real store with the migration state machine and its builds, and a log in memory that survives the store's crashes.
 * The test thread is the apply thread.
 */
final class MigratingNode implements ApplyExecutor, AutoCloseable {
    private final Path directory;
    private final List<byte[]> log = new ArrayList<>();
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private Store store;
    private LocalBuilds builds;
    private StoredMigrations migrations;
    private ApplyResult lastResult;

    MigratingNode(Path directory) {
        this.directory = directory;
        openStore();
    }

    Store getStore() {
        return store;
    }

    LocalBuilds getBuilds() {
        return builds;
    }

    Migration getMigration(String id) {
        return migrations.getMigrations().findById(id).orElseThrow();
    }

    /** Waits for the node's build if {@code payload} is a cut-over, as a node that was left out does. */
    ApplyResult commitPayload(byte[] payload) {
        log.add(payload);
        applyLog();
        return lastResult;
    }

    boolean confirmReady(Stage.Running stage) {
        CompletableFuture<Boolean> ready = builds.confirmReady(stage);
        runTasksUntil("readiness is confirmed", ready::isDone);
        return ready.join();
    }

    /** Loses everything that the store has not flushed, and replays the log. */
    void crashAndRestart() {
        close();
        tasks.clear();
        openStore();
        applyLog();
    }

    void runTasksUntil(String description, BooleanSupplier condition) {
        BooleanSupplier step = () -> {
            // A task that queues its next step must let an entry pass first, as on a node.
            for (int remaining = tasks.size(); remaining > 0; remaining--) {
                tasks.remove().run();
            }
            return condition.getAsBoolean();
        };
        assertThat(Deadline.after(Polling.TIMEOUT).waitUntil(step, Duration.ofMillis(1)))
                .as(() -> description + "; builds: " + builds.listReports())
                .isTrue();
    }

    @Override
    public <T> CompletableFuture<T> submit(Function<Batch, T> task) {
        return CompletableFuture.supplyAsync(() -> store.getApplier().runTask(task), tasks::add);
    }

    @Override
    public void close() {
        builds.close();
        store.close();
    }

    private void openStore() {
        store = Store.open(directory.resolve("store"), StoreOptions.SMALL);
        builds = new LocalBuilds(store, this, new Pacer(), directory.resolve("migrations"), () -> {});
        migrations = StoredMigrations.register(store, builds, _ -> {});
    }

    private void applyLog() {
        while (store.getAppliedIndex() < log.size()) {
            int index = (int) store.getAppliedIndex() + 1;
            runTasksUntil("entry " + index + " is applied", () -> {
                lastResult = store.getApplier().apply(index, log.get(index - 1));
                store.getApplier().writeBatch();
                return !(lastResult instanceof ApplyResult.Blocked);
            });
        }
    }
}
