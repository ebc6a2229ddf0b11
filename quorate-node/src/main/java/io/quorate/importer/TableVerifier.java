package io.quorate.importer;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.importer.source.SourceConnection;
import java.util.List;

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

    /** Synchronized because concurrent passes would share their progress. */
    synchronized void compareAllRows(SourceConnection connection, Runnable precondition) {
        context.scope().checkRunning();
        context.writer().updateProgress(progress -> progress.withScan(ImportProgress.Scan.START));
        compareRemainingRows(connection, precondition);
    }

    void compareChangedKeylessTables() {
        List<String> changedNames =
                context.writer().getProgress().verification().changedKeylessTables();
        context.workers()
                .runTasks(
                        context.tables().stream().filter(table -> changedNames.contains(table.getName())),
                        keylessTables::compareTable);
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
