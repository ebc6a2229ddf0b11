package io.quorate.sql.access;

import io.quorate.language.expression.Expression;
import java.util.List;

/**
 * A comparison of a column with values that are constant in an execution.
 *
 * @param values alternatives for an equality, and otherwise one value, converted to the domain of the comparison
 */
record KeyCondition(int position, Operator operator, List<Expression> values) {
    enum Operator {
        EQUAL,
        NULL_SAFE_EQUAL,
        GREATER,
        GREATER_OR_EQUAL,
        LESS,
        LESS_OR_EQUAL,
        LIKE,
        NOT_NULL;

        boolean isEquality() {
            return this == EQUAL || this == NULL_SAFE_EQUAL;
        }

        Operator swapOperands() {
            return switch (this) {
                case GREATER -> LESS;
                case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
                case LESS -> GREATER;
                case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
                default -> this;
            };
        }
    }

    boolean hasSingleValue() {
        return operator.isEquality() && values.size() == 1;
    }
}
