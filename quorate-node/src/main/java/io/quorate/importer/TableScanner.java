package io.quorate.importer;

import io.quorate.importer.source.KeyConditions;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceTable;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** Splits the tables into chunks, runs a task for each on the workers, and records the finished ones in key order. */
final class TableScanner {
    private static final int MAX_OPEN_TASKS = SourceWorkers.WORKER_COUNT + 4;

    /** Once it and all earlier tasks have finished, the scan may resume at {@code tableIndex} and {@code lastKeyValues}. */
    private record OpenTask(Future<Long> rowCount, int tableIndex, byte @Nullable [] lastKeyValues) {}

    private final RunContext context;
    private final SourceConnection connection;
    private final Runnable precondition;
    private final ToLongBiFunction<SourceConnection, Chunk> task;
    private final Queue<OpenTask> openTasks = new ArrayDeque<>();

    /** {@code precondition} runs before each chunk, and {@code task} returns the row count of its chunk. A table without a key is one chunk. */
    TableScanner(
            RunContext context,
            SourceConnection connection,
            Runnable precondition,
            ToLongBiFunction<SourceConnection, Chunk> task) {
        this.precondition = precondition;
        this.context = context;
        this.connection = connection;
        this.task = task;
    }

    /** Continues the pass of the import's current state to its end. */
    void scanTables() {
        scanTables(_ -> true);
    }

    void scanTables(Predicate<SourceTable> isScanned) {
        ImportProgress.Scan start = context.writer().getProgress().getScan();
        for (int index = start.tableIndex(); index < context.tables().size(); index++) {
            if (isScanned.test(context.tables().get(index))) {
                scanTable(index, index == start.tableIndex() ? start.lastKeyValues() : null);
            }
        }
        finishTasks(0);
    }

    private void scanTable(int tableIndex, byte @Nullable [] lastKeyValues) {
        SourceTable table = context.tables().get(tableIndex);
        if (context.cascades().hasRelay(table)) {
            // The table takes changes from the moment at which the progress shows all earlier tables as complete.
            finishTasks(0);
        }
        KeyConditions conditions = new KeyConditions(table);
        @Nullable Object @Nullable [] start = lastKeyValues == null ? null : table.decodeRow(lastKeyValues);
        @Nullable
        Object @Nullable [] last =
                table.isKeyless() ? null : connection.findKey(table, conditions.formatOrder(true), 0);
        if (last != null) {
            // The open end comes first, while it is small. Rows that are appended later arrive through the binary log.
            submitChunk(new Chunk(table, last, null), tableIndex, lastKeyValues);
            while (true) {
                int rowCount = context.pacer()
                        .chooseChunkRows(
                                context.schema().tables().get(tableIndex).rowBytes());
                @Nullable
                Object @Nullable [] end = connection.findKey(table, conditions.formatRange(start, last), rowCount - 1L);
                if (end == null) {
                    break;
                }
                context.pacer().acquireRows(rowCount);
                submitChunk(new Chunk(table, start, end), tableIndex, table.encodeRow(end));
                start = end;
            }
        }
        submitChunk(new Chunk(table, start, last), tableIndex + 1, null);
    }

    private void submitChunk(Chunk chunk, int nextTableIndex, byte @Nullable [] lastKeyValues) {
        finishTasks(MAX_OPEN_TASKS - 1);
        context.pacer().waitForLowLag();
        precondition.run();
        openTasks.add(new OpenTask(
                context.workers().submitTask(worker -> task.applyAsLong(worker, chunk)),
                nextTableIndex,
                lastKeyValues));
    }

    /** Records the tasks that have finished, and waits until at most {@code maxOpenCount} are left. */
    private void finishTasks(int maxOpenCount) {
        while (openTasks.size() > maxOpenCount
                || (!openTasks.isEmpty() && openTasks.element().rowCount.isDone())) {
            OpenTask finished = openTasks.remove();
            long rowCount = context.workers().waitForTask(finished.rowCount);
            context.writer()
                    .updateProgress(progress -> progress.withScan(new ImportProgress.Scan(
                            finished.tableIndex,
                            finished.lastKeyValues,
                            progress.getScan().rowCount() + rowCount)));
        }
    }
}
