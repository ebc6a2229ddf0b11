package io.quorate.node.warmup;

import io.quorate.base.SqlException;
import io.quorate.node.account.Authenticator;
import io.quorate.store.payload.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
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

    /** A small node first catches up. The random part, up to as much again, separates the nodes of a host that started together. */
    private static final Duration SMALL_PROFILE_MIN_DELAY = Duration.ofSeconds(30);

    /** An idle group appends far fewer, and its nodes do without the memory of the compiled code. */
    private static final int MIN_ENTRIES_PER_POLL = 25;

    private static final Duration WRITE_POLL_INTERVAL = Duration.ofSeconds(5);

    private interface Steps {
        void run() throws InterruptedException;
    }

    interface Sleeper {
        void sleep(Duration duration) throws InterruptedException;
    }

    private final Thread thread;

    private WarmUpTask(Steps steps) {
        thread = Thread.ofPlatform().name("warm-up").daemon().start(() -> runSteps(steps));
    }

    /** Starts the thread, which keeps its files in {@code directory} and works slowly while {@code isBusy} holds. */
    public static WarmUpTask startForStandardProfile(
            Path directory, BooleanSupplier isMigrationRunning, BooleanSupplier isBusy) {
        return new WarmUpTask(() -> {
            boolean hasWaited = waitForMigration(isMigrationRunning, Thread::sleep);
            runWarmUp(directory, WarmUp.Extent.OPTIMIZED, !hasWaited, isBusy);
        });
    }

    /** Starts a thread that runs a short and slow warm-up once the node's group has writes (journal/small-profile.md). */
    public static WarmUpTask startForSmallProfile(Path directory, LongSupplier appliedIndex) {
        return new WarmUpTask(() -> {
            long minDelayMillis = SMALL_PROFILE_MIN_DELAY.toMillis();
            Thread.sleep(ThreadLocalRandom.current().nextLong(minDelayMillis, 2 * minDelayMillis));
            waitForWrites(appliedIndex, Thread::sleep);
            runWarmUp(directory, WarmUp.Extent.FIRST_TIER, false, () -> true);
        });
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

    static void waitForWrites(LongSupplier appliedIndex, Sleeper sleeper) throws InterruptedException {
        long previousIndex;
        do {
            previousIndex = appliedIndex.getAsLong();
            sleeper.sleep(WRITE_POLL_INTERVAL);
        } while (appliedIndex.getAsLong() - previousIndex < MIN_ENTRIES_PER_POLL);
    }

    private static void runWarmUp(
            Path directory, WarmUp.Extent extent, boolean includesMigrations, BooleanSupplier isBusy)
            throws InterruptedException {
        ScratchGroup.runPromotions(extent.promotionRoundCount);
        WarmUp.runWarmUp(directory, extent, includesMigrations, isBusy);
        Authenticator.runWarmUp();
    }

    private static void runSteps(Steps steps) {
        try {
            steps.run();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (SqlException | StoreException e) {
            LOG.warn("cannot complete the warm-up: {}", e.getMessage());
        }
    }
}
