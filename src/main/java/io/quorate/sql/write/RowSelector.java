package io.quorate.sql.write;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.sql.access.AccessPath;
import io.quorate.sql.access.AccessPlanner;
import io.quorate.sql.access.AccessRequest;
import io.quorate.sql.access.LockingScan;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.sql.plan.Limit;
import io.quorate.sql.plan.Ordering;
import io.quorate.sql.plan.Plan;
import io.quorate.sql.plan.Scope;
import io.quorate.sql.syntax.Node;
import io.quorate.sql.syntax.Statement;
import io.quorate.sql.syntax.TableSource;
import io.quorate.sql.transaction.LockedRow;
import io.quorate.sql.transaction.TableLayout;
import io.quorate.sql.transaction.TableWrites;
import java.util.List;
import java.util.Objects;

/** Finds and locks the rows that an UPDATE or a DELETE changes. */
final class RowSelector {
    private final Plan.Access access;
    private final Ordering ordering;
    private final Limit limit;
    private final boolean unbounded;

    RowSelector(TableLayout table, TableSource.Named source, Statement.Selection selection, Scope scope) {
        limit = Limit.of(selection);
        AccessPath path = AccessPlanner.planAccess(
                table,
                scope.createBinder("where clause"),
                new AccessRequest(
                        selection.where(), selection.orderBy(), selection.limit() != null, null, source.hints()));
        if (selection.orderBy().stream()
                .anyMatch(
                        item -> item.expression() instanceof Node.Literal literal && literal.value() instanceof Long)) {
            throw new SqlException(ErrorCode.UNKNOWN_COLUMN, "Unknown column position in 'order clause'");
        }
        ordering = Ordering.bindItems(selection.orderBy(), scope.createBinder("order clause"));
        access = new Plan.Access(source.alias(), path, selection.where() != null, false, !path.isOrdered());
        unbounded = path.isFullScan() && selection.limit() == null;
    }

    Plan.Access getAccess() {
        return access;
    }

    List<LockedRow> lockRows(TableWrites writes, ExecutionContext context) {
        if (unbounded && Objects.equals(context.getSessionAccess().getSystemVariable("sql_safe_updates", false), 1L)) {
            throw new SqlException(
                    ErrorCode.UPDATE_WITHOUT_KEY,
                    "You are using safe update mode and you tried to update a table without a WHERE that uses a KEY column.");
        }
        long maxRowCount = limit.getEnd(context);
        List<LockedRow> rows = new LockingScan(
                        access.path(),
                        writes,
                        Statement.Locking.FOR_UPDATE,
                        access.sorts() ? Long.MAX_VALUE : maxRowCount,
                        context,
                        context.getMemory())
                .lockRows();
        if (!access.sorts()) {
            return rows;
        }
        Ordering.Sorter<LockedRow> sorter = ordering.createSorter(context, maxRowCount);
        rows.forEach(row -> sorter.addItem(row.getValues(), row));
        return sorter.listItems();
    }
}
