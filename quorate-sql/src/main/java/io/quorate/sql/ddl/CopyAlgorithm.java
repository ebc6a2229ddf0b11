package io.quorate.sql.ddl;

import io.quorate.schema.CheckConstraint;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnChange;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ForeignKeyMode;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import java.util.Collections;

/** Decides whether MySQL makes a change with {@code ALGORITHM=COPY}. Only then does it report affected rows. */
final class CopyAlgorithm {
    private static final int MAX_SHORT_STRING_BYTES = 255;

    private CopyAlgorithm() {}

    static boolean isRequired(TableClauses clauses, TableChange change, ForeignKeyMode mode) {
        return clauses.listAll(TableClause.ForceRewrite.class).stream().anyMatch(TableClause.ForceRewrite::isCopy)
                || (mode == ForeignKeyMode.CHECKED && clauses.contains(TableClause.AddForeignKey.class))
                || dropsKeyWithoutReplacement(clauses, change)
                || change.target().checks().stream().anyMatch(check -> isNewlyEnforced(check, change.source()))
                || change.target().declaredColumns().stream()
                        .anyMatch(column -> changesValues(column, change.source()));
    }

    private static boolean dropsKeyWithoutReplacement(TableClauses clauses, TableChange change) {
        if (RowIdColumn.isIn(change.target())) {
            return !RowIdColumn.isIn(change.source());
        }
        String keyName = change.source().primaryKey().name();
        return clauses.listAll(TableClause.DropIndex.class).stream()
                        .anyMatch(drop -> drop.name().equalsIgnoreCase(keyName))
                && clauses.listAll(TableClause.AddIndex.class).stream().noneMatch(TableClause.AddIndex::unique);
    }

    private static boolean isNewlyEnforced(CheckConstraint check, TableDefinition source) {
        return check.enforced()
                && source.checks().stream()
                        .noneMatch(old -> old.enforced() && old.condition().equals(check.condition()));
    }

    private static boolean changesValues(Column column, TableDefinition source) {
        return source.findColumnById(column.id())
                .filter(old -> !old.isHidden())
                .map(old -> !keepsStorage(old.type(), column.type())
                        || !old.findExpression().equals(column.findExpression())
                        || new ColumnChange(old, column).addsAutoIncrement())
                .orElse(column.isGenerated() && !column.isVirtual());
    }

    static boolean keepsStorage(ColumnType from, ColumnType to) {
        if (from.kind() != to.kind() || from.collation() != to.collation()) {
            return false;
        }
        long oldSize = TableValidator.getValueSize(from);
        long newSize = TableValidator.getValueSize(to);
        return switch (from.kind()) {
            case VARCHAR, VARBINARY ->
                newSize >= oldSize && (oldSize > MAX_SHORT_STRING_BYTES || newSize <= MAX_SHORT_STRING_BYTES);
            case ENUM, SET -> newSize == oldSize && Collections.indexOfSubList(to.enumValues(), from.enumValues()) == 0;
            default -> from.equals(to);
        };
    }
}
