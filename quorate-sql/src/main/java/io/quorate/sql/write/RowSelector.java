package io.quorate.sql.write;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Expression;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.sql.access.AccessPath;
import io.quorate.sql.access.AccessPlanner;
import io.quorate.sql.access.AccessRequest;
import io.quorate.sql.access.KeyRestriction;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.sql.plan.Limit;
import io.quorate.sql.plan.LockingRead;
import io.quorate.sql.plan.Ordering;
import io.quorate.sql.plan.PlanNode;
import io.quorate.sql.plan.ScanScope;
import io.quorate.sql.plan.Scope;
import io.quorate.sql.plan.TableScan;
import io.quorate.sql.plan.TableUse;
import io.quorate.transaction.LockedRow;
import io.quorate.transaction.TableWrites;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds and locks the rows that an UPDATE or a DELETE changes. */
final class RowSelector {
    private final TableScan scan;
    private final LockingRead read;
    private final @Nullable KeyRestriction restriction;

    RowSelector(TableUse target, Statement.Selection selection, Scope scope, boolean update) {
        ScanScope bindings = ScanScope.of(scope, target);
        AccessRequest request = ScanScope.createRequest(
                selection.where(), selection.orderBy(), selection.limit() != null, null, target);
        Expression residual = bindings.bindResidual(request);
        AccessPath path = AccessPlanner.planAccess(target.table(), bindings, request);
        if (selection.orderBy().stream()
                .anyMatch(
                        item -> item.expression() instanceof Node.Literal literal && literal.value() instanceof Long)) {
            throw new SqlException(ErrorCode.UNKNOWN_COLUMN, "Unknown column position in 'order clause'");
        }
        Ordering ordering = Ordering.bindItems(selection.orderBy(), scope.createBinder("order clause"));
        read = new LockingRead(
                path,
                residual,
                Statement.Locking.FOR_UPDATE,
                path.isOrdered() ? null : ordering,
                Limit.of(selection),
                update);
        scan = new TableScan(target, read, selection.where() != null, true);
        restriction = AccessPlanner.planRestriction(path, bindings, request);
    }

    PlanNode getTree() {
        return scan;
    }

    List<LockedRow> lockRows(TableWrites writes, ExecutionContext context) {
        if (restriction != null
                && hasSafeUpdates(context)
                && read.limit().isUnlimited(context)
                && !restriction.excludesKeys(context)) {
            throw createSafeUpdatesError();
        }
        List<LockedRow> rows = read.lockRows(writes, context);
        context.validateReads();
        return rows;
    }

    /** See {@link AccessPath#isSingleRowLookup}. */
    boolean isSingleRowLookup() {
        return read.path().isSingleRowLookup();
    }

    /** Returns whether the WHERE clause, which must have no subquery, holds for {@code row}. */
    boolean matchesRow(@Nullable Object[] row, ExecutionContext context) {
        return read.path().getFilter().isTrue(row, context);
    }

    static boolean hasSafeUpdates(ExecutionContext context) {
        return Objects.equals(context.getSessionAccess().getSystemVariable("sql_safe_updates", false), 1L);
    }

    static SqlException createSafeUpdatesError() {
        return new SqlException(
                ErrorCode.UPDATE_WITHOUT_KEY,
                "You are using safe update mode and you tried to update a table without a WHERE that uses a KEY column.");
    }

    /** Returns the LIMIT that ends the scan, or {@link Long#MAX_VALUE} if there is none or it applies to a sort. */
    long getScanLimit(ExecutionContext context) {
        return read.ordering() == null ? read.limit().getEnd(context) : Long.MAX_VALUE;
    }

    /** Repeats {@link #lockRows} with another limit. */
    List<LockedRow> lockFirstRows(TableWrites writes, ExecutionContext context, long maxRowCount) {
        return read.lockRows(writes, context, maxRowCount);
    }
}
