package io.quorate.migration.shadow;

import io.quorate.migration.shadow.Backfill.Segment;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.MergeLimits;
import io.quorate.migration.sort.RunMerger;
import io.quorate.migration.sort.SortedRun;
import io.quorate.store.Keyspace;
import io.quorate.store.bulk.BulkReader;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Writes the table files of the parts that the backfill did not, and ingests all files into the shadow table. */
final class PartLoader {
    private record PendingPart(Part part, List<SortedRun> runs, List<CompletableFuture<List<Path>>> partitions) {
        boolean isWritten() {
            return partitions.stream().allMatch(CompletableFuture::isDone);
        }
    }

    private final BuildContext context;
    private final Future<?> captureFlush;
    private final List<Part> remainingParts;
    private final RunMerger merger;

    /** {@code captureFlush} completes once the flushed files hold every change that the delta lacks. */
    PartLoader(BuildContext context, Future<?> captureFlush) {
        this.context = context;
        this.captureFlush = captureFlush;
        merger = new RunMerger(
                context.tasks().getDirectory(), context.environment().throttle(), context.workers(), context.tasks());
        remainingParts = context.layout().parts().stream()
                .filter(part -> !part.inSourceOrder())
                .toList();
    }

    void loadParts(List<Segment> segments) throws IOException {
        Queue<PendingPart> pendingParts = new ArrayDeque<>();
        for (Part part : remainingParts) {
            pendingParts.add(part.needsSort() ? startMerge(part, segments) : startCopy(part));
            // A merge in several passes has ended by now, and the next part needs the space of its runs.
            while (!pendingParts.isEmpty() && pendingParts.element().isWritten()) {
                finishPart(pendingParts.remove());
            }
        }
        context.ingestFiles(
                "scan",
                context.layout().parts().getFirst(),
                segments.stream()
                        .flatMap(segment -> segment.rowFiles().stream())
                        .toList());
        for (PendingPart pending : pendingParts) {
            finishPart(pending);
        }
    }

    private void finishPart(PendingPart pending) throws IOException {
        context.ingestFiles(
                getTaskPrefix(pending.part()),
                pending.part(),
                context.workers().awaitConcatenation(pending.partitions()));
        SortedRun.deleteRuns(pending.runs());
    }

    private PendingPart startMerge(Part part, List<Segment> segments) throws IOException {
        List<SortedRun> runs = segments.stream()
                .flatMap(segment -> segment.runs().get(part.number()).stream())
                .toList();
        long totalBytes = runs.stream().mapToLong(SortedRun::dataBytes).sum();
        MergeLimits limits =
                context.limits().getMergeLimits(context.limits().getTaskBytes(remainingParts.size() * totalBytes));
        return new PendingPart(part, runs, merger.submitMerge(getTaskPrefix(part), runs, limits, this::writePartition));
    }

    private List<Path> writePartition(RunMerger.Partition partition) throws IOException {
        List<Path> files = context.writeFiles(partition.name(), (writer, meter) -> {
            try (EntryCursor entries = partition.cursorFactory().get()) {
                entries.copyRemainingTo(writer, meter::recordEntry);
            }
        });
        addProgress(partition.fraction());
        return files;
    }

    private PendingPart startCopy(Part part) throws IOException {
        Keyspace index = context.keyspaces().getIdenticalIndex(part);
        BulkReader reader = new BulkReader(context.environment().store(), index, captureFlush);
        List<KeyRange> ranges = context.planRanges(getTaskPrefix(part), index, null);
        return new PendingPart(part, List.of(), context.workers().submitAll(ranges, (number, range) -> {
            List<Path> files =
                    context.copyRange(getTaskPrefix(part) + "-" + number, reader, range, EntryCursor::copyTo);
            addProgress(1.0 / ranges.size());
            return files;
        }));
    }

    private void addProgress(double fractionOfPart) {
        context.progress().addPhaseFraction(fractionOfPart / remainingParts.size());
    }

    private static String getTaskPrefix(Part part) {
        return "merge-" + part.number();
    }
}
