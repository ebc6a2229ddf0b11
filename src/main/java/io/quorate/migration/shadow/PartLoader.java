package io.quorate.migration.shadow;

import io.quorate.migration.bulk.BulkReader;
import io.quorate.migration.shadow.Backfill.Segment;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.EntryCursor;
import io.quorate.migration.sort.KeyRange;
import io.quorate.migration.sort.RunCombiner;
import io.quorate.migration.sort.RunPartitioner;
import io.quorate.migration.sort.SortedRun;
import io.quorate.schema.ByteReader;
import io.quorate.store.Keyspace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Writes the table files of the parts that the backfill did not, and ingests all files into the shadow table. */
final class PartLoader {
    private record PendingPart(Part part, List<SortedRun> runs, List<CompletableFuture<List<Path>>> partitions) {}

    @FunctionalInterface
    private interface RangeWriter {
        List<Path> writeRange(String taskName, KeyRange range) throws IOException;
    }

    private final BuildContext context;
    private final Future<?> captureFlush;
    private final List<Part> remainingParts;

    /** {@code captureFlush} completes once the flushed files hold every change that the delta lacks. */
    PartLoader(BuildContext context, Future<?> captureFlush) {
        this.context = context;
        this.captureFlush = captureFlush;
        remainingParts = context.layout().parts().stream()
                .filter(part -> !part.inSourceOrder())
                .toList();
    }

    void loadParts(List<Segment> segments) throws IOException {
        List<PendingPart> pendingParts = new ArrayList<>();
        for (Part part : remainingParts) {
            pendingParts.add(part.needsSort() ? startMerge(part, segments) : startCopy(part));
        }
        context.ingestFiles(
                "scan",
                context.layout().parts().getFirst(),
                segments.stream()
                        .flatMap(segment -> segment.rowFiles().stream())
                        .toList());
        for (PendingPart pending : pendingParts) {
            context.ingestFiles(
                    getTaskPrefix(pending.part()),
                    pending.part(),
                    context.workers().awaitConcatenation(pending.partitions()));
            RunCombiner.deleteRuns(pending.runs());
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

    private PendingPart startMerge(Part part, List<Segment> segments) throws IOException {
        List<SortedRun> runs = reduceRunCount(
                part,
                segments.stream()
                        .flatMap(segment -> segment.runs().get(part.number()).stream())
                        .toList());
        long totalBytes = runs.stream().mapToLong(SortedRun::dataBytes).sum();
        long partitionBytes = context.limits().getTaskBytes(remainingParts.size() * totalBytes);
        List<KeyRange> ranges = context.tasks()
                .planRanges(getTaskPrefix(part), () -> RunPartitioner.partitionRuns(runs, partitionBytes));
        return new PendingPart(
                part,
                runs,
                submitRanges(
                        part,
                        ranges,
                        (name, range) -> context.writeFiles(
                                name, (writer, meter) -> RunCombiner.copyEntries(runs, range, writer, meter))));
    }

    private PendingPart startCopy(Part part) throws IOException {
        Keyspace index = context.keyspaces().getIdenticalIndex(part);
        BulkReader reader = new BulkReader(context.environment().store(), index, captureFlush);
        List<KeyRange> ranges = context.planRanges(getTaskPrefix(part), index, null);
        return new PendingPart(
                part,
                List.of(),
                submitRanges(
                        part, ranges, (name, range) -> context.copyRange(name, reader, range, EntryCursor::copyTo)));
    }

    private List<CompletableFuture<List<Path>>> submitRanges(Part part, List<KeyRange> ranges, RangeWriter writer) {
        return context.workers().submitAll(ranges, (number, range) -> {
            List<Path> files = writer.writeRange(getTaskPrefix(part) + "-" + number, range);
            context.progress().addPhaseFraction(1.0 / remainingParts.size() / ranges.size());
            return files;
        });
    }

    private static String getTaskPrefix(Part part) {
        return "merge-" + part.number();
    }
}
