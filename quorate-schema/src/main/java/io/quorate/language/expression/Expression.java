package io.quorate.language.expression;

import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A bound expression. Its values have the Java class of {@code type}'s family; a decimal may have more digits than
 * {@code type} until {@link Conversions#toOutput} rounds it.
 *
 * @param constant whether the value is the same throughout one execution
 */
public record Expression(
        ColumnType type, boolean nullable, boolean constant, Coercibility coercibility, Evaluator evaluator) {
    private static final @Nullable Object[] EMPTY_ROW = {};

    /** Returns the value at {@code position} of the row. */
    public static Expression ofColumn(ColumnType type, boolean nullable, int position) {
        return ofColumn(type, nullable, position, Coercibility.ofColumn(type));
    }

    public static Expression ofColumn(ColumnType type, boolean nullable, int position, Coercibility coercibility) {
        return new Expression(type, nullable, false, coercibility, new Evaluator.ColumnValue(position));
    }

    /** Returns the value at {@code position} of a row to which a query has written the results of this expression. */
    public Expression toResultColumn(int position) {
        return ofColumn(type, true, position, Coercibility.ofPassedValue(List.of(this), type));
    }

    /** Returns a nullable expression that is a pure function of {@code operands}. */
    public static Expression deriveFrom(List<Expression> operands, ColumnType type, Evaluator evaluator) {
        return new Expression(
                type,
                true,
                operands.stream().allMatch(Expression::constant),
                Coercibility.ofResult(operands, type),
                evaluator);
    }

    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        return evaluator.evaluate(row, context);
    }

    /** Evaluates an expression that refers to no column. */
    public @Nullable Object evaluate(EvaluationContext context) {
        return evaluator.evaluate(EMPTY_ROW, context);
    }

    /** Evaluates a numeric expression as a condition. */
    public boolean isTrue(@Nullable Object[] row, EvaluationContext context) {
        Object value = evaluator.evaluate(row, context);
        return value != null && Conversions.isNonZero(value);
    }

    public TypeKind getKind() {
        return type.kind();
    }

    /** Returns whether this is a column itself, to whose type MySQL converts some constants. */
    public boolean isColumn() {
        return evaluator instanceof Evaluator.ColumnValue;
    }

    /** Like {@link #isColumn}, but false for the result of an aggregate function. */
    public boolean isTableColumn() {
        return evaluator instanceof Evaluator.ColumnValue column && !column.isAggregate();
    }

    /** Returns the position of this column in the row itself, or -1 for an outer column or any other expression. */
    public int findRowPosition() {
        return evaluator instanceof Evaluator.ColumnValue column && column.outerSlot() == Evaluator.ColumnValue.NO_SLOT
                ? column.position()
                : -1;
    }

    public boolean isNullLiteral() {
        return coercibility == Coercibility.IGNORABLE;
    }

    public Expression withEvaluator(Evaluator newEvaluator) {
        return new Expression(type, nullable, constant, coercibility, newEvaluator);
    }

    public Expression mapEvaluator(UnaryOperator<Evaluator> function) {
        return withEvaluator(function.apply(evaluator));
    }

    public Expression withNullable(boolean newNullable) {
        return new Expression(type, newNullable, constant, coercibility, evaluator);
    }

    public Expression withCoercibility(Coercibility newCoercibility) {
        return new Expression(type, nullable, constant, newCoercibility, evaluator);
    }

    /** Returns this expression marked for evaluation at every use. */
    public Expression markVolatile() {
        return new Expression(type, nullable, false, coercibility, evaluator);
    }

    /** Returns an expression that applies {@code function} to each value that is not NULL. */
    public Expression mapValue(ColumnType newType, BiFunction<Object, EvaluationContext, @Nullable Object> function) {
        Evaluator mapped = Types.isStringLike(type)
                ? ValueAccounting.accountConversion(evaluator, function)
                : (row, context) -> {
                    Object value = evaluator.evaluate(row, context);
                    return value == null ? null : function.apply(value, context);
                };
        return deriveFrom(List.of(this), newType, mapped).withNullable(nullable);
    }

    /** Returns an equivalent expression that, if constant, is computed once in each execution. */
    public Expression cacheIfConstant() {
        return !constant
                ? this
                : withEvaluator((row, context) -> {
                    Map<Evaluator, @Nullable Object> cache = context.getConstantCache();
                    Object value = cache.get(evaluator);
                    if (value == null && !cache.containsKey(evaluator)) {
                        value = ValueAccounting.evaluateRetained(evaluator, row, context);
                        cache.put(evaluator, value);
                    }
                    return value;
                });
    }
}
