package io.quorate.sql.access;

import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a statement needs from a table.
 *
 * @param where the predicate that the scan evaluates
 * @param residual a further predicate, which restricts the keys but which the caller evaluates
 * @param order the preferred order of rows, or empty
 * @param limited whether the scan can stop early if it produces that order
 * @param columns by position, whether the statement uses each column; null for the whole encoded row
 */
public record AccessRequest(
        @Nullable Node where,
        @Nullable Node residual,
        List<Statement.OrderItem> order,
        boolean limited,
        boolean @Nullable [] columns,
        List<TableSource.IndexHint> hints) {}
