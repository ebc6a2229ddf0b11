package io.quorate.language.expression;

import static java.util.Objects.requireNonNull;

import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.NumericText;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one plan. A string that a client has bound is converted to the type that was derived for its
 * placeholder. Every other value, and every literal of a text statement, keeps its own type.
 */
public final class ParameterBindings {
    /** What becomes of a string that is no value of the derived type. */
    public enum InvalidText {
        /** It acts as its literal. */
        KEEP,
        /** Its numeric prefix is used, with a warning. For an integer type, the prefix ends before a fraction. */
        READ_PREFIX,
        /** The same, but error 1235 if the operator that reads it could find another prefix. */
        READ_UNAMBIGUOUS_PREFIX,
        REFUSE
    }

    /** With {@code widensAboveSignedRange}, an integer from 2^63 on is a DECIMAL although {@code type} is unsigned. */
    public record Derivation(ParameterType type, InvalidText invalidText, boolean widensAboveSignedRange) {
        public static final Derivation STRING = new Derivation(ParameterType.STRING, InvalidText.KEEP);

        public Derivation(ParameterType type, InvalidText invalidText) {
            this(type, invalidText, false);
        }

        public static Derivation of(ParameterType type) {
            return new Derivation(type, InvalidText.READ_UNAMBIGUOUS_PREFIX);
        }
    }

    private final Binding binding;
    private final Map<Integer, Derivation> derivations = new HashMap<>();

    /** The filter and the index key of a condition share one guard, and one conversion in each execution. */
    private final Map<Integer, Expression> expressions = new HashMap<>();

    /** The calls that have an integer type in MySQL, unless the value of one of their parameters widens it. */
    private final IdentityHashMap<Node, ParameterType> integerCalls = new IdentityHashMap<>(1);

    ParameterBindings(Binding binding) {
        this.binding = binding;
    }

    /** Returns whether the parameters are placeholders, and not the literals of a text statement. */
    public boolean arePlaceholders() {
        return binding.getContext().isPreparedStatement();
    }

    /** The first derivation is final, because planning binds a placeholder again without its context. */
    public void addDerivation(int index, Derivation derivation) {
        derivations.putIfAbsent(index, derivation);
    }

    public void addIntegerCall(Node.Call call, ParameterType type) {
        integerCalls.put(call, type);
    }

    /** Returns the type that {@code operand}, the bound {@code node}, has before any parameter has a value. */
    public ParameterType getPreparedType(Node node, Expression operand) {
        return node instanceof Node.Parameter(int index)
                ? derivations.getOrDefault(index, Derivation.STRING).type
                : integerCalls.getOrDefault(node, ParameterType.of(operand.type()));
    }

    /** Returns whether a string or NULL makes a call unsigned that PREPARE has described as signed. */
    public boolean changesSignedness() {
        return derivations.entrySet().stream()
                .filter(entry -> entry.getValue().widensAboveSignedRange)
                .anyMatch(entry -> !(binding.getContext().getParameter(entry.getKey()) instanceof Number));
    }

    /** Returns whether {@code node} is a placeholder of a prepared statement that is bound as NULL. */
    public boolean isBoundAsNull(Node node) {
        return node instanceof Node.Parameter(int index)
                && arePlaceholders()
                && binding.getContext().getParameter(index) == null;
    }

    public boolean isBoundAsString(Node node) {
        return node instanceof Node.Parameter(int index)
                && (binding.getContext().getParameter(index) instanceof Text
                        || binding.getContext().getParameter(index) instanceof Binary);
    }

    public Expression bindParameter(int index) {
        return expressions.computeIfAbsent(index, this::createExpression);
    }

    private Expression createExpression(int index) {
        Expression input = binding.bindInput(Coercibility.COERCIBLE, execution -> execution.getParameter(index));
        Derivation derivation = derivations.getOrDefault(index, Derivation.STRING);
        if (derivation.type == ParameterType.STRING
                || input.isNullLiteral()
                || !input.getKind().isString()) {
            return input;
        }
        return convertString(input, derivation);
    }

