package io.quorate.migration.shadow;

import io.quorate.base.ByteReader;
import io.quorate.migration.pacing.WorkerPool;
import io.quorate.migration.sort.StepRunner;
import io.quorate.platform.FileAccess;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.bulk.RangeSplitter;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.nio.file.Path;

/** The resources of one run of a build, which ends with a restart or a failure. Only the build thread uses {@code work}. */
record BuildContext(
        BuildEnvironment environment,
        ShadowKeyspaces keyspaces,
        Capture capture,
        TaskManifest manifest,
        CompletedWork work,
        WorkerPool workers,
        ProgressTracker progress)
        implements StepRunner {
    private static final int MAX_LIMITED_TASK_SECONDS = 8;

    /** The first range of a pass is smaller, because RocksDB reads it, in the node and at several times the cost. */
    private static final int FIRST_TASK_DIVISOR = 16;

    /** Above this many entries, the size limit of a task is close enough, and counting them would be slow. */
    private static final long MAX_COUNTED_ENTRIES = 32 << 10;

    ShadowLayout layout() {
        return environment.layout();
    }

    BuildLimits limits() {
        return environment.limits();
    }

    ReadView openReadView() {
        return environment.store().openLatestView();
    }

    /** A shadow table that fits in memory is cached at the cut-over. A larger one would only evict the readers' pages. */
    FileAccess selectFileAccess() {
        long totalBytes =
                environment.store().estimateTableBytes() + keyspaces.source().estimateBytes();
        return totalBytes <= limits().maxCachedBytes() && !environment.store().isDiskBound()
                ? FileAccess.CACHED
                : FileAccess.selectDirectIfSupported(manifest.getPath());
    }

    /** Returns the directory of the links to the input files of open tasks. An export skips its prefix, also in 0.2.0. */
    Path getLinkDirectory() {
        return manifest.getDirectory().resolve("partial-inputs");
    }

    long getTaskBytes() {
        return limits().getTaskBytes(keyspaces.source().estimateBytes());
    }

    /**
     * Returns the first key of a task at the end of {@code bounds}.
     *
     * @param entriesPerLimitedRow how many entries of this pass cost as much as one row of the operator's limit, or 0
     *     to ignore that limit
     */
    byte[] findTaskStart(KeyspaceView keyspace, KeyRange bounds, int entriesPerLimitedRow) throws IOException {
        // One second for each GiB, so that a slow build of a large table does not produce small files.
        int taskSeconds = Math.clamp(keyspaces.source().estimateBytes() >> 30, 1, MAX_LIMITED_TASK_SECONDS);
        long maxEntryCount = Math.min(environment.throttle().getMaxRowsPerSecond(), MAX_COUNTED_ENTRIES)
                * taskSeconds
                * entriesPerLimitedRow;
        long taskBytes = getTaskBytes();
        if (bounds.end() == null && keyspaces.source().estimateBytes() > FIRST_TASK_DIVISOR * taskBytes) {
            taskBytes /= FIRST_TASK_DIVISOR;
        }
        return maxEntryCount > 0 && maxEntryCount < MAX_COUNTED_ENTRIES
                ? RangeSplitter.countBackFromEnd(keyspace, bounds, taskBytes, maxEntryCount)
                : RangeSplitter.findLastRangeStart(keyspace, bounds, taskBytes);
    }

    @Override
    public ByteReader runStep(String name, Step step) throws IOException {
        environment.throttle().checkNotCancelled();
        ByteReader result = manifest.runStep(name, step);
        environment.changeListener().run();
        return result;
    }
}
