package io.quorate.migration.sort;

import io.quorate.migration.pacing.PacedFile;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.pacing.WorkerPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;

/** Merges sorted runs. */
public final class RunCombiner {
    @FunctionalInterface
    public interface GroupTask {
        /** Returns one run with the entries of {@code group}. Equal inputs give equal values of {@code groupName}. */
        SortedRun combineGroup(String groupName, List<SortedRun> group) throws IOException;
    }

    private RunCombiner() {}

    /** Replaces groups of runs with longer runs, deleting their files, until at most {@code fanIn} runs remain. */
    public static List<SortedRun> reduceRunCount(
            List<SortedRun> initialRuns, int fanIn, WorkerPool workers, GroupTask task) {
        List<SortedRun> runs = initialRuns;
        for (int level = 0; runs.size() > fanIn; level++) {
            String prefix = "level-" + level + "-";
            int groupSize = Math.min(fanIn, (int) Math.sqrt(runs.size()) + 1);
            List<List<SortedRun>> groups =
                    runs.stream().gather(Gatherers.windowFixed(groupSize)).toList();
            runs = workers.runAll(groups, (number, group) -> {
                SortedRun combined = task.combineGroup(prefix + number, group);
                deleteRuns(group);
                return combined;
            });
        }
        return runs;
    }

    public static SortedRun combineRuns(List<SortedRun> runs, Path outputPath, WorkMeter meter) throws IOException {
        try (RunWriter writer = new RunWriter(new PacedFile(outputPath))) {
            copyEntries(runs, RunPartitioner.partitionRuns(runs, Long.MAX_VALUE).getFirst(), writer, meter);
            return writer.finish();
        }
    }

    /** Passes the entries of {@code runs} within {@code range} to {@code sink} in key order. */
    public static void copyEntries(List<SortedRun> runs, KeyRange range, EntrySink sink, WorkMeter meter)
            throws IOException {
        try (MergingCursor cursor = MergingCursor.openRuns(runs, range)) {
            while (cursor.advance()) {
                cursor.copyTo(sink);
                meter.recordEntry(cursor.getValueLength());
            }
        }
    }

    public static void deleteRuns(List<SortedRun> runs) throws IOException {
        for (SortedRun run : runs) {
            Files.deleteIfExists(run.path());
        }
    }
}
