package io.quorate.sql.expression;

import io.quorate.schema.CharacterSet;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;

/** The conversions of an assigned value that depend on the type of its expression, which the value does not carry. */
public final class AssignmentConversion {
    private AssignmentConversion() {}

    /** Converts the {@code output} of a query, which its rows have at {@code position}. */
    public static Expression convertOutput(Expression output, int position, ColumnType target) {
        Evaluator value = new Evaluator.ColumnValue(position);
        boolean isConvertedJson =
                output.getKind() == TypeKind.JSON && output.evaluator() instanceof Evaluator.Converted;
        return convertSource(output.withEvaluator(isConvertedJson ? new Evaluator.Converted(value) : value), target);
    }

    public static Expression convertSource(Expression source, ColumnType target) {
        if (target.kind().isNumeric() && source.coercibility() == Coercibility.HEXADECIMAL) {
            return Conversions.toNumber(source);
        }
        if (source.getKind() == TypeKind.JSON) {
            return JsonConversions.toAssignedValue(source, target.kind());
        }
        return (target.kind().isString() && source.getKind().isTemporal())
                        || (target.kind().isBinary()
                                && source.type().collation().getCharacterSet() == CharacterSet.LATIN1)
                        || (source.getKind() == TypeKind.SET && target.kind() == TypeKind.ENUM)
                        || (source.getKind().isBitOrYear() && !target.kind().isNumeric())
                ? Conversions.toStringOf(source, target.collation())
                : source;
    }
}
