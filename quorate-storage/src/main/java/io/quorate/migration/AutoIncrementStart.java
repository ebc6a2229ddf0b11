package io.quorate.migration;

import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.Cursor;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceName;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.util.List;

/** Computes the lowest next AUTO_INCREMENT value of a table after a cut-over. */
final class AutoIncrementStart {
    private static final long MAX_UNSIGNED = -1;

    private AutoIncrementStart() {}

    /**
     * Returns the unsigned value to which the cut-over raises the counter, or 0. If the counter is reset or the column
     * gains the attribute, the largest value is read from the target's index, which must be ready. It is then equal on
     * every node.
     */
    static long computeValue(Store store, MigrationPlan plan) {
        TableDefinition target = plan.target();
        int position = target.findAutoIncrementPosition();
        if (position < 0 || keepsCounter(plan, target.columns().get(position))) {
            return plan.autoIncrement();
        }
        long largestValue = readLargestValue(store, target, position);
        long nextValue = largestValue == MAX_UNSIGNED ? MAX_UNSIGNED : largestValue + 1;
        return Long.compareUnsigned(nextValue, plan.autoIncrement()) > 0 ? nextValue : plan.autoIncrement();
    }

    private static boolean keepsCounter(MigrationPlan plan, Column column) {
        return !plan.hasRule(MigrationPlan.Rule.RESET_AUTO_INCREMENT)
                && plan.source()
                        .findColumnById(column.id())
                        .filter(Column::isAutoIncrement)
                        .isPresent();
    }

    /** Returns 0 if the column at {@code position} has no positive value. */
    private static long readLargestValue(Store store, TableDefinition table, int position) {
        int columnId = table.columns().get(position).id();
        IndexDefinition index = table.indexes().stream()
                .filter(candidate -> candidate.parts().getFirst().columnId() == columnId)
                .findFirst()
                .orElseThrow();
        boolean[] selected = new boolean[table.columns().size()];
        selected[position] = true;
        boolean reverse = !index.parts().getFirst().descending();
        Keyspace keyspace = store.openKeyspaces(List.of(new KeyspaceName.Index(index.keyspaceId())))
                .getFirst();
        try (ReadView view = store.openLatestView();
                Cursor cursor = view.openCursor(keyspace, null, null, reverse)) {
            Object value = cursor.next()
                    ? new KeyCodec(table, index).decodeColumns(cursor.getKey(), selected)[position]
                    : null;
            return value instanceof Number number && number.doubleValue() > 0 ? number.longValue() : 0;
        }
    }
}
