package io.quorate.language.function;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.SqlException;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.CollationRules;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.ResultLimits;
import io.quorate.language.expression.Types;
import io.quorate.language.expression.ValueAccounting;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.TemporalScanner;
import io.quorate.schema.value.Text;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A call with bound arguments, and the common ways to make an expression of it. */
record FunctionCall(Node.Call syntax, List<Expression> arguments, Binding binding) {
    /** The functions that convert their other string arguments to the collation of one, and the index of that one. */
    private static final Map<String, Integer> SUBJECT_INDEXES =
            Map.of("REPLACE", 0, "LPAD", 0, "RPAD", 0, "TRIM", 0, "SUBSTRING_INDEX", 0, "INSTR", 0, "LOCATE", 1);

    /**
     * Computes a SQL value, or a {@code Boolean}, {@code Integer}, {@code String} or {@code byte[]} that stands for
     * one.
     */
    @FunctionalInterface
    interface Body {
        @Nullable
        Object compute(Arguments arguments);
    }

    String getName() {
        return syntax.name();
    }

    /** See {@link Binding#markVolatile}. */
    Expression markVolatile(Expression result) {
        return binding.markVolatile(result);
    }

    Expression getArgument(int index) {
        return arguments.get(index);
    }

    /** Returns the value of an argument that is a literal, possibly negated, and otherwise null. */
    @Nullable
    Object findLiteral(int index) {
        return switch (syntax.arguments().get(index)) {
            case Node.Literal literal -> literal.value();
            case Node.Call call
            when call.name().equals("UNARY -")
                    && call.arguments().getFirst() instanceof Node.Literal literal
                    && literal.value() instanceof Long value -> -value;
            default -> null;
        };
    }

    Collation getConnectionCollation() {
        return binding.getConnectionCollation();
    }

    /** Returns the value of an argument that is computed from literals alone, and otherwise null. */
    @Nullable
    Object findConstant(int index) {
        Node argument = syntax.arguments().get(index);
        if (argument.containsNode(binding::isFoldedTest)
                && hasOnlyLeaves(argument, node -> node instanceof Node.Literal || binding.isFoldedTest(node))) {
            throw SqlException.unsupported(getName() + " of a value that depends only on IS NULL of a NOT NULL column");
        }
        return getArgument(index).constant()
                        && hasOnlyLiterals(syntax.arguments().get(index))
                ? binding.evaluateConstant(getArgument(index))
                : null;
    }

    /** Returns {@code result} with accounting, unless this call is a simple operation on values of a fixed size. */
    Expression addAccounting(Expression result) {
        // IN evaluates a list of constants once, and then searches it.
        int operandCount = getName().equals("IN") && arguments.stream().skip(1).allMatch(Expression::constant)
                ? 2
                : arguments.size();
        boolean isSimple = operandCount <= 2
                && !Types.isStringLike(result.type())
                && arguments.stream().map(Expression::type).noneMatch(Types::isStringLike)
                && syntax.arguments().stream()
                        .allMatch(argument -> argument.getChildren().isEmpty());
        return isSimple ? result : ValueAccounting.accountCall(result, operandCount);
    }

    /** Records the value of a text {@code result} that is computed from literals, of which some are not ASCII. */
    Expression markConstantString(Expression result) {
        boolean isConstantString = result.constant()
                && result.getKind().isText()
                && !(result.evaluator() instanceof Evaluator.Delegating)
                && hasNonAsciiLiteral(syntax)
                && hasOnlyLiterals(syntax);
        Object value = isConstantString ? binding.evaluateConstant(result) : null;
        return value == null ? result : result.withEvaluator(new Evaluator.ConstantString(result.evaluator(), value));
    }

    private static boolean hasNonAsciiLiteral(Node node) {
        return (node instanceof Node.Literal literal && literal.value() instanceof Text text && !text.isAscii())
                || node.getChildren().stream().anyMatch(FunctionCall::hasNonAsciiLiteral);
    }

    private static boolean hasOnlyLiterals(Node node) {
        return hasOnlyLeaves(node, Node.Literal.class::isInstance);
    }

    private static boolean hasOnlyLeaves(Node node, Predicate<Node> isLeaf) {
        return isLeaf.test(node)
                || (!node.getChildren().isEmpty()
                        && node.getChildren().stream().allMatch(child -> hasOnlyLeaves(child, isLeaf)));
    }

