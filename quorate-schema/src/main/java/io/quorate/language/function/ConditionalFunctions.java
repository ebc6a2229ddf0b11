package io.quorate.language.function;

import io.quorate.base.SqlException;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Comparison;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.SortKeys;
import io.quorate.language.expression.Types;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that return one of their arguments, in the common type of all alternatives. */
final class ConditionalFunctions {
    private ConditionalFunctions() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define("IF", 3, ConditionalFunctions::bindSearchedCase);
        registry.define("CASE", 3, FunctionRegistry.UNLIMITED, ConditionalFunctions::bindSearchedCase);
        registry.define("SIMPLE CASE", 4, FunctionRegistry.UNLIMITED, ConditionalFunctions::bindSimpleCase);
        registry.define("IFNULL", 2, ConditionalFunctions::bindCoalesce);
        registry.define("COALESCE", 1, FunctionRegistry.UNLIMITED, ConditionalFunctions::bindCoalesce);
        registry.define("ANY_VALUE", 1, ConditionalFunctions::bindCoalesce);
        registry.define("ELT", 2, FunctionRegistry.UNLIMITED, ConditionalFunctions::bindElement);
        registry.define("NULLIF", 2, ConditionalFunctions::bindNullIf);
        registry.define("GREATEST", 2, FunctionRegistry.UNLIMITED, call -> bindExtremum(call, 1));
        registry.define("LEAST", 2, FunctionRegistry.UNLIMITED, call -> bindExtremum(call, -1));
    }

    /** Tests a value that has been evaluated once for equality with another expression. */
    private record EqualityTest(Expression valueKey, Expression candidateKey) {
        static EqualityTest of(FunctionCall call, Expression operand, Expression candidate, String operation) {
            Comparison comparison = Comparison.of(List.of(operand, candidate), operation);
            // This refuses a literal that cannot be converted, which the key of the evaluated value would only do for a
            // row.
            comparison.convertOperand(operand);
            Expression value = operand.withEvaluator((row, _) -> row[0]).markVolatile();
            if (comparison.domain() == Comparison.Domain.BIGINT) {
                value = BigintRounding.ofList(call).roundOperand(value);
            }
            return new EqualityTest(comparison.createKey(value), comparison.createKey(candidate));
        }

        boolean matches(@Nullable Object value, @Nullable Object[] row, EvaluationContext context) {
            Object key = valueKey.evaluate(new @Nullable Object[] {value}, context);
            return key != null && SortKeys.compareKeys(key, candidateKey.evaluate(row, context)) == 0;
        }
    }

    private static Expression bindSearchedCase(FunctionCall call) {
        List<Expression> conditions =
                listConditions(call, 0).map(Conversions::toNumber).toList();
        return bindBranches(call, 0, (row, context) -> {
            int branch = 0;
            while (branch < conditions.size() && !conditions.get(branch).isTrue(row, context)) {
                branch++;
            }
            return branch;
        });
    }

    private static Expression bindSimpleCase(FunctionCall call) {
        Expression operand = MixedSignedness.guardOperand(
                call, call.getArgument(0), listConditions(call, 1).toList());
        List<EqualityTest> tests = listConditions(call, 1)
                .map(candidate -> EqualityTest.of(call, operand, candidate, "CASE"))
                .toList();
        return bindBranches(call, 1, (row, context) -> {
            Object value = operand.evaluate(row, context);
            int branch = 0;
            while (branch < tests.size() && !tests.get(branch).matches(value, row, context)) {
                branch++;
            }
            return branch;
        });
    }

    /** Returns every second argument from {@code firstIndex} on, except the last argument. */
    private static Stream<Expression> listConditions(FunctionCall call, int firstIndex) {
        return IntStream.iterate(firstIndex, index -> index < call.arguments().size() - 1, index -> index + 2)
                .mapToObj(call::getArgument);
    }

    private static Expression bindBranches(
            FunctionCall call,
            int firstConditionIndex,
            ToIntBiFunction<@Nullable Object[], EvaluationContext> selector) {
        List<Expression> results = Stream.concat(
                        listConditions(call, firstConditionIndex + 1),
                        Stream.of(call.arguments().getLast()))
                .toList();
        ColumnType type = Types.findCommonType(results, call.getConnectionCollation(), call.getName());
        List<Expression> converted = convertAll(results, type);
        Function<List<Expression>, Evaluator> selectFrom = alternatives -> (row, context) ->
                alternatives.get(selector.applyAsInt(row, context)).evaluate(row, context);
        Evaluator selection = selectFrom.apply(converted);
        Evaluator evaluator = switch (type.kind()) {
            case DECIMAL ->
                new Evaluator.VariableScale(
                        selection,
                        selectFrom.apply(convertAll(
                                results.stream().map(Conversions::toOutput).toList(), type)));
            case FLOAT, DOUBLE ->
                new Evaluator.SelectedNumber(
                        selection,
                        conversion -> selectFrom.apply(
                                results.stream().map(conversion).toList()));
            default -> markMixedAlternatives(results, type, selection, selectFrom);
        };
        return call.createResult(type, markHexadecimal(call, results, evaluator))
                .withCoercibility(Expression.deriveFrom(
                                results, type, converted.getFirst().evaluator())
                        .coercibility())
                .withNullable(results.stream().anyMatch(Expression::nullable));
    }

    private static Expression bindCoalesce(FunctionCall call) {
        ColumnType type = Types.findCommonType(call.arguments(), call.getConnectionCollation(), call.getName());
        List<Expression> alternatives = convertAll(call.arguments(), type);

        Function<List<Expression>, Evaluator> selectFrom = candidates -> (row, context) -> {
            for (Expression alternative : candidates) {
                Object value = alternative.evaluate(row, context);
                if (value != null) {
                    return value;
                }
            }
            return null;
        };
        return call.createResult(
                        type, markMixedAlternatives(call.arguments(), type, selectFrom.apply(alternatives), selectFrom))
                .withNullable(call.arguments().stream().allMatch(Expression::nullable));
    }

    /** Converts the temporal {@code operand} to text, without widening the alternative that it selects. */
    static Expression toSelectedText(Expression operand) {
        Expression text = Conversions.toStringOf(operand, Collation.BINARY);
        return operand.evaluator() instanceof Evaluator.Converted(Evaluator.SelectedTemporal selected, boolean _)
                ? text.withEvaluator((row, context) -> context.usesVersion2Results()
                        ? text.evaluate(row, context)
                        : selected.text().evaluate(row, context))
                : text;
    }

    private static Evaluator markMixedAlternatives(
            List<Expression> alternatives,
            ColumnType type,
            Evaluator evaluator,
            Function<List<Expression>, Evaluator> selectFrom) {
        Predicate<TypeKind> keepsNumericValue = kind -> type.kind().isString()
                ? kind.isString() || kind.isInteger()
                : kind == type.kind() || (kind != TypeKind.DATE && kind != TypeKind.TIME);
        boolean keepsNumericValues = alternatives.stream()
                .allMatch(alternative -> keepsNumericValue.test(alternative.getKind())
                        && !(alternative.evaluator() instanceof Evaluator.Converted));
        if (!keepsNumericValues && type.kind().isTemporal()) {
            Evaluator text = selectFrom.apply(alternatives.stream()
                    // MySQL adds the current date to a TIME here.
                    .map(alternative -> toSelectedText(
                            alternative.getKind() == TypeKind.TIME
                                    ? Conversions.toCommonType(alternative, type)
                                    : alternative))
                    .toList());
            return new Evaluator.Converted(new Evaluator.SelectedTemporal(evaluator, text));
        }
        return keepsNumericValues && type.kind() != TypeKind.JSON
                ? markTemporalAlternative(type, evaluator)
                : new Evaluator.Converted(
                        evaluator,
                        type.kind().isString() && alternatives.stream().anyMatch(Conversions::isTemporalLiteral));
    }

    private static Evaluator markHexadecimal(FunctionCall call, List<Expression> alternatives, Evaluator selection) {
        boolean hasHexadecimal = alternatives.stream()
                .anyMatch(alternative -> alternative.coercibility() == Coercibility.HEXADECIMAL
                        || alternative.evaluator() instanceof Evaluator.SelectedHexadecimal);
        return hasHexadecimal && !call.binding().isAccepted() && !(selection instanceof Evaluator.Delegating)
                ? new Evaluator.SelectedHexadecimal(selection)
                : selection;
    }

    private static Evaluator markTemporalAlternative(ColumnType type, Evaluator evaluator) {
        return type.kind().isTemporal() ? new Evaluator.SelectedAlternative(evaluator) : evaluator;
    }

    private static Expression bindElement(FunctionCall call) {
        Expression position = Conversions.toInteger(call.getArgument(0));
        List<Expression> alternatives =
                call.arguments().subList(1, call.arguments().size());
        ColumnType type = Types.createStringType(
                alternatives.stream()
                        .mapToLong(alternative -> Types.getTextLength(alternative.type()))
                        .max()
                        .orElseThrow(),
                call.mergeCollations(alternatives));
        call.refuseTemporalLiterals().refuseComputedTextAsBytes();
        List<Expression> strings = convertAll(alternatives, type);

        Evaluator selection = (row, context) ->
                position.evaluate(row, context) instanceof Long number && number >= 1 && number <= strings.size()
                        ? strings.get(number.intValue() - 1).evaluate(row, context)
                        : null;
        return Expression.deriveFrom(
                Stream.concat(Stream.of(position), alternatives.stream()).toList(),
                type,
                markHexadecimal(call, alternatives, selection));
    }

    private static Expression bindNullIf(FunctionCall call) {
        Expression operand = call.getArgument(0);
        call.arguments().forEach(argument -> Conversions.refuseBitOrYear(argument, "an argument of NULLIF"));
        EqualityTest test = EqualityTest.of(call, operand, call.getArgument(1), call.getName());
        checkNullIfOperands(operand, call.getArgument(1));
        Predicates.checkDateLiteral(call, 1, test.candidateKey());
        // MySQL converts a year to text here, so a difference of the result can be negative.
        ColumnType type = operand.type().equals(ColumnType.COMPUTED_YEAR)
                ? ColumnType.ofComputedInteger(operand.type().getPrecision(), false)
                : operand.type();
        Expression result = call.createResult(type, (row, context) -> {
                    Object value = operand.evaluate(row, context);
                    return test.matches(value, row, context) ? null : value;
                })
                .withNullable(true)
                .withCoercibility(Expression.deriveFrom(List.of(operand), operand.type(), operand.evaluator())
                        .coercibility());
        if (operand.evaluator() instanceof Evaluator.VariableScale) {
            if (call.syntax().arguments().getFirst() instanceof Node.Call source
                    && !source.name().equals(":=")) {
                throw SqlException.unsupported("NULLIF of an IF or CASE over decimals without CAST");
            }
            return result.mapEvaluator(value -> new Evaluator.VariableScale(value, value));
        }
        if (operand.getKind().isFloatingPoint()) {
            return result.withEvaluator(new Evaluator.SelectedNumber(result.evaluator(), conversion -> {
                Expression converted = conversion.apply(operand);
                return (row, context) ->
                        result.evaluate(row, context) == null ? null : converted.evaluate(row, context);
            }));
        }
        if (operand.getKind().isEnumOrSet()) {
            return Conversions.toStringOf(result, operand.type().collation()).mapEvaluator(Evaluator.Converted::new);
        }
        return operand.getKind().isTemporal()
                ? Conversions.toStringOf(result, call.getConnectionCollation()).mapEvaluator(Evaluator.Converted::new)
                : result.mapEvaluator(evaluator -> markHexadecimal(call, List.of(operand), evaluator));
    }

    /** Refuses the operands for which MySQL returns {@code operand} as it has converted it for the comparison. */
    private static void checkNullIfOperands(Expression operand, Expression other) {
        TypeKind otherKind = other.getKind();
        boolean convertsText = operand.type().hasCollation()
                && (otherKind.isBinary() || (operand.constant() && (otherKind.isNumeric() || otherKind.isTemporal())));
        boolean convertsConstant = operand.constant()
                && !other.constant()
                && (operand.getKind().getFamily() != otherKind.getFamily()
                        || operand.type().collation() != other.type().collation()
                        || otherKind.isTemporal());
        if (convertsText || convertsConstant) {
            throw SqlException.unsupported("NULLIF of " + operand.getKind() + " and " + otherKind + " without CAST");
        }
    }

    private static Expression bindExtremum(FunctionCall call, int direction) {
        ColumnType type = Types.findCommonType(call.arguments(), call.getConnectionCollation(), call.getName());
        if (!type.kind().isTemporal()
                && call.arguments().stream()
                        .anyMatch(argument -> argument.getKind().isTemporal())) {
            throw SqlException.unsupported(call.getName() + " of temporal and other values without CAST");
        }
        // In MySQL, the number that a string function returns can have the collation of its arguments.
        if (type.kind().isString()
                && call.arguments().stream()
                        .anyMatch(argument ->
                                argument.getKind().isNumeric() && !argument.constant() && !argument.isColumn())) {
            throw SqlException.unsupported(call.getName() + " of a string and a computed number without CAST");
        }
        List<Expression> alternatives = convertAll(call.arguments(), type);
        Expression sortKey = SortKeys.createKey(Expression.ofColumn(type, true, 0));
        Evaluator extremum = (row, context) -> {
            Object best = null;
            Object bestKey = null;
            for (Expression alternative : alternatives) {
                Object value = alternative.evaluate(row, context);
                if (value == null) {
                    return null;
                }
                Object key = sortKey.evaluate(new Object[] {value}, context);
                if (best == null || (SortKeys.compareKeys(key, bestKey) < 0) == (direction < 0)) {
                    best = value;
                    bestKey = key;
                }
            }
            return best;
        };
        return call.createResult(type, markTemporalAlternative(type, extremum));
    }

    private static List<Expression> convertAll(List<Expression> alternatives, ColumnType type) {
        // MySQL formats the other alternatives in the buffer that it shares with a temporal literal.
        Predicate<Expression> hasOwnBuffer = alternative -> Conversions.isTemporalLiteral(alternative)
                || (alternative.getKind().isString()
                        && (alternative.isColumn() || alternative.evaluator() instanceof Evaluator.Literal));
        if (type.kind().isString() && !alternatives.stream().allMatch(hasOwnBuffer)) {
            alternatives.forEach(
                    alternative -> Conversions.refuseTemporalLiteral(alternative, "a conditional function"));
        }
        return alternatives.stream()
                .map(alternative -> Conversions.toCommonType(alternative, type))
                .toList();
    }
}
