package io.quorate.migration.sort;

import io.quorate.store.entry.BufferedCursor;
import java.util.stream.Gatherers;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.MergingCursor;
import java.util.List;

/** Opens cursors over sorted runs, and reuses their buffers. Thread-safe. */
public final class RunReader {
    private static final int RUNS_PER_GROUP = 32;
    private static final int MAX_SINGLE_LEVEL_RUN_COUNT = 128;

    private final FramePool framePool = new FramePool();

    /** Returns the merged entries of {@code runs} in {@code range}. */
    public EntryCursor openRuns(List<SortedRun> runs, KeyRange range) {
        List<RunCursor> cursors =
                runs.stream().map(run -> new RunCursor(run, range, framePool)).toList();
        if (cursors.size() <= MAX_SINGLE_LEVEL_RUN_COUNT) {
            return new MergingCursor(cursors, range);
        }
        return new MergingCursor(
                cursors.stream()
                        .gather(Gatherers.windowFixed(RUNS_PER_GROUP))
                        .map(group -> new BufferedCursor(new MergingCursor(group, range)))
                        .toList(),
                range);
    }
}