    /** Refuses computed strings that MySQL cannot convert to the character set of another argument. */
    void checkCharacterSets() {
        boolean hasSingleByteText =
                arguments.stream().anyMatch(argument -> argument.type().hasCollation() && !isMultiByte(argument));
        if (hasSingleByteText && IntStream.range(0, arguments.size()).anyMatch(this::mayComputeNonAsciiText)) {
            throw SqlException.unsupported(
                    getName() + " of a computed string and one of a smaller character set without CONVERT");
        }
        if (hasBinaryArgument()
                && syntax.arguments().stream()
                        .flatMap(node -> node.getChildren().stream())
                        .anyMatch(FunctionCall::hasNonAsciiLiteral)) {
            refuseComputedTextAsBytes();
        }
    }

    /** In MySQL, the number that LOCATE returns also has the character set of its arguments. */
    private boolean mayComputeNonAsciiText(int index) {
        Expression argument = getArgument(index);
        Node node = syntax.arguments().get(index);
        return ((isMultiByte(argument) && argument.coercibility() == Coercibility.COERCIBLE)
                        || isCallOf(node, "LOCATE", "INSTR"))
                && (!argument.constant() || argument.evaluator() instanceof Evaluator.Converted)
                && (hasNonAsciiLiteral(node) || node.containsNode(child -> isCallOf(child, "DAYNAME", "MONTHNAME")));
    }

    static boolean isCallOf(Node node, String... names) {
        return node instanceof Node.Call call && List.of(names).contains(call.name());
    }

    private boolean hasBinaryArgument() {
        return arguments.stream()
                .anyMatch(
                        argument -> argument.getKind().isBinary() && argument.coercibility() != Coercibility.IGNORABLE);
    }

    /** Beside a binary string, MySQL computes such text on bytes instead of characters. */
    void refuseComputedTextAsBytes() {
        if (hasBinaryArgument()
                && IntStream.range(0, arguments.size())
                        .anyMatch(index -> getArgument(index).getKind().isText()
                                && !syntax.arguments().get(index).getChildren().isEmpty())) {
            throw SqlException.unsupported(getName() + " of a binary string and computed text without CAST");
        }
    }

    private static boolean isMultiByte(Expression argument) {
        return argument.type().collation().getCharacterSet().getMaxBytesPerCharacter() > 1;
    }

    /** Returns the fractional second digits of an argument after its conversion to a time. */
    int getTemporalScale(int index) {
        if (findConstant(index) instanceof Text literal) {
            String text = literal.toString();
            return text.contains(".")
                    ? Math.min(text.length() - 1 - text.lastIndexOf('.'), ColumnType.MAX_TEMPORAL_SCALE)
                    : 0;
        }
        return Types.getTemporalScale(getArgument(index).type());
    }

    /** Like {@link #getTemporalScale}, for a date and time, in which a period can also delimit fields. */
    int getDateTimeScale(int index) {
        if (!(findConstant(index) instanceof Text literal) || binding.usesVersion2Types()) {
            return getTemporalScale(index);
        }
        return TemporalScanner.hasDateFields(literal.toString())
                ? Math.min(TemporalScanner.countFractionDigits(literal.toString()), ColumnType.MAX_TEMPORAL_SCALE)
                : ColumnType.MAX_TEMPORAL_SCALE;
    }

    FunctionCall mapArguments(UnaryOperator<Expression> function) {
        return new FunctionCall(syntax, arguments.stream().map(function).toList(), binding);
    }

    FunctionCall refuseTemporalLiterals() {
        arguments.forEach(argument -> Conversions.refuseTemporalLiteral(argument, getName()));
        return this;
    }

    FunctionCall resolveCollationConflicts() {
        return new FunctionCall(syntax, CollationRules.resolveConflicts(arguments), binding);
    }

