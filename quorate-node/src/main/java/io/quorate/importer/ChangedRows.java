package io.quorate.importer;

import io.quorate.importer.source.SourceTable;
import io.quorate.importer.source.SourceTransaction;
import io.quorate.schema.value.Binary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The distinct rows that some transactions change. */
final class ChangedRows {
    /** Values of rows of one table, by primary key. */
    record Batch(SourceTable table, Map<Binary, @Nullable Object[]> rows) {}

    private final Map<SourceTable, Map<Binary, @Nullable Object[]>> rowsByTable = new HashMap<>();
    private final Set<String> keylessTables = new HashSet<>();

    ChangedRows(List<SourceTransaction> transactions) {
        transactions.forEach(transaction -> transaction.changes().forEach(this::addChange));
    }

    private void addChange(SourceTransaction.Change change) {
        SourceTable table = change.table();
        if (table.isKeyless()) {
            keylessTables.add(table.getName());
        } else {
            addRow(table, change.before());
            addRow(table, change.after());
        }
    }

    private void addRow(SourceTable table, @Nullable Object @Nullable [] values) {
        if (values != null) {
            rowsByTable.computeIfAbsent(table, _ -> new HashMap<>()).put(table.encodeKey(values), values);
        }
    }

    /** Returns the names of the changed tables without a key, which are in no batch. */
    Set<String> getKeylessTables() {
        return keylessTables;
    }

    List<Batch> splitIntoBatches(int maxRowCount) {
        List<Batch> batches = new ArrayList<>();
        rowsByTable.forEach((table, rows) -> rows.forEach((key, values) -> {
            if (batches.isEmpty()
                    || !batches.getLast().table.equals(table)
                    || batches.getLast().rows.size() == maxRowCount) {
                batches.add(new Batch(table, new HashMap<>()));
            }
            batches.getLast().rows.put(key, values);
        }));
        return batches;
    }
}
