package io.quorate.language.function;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Comparison;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.KeySet;
import io.quorate.language.expression.ResultLimits;
import io.quorate.language.expression.SortKeys;
import io.quorate.language.expression.Types;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Text;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Comparison and logical operators in three-valued logic. */
final class Predicates {
    private Predicates() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define("=", 2, call -> bindComparison(call, false, true, false));
        registry.define("<>", 2, call -> bindComparison(call, true, false, true));
        registry.define("<", 2, call -> bindComparison(call, true, false, false));
        registry.define("<=", 2, call -> bindComparison(call, true, true, false));
        registry.define(">", 2, call -> bindComparison(call, false, false, true));
        registry.define(">=", 2, call -> bindComparison(call, false, true, true));
        registry.define("<=>", 2, Predicates::bindNullSafeEquality);
        registry.define("BETWEEN", 3, Predicates::bindBetween);
        registry.define("IN", 2, FunctionRegistry.UNLIMITED, call -> bindIn(AssignedYears.convertOperands(call)));
        registry.define("AND", 1, FunctionRegistry.UNLIMITED, call -> bindConnective(call, call.arguments(), false));
        registry.define("OR", 1, FunctionRegistry.UNLIMITED, call -> bindConnective(call, call.arguments(), true));
        registry.define(
                "XOR",
                2,
                call -> call.bindFunction(
                        ColumnType.BIGINT,
                        arguments -> (arguments.getDouble(0) != 0) != (arguments.getDouble(1) != 0),
                        ArgumentType.DOUBLE));
        registry.define(
                "NOT",
                1,
                call -> Conversions.toNumber(call.getArgument(0))
                        .mapValue(
                                ColumnType.BIGINT,
                                (value, _) -> Conversions.fromBoolean(!Conversions.isNonZero(value))));
        registry.define("ISNULL", 1, Predicates::bindNullTest);
        registry.define(
                "IS TRUE",
                1,
                call -> bindTest(
                        Conversions.toNumber(call.getArgument(0)),
                        value -> value != null && Conversions.isNonZero(value)));
        registry.define(
                "IS FALSE",
                1,
                call -> bindTest(
                        Conversions.toNumber(call.getArgument(0)),
                        value -> value != null && !Conversions.isNonZero(value)));
        registry.define("LIKE", 2, 3, PatternMatching::bindLike);
        registry.define("REGEXP_LIKE", 2, 3, PatternMatching::bindRegularExpression);
    }

    static Expression[] createKeys(List<Expression> operands, String operation) {
        Comparison comparison = Comparison.of(operands, operation);
        return operands.stream().map(comparison::createKey).toArray(Expression[]::new);
    }

    private static Expression[] createKeys(FunctionCall call) {
        // MySQL's BETWEEN does not compare JSON values as such.
        if (JsonOperands.hasJsonOperand(call) && !call.getName().equals("BETWEEN")) {
            return JsonOperands.createKeys(call);
        }
        Comparison comparison = Comparison.of(call.arguments(), call.getName());
        Stream<Expression> operands = AssignedYears.convertOperands(call).arguments().stream();
        if (comparison.domain() == Comparison.Domain.BIGINT
                && (call.getName().equals("BETWEEN") || BigintRounding.hasUserVariable(call))) {
            operands = operands.map(BigintRounding.ofList(call)::roundOperand);
        }
        Expression[] keys = operands.map(comparison::createKey).toArray(Expression[]::new);
        for (int index = 0; index < keys.length; index++) {
            checkDateLiteral(call, index, keys[index]);
        }
        return keys;
    }

    /** As in MySQL, an invalid date literal is an error even if no row needs the comparison with its {@code key}. */
    static void checkDateLiteral(FunctionCall call, int index, Expression key) {
        if (key.getKind() != TypeKind.DATETIME) {
            return;
        }
        if (call.findLiteral(index) instanceof Text) {
            call.binding().evaluateConstant(key);
        }
        // MySQL converts the bounds of BETWEEN only for a row.
        if (isTextLiteral(call, index) && !call.getName().equals("BETWEEN")) {
            call.binding().addLiteralCheck(context -> checkExtractedDateLiteral(key, context));
        }
    }

    /** A parameter counts, because the literals of a text statement become parameters. */
    private static boolean isTextLiteral(FunctionCall call, int index) {
        Node argument = call.syntax().arguments().get(index);
        return (argument instanceof Node.Literal || argument instanceof Node.Parameter)
                && call.getArgument(index).getKind().isText();
    }

    /** MySQL converts a list of date literals before it reads a row. */
    private static void checkDateList(FunctionCall call, Comparison comparison, List<Expression> keys) {
        if (comparison.domain() == Comparison.Domain.DATETIME
                && keys.size() == call.arguments().size() - 1
                && IntStream.range(1, call.arguments().size()).allMatch(index -> isTextLiteral(call, index))) {
            call.binding().addLiteralCheck(context -> keys.forEach(key -> checkExtractedDateLiteral(key, context)));
        }
    }

    private static void checkExtractedDateLiteral(Expression key, EvaluationContext context) {
        try {
            key.evaluate(context);
        } catch (SqlException e) {
            // MySQL accepts an unsupported comparison, whose result matters only if a row needs it.
            if (e.getCode() != ErrorCode.NOT_SUPPORTED) {
                throw e;
            }
        }
    }

    static Expression bindComparison(FunctionCall call, boolean ifLess, boolean ifEqual, boolean ifGreater) {
        Expression[] keys = createKeys(call);
        Evaluator leftKey = keys[0].evaluator();
        Evaluator rightKey = keys[1].evaluator();
        return call.createResult(ColumnType.BIGINT, (row, context) -> {
            Object left = leftKey.evaluate(row, context);
            Object right = left == null ? null : rightKey.evaluate(row, context);
            if (right == null) {
                return null;
            }
            int order = SortKeys.compareKeys(left, right);
            return Conversions.fromBoolean(order == 0 ? ifEqual : order < 0 ? ifLess : ifGreater);
        });
    }

    private static Expression bindNullSafeEquality(FunctionCall call) {
        Expression[] keys = createKeys(call);
        return call.createResult(
                        ColumnType.BIGINT,
                        (row, context) -> Conversions.fromBoolean(
                                SortKeys.compareKeys(keys[0].evaluate(row, context), keys[1].evaluate(row, context))
                                        == 0))
                .withNullable(false);
    }

    private static Expression bindBetween(FunctionCall call) {
        call.refuseComputedTextAsBytes();
        Expression[] keys = createKeys(call);
        boolean convertsNumbers = call.getArgument(0).getKind().isTemporal()
                && call.arguments().stream().anyMatch(bound -> bound.getKind().isNumeric() && !bound.isNullLiteral());
        return call.createResult(ColumnType.BIGINT, (row, context) -> {
            Object value = keys[0].evaluate(row, context);
            if (value == null) {
                return null;
            }
            Object lower = keys[1].evaluate(row, context);
            Object upper = keys[2].evaluate(row, context);
            if (convertsNumbers && (lower == null) != (upper == null)) {
                // MySQL converts only the other bound, and then compares its packed form as a number.
                throw SqlException.unsupported("a date or time BETWEEN a number and NULL");
            }
            if (SortKeys.compareKeys(value, lower) < 0 || (upper != null && SortKeys.compareKeys(value, upper) > 0)) {
                return Conversions.FALSE;
            }
            return lower == null || upper == null ? null : Conversions.TRUE;
        });
    }

    /**
     * Compares the operand with each candidate in the domain of that pair: by binary search if all are constant, and
     * otherwise in order.
     */
    private static Expression bindIn(FunctionCall call) {
        if (JsonOperands.hasJsonOperand(call)) {
            List<Expression> keys = List.of(JsonOperands.createKeys(call));
            return bindKeyMembership(keys.getFirst(), keys.subList(1, keys.size()));
        }
        call.refuseComputedTextAsBytes();
        List<Expression> list = call.arguments().subList(1, call.arguments().size());
        boolean isConstantList = list.stream().allMatch(Expression::constant);
        if (!isConstantList
                && !call.getArgument(0).getKind().isNumeric()
                && call.arguments().stream()
                        .anyMatch(argument -> argument.getKind().isTemporal())
                && list.stream()
                                .map(candidate -> candidate.getKind().isNumeric())
                                .distinct()
                                .count()
                        > 1) {
            throw SqlException.unsupported("IN with both numbers and dates or times");
        }
        Expression operand = isConstantList
                        && list.stream()
                                .allMatch(candidate -> candidate.getKind().isInteger())
                ? call.getArgument(0)
                : MixedSignedness.guardOperand(call, call.getArgument(0), list);
        Function<Expression, Comparison> comparisons = selectComparisons(call, list);
        List<Expression> tests = new ArrayList<>();
        if (isConstantList) {
            list.stream()
                    .collect(Collectors.groupingBy(comparisons, LinkedHashMap::new, Collectors.toList()))
                    .forEach((comparison, group) -> tests.add(bindMembership(call, operand, group, comparison)));
        } else {
            list.forEach(candidate ->
                    tests.add(bindMembership(call, operand, List.of(candidate), comparisons.apply(candidate))));
        }
        return tests.size() == 1 ? tests.getFirst() : bindConnective(call, tests, true);
    }

    /** Returns the comparison of the operand of IN with each candidate. All strings share one collation. */
    private static Function<Expression, Comparison> selectComparisons(FunctionCall call, List<Expression> list) {
        Expression operand = call.getArgument(0);
        boolean comparesStrings = Types.isStringLike(operand.type())
                && list.stream().anyMatch(candidate -> Types.isStringLike(candidate.type()));
        if (comparesStrings
                && list.stream().anyMatch(candidate -> candidate.getKind().isTemporal())) {
            // MySQL can compare the strings as dates, and then finds all invalid ones equal.
            throw SqlException.unsupported("IN that compares a string with both strings and dates or times");
        }
        Collation listCollation = comparesStrings ? mergeListCollations(call) : Collation.BINARY;
        boolean isConstantList = list.stream().allMatch(Expression::constant);
        if (!isConstantList && operand.getKind().isTemporal()) {
            // MySQL requires a common collation even though it compares dates.
            var _ = mergeListCollations(call);
        }
        // MySQL converts a list to BIGINT only if it compares all candidates in the same way.
        boolean convertsList = isConstantList
                && list.stream()
                        .allMatch(candidate -> !candidate.getKind().isExactNumeric() && !candidate.isNullLiteral());
        return candidate -> {
            if (comparesStrings && Types.isStringLike(candidate.type())) {
                return new Comparison(Comparison.Domain.STRING, listCollation, call.getName());
            }
            boolean readsDouble = !isConstantList
                    && operand.getKind().isInteger()
                    && !operand.getKind().isBitOrYear()
                    && candidate.getKind().isString();
            Comparison comparison = Comparison.of(
                    List.of(operand, readsDouble ? Conversions.toNumber(candidate) : candidate), call.getName());
            return !convertsList && comparison.domain() == Comparison.Domain.BIGINT
                    ? new Comparison(Comparison.Domain.DOUBLE, Collation.BINARY, call.getName())
                    : comparison;
        };
    }

    /** A number in the list can hide a conflict of collations from MySQL. */
    private static Collation mergeListCollations(FunctionCall call) {
        try {
            return call.mergeCollations(call.arguments());
        } catch (SqlException e) {
            throw call.arguments().stream().map(Expression::type).allMatch(Types::isStringLike)
                    ? e
                    : SqlException.unsupported(
                            "IN with other values and strings of different collations without COLLATE");
        }
    }

    private static Expression bindMembership(
            FunctionCall call, Expression operand, List<Expression> candidates, Comparison comparison) {
        List<Expression> keys = candidates.stream().map(comparison::createKey).toList();
        checkDateList(call, comparison, keys);
        boolean roundsColumn = comparison.domain() == Comparison.Domain.BIGINT
                && (call.arguments().size() > 2 || BigintRounding.hasUserVariable(call));
        return bindKeyMembership(
                comparison.createKey(roundsColumn ? BigintRounding.ofList(call).roundOperand(operand) : operand), keys);
    }

    private static Expression bindKeyMembership(Expression operandKey, List<Expression> keys) {
        Evaluator keySet = (row, context) ->
                KeySet.of(keys.stream().map(key -> key.evaluate(row, context)).toArray());
        return KeySet.bindMembership(operandKey, Expression.deriveFrom(keys, ColumnType.BIGINT, keySet));
    }

    /** Binds OR if {@code decisiveValue} is true, and otherwise AND. */
    private static Expression bindConnective(FunctionCall call, List<Expression> operands, boolean decisiveValue) {
        Evaluator[] conditions = operands.stream()
                .map(operand -> Conversions.toNumber(operand).evaluator())
                .toArray(Evaluator[]::new);
        return call.createResult(ColumnType.BIGINT, (row, context) -> {
            boolean unknown = false;
            for (Evaluator condition : conditions) {
                Object value = condition.evaluate(row, context);
                if (value == null) {
                    unknown = true;
                } else if (Conversions.isNonZero(value) == decisiveValue) {
                    return Conversions.fromBoolean(decisiveValue);
                }
            }
            return unknown ? null : Conversions.fromBoolean(!decisiveValue);
        });
    }

    /** MySQL replaces the test with a constant if, by its own rules, the operand cannot be NULL. */
    private static Expression bindNullTest(FunctionCall call) {
        Expression operand = call.getArgument(0);
        if (!operand.nullable() && !operand.constant()) {
            call.binding().addFoldedTest(call.syntax());
        }
        return bindTest(ResultLimits.refuseOverflow(operand, "IS NULL"), Objects::isNull);
    }

    private static Expression bindTest(Expression operand, Predicate<@Nullable Object> test) {
        return Expression.deriveFrom(
                        List.of(operand),
                        ColumnType.BIGINT,
                        (row, context) -> Conversions.fromBoolean(test.test(operand.evaluate(row, context))))
                .withNullable(false);
    }
}
