package io.quorate.transaction;

import io.quorate.schema.Column;
import io.quorate.schema.TableDefinition;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** The column that each name has stood for, in the layouts of one table that a transaction has used. */
final class ColumnNames {
    private final long tableId;
    private final Map<String, Integer> columnIds = new HashMap<>();

    ColumnNames(TableDefinition table) {
        tableId = table.id();
        bindNames(table);
    }

    /** Returns false if {@code table} is another table, or gives a known name to another column. */
    boolean bindNames(TableDefinition table) {
        for (Column column : table.declaredColumns()) {
            if (columnIds.computeIfAbsent(column.name().toLowerCase(Locale.ROOT), _ -> column.id()) != column.id()) {
                return false;
            }
        }
        return table.id() == tableId;
    }
}
