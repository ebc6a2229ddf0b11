package io.quorate.importer;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.importer.source.SourceTransaction;
import io.quorate.importer.source.UncertainCascades;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares each row that changes after the verification has started, so that little is left to check at the completion.
 * It reads the binary log on its own connection, so it can fall behind in bounded memory, without delaying the import.
 */
final class ChangeChecker {
    static final Duration INTERVAL = Duration.ofMillis(50);
    private static final int KEYS_PER_QUERY = 1_000;

    private final RunContext context;
    private final BinlogPosition position;
    private final TransactionQueue queue;
    private final UncertainCascades uncertainCascades;

    ChangeChecker(RunContext context) {
        this.context = context;
        uncertainCascades = new UncertainCascades(context.cascades());
        String gtids = context.writer().getProgress().verification().gtids();
        position = new BinlogPosition(new ImportProgress.Position(gtids, Map.of()));
        queue = TransactionQueue.startReading(context, gtids);
    }

    void checkTransactions() {
        List<SourceTransaction> transactions = queue.takeTransactions();
        transactions.forEach(position::addTransaction);
        ChangedRows changed = new ChangedRows(transactions);
        Set<String> uncheckedTables = new HashSet<>(changed.getKeylessTables());
        transactions.stream()
                .flatMap(transaction -> transaction.changes().stream())
                .forEach(change -> uncheckedTables.addAll(uncertainCascades.listTableNames(change)));
        context.waitForPosition(new GtidSet(position.formatStartedGtids()));
        context.workers()
                .runTasks(
                        changed.splitIntoBatches(KEYS_PER_QUERY).stream(),
                        (connection, batch) -> RowComparer.compareBatch(context, connection, batch));
        context.writer()
                .updateProgress(progress ->
                        progress.withCheckedChanges(position.toRecord().gtids(), uncheckedTables));
    }
}
