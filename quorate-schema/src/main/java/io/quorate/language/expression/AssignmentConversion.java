package io.quorate.language.expression;

import io.quorate.base.SqlException;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;

/** The conversions of an assigned value that depend on the type of its expression, which the value does not carry. */
public final class AssignmentConversion {
    private AssignmentConversion() {}

    /**
     * Converts the {@code output} of a query, which its rows have at {@code position}.
     *
     * @param mayUseTemporaryTable whether MySQL may copy the output from the column of a temporary table
     */
    public static Expression convertOutput(
            Expression output, int position, ColumnType target, boolean mayUseTemporaryTable) {
        refuseFloatQueryAsString(output, target);
        Evaluator value = new Evaluator.ColumnValue(position);
        boolean isConvertedJson =
                output.getKind() == TypeKind.JSON && output.evaluator() instanceof Evaluator.Converted;
        Expression source = output.withEvaluator(isConvertedJson ? new Evaluator.Converted(value) : value);
        if (!convertsTemporalToNumber(output, target)) {
            return convertSource(widenFloatForString(source, output.isTableColumn(), target), target);
        }
        if ((mayUseTemporaryTable && !output.isTableColumn())
                || output.evaluator() instanceof Evaluator.TemporalQueryResult) {
            throw createPlanDependenceError();
        }
        boolean isAggregate = output.isColumn() && !output.isTableColumn();
        if (isAggregate || isSelected(output)) {
            return convertSource(source.mapEvaluator(Evaluator.SelectedAlternative::new), target);
        }
        return copiesColumn(output) ? convertSource(source, target) : source;
    }

    /** Like {@link #convertSource}, with the rules that stored expressions before version 4 lack because their results must not change. */
    public static Expression convertStatementSource(Expression source, ColumnType target) {
        refuseFloatQueryAsString(source, target);
        return convertSource(widenFloatForString(source, source.isTableColumn(), target), target);
    }

    public static Expression convertSource(Expression source, ColumnType target) {
        refuseFloatQueryAsString(source, target);
        if (convertsTemporalToNumber(source, target)) {
            return convertTemporalForNumericColumn(source, target);
        }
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

    /** Returns {@code scalar}, a subquery that MySQL replaces by its temporal {@code item}, marked to be assigned like that. */
    public static Expression markSubquery(Expression scalar, Expression item, boolean selectsColumn) {
        if (selectsColumn) {
            return scalar.mapEvaluator(Evaluator.ColumnCopy::new);
        }
        if (item.evaluator() instanceof Evaluator.TemporalQueryResult || (item.isColumn() && !item.isTableColumn())) {
            return scalar.mapEvaluator(Evaluator.TemporalQueryResult::new);
        }
        return isSelected(item) ? scalar.mapEvaluator(Evaluator.SelectedAlternative::new) : scalar;
    }

    /** MySQL stores 20240131 or 20240131000000 for one date, or refuses it, depending on its plan. */
    private static SqlException createPlanDependenceError() {
        return SqlException.unsupported(
                "storing a date or time from a grouped, sorted or nested query, or one of the target table, in a numeric column; add 0 to make it a number");
    }

    private static void refuseFloatQueryAsString(Expression source, ColumnType target) {
        if (source.evaluator() instanceof Evaluator.FloatQueryResult
                && target.kind().isString()) {
            throw SqlException.unsupported("storing the FLOAT of a subquery in a string column without CAST");
        }
    }

    /** MySQL stores a FLOAT with the digits of a DOUBLE, unless it copies a column to a TEXT or BLOB. */
    private static Expression widenFloatForString(Expression source, boolean isTableColumn, ColumnType target) {
        boolean isWidened = source.getKind() == TypeKind.FLOAT
                && target.kind().isString()
                && !(isTableColumn && target.kind().isLargeObject());
        return isWidened ? Conversions.toDouble(source) : source;
    }

    private static boolean copiesColumn(Expression source) {
        return source.isColumn() || source.evaluator() instanceof Evaluator.ColumnCopy;
    }

    private static boolean isSelected(Expression source) {
        return source.evaluator() instanceof Evaluator.Converted
                || source.evaluator() instanceof Evaluator.SelectedAlternative;
    }

    private static boolean convertsTemporalToNumber(Expression source, ColumnType target) {
        return source.getKind().isTemporal()
                && target.kind().isNumeric()
                && !target.kind().isBitOrYear();
    }

    /** MySQL copies a DATE column to an integer as a DATETIME, and stores a selected date or time as its text. */
    private static Expression convertTemporalForNumericColumn(Expression source, ColumnType target) {
        if (source.evaluator() instanceof Evaluator.TemporalQueryResult) {
            throw createPlanDependenceError();
        }
        boolean isSelected = isSelected(source);
        boolean copiesDate = copiesColumn(source)
                && source.getKind() == TypeKind.DATE
                && target.kind().isInteger();
        if (!isSelected && !copiesDate) {
            return source;
        }
        Expression converted =
                isSelected ? Conversions.toStringOf(source, Collation.DEFAULT) : Conversions.toDateTime(source);
        return source.withEvaluator(
                (row, context) -> (context.usesVersion2Results() ? source : converted).evaluate(row, context));
    }
}
