package io.quorate.sql.write;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.sql.access.AccessPath;
import io.quorate.sql.access.AccessPlanner;
import io.quorate.sql.access.AccessRequest;
import io.quorate.sql.access.KeyRestriction;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.sql.plan.Limit;
import io.quorate.sql.plan.LockingRead;
import io.quorate.sql.plan.Ordering;
import io.quorate.sql.plan.Plan;
import io.quorate.sql.plan.Scope;
import io.quorate.transaction.LockedRow;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds and locks the rows that an UPDATE or a DELETE changes. */
final class RowSelector {
    private final Plan.Access access;
    private final LockingRead read;
    private final @Nullable KeyRestriction restriction;

    RowSelector(
            TableLayout table, TableSource.Named source, Statement.Selection selection, Scope scope, boolean update) {
        ExpressionBinder binder = scope.createBinder("where clause");
        AccessRequest request = new AccessRequest(
                selection.where(), selection.orderBy(), selection.limit() != null, null, source.hints());
        AccessPath path = AccessPlanner.planAccess(table, binder, request);
        if (selection.orderBy().stream()
                .anyMatch(
                        item -> item.expression() instanceof Node.Literal literal && literal.value() instanceof Long)) {
            throw new SqlException(ErrorCode.UNKNOWN_COLUMN, "Unknown column position in 'order clause'");
        }
        Ordering ordering = Ordering.bindItems(selection.orderBy(), scope.createBinder("order clause"));
        access = new Plan.Access(source.alias(), path, selection.where() != null, false, !path.isOrdered());
        read = new LockingRead(
                path, Statement.Locking.FOR_UPDATE, access.sorts() ? ordering : null, Limit.of(selection), update);
        restriction = AccessPlanner.planRestriction(path, binder, request);
    }

    Plan.Access getAccess() {
        return access;
    }

    List<LockedRow> lockRows(TableWrites writes, ExecutionContext context) {
        if (restriction != null
                && Objects.equals(context.getSessionAccess().getSystemVariable("sql_safe_updates", false), 1L)
                && read.limit().isUnlimited(context)
                && !restriction.excludesKeys(context)) {
            throw new SqlException(
                    ErrorCode.UPDATE_WITHOUT_KEY,
                    "You are using safe update mode and you tried to update a table without a WHERE that uses a KEY column.");
        }
        return read.lockRows(writes, context);
    }
}
