package io.quorate.migration.sort;

import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.MergingCursor;
import java.util.List;

/** Opens cursors over sorted runs. */
public final class RunReader {
    private RunReader() {}

    /** Returns the merged entries of {@code runs} in {@code range}. */
    public static EntryCursor openRuns(List<SortedRun> runs, KeyRange range) {
        IdleBuffers.PROCESS.discardSortBuffers();
        return new MergingCursor(
                runs.stream().map(run -> new RunCursor(run, range)).toList(), range);
    }
}