    Collation mergeCollations(List<Expression> operands) {
        // MySQL converts the bytes, and can fail, even if another argument makes the result NULL.
        if (SUBJECT_INDEXES.containsKey(getName())
                && !selectCollationSources(operands).getFirst().getKind().isBinary()
                && operands.stream().anyMatch(operand -> operand.getKind().isBinary() && !operand.constant())) {
            throw SqlException.unsupported(getName() + " of text and a binary column without CAST");
        }
        Collation collation =
                CollationRules.mergeCollations(selectCollationSources(operands), getConnectionCollation(), getName());
        if (SUBJECT_INDEXES.containsKey(getName())
                && collation != Collation.BINARY
                && operands.stream()
                        .anyMatch(operand -> operand.type().hasCollation()
                                && operand.coercibility() == Coercibility.IMPLICIT
                                && !collation
                                        .getCharacterSet()
                                        .containsAll(operand.type().collation().getCharacterSet()))) {
            throw SqlException.unsupported(
                    getName() + " of text and a column of a larger character set without CONVERT");
        }
        return collation;
    }

    private List<Expression> selectCollationSources(List<Expression> operands) {
        Integer subjectIndex = SUBJECT_INDEXES.get(getName());
        return subjectIndex == null ? operands : List.of(getArgument(subjectIndex));
    }

    /** Returns an expression that can be NULL only if an argument can. */
    Expression createResult(ColumnType type, Evaluator evaluator) {
        return Expression.deriveFrom(arguments, type, evaluator)
                .withNullable(arguments.stream().anyMatch(Expression::nullable));
    }

    /** Binds a function that returns a string in the collation of its STRING arguments. */
    Expression bindStringFunction(Body body, ArgumentType... signature) {
        long length = Math.max(
                Types.MAX_VARCHAR_LENGTH,
                arguments.stream()
                        .mapToLong(argument -> Types.getTextLength(argument.type()))
                        .max()
                        .orElse(0));
        Expression result = bindFunction(Types.createStringType(length, findCollation(signature)), body, signature);
        return result.withCoercibility(
                Expression.deriveFrom(selectCollationSources(arguments), result.type(), result.evaluator())
                        .coercibility());
    }

    /** Binds a function that is NULL if any argument is. The last type of {@code signature} repeats. */
    Expression bindFunction(ColumnType type, Body body, ArgumentType... signature) {
        Collation collation = findCollation(signature);
        Expression[] converted = new Expression[arguments.size()];
        Arrays.setAll(
                converted, index -> convertArgument(getArgument(index), getArgumentType(signature, index), collation));
        return Expression.deriveFrom(arguments, type, (row, context) -> {
            Object[] values = new Object[converted.length];
            for (int i = 0; i < values.length; i++) {
                Object value = converted[i].evaluate(row, context);
                if (value == null) {
                    return null;
                }
                values[i] = value;
            }
            ValueAccounting.reserveForOperands(values, context);
            return convertResult(body.compute(new Arguments(values, context)), type.collation(), context);
        });
    }

    private Collation findCollation(ArgumentType[] signature) {
        return mergeCollations(IntStream.range(0, arguments.size())
                .filter(index -> getArgumentType(signature, index) == ArgumentType.STRING)
                .mapToObj(this::getArgument)
                .toList());
    }

    private static ArgumentType getArgumentType(ArgumentType[] signature, int index) {
        return signature[Math.min(index, signature.length - 1)];
    }

    private static Expression convertArgument(Expression argument, ArgumentType type, Collation collation) {
        return switch (type) {
            case STRING -> Conversions.toStringOf(argument, collation);
            case BYTES -> Conversions.toStringOf(argument, Collation.BINARY);
            case INTEGER -> Conversions.toInteger(argument);
            case DECIMAL -> Conversions.toDecimal(argument);
            case DOUBLE -> Conversions.toDouble(argument);
            case DATETIME -> Conversions.toDateTime(argument);
            case TIME -> Conversions.toTime(argument);
        };
    }

    private static @Nullable Object convertResult(
            @Nullable Object result, Collation collation, EvaluationContext context) {
        return switch (result) {
            case Boolean value -> Conversions.fromBoolean(value);
            case Integer value -> (Object) value.longValue();
            case String value -> {
                ValueAccounting.reserveForEncoding(value, context);
                yield convertResult(
                        value.getBytes(collation == Collation.BINARY ? ISO_8859_1 : UTF_8), collation, context);
            }
            case byte[] value ->
                ResultLimits.checkResultLength(value.length, context)
                        ? Conversions.createString(value, collation)
                        : null;
            case null, default -> result;
        };
    }
}
