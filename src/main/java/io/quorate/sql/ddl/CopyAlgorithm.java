package io.quorate.sql.ddl;

import io.quorate.schema.ColumnChange;
import io.quorate.schema.ColumnType;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import java.util.Collections;

/** Decides whether MySQL makes a change with {@code ALGORITHM=COPY}. Only then does it report affected rows. */
final class CopyAlgorithm {
    private static final int MAX_SHORT_STRING_BYTES = 255;

    private CopyAlgorithm() {}

    static boolean isRequired(TableClauses clauses, TableChange change) {
        TableDefinition source = change.source();
        TableDefinition target = change.target();
        boolean addsPrimaryKey =
                clauses.listAll(TableClause.AddIndex.class).stream().anyMatch(TableClause.AddIndex::unique)
                        && !RowIdColumn.isIn(target);
        boolean dropsPrimaryKey = RowIdColumn.isIn(target)
                ? !RowIdColumn.isIn(source)
                : clauses.listAll(TableClause.DropIndex.class).stream()
                        .anyMatch(drop ->
                                drop.name().equalsIgnoreCase(source.primaryKey().name()));
        return clauses.listAll(TableClause.ForceRewrite.class).stream().anyMatch(TableClause.ForceRewrite::isCopy)
                || (dropsPrimaryKey && !addsPrimaryKey)
                || target.checks().stream()
                        .anyMatch(check -> check.enforced()
                                && source.checks().stream()
                                        .noneMatch(old -> old.enforced()
                                                && old.condition().equals(check.condition())))
                || target.declaredColumns().stream()
                        .anyMatch(column -> source.findColumnById(column.id())
                                .filter(old -> !old.isHidden())
                                .map(old -> !keepsStorage(old.type(), column.type())
                                        || !old.findExpression().equals(column.findExpression())
                                        || new ColumnChange(old, column).addsAutoIncrement())
                                .orElse(column.isGenerated() && !column.isVirtual()));
    }

    private static boolean keepsStorage(ColumnType from, ColumnType to) {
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
