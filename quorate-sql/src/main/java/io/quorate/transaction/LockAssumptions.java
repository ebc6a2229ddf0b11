package io.quorate.transaction;

import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import java.util.HashSet;
import java.util.Set;

/**
 * The parts of one table's definition that keep rows absent for a transaction at REPEATABLE READ, in place of a lock.
 * A change of metadata that removes one of them ends the transaction.
 */
final class LockAssumptions {
    private final Set<Long> uniqueKeyspaceIds = new HashSet<>();
    private final Set<Integer> columnIds = new HashSet<>();

    /** Records a lookup that has locked a row, because no second row can have its key in {@code index}. */
    void addUniqueIndex(IndexDefinition index) {
        uniqueKeyspaceIds.add(index.keyspaceId());
    }

    /** Records a search that has locked nothing for a value that {@code column} cannot store. */
    void addColumn(Column column) {
        columnIds.add(column.id());
    }

    boolean reliesOnIndex(long keyspaceId) {
        return uniqueKeyspaceIds.contains(keyspaceId);
    }

    /** Returns whether a recorded column can store a value in {@code current} that it cannot in {@code previous}. */
    boolean hasWidenedColumn(TableDefinition previous, TableDefinition current) {
        return previous.columns().stream()
                .filter(column -> columnIds.contains(column.id()))
                .anyMatch(column -> current.findColumnById(column.id())
                        .filter(changed -> (changed.nullable() && !column.nullable())
                                || !changed.type().equals(column.type()))
                        .isPresent());
    }
}
