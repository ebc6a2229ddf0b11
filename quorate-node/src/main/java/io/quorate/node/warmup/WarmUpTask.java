package io.quorate.node.warmup;

import io.quorate.base.SqlException;
import io.quorate.node.account.Authenticator;
import io.quorate.store.payload.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the warm-up of a node once, on a thread of its own. Thread-safe. */
public final class WarmUpTask implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUpTask.class);

    /** A node that restarts during a migration needs the compiler for apply and for its build first. */
    private static final Duration DELAY_DURING_MIGRATION = Duration.ofSeconds(10);

    private final Thread thread;

    /** Starts the thread, which keeps its files in {@code directory} and works slowly while {@code isBusy} holds. */
    public WarmUpTask(Path directory, boolean isMigrationRunning, BooleanSupplier isBusy) {
        thread = Thread.ofPlatform()
                .name("warm-up")
                .daemon()
                .start(() -> runWarmUp(directory, isMigrationRunning, isBusy));
    }

    public boolean isRunning() {
        return thread.isAlive();
    }

    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static void runWarmUp(Path directory, boolean isMigrationRunning, BooleanSupplier isBusy) {
        try {
            Thread.sleep(isMigrationRunning ? DELAY_DURING_MIGRATION : Duration.ZERO);
            ScratchGroup.runPromotions();
            WarmUp.runWarmUp(directory, !isMigrationRunning, isBusy);
            Authenticator.runWarmUp();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (SqlException | StoreException e) {
            LOG.warn("cannot complete the warm-up: {}", e.getMessage());
        }
    }
}
