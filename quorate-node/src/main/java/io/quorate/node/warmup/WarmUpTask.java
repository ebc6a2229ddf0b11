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

    /**
     * A node that restarts during a migration needs its processors for its replay and its build, and every write may wait
     * for it. The warm-up still ends within the two minutes in which the node ranks low for a promotion.
     */
    private static final Duration MAX_WAIT_FOR_MIGRATION = Duration.ofSeconds(75);

    /** A cut-over causes compilations of its own. */
    private static final Duration DELAY_AFTER_MIGRATION = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    interface Sleeper {
        void sleep(Duration duration) throws InterruptedException;
    }

    private final Thread thread;

    /** Starts the thread, which keeps its files in {@code directory} and works slowly while {@code isBusy} holds. */
    public WarmUpTask(Path directory, BooleanSupplier isMigrationRunning, BooleanSupplier isBusy) {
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

    /** Returns false at once if no migration is running. */
    static boolean waitForMigration(BooleanSupplier isMigrationRunning, Sleeper sleeper) throws InterruptedException {
        if (!isMigrationRunning.getAsBoolean()) {
            return false;
        }
        for (long remainingCount = MAX_WAIT_FOR_MIGRATION.dividedBy(POLL_INTERVAL);
                remainingCount > 0 && isMigrationRunning.getAsBoolean();
                remainingCount--) {
            sleeper.sleep(POLL_INTERVAL);
        }
        sleeper.sleep(DELAY_AFTER_MIGRATION);
        return true;
    }

    private static void runWarmUp(Path directory, BooleanSupplier isMigrationRunning, BooleanSupplier isBusy) {
        try {
            boolean hasWaited = waitForMigration(isMigrationRunning, Thread::sleep);
            ScratchGroup.runPromotions();
            WarmUp.runWarmUp(directory, !hasWaited, isBusy);
            Authenticator.runWarmUp();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (SqlException | StoreException e) {
            LOG.warn("cannot complete the warm-up: {}", e.getMessage());
        }
    }
}
