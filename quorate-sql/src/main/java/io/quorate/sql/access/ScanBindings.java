package io.quorate.sql.access;

import io.quorate.language.expression.Expression;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.syntax.Node;
import org.jspecify.annotations.Nullable;

/** The meaning of the names in the predicate of a scan. */
public interface ScanBindings {
    /** {@code values} has the type of a subquery's column, and evaluates to the {@code List} of its values. */
    record Candidates(Expression values, int estimatedCount, boolean isUnion) {}

    /** Returns a binder that resolves the columns of the scanned table to their positions in its rows. */
    ExpressionBinder getBinder();

    /** Returns whether {@code value} is the same for all rows of one scan, as a column of an outer row is. */
    boolean isInvariant(Node value);

    /** Returns the values of the subquery, or null if they are no keys for the scan: they differ between its rows, or outnumber them. */
    @Nullable
    Candidates bindCandidates(Node.InSubquery membership);
}