    /** Gives a NULL {@code operand} its derived type, which then decides the type of the call that reads it. */
    public Expression assignTypeToNull(int index, Expression operand) {
        ParameterType type = derivations.getOrDefault(index, Derivation.STRING).type;
        return operand.isNullLiteral() && type.isNumeric()
                ? operand.mapValue(type.getColumnType(), (value, _) -> value)
                : operand;
    }

    private Expression convertString(Expression string, Derivation derivation) {
        ParameterType type = derivation.type;
        if (type == ParameterType.BIT_STRING) {
            throw SqlException.unsupported("bit operations on a parameter that is bound as a string; bind an integer");
        }
        Expression parsed = string.mapValue(type.getColumnType(), (value, execution) -> {
                    Object converted = type.parseValue(Conversions.getBytes(value), execution.getTimeZone());
                    return derivation.widensAboveSignedRange && converted instanceof BigInteger integer
                            ? new BigDecimal(integer)
                            : converted;
                })
                .cacheIfConstant();
        Object value = parsed.evaluate(binding.getContext());
        ParameterType actualType = findActualType(type, value);
        binding.addGuard(execution -> findActualType(type, parsed.evaluate(execution)) == actualType);
        if (actualType == null) {
            return derivation.invalidText == InvalidText.KEEP ? string : convertInvalidString(string, derivation);
        }
        if (actualType == ParameterType.DOUBLE
                && type != actualType
                && derivation.invalidText != InvalidText.READ_PREFIX
                && derivation.invalidText != InvalidText.KEEP) {
            // Outside a comparison, MySQL's result for a number beyond the range of DECIMAL depends on the operator.
            return convertInvalidString(string, new Derivation(type, InvalidText.REFUSE));
        }
        Evaluator evaluator = parsed.evaluator();
        return new Expression(
                actualType.getColumnType(),
                true,
                true,
                Coercibility.NUMERIC,
                actualType == ParameterType.DECIMAL ? new Evaluator.VariableScale(evaluator, evaluator) : evaluator);
    }

    private static @Nullable ParameterType findActualType(ParameterType type, @Nullable Object value) {
        return value == null ? null : type.widenFor(value);
    }

    /** MySQL reads the prefix of such a string with a warning, but only if the statement evaluates it. */
    private static Expression convertInvalidString(Expression string, Derivation derivation) {
        ParameterType type = derivation.type;
        Evaluator refusal = (row, execution) -> {
            throw SqlException.unsupported("a string parameter that is no valid %s here: '%s'"
                    .formatted(
                            type.getColumnType().kind().getSqlName(),
                            ValueFormat.describeValue(string.evaluate(row, execution), 0)));
        };
        if (type.isTemporal() || derivation.invalidText == InvalidText.REFUSE) {
            return new Expression(type.getColumnType(), true, true, Coercibility.NUMERIC, refusal);
        }
        return switch (type) {
            // Where MySQL shows a decimal with its own scale, it shows the text of this one.
            case DECIMAL ->
                Conversions.castToDecimal(string).mapEvaluator(prefix -> new Evaluator.VariableScale(prefix, refusal));
            case DOUBLE -> Conversions.toDouble(string);
            default -> readIntegerPrefix(string, derivation, refusal);
        };
    }

    private static Expression readIntegerPrefix(Expression string, Derivation derivation, Evaluator refusal) {
        ParameterType type = derivation.type;
        Expression prefix = Conversions.toInteger(string);
        return Expression.deriveFrom(List.of(string), type.getColumnType(), (row, execution) -> {
                    String text = Conversions.decodeString(requireNonNull(string.evaluate(row, execution)));
                    return prefix.evaluate(row, execution) instanceof Long integer
                                    && (integer >= 0 || type == ParameterType.SIGNED)
                                    && (derivation.invalidText == InvalidText.READ_PREFIX
                                            || NumericText.parse(text).value().compareTo(BigDecimal.valueOf(integer))
                                                    == 0)
                            ? integer
                            : refusal.evaluate(row, execution);
                })
                .cacheIfConstant();
    }
}
