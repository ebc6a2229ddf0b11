package io.quorate.migration.sort;

import io.quorate.platform.FileAccess;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.MergingCursor;
import java.util.List;

/** Opens cursors over sorted runs, and reuses their buffers. Thread-safe. */
public final class RunReader {
    private final FramePool framePool = new FramePool();

    /** Returns the merged entries of {@code runs} in {@code range}. */
    public EntryCursor openRuns(List<SortedRun> runs, KeyRange range, FileAccess access) {
        return new MergingCursor(
                runs.stream().map(run -> new RunCursor(run, range, access, framePool)).toList(), range);
    }
}
