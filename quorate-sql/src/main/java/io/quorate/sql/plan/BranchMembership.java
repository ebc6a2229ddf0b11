package io.quorate.sql.plan;

import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.Types;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.JsonText;
import io.quorate.schema.value.Text;
import io.quorate.sql.access.WideColumnComparisons;
import java.util.List;

/** The rules for {@code operand IN (a UNION b)}, in which MySQL compares the operand with each branch in that branch's type. */
final class BranchMembership {
    private BranchMembership() {}

    /** Returns whether {@code operand} can match other values of {@code branches} once they are converted to {@code unionType}. */
    static boolean isRequired(Expression operand, ColumnType unionType, List<QueryPlan> branches) {
        return !operand.isNullLiteral()
                && branches.stream()
                        .map(branch -> branch.outputs().getFirst())
                        .anyMatch(item -> !item.isNullLiteral() && changesResult(operand, item.getKind(), unionType));
    }

    private static boolean changesResult(Expression operand, TypeKind itemKind, ColumnType unionType) {
        if ((operand.getKind().isEnumOrSet() || operand.coercibility() == Coercibility.HEXADECIMAL)
                && itemKind.isNumeric()) {
            return true;
        }
        if (Types.isStringLike(operand.type())) {
            return unionType.kind().isString() && (itemKind.isNumeric() || itemKind.isTemporal());
        }
        if (operand.getKind().isTemporal()) {
            return itemKind.isNumeric() && unionType.kind().isString();
        }
        if (itemKind.isEnumOrSet() || itemKind.isTemporal()) {
            return unionType.kind() != itemKind;
        }
        return itemKind.isExactNumeric()
                && !unionType.kind().isExactNumeric()
                && WideColumnComparisons.isWide(operand.type());
    }

    /** Beside the number of a branch, MySQL reads a string's numeric prefix without a warning, also of a hexadecimal literal, and the label of an ENUM or a SET. */
    static Expression convertOperand(Expression operand, Expression item) {
        if (!(operand.getKind().isString() || operand.getKind().isEnumOrSet())
                || !item.getKind().isNumeric()) {
            return operand;
        }
        Expression reader = Conversions.toDouble(Expression.ofColumn(ColumnType.of(TypeKind.LONGBLOB), false, 0));
        return operand.mapValue(
                ColumnType.DOUBLE,
                (value, context) -> reader.evaluate(
                        new Object[] {value instanceof EnumValue member ? member.label() : value}, context));
    }

    /** Beside a string, the DATE of a branch is its midnight. */
    static Expression convertItem(Expression operand, Expression item) {
        return item.getKind() == TypeKind.DATE && Types.isStringLike(operand.type())
                ? Conversions.toDateTime(item)
                : item;
    }

    /** Returns the bytes of the document that equals {@code operand}, which is not a number. No document equals a binary string, date or time. */
    static Expression createJsonKey(Expression operand) {
        ColumnType keyType = ColumnType.of(TypeKind.LONGBLOB);
        return operand.mapValue(
                keyType,
                (value, _) -> new Binary(
                        value instanceof Text text && operand.getKind() == TypeKind.JSON
                                ? text.bytes()
                                : value instanceof Text || value instanceof EnumValue
                                        ? Text.of(JsonText.quoteString(JsonText.decodeDocument(value)))
                                                .bytes()
                                        : new byte[0]));
    }

    /** Returns the disjunction of {@code tests}, one for each branch. */
    static Expression combineTests(List<Expression> tests) {
        return Expression.deriveFrom(tests, ColumnType.BIGINT, (row, context) -> {
            boolean hasNull = false;
            for (Expression test : tests) {
                Object result = test.evaluate(row, context);
                if (Conversions.TRUE.equals(result)) {
                    return result;
                }
                hasNull |= result == null;
            }
            return hasNull ? null : Conversions.FALSE;
        });
    }
}
