package io.quorate.importer;

import static java.util.Objects.requireNonNull;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.importer.source.SourceTable;
import io.quorate.importer.source.SourceTransaction;
import io.quorate.schema.value.Binary;
import java.util.HashMap;
import java.util.Map;

/** Applies the source's transactions in binary log order. Each commits with the position that includes it. */
final class ChangeApplier {
    private final TargetWriter writer;
    private final KeylessTables keylessTables;
    private final LagMonitor lag;
    private final Map<String, GtidSet> snapshots = new HashMap<>();

    ChangeApplier(RunContext context, LagMonitor lag) {
        this.writer = context.writer();
        this.keylessTables = new KeylessTables(context);
        this.lag = lag;
        writer.getProgress().snapshots().forEach((table, gtids) -> snapshots.put(table, new GtidSet(gtids)));
    }

    void applyTransaction(SourceTransaction transaction) {
        writer.runAtomically(() -> {
            for (SourceTransaction.Change change : writer.getPosition().addTransaction(transaction)) {
                if (!change.table().isKeyless()) {
                    applyChange(change);
                } else if (!isInSnapshot(transaction, change.table())) {
                    keylessTables.applyChange(change);
                }
            }
        });
        lag.recordCommit(transaction.commitTimeMicros());
    }

    private boolean isInSnapshot(SourceTransaction transaction, SourceTable table) {
        return new GtidSet(transaction.gtid().toString()).isContainedWithin(snapshots.get(table.getName()));
    }

    /** The row may not have been copied yet, so an update can insert it, and a deletion can find nothing. */
    private void applyChange(SourceTransaction.Change change) {
        SourceTable table = change.table();
        Binary newKey = change.after() == null ? null : table.encodeKey(change.after());
        if (change.before() != null) {
            Binary oldKey = table.encodeKey(change.before());
            if (!oldKey.equals(newKey)) {
                writer.writeRow(table, oldKey, null);
            }
        }
        if (newKey != null) {
            writer.writeRow(table, newKey, table.encodeRow(requireNonNull(change.after())));
        }
    }
}
