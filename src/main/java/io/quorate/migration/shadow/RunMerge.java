package io.quorate.migration.shadow;

import io.quorate.migration.pacing.PacedFile;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.shadow.Backfill.Segment;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.EntrySink;
import io.quorate.migration.sort.KeyRange;
import io.quorate.migration.sort.MergingCursor;
import io.quorate.migration.sort.RunPartitioner;
import io.quorate.migration.sort.RunWriter;
import io.quorate.migration.sort.SortedRun;
import io.quorate.schema.ByteReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** Merges the sorted runs of the backfill into table files, and ingests all files into the shadow table. */
final class RunMerge {
    /** Each partition reads the index of every run, so their number is bounded. */
    private static final int MAX_PARTITION_COUNT = 512;

    private record PendingMerge(Part part, List<SortedRun> runs, List<CompletableFuture<List<Path>>> partitions) {}

    private final BuildContext context;
    private final List<Part> sortedParts;

    RunMerge(BuildContext context) {
        this.context = context;
        sortedParts = context.layout().parts().stream()
                .filter(part -> !part.inSourceOrder())
                .toList();
    }

    void loadSegments(List<Segment> segments) throws IOException {
        List<PendingMerge> merges = new ArrayList<>();
        for (Part part : sortedParts) {
            List<SortedRun> runs = segments.stream()
                    .flatMap(segment -> segment.runs().get(part.number()).stream())
                    .toList();
            merges.add(startMerge(part, reduceRunCount(part, runs)));
        }
        context.ingestFiles(
                "scan",
                context.layout().parts().getFirst(),
                segments.stream()
                        .flatMap(segment -> segment.rowFiles().stream())
                        .toList());
        for (PendingMerge merge : merges) {
            List<Path> files = context.workers().awaitAll(merge.partitions()).stream()
                    .flatMap(List::stream)
                    .toList();
            context.ingestFiles(getTaskPrefix(merge.part()), merge.part(), files);
            deleteRuns(merge.runs());
        }
    }

    /** Merges groups of runs into longer runs until one task can read all of them. */
    private List<SortedRun> reduceRunCount(Part part, List<SortedRun> initialRuns) {
        int fanIn = context.limits().mergeFanIn();
        List<SortedRun> runs = initialRuns;
        for (int level = 0; runs.size() > fanIn; level++) {
            String prefix = getTaskPrefix(part) + "-level-" + level + "-";
            int groupSize = Math.min(fanIn, (int) Math.sqrt(runs.size()) + 1);
            List<List<SortedRun>> groups =
                    runs.stream().gather(Gatherers.windowFixed(groupSize)).toList();
            runs = context.workers().runAll(groups, (number, group) -> combineRuns(prefix + number, group));
        }
        return runs;
    }

    private SortedRun combineRuns(String name, List<SortedRun> runs) throws IOException {
        Path directory = context.tasks().getDirectory();
        ByteReader result = context.tasks().runTask(name, (meter, output) -> {
            try (RunWriter writer = new RunWriter(new PacedFile(directory.resolve(name + ".run")))) {
                copyEntries(
                        runs, RunPartitioner.partitionRuns(runs, Long.MAX_VALUE).getFirst(), writer, meter);
                SortedRun.writeReferences(List.of(writer.finish()), output);
            }
        });
        deleteRuns(runs);
        return SortedRun.readReferences(result, directory).getFirst();
    }

    private PendingMerge startMerge(Part part, List<SortedRun> runs) throws IOException {
        long totalBytes = runs.stream().mapToLong(SortedRun::dataBytes).sum();
        long partitionBytes = Math.max(context.limits().getTaskBytes(4 * totalBytes), totalBytes / MAX_PARTITION_COUNT);
        List<KeyRange> ranges = context.tasks()
                .planRanges(getTaskPrefix(part), () -> RunPartitioner.partitionRuns(runs, partitionBytes));
        return new PendingMerge(part, runs, context.workers().submitAll(ranges, (number, range) -> {
            List<Path> files = mergePartition(getTaskPrefix(part) + "-" + number, part, runs, range);
            context.progress().addPhaseFraction(1.0 / sortedParts.size() / ranges.size());
            return files;
        }));
    }

    private List<Path> mergePartition(String name, Part part, List<SortedRun> runs, KeyRange range) throws IOException {
        return context.readFilePaths(context.tasks().runTask(name, (meter, result) -> {
            try (TableFileWriter writer = context.createFileWriter(part, name)) {
                copyEntries(runs, range, writer, meter);
                writer.finish(result);
            }
        }));
    }

    private static void copyEntries(List<SortedRun> runs, KeyRange range, EntrySink sink, WorkMeter meter)
            throws IOException {
        try (MergingCursor cursor = MergingCursor.openRuns(runs, range)) {
            while (cursor.advance()) {
                cursor.copyTo(sink);
                meter.recordEntry(cursor.getValueLength());
            }
        }
    }

    private static void deleteRuns(List<SortedRun> runs) throws IOException {
        for (SortedRun run : runs) {
            Files.deleteIfExists(run.path());
        }
    }

    private static String getTaskPrefix(Part part) {
        return "merge-" + part.number();
    }
}
