package io.quorate.migration.shadow;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.SortBuffer;
import io.quorate.migration.sort.SortedRun;
import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.store.bulk.BulkReader;
import io.quorate.store.bulk.TableFileWriter;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;

/**
 * Scans the source table in parallel key ranges and converts its rows. Rows that keep their order go straight to table
 * files; entries that need a sort go to sorted runs.
 *
 * <p>A range is scanned in segments, each with a snapshot and files of its own. The delta covers every key that has
 * changed since capture started, so it does not matter at which applied index a segment is read.
 */
final class Backfill {
    private static final String SEGMENT_PREFIX = "segment-";
    private static final int MAX_SUSPECTS_PER_SEGMENT = 100;
    private static final int MAX_SEGMENT_SECONDS = 8;

    /** The files of one segment; {@code runs} is indexed by part number. */
    record Segment(List<Path> rowFiles, List<List<SortedRun>> runs) {}

    private final BuildContext context;
    private final BulkReader sourceReader;
    private final List<Part> parts;
    private final long maxSegmentNanos;
    private final Queue<SortBuffer[]> idleBuffers = new ConcurrentLinkedQueue<>();

    /** {@code captureFlush} completes once the flushed files hold every change that the delta lacks. */
    Backfill(BuildContext context, Future<?> captureFlush) {
        sourceReader = new BulkReader(
                context.environment().store(), context.keyspaces().source(), captureFlush);
        this.context = context;
        parts = context.layout().parts();
        // One second for each GiB, so that a slow build of a large table does not produce small files.
        maxSegmentNanos =
                SECONDS.toNanos(Math.clamp(context.keyspaces().source().estimateBytes() >> 30, 1, MAX_SEGMENT_SECONDS));
    }

    /** Returns the rows of the segments that are complete. */
    static long countCopiedRows(TaskRunner tasks) {
        return tasks.listResults(SEGMENT_PREFIX).stream()
                .mapToLong(ByteReader::readVarLong)
                .sum();
    }

    /** Returns the segments in source key order. */
    List<Segment> scanTable() throws IOException {

        List<KeyRange> ranges = context.planRanges("scan", context.keyspaces().source(), null);
        return context.workers()
                .awaitConcatenation(context.workers()
                        .submitAll(ranges, (number, range) -> scanRange(number, range, ranges.size())));
    }

    private List<Segment> scanRange(int rangeNumber, KeyRange range, int rangeCount) throws IOException {
        List<Segment> segments = new ArrayList<>();
        long rangeRowCount = 0;
        List<KeyRange> remainder = List.of(range);
        while (!remainder.isEmpty()) {
            String name = SEGMENT_PREFIX + rangeNumber + "-" + segments.size();
            boolean isRecovered = context.tasks().isCompleted(name);
            KeyRange segmentRange = remainder.getFirst();
            ByteReader result = context.tasks()
                    .runTask(
                            name,
                            (meter, output) -> sourceReader.readRange(
                                    segmentRange, source -> writeSegment(name, source, segmentRange, meter, output)));
            long rowCount = result.readVarLong();
            rangeRowCount += rowCount;
            context.progress().addCopiedRows(isRecovered ? 0 : rowCount);
            remainder = KeyRange.readRanges(result);
            segments.add(new Segment(
                    context.readFilePaths(result),
                    parts.stream()
                            .map(_ -> SortedRun.readReferences(
                                    result, context.tasks().getDirectory()))
                            .toList()));
        }
        context.progress().addCompletedRange(rangeRowCount, rangeCount);
        return segments;
    }

    private void writeSegment(String name, EntryCursor source, KeyRange range, WorkMeter meter, ByteWriter result)
            throws IOException {
        result.reset();
        SortBuffer[] buffers = idleBuffers.poll();
        if (buffers == null) {
            buffers = parts.stream().map(_ -> new SortBuffer()).toArray(SortBuffer[]::new);
        }
        try (TableFileWriter rowWriter = context.createFileWriter(name, meter)) {
            boolean isExhausted = copyRows(source, rowWriter, buffers, meter, result);
            KeyRange.writeRanges(
                    isExhausted
                            ? List.of()
                            : List.of(new KeyRange(KeyRange.getSuccessor(source.copyKey()), range.end())),
                    result);
            rowWriter.finish(result);
        }
        for (Part part : parts) {
            SortBuffer buffer = buffers[part.number()];
            Path path = context.tasks().getDirectory().resolve(name + "-" + part.number() + ".run");
            SortedRun.writeReferences(buffer.isEmpty() ? List.of() : List.of(buffer.writeRun(path, meter)), result);
        }
        idleBuffers.add(buffers);
    }

    /**
     * Copies rows until the segment is full, appends their count to {@code result}, and returns whether none remain.
     */
    private boolean copyRows(
            EntryCursor source, TableFileWriter rowWriter, SortBuffer[] buffers, WorkMeter meter, ByteWriter result)
            throws IOException {
        RowEntries entries = new RowEntries(context.layout(), part -> part.identicalIndex() == null);
        List<Suspect> unfitRows = new ArrayList<>();
        boolean keepsRowOrder = parts.getFirst().inSourceOrder();
        int[] sortedParts =
                parts.stream().filter(Part::needsSort).mapToInt(Part::number).toArray();
        long freeBufferBytes = context.limits().sortBufferBytes();
        long rowCount = 0;
        boolean isFull = false;
        while (!isFull && source.advance()) {
            if (entries.convertRow(source) == null) {
                if (keepsRowOrder) {
                    entries.copyEntry(0, rowWriter);
                }
                for (int number : sortedParts) {
                    entries.copyEntry(number, buffers[number]);
                    freeBufferBytes -= entries.getEntryLength(number) + SortBuffer.ENTRY_OVERHEAD_BYTES;
                }
            } else if (unfitRows.size() < MAX_SUSPECTS_PER_SEGMENT) {
                unfitRows.add(Suspect.forUnfitRow(source.copyKey()));
            }
            rowCount++;
            meter.recordCopiedRow();
            meter.recordEntry(source.getValueLength());
            isFull = freeBufferBytes <= 0 || meter.shouldYield(maxSegmentNanos);
        }
        // Verification finds these rows too. Reporting them now lets the migration roll back early.
        context.reportSuspects(unfitRows);
        result.writeVarLong(rowCount);
        return !isFull;
    }
}
