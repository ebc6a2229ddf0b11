package io.quorate.store;

import io.quorate.store.payload.StoreException;
import io.quorate.store.sst.FileTree;
import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link LookupTrees} of a store's current database up to date, for as long as lookups occur. Thread-safe. */
final class TreeRefresher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TreeRefresher.class);

    /** An obsolete file loses 4 MiB in about this time. Lookups that need the lost part block a worker. */
    private static final Duration MIN_INTERVAL = Duration.ofMillis(20);

    private static final Duration MAX_INTERVAL = Duration.ofMillis(500);
    /** A listing holds RocksDB's mutex for a time that grows with the number of files. */
    private static final int IDLE_TO_REFRESH_TIME_RATIO = 10;

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration MIN_FLUSH_INTERVAL = Duration.ofSeconds(1);

    private final Supplier<StoreVersion> latestVersion;
    private final KeyspaceMaintenance maintenance;
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("tree-refresher").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private final AtomicBoolean hasLoggedFailure = new AtomicBoolean();
    private volatile boolean isClosed;

    // Only the executor's thread uses these.
    private long lastUseNanos;
    private long nextFlushNanos = System.nanoTime();

    /** {@code latestVersion} returns a version with a reference for the caller. */
    TreeRefresher(Supplier<StoreVersion> latestVersion, KeyspaceMaintenance maintenance) {
        this.latestVersion = latestVersion;
        this.maintenance = maintenance;
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    /** Returns at once. */
    void startRefreshing() {
        if (!isRunning.get() && FileTree.isSupported() && isRunning.compareAndSet(false, true)) {
            executor.execute(() -> {
                lastUseNanos = System.nanoTime();
                runPeriodicRefresh();
            });
        }
    }

    /** Returns once lookups can use the files of every keyspace that is not being ingested into. */
    void prepareTrees() {
        var _ = testLatestVersion(version -> {
            if (FileTree.isSupported() && refreshTrees(version)) {
                version.database.getLookupTrees().flushWrites();
                return refreshTrees(version);
            }
            return false;
        });
    }

    /** Refreshes once, and returns whether a flush is needed. */
    boolean refreshTrees() {
        return testLatestVersion(TreeRefresher::refreshTrees);
    }

    private static boolean refreshTrees(StoreVersion version) {
        return version.database
                .getLookupTrees()
                .refreshTrees(version.keyspaces.listUnshared(), version.appliedIndex, version.sequence);
    }

    private void runPeriodicRefresh() {
        long startNanos = System.nanoTime();
        try {
            if (!testLatestVersion(this::refreshUnlessIdle)) {
                isRunning.set(false);
                return;
            }
        } catch (RuntimeException e) {
            // The trees stay correct however old they get.
            logFirstFailure("list the table files", e);
        }
        long delayNanos = Math.clamp(
                IDLE_TO_REFRESH_TIME_RATIO * (System.nanoTime() - startNanos),
                MIN_INTERVAL.toNanos(),
                MAX_INTERVAL.toNanos());
        var _ = executor.schedule(this::runPeriodicRefresh, delayNanos, TimeUnit.NANOSECONDS);
    }

    private boolean refreshUnlessIdle(StoreVersion version) {
        LookupTrees trees = version.database.getLookupTrees();
        long nowNanos = System.nanoTime();
        if (trees.pollUse()) {
            lastUseNanos = nowNanos;
        } else if (nowNanos - lastUseNanos > IDLE_TIMEOUT.toNanos()) {
            trees.stopTracking();
            return false;
        }
        if (refreshTrees(version) && nowNanos - nextFlushNanos >= 0 && trees.tryReserveFlush()) {
            nextFlushNanos = nowNanos + MIN_FLUSH_INTERVAL.toNanos();
            maintenance.scheduleTask(version.database, Duration.ZERO, () -> flushWrites(trees));
        }
        return true;
    }

    private void flushWrites(LookupTrees trees) {
        try {
            trees.flushWrites();
        } catch (StoreException e) {
            logFirstFailure("flush the memtables", e);
        }
    }

    private void logFirstFailure(String operation, RuntimeException failure) {
        if (!isClosed && !hasLoggedFailure.getAndSet(true)) {
            LOG.warn("cannot {} for asynchronous reads; retrying", operation, failure);
        }
    }

    /** Keeps the version's keyspaces open during {@code action}, but not its RocksDB snapshot. */
    private boolean testLatestVersion(Predicate<StoreVersion> action) {
        StoreVersion version = latestVersion.get();
        version.database.retain();
        version.keyspaces.retain();
        version.release();
        try {
            return action.test(version);
        } finally {
            version.keyspaces.release();
            version.database.release();
        }
    }

    @Override
    public void close() {
        isClosed = true;
        executor.close();
    }
}
