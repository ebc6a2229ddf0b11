package io.quorate.migration.shadow;

import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.SortBuffer;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.EntrySink;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Scans the source table, converts its rows and computes the digests that the parts must have. Rows that keep their
 * order go straight to table files; entries that need a sort go to sorted runs.
 */
final class Backfill implements Pass {
    private static final int ROWS_PER_LIMITED_ROW = 2;

    private final BuildContext context;
    private final Task.Kind kind;
    private final Keyspace source;
    private final Queue<SortBuffer[]> idleBuffers = new ConcurrentLinkedQueue<>();
    private final InitialSource initialSource;

    /** {@code kind} is {@code SCAN} or {@code RESCAN}. */
    Backfill(BuildContext context, Task.Kind kind, InitialSource initialSource) {
        this.context = context;
        this.kind = kind;
        this.initialSource = initialSource;
        source = context.keyspaces().source();
    }

    @Override
    public Task.Kind getKind() {
        return kind;
    }

    @Override
    public int getPartNumber() {
        return Task.SOURCE;
    }

    @Override
    public Frontier getCompletedFrontier() {
        return kind == Task.Kind.SCAN
                ? context.work().getScannedFrontier()
                : context.work().getRescannedFrontier();
    }

    @Override
    public Frontier getLimit() {
        return kind == Task.Kind.SCAN ? Frontier.ALL_KEYS : context.work().getRepeatLimit(Task.SOURCE);
    }

    @Override
    public byte[] findTaskStart(ReadView view, KeyRange remaining) throws IOException {
        KeyspaceView rows = KeyspaceView.of(view, source);
        context.progress().setEstimatedRowCount(initialSource.estimateRowCount(rows, context.work()));
        return context.findTaskStart(
                rows,
                remaining,
                kind == Task.Kind.RESCAN || initialSource.isBelowAllRows(remaining) ? 0 : ROWS_PER_LIMITED_ROW);
    }

    @Override
    public void runTask(TaskExecution execution) throws IOException {
        boolean digestsSeparately = kind == Task.Kind.RESCAN || execution.isIteratorSample();
        if (kind == Task.Kind.SCAN) {
            execution.readRange(
                    source,
                    false,
                    rows -> execution.writeFiles(
                            rowSink -> copyRows(rows, rowSink, !digestsSeparately, execution, idleBuffers)));
        }
        if (digestsSeparately) {
            execution.readRange(source, execution.isIteratorSample(), rows -> digestRows(rows, execution));
        }
    }

    @Override
    public @Nullable WorkerInput prepareWorkerInput(TaskExecution execution) throws IOException {
        return kind == Task.Kind.RESCAN || execution.isIteratorSample() ? null : execution.pinRange(source, null);
    }

    static void copyRows(
            EntryCursor rows,
            EntrySink rowSink,
            boolean computesDigests,
            TaskOutput execution,
            Queue<SortBuffer[]> idleBuffers)
            throws IOException {
        List<Part> parts = execution.layout.parts();
        SortBuffer[] buffers = Objects.requireNonNullElseGet(
                idleBuffers.poll(),
                () -> parts.stream().map(_ -> new SortBuffer()).toArray(SortBuffer[]::new));
        RowEntries entries = new RowEntries(execution.layout);
        boolean keepsRowOrder = parts.getFirst().inSourceOrder();
        int[] sortedParts =
                parts.stream().filter(Part::needsSort).mapToInt(Part::number).toArray();
        long bufferedBytes = 0;
        while (rows.advance()) {
            execution.countEntry(rows);
            if (!(computesDigests ? digestRow(rows, entries, execution) : entries.convertRow(rows) == null)) {
                continue;
            }
            if (keepsRowOrder) {
                entries.copyEntry(0, rowSink);
            }
            for (int number : sortedParts) {
                entries.copyEntry(number, buffers[number]);
                bufferedBytes += entries.getEntryLength(number) + SortBuffer.ENTRY_OVERHEAD_BYTES;
            }
            if (bufferedBytes >= execution.limits.sortBufferBytes()) {
                writeRuns(buffers, execution);
                bufferedBytes = 0;
            }
        }
        writeRuns(buffers, execution);
        idleBuffers.add(buffers);
    }

    private static void writeRuns(SortBuffer[] buffers, TaskOutput execution) throws IOException {
        for (int number = 0; number < buffers.length; number++) {
            execution.writeRun(number, buffers[number]);
        }
    }

    private void digestRows(EntryCursor rows, TaskExecution execution) throws IOException {
        RowEntries entries = new RowEntries(execution.layout);
        while (rows.advance()) {
            digestRow(rows, entries, execution);
            if (kind == Task.Kind.RESCAN) {
                execution.countEntry(rows);
            } else {
                execution.paceEntry(rows);
            }
        }
    }

    /** Converts the current row and adds it to the digests. Returns false, after reporting it, if it does not fit. */
    private static boolean digestRow(EntryCursor rows, RowEntries entries, TaskOutput execution) {
        if (entries.convertRow(rows) != null) {
            execution.addSuspect(Suspect.forUnfitRow(rows.copyKey()));
            return false;
        }
        for (int number = 0; number < execution.layout.parts().size(); number++) {
            execution.getDigest(number).addHash(1, entries.hashEntry(number));
        }
        return true;
    }
}
