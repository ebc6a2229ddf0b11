package io.quorate.language.expression;

import io.quorate.schema.ColumnType;
import java.util.List;

/** MySQL's precedence of an operand's collation, strongest first. */
public enum Coercibility {
    EXPLICIT,
    /** The concatenation of columns with conflicting collations, which cannot be compared. */
    NONE,
    IMPLICIT,
    /** A user variable with the connection's collation. It acts as {@link #IMPLICIT}, but loses a conflict without an error. */
    VARIABLE,
    SYSCONST,
    COERCIBLE,
    /** A hexadecimal literal, which is as strong as {@link #COERCIBLE} and is also a number. */
    HEXADECIMAL,
    NUMERIC,
    /** The NULL literal. */
    IGNORABLE;

    /** Returns the coercibility of a table's column. */
    public static Coercibility ofColumn(ColumnType type) {
        return Types.isStringLike(type) ? IMPLICIT : NUMERIC;
    }

    /** Returns the coercibility of a value of {@code type} that is computed from {@code operands}. */
    public static Coercibility ofResult(List<Expression> operands, ColumnType type) {
        if (!Types.isStringLike(type)) {
            return NUMERIC;
        }
        Coercibility strongest = COERCIBLE;
        for (Expression operand : operands) {
            strongest = operand.coercibility().compareTo(strongest) < 0 ? operand.coercibility() : strongest;
        }
        return strongest;
    }

    /**
     * Returns the coercibility of a derived table's column, a subquery, an aggregate or a window function of {@code type}
     * that passes on the values of {@code sources}. A literal stays weaker than a table's column, and NULL has no type.
     */
    public static Coercibility ofPassedValue(List<Expression> sources, ColumnType type) {
        return sources.stream().allMatch(Expression::isNullLiteral) && Types.isStringLike(type)
                ? IGNORABLE
                : ofResult(sources, type);
    }
}
