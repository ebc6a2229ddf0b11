package io.quorate.importer;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceTable;
import java.util.List;
import java.util.function.Predicate;

/** Compares whole tables with the source. A difference ends the run. Thread-safe. */
final class TableVerifier {
    private final RunContext context;
    private final KeylessTables keylessTables;

    TableVerifier(RunContext context) {
        this.context = context;
        keylessTables = new KeylessTables(context);
    }

    /** Continues the recorded pass. {@code precondition} runs before each chunk, and ends the pass by throwing. */
    void compareRemainingRows(SourceConnection connection, Runnable precondition) {
        new TableScanner(context, connection, precondition, this::compareChunk).scanTables();
    }

    void compareAllRows(SourceConnection connection, Runnable precondition) {
        compareTables(connection, precondition, _ -> true);
    }

    /** Synchronized because concurrent passes would share their progress. */
    private synchronized void compareTables(
            SourceConnection connection, Runnable precondition, Predicate<SourceTable> isCompared) {
        context.scope().checkRunning();
        context.writer().updateProgress(progress -> progress.withScan(ImportProgress.Scan.START));
        new TableScanner(context, connection, precondition, this::compareChunk).scanTables(isCompared);
    }

    /** Compares the changed tables that {@link ChangeChecker} cannot check row by row. */
    void compareUncheckedTables(SourceConnection connection, Runnable precondition) {
        ImportProgress.Verification verification =
                context.writer().getProgress().verification();
        List<String> changedNames = verification.changedKeylessTables();
        if (!changedNames.isEmpty()) {
            compareTables(connection, precondition, table -> changedNames.contains(table.getName()));
            // The status keeps the row count of the whole pass.
            context.writer().updateProgress(progress -> progress.withScan(verification.scan()));
        }
    }

    /** Waits until {@link ChangeChecker} has compared the rows that the transactions {@code gtids} changed. */
    void waitForChecks(GtidSet gtids) {
        context.scope()
                .waitUntil(
                        () -> "the comparison of the changed rows has not reached gtids=" + gtids,
                        () -> gtids.isContainedWithin(new GtidSet(
                                context.writer().getProgress().verification().gtids())));
    }

    private long compareChunk(SourceConnection connection, Chunk chunk) {
        return chunk.getTable().isKeyless()
                ? keylessTables.compareTable(connection, chunk.getTable())
                : RowComparer.compareChunk(context, connection, chunk);
    }
}
