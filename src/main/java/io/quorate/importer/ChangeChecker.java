package io.quorate.importer;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.importer.source.SourceTable;
import io.quorate.importer.source.SourceTransaction;
import io.quorate.schema.value.Binary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Compares each row that changes after the verification has started, so that little is left to check at the completion.
 * It reads the binary log on its own connection, so it can fall behind without using memory or delaying the import.
 */
final class ChangeChecker {
    private static final Duration INTERVAL = Duration.ofMillis(50);
    private static final int KEYS_PER_QUERY = 1_000;
    private static final int MAX_BATCH_BYTES = 4 << 20;
    private static final int KEY_OVERHEAD_BYTES = 128;

    private record Query(SourceTable table, List<@Nullable Object[]> keyValues) {}

    private final RunContext context;
    private final BinlogPosition position;

    // The changes up to position that no batch has taken. Guarded by this object.
    private final Map<SourceTable, Map<Binary, @Nullable Object[]>> changedKeys = new HashMap<>();
    private final Set<String> changedKeylessTables = new HashSet<>();
    private long batchBytes;

    private ChangeChecker(RunContext context, String gtids) {
        this.context = context;
        position = new BinlogPosition(new ImportProgress.Position(gtids, Map.of()));
    }

    static void startChecking(RunContext context) {
        String gtids = context.writer().getProgress().verification().gtids();
        ChangeChecker checker = new ChangeChecker(context, gtids);
        context.followBinlog("check-binlog", gtids, transaction -> {
            context.scope().waitUntil(checker::hasCapacity);
            checker.addTransaction(transaction);
        });
        context.scope().startLoop("check", INTERVAL, checker::checkBatch);
    }

    private synchronized boolean hasCapacity() {
        return batchBytes < MAX_BATCH_BYTES;
    }

    private synchronized void addTransaction(SourceTransaction transaction) {
        for (SourceTransaction.Change change : position.addTransaction(transaction)) {
            if (change.table().isKeyless()) {
                changedKeylessTables.add(change.table().getName());
            } else {
                addKey(change.table(), change.before());
                addKey(change.table(), change.after());
            }
        }
    }

    private void addKey(SourceTable table, @Nullable Object @Nullable [] values) {
        if (values != null) {
            changedKeys.computeIfAbsent(table, _ -> new HashMap<>()).computeIfAbsent(table.encodeKey(values), key -> {
                batchBytes += KEY_OVERHEAD_BYTES + 2L * key.bytes().length + (long) Integer.BYTES * values.length;
                return table.retainKeyValues(values);
            });
        }
    }

    private void checkBatch() {
        List<Query> queries = new ArrayList<>();
        List<String> keylessTables;
        String startedGtids;
        String finishedGtids;
        synchronized (this) {
            changedKeys.forEach((table, keys) -> keys.values().stream()
                    .gather(Gatherers.windowFixed(KEYS_PER_QUERY))
                    .forEach(keyValues -> queries.add(new Query(table, keyValues))));
            keylessTables = List.copyOf(changedKeylessTables);
            startedGtids = position.formatStartedGtids();
            finishedGtids = position.toRecord().gtids();
            changedKeys.clear();
            changedKeylessTables.clear();
            batchBytes = 0;
        }
        context.waitForPosition(new GtidSet(startedGtids));
        context.workers()
                .runTasks(
                        queries.stream(),
                        (connection, query) ->
                                RowComparer.compareKeys(context, connection, query.table, query.keyValues));
        context.writer().updateProgress(progress -> progress.withCheckedChanges(finishedGtids, keylessTables));
    }
}
