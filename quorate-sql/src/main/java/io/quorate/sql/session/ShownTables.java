package io.quorate.sql.session;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.TableName;
import io.quorate.transaction.Transaction;
import java.util.HashMap;
import java.util.Map;

/**
 * The definitions that SHOW CREATE TABLE has printed under one snapshot. A dump pairs each with the rows that it reads
 * next, by the positions of their values.
 */
final class ShownTables {
    private final Transaction transaction;
    private final Map<TableName, TableDefinition> definitions = new HashMap<>();

    ShownTables(Transaction transaction) {
        this.transaction = transaction;
    }

    boolean belongsTo(Transaction other) {
        return transaction.equals(other);
    }

    void addTable(TableDefinition table) {
        definitions.put(new TableName(table.database(), table.name()), table);
    }

    /** Throws error 1412, which fails only the statement, if {@code table} was shown with other columns. */
    void checkColumns(TableDefinition table) {
        TableDefinition shown = definitions.get(new TableName(table.database(), table.name()));
        if (shown != null && !shown.declaredColumns().equals(table.declaredColumns())) {
            throw new SqlException(
                    ErrorCode.TABLE_DEFINITION_CHANGED,
                    "Table definition has changed, please retry transaction: the columns of '%s' differ from its SHOW CREATE TABLE"
                            .formatted(table.getQualifiedName()));
        }
    }
}
