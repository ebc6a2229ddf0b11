package io.quorate.migration.shadow;

import io.quorate.migration.shadow.Backfill.Segment;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.KeyRange;
import io.quorate.migration.sort.RunCombiner;
import io.quorate.migration.sort.RunPartitioner;
import io.quorate.migration.sort.SortedRun;
import io.quorate.schema.ByteReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Merges the sorted runs of the backfill into table files, and ingests all files into the shadow table. */
final class RunMerge {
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
            RunCombiner.deleteRuns(merge.runs());
        }
    }

    private List<SortedRun> reduceRunCount(Part part, List<SortedRun> runs) {
        Path directory = context.tasks().getDirectory();
        return RunCombiner.reduceRunCount(
                runs, context.limits().getFanIn(runs), context.workers(), (groupName, group) -> {
                    String name = getTaskPrefix(part) + "-" + groupName;
                    ByteReader result = context.tasks().runTask(name, (meter, output) -> {
                        SortedRun combined = RunCombiner.combineRuns(group, directory.resolve(name + ".run"), meter);
                        SortedRun.writeReferences(List.of(combined), output);
                    });
                    return SortedRun.readReferences(result, directory).getFirst();
                });
    }

    private PendingMerge startMerge(Part part, List<SortedRun> runs) throws IOException {
        long totalBytes = runs.stream().mapToLong(SortedRun::dataBytes).sum();
        long partitionBytes = context.limits().getTaskBytes(sortedParts.size() * totalBytes);
        List<KeyRange> ranges = context.tasks()
                .planRanges(getTaskPrefix(part), () -> RunPartitioner.partitionRuns(runs, partitionBytes));
        return new PendingMerge(part, runs, context.workers().submitAll(ranges, (number, range) -> {
            List<Path> files = mergePartition(getTaskPrefix(part) + "-" + number, runs, range);
            context.progress().addPhaseFraction(1.0 / sortedParts.size() / ranges.size());
            return files;
        }));
    }

    private List<Path> mergePartition(String name, List<SortedRun> runs, KeyRange range) throws IOException {
        return context.readFilePaths(context.tasks().runTask(name, (meter, result) -> {
            try (TableFileWriter writer = context.createFileWriter(name)) {
                RunCombiner.copyEntries(runs, range, writer, meter);
                writer.finish(result);
            }
        }));
    }

    private static String getTaskPrefix(Part part) {
        return "merge-" + part.number();
    }
}
