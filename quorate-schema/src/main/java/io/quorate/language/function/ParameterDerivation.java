package io.quorate.language.function;

import io.quorate.base.SqlException;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.ParameterBindings;
import io.quorate.language.expression.ParameterBindings.Derivation;
import io.quorate.language.expression.ParameterBindings.InvalidText;
import io.quorate.language.expression.ParameterType;
import io.quorate.language.expression.ResultLimits;
import io.quorate.language.parse.ReservedWords;
import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * MySQL's rules for the types of placeholders. A placeholder is untyped, and so is a call whose result type depends on
 * untyped arguments alone. Such a node takes the type of its first typed sibling, or the one that its position requires.
 */
public final class ParameterDerivation {
    private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "/", "MOD");
    private static final Set<String> UNARY_ARITHMETIC = Set.of("UNARY -", "ABS", "FLOOR", "CEIL", "CEILING");
    private static final Set<String> DATE_UNITS = ReservedWords.splitWords("DAY WEEK MONTH QUARTER YEAR YEAR_MONTH");

    /** How an argument gets its type. */
    private enum Role {
        /** From the other arguments of this role, or else from the context of the call. */
        RESULT(ParameterType.STRING),
        /** From the other arguments of this role, as for the next two. */
        COMPARED(ParameterType.STRING),
        DIVIDED(ParameterType.SIGNED),
        COMBINED_BITS(ParameterType.BIT_STRING),
        BITS(ParameterType.BIT_STRING),
        STRING(ParameterType.STRING),
        INTEGER(ParameterType.SIGNED),
        /** The number of CONV, which can have letters. */
        DIGITS(ParameterType.SIGNED),
        DECIMAL(ParameterType.DECIMAL),
        DOUBLE(ParameterType.DOUBLE),
        DATE(ParameterType.DATE),
        DATETIME(ParameterType.DATETIME);

        final ParameterType defaultType;

        Role(ParameterType defaultType) {
            this.defaultType = defaultType;
        }

        boolean sharesType() {
            return compareTo(COMBINED_BITS) <= 0;
        }
    }

    private record Sibling(ParameterType type, boolean isColumn) {}

    private ParameterDerivation() {}

    /** Derives the types in {@code value} from the column that stores it. A placeholder by itself is stored unconverted. */
    public static void deriveFromColumn(Node value, ColumnType columnType, Binding binding) {
        if (!(value instanceof Node.Parameter)) {
            deriveTypes(value, ParameterType.of(columnType), binding);
        }
    }

    /** Gives {@code type} to the placeholders of {@code node}, if it is untyped. */
    public static void deriveTypes(Node node, ParameterType type, Binding binding) {
        if (binding.getParameters().arePlaceholders() && isUntyped(node)) {
            propagateType(node, Derivation.of(type), binding.getParameters());
        }
    }

    /** Binds the typed arguments of {@code call}, and then the others with the types that follow from those. */
    static List<Expression> bindArguments(Node.Call call, ExpressionBinder binder) {
        ParameterBindings parameters = binder.getBinding().getParameters();
        if (!parameters.arePlaceholders()) {
            return binder.bindAll(call.arguments());
        }
        List<Node> nodes = call.arguments();
        Expression[] arguments = new Expression[nodes.size()];
        Map<Role, Sibling> typedSiblings = new EnumMap<>(Role.class);
        for (int index = 0; index < arguments.length; index++) {
            if (!isUntyped(nodes.get(index))) {
                arguments[index] = binder.bindNode(nodes.get(index));
                Role role = getRole(call, index);
                if (role.sharesType() && providesType(call, index)) {
                    typedSiblings.putIfAbsent(
                            role,
                            new Sibling(
                                    parameters.getPreparedType(nodes.get(index), arguments[index]),
                                    arguments[index].isColumn()));
                }
            }
        }
        boolean isDescribedAsSigned = isDescribedAsSigned(call, arguments);
        for (int index = 0; index < arguments.length; index++) {
            if (arguments[index] == null) {
                Node node = nodes.get(index);
                Role role = getRole(call, index);
                Derivation derivation = createDerivation(call, node, role, typedSiblings.get(role));
                boolean widensResult = isDescribedAsSigned && role == Role.RESULT;
                propagateType(
                        node, new Derivation(derivation.type(), derivation.invalidText(), widensResult), parameters);
                Expression argument = binder.bindNode(node);
                arguments[index] = node instanceof Node.Parameter parameter
                                && (widensResult
                                        || isArithmetic(call)
                                        || call.name().equals("NULLIF"))
                        ? parameters.assignTypeToNull(parameter.index(), argument)
                        : argument;
            }
        }
        recordIntegerCall(call, arguments, parameters);
        return Arrays.asList(arguments);
    }

    /**
     * Returns whether {@code call} is unsigned for a string or NULL, but signed for an integer parameter. PREPARE reports
     * the latter, and Connector/J decodes every execution by it, so a result needs a type in which its highest bit is 0.
     * {@code typedArguments} has null for each untyped argument.
     */
    private static boolean isDescribedAsSigned(Node.Call call, @Nullable Expression[] typedArguments) {
        if (isArithmetic(call)) {
            return false;
        }
        boolean isNullIfOfParameter = call.name().equals("NULLIF") && typedArguments[0] == null;
        boolean hasUnsignedResult = false;
        for (int index = 0; index < typedArguments.length; index++) {
            Expression argument = typedArguments[index];
            if (argument != null && !argument.isNullLiteral() && getRole(call, index) == Role.RESULT) {
                if (ParameterType.of(argument.type()) != ParameterType.UNSIGNED
                        || (argument.getKind().getByteWidth() == Long.BYTES && !isNullIfOfParameter)) {
                    return false;
                }
                hasUnsignedResult = true;
            }
        }
        return hasUnsignedResult;
    }

    /** A fraction in the parameter of {@code n + ?} must not change the type that a sibling of this call derives. */
    private static void recordIntegerCall(Node.Call call, Expression[] arguments, ParameterBindings parameters) {
        Set<ParameterType> types = EnumSet.noneOf(ParameterType.class);
        for (int index = 0; index < arguments.length; index++) {
            if (getRole(call, index) == Role.RESULT
                    && !call.arguments().get(index).equals(Node.Literal.OMITTED)) {
                types.add(parameters.getPreparedType(call.arguments().get(index), arguments[index]));
            }
        }
        if (types.size() == 1 && !call.name().equals("/") && !call.name().equals("UNARY -")) {
            types.stream()
                    .filter(type -> type == ParameterType.SIGNED || type == ParameterType.UNSIGNED)
                    .forEach(type -> parameters.addIntegerCall(call, type));
        }
    }

    /**
     * In an integer context, MySQL truncates the quotient of {@code ? / ?}, unless it has prepared the statement again.
     * Returns {@code result}, the bound {@code call}, with error 1235 where that matters for strings.
     */
    static Expression refuseTruncatedQuotient(FunctionCall call, Expression result) {
        ParameterBindings parameters = call.binding().getParameters();
        if (!parameters.arePlaceholders()
                || !call.getName().equals("/")
                || !isUntyped(call.syntax())
                || !call.arguments().stream()
                        .allMatch(operand -> operand.getKind().isInteger())
                || !call.syntax().containsNode(parameters::isBoundAsString)) {
            return result;
        }
        ColumnType type = call.getArgument(0).type();
        return result.mapValue(type, (value, _) -> {
            BigDecimal quotient = (BigDecimal) value;
            if (quotient.stripTrailingZeros().scale() > 0) {
                throw SqlException.unsupported(
                        "a fractional quotient of two string parameters in an integer context without CAST");
            }
            return ResultLimits.fitExactResult(quotient.setScale(0), type, "/");
        });
    }

    private static Derivation createDerivation(Node.Call call, Node argument, Role role, @Nullable Sibling sibling) {
        ParameterType type =
                sibling != null ? sibling.type() : isArithmetic(call) ? ParameterType.DOUBLE : role.defaultType;
        if (!(argument instanceof Node.Parameter)) {
            return type == ParameterType.BIT_STRING ? Derivation.STRING : Derivation.of(type);
        }
        if (role == Role.COMPARED && type.isTemporal()) {
            // A comparison with a column converts the string itself, as it does a literal.
            return sibling != null && sibling.isColumn() ? Derivation.STRING : new Derivation(type, InvalidText.KEEP);
        }
        if (type == ParameterType.DECIMAL && call.name().equals("NULLIF")) {
            // MySQL returns the invalid text itself as a decimal.
            return new Derivation(type, InvalidText.REFUSE);
        }
        return switch (role) {
            case DIGITS, DATE, DATETIME -> new Derivation(type, InvalidText.KEEP);
            case COMPARED ->
                type == ParameterType.YEAR_OR_BIT || hasTypedBound(call)
                        ? Derivation.of(type)
                        : new Derivation(type, InvalidText.READ_PREFIX);
            default -> Derivation.of(type);
        };
    }

    /** Such a bound of BETWEEN can make MySQL read the other operands as decimals or doubles. */
    private static boolean hasTypedBound(Node.Call call) {
        return call.name().equals("BETWEEN")
                && call.arguments().stream().skip(1).anyMatch(bound -> !isUntyped(bound));
    }

    private static boolean isArithmetic(Node.Call call) {
        return ARITHMETIC.contains(call.name()) || UNARY_ARITHMETIC.contains(call.name());
    }

    /** MySQL ignores a missing ELSE, and all but two arguments of GREATEST and LEAST. */
    private static boolean providesType(Node.Call call, int index) {
        return !call.arguments().get(index).equals(Node.Literal.OMITTED)
                && (index < 2 || !FunctionCall.isCallOf(call, "GREATEST", "LEAST"));
    }

    private static boolean isUntyped(Node node) {
        if (!(node instanceof Node.Call call)) {
            return node instanceof Node.Parameter;
        }
        boolean hasUntypedResult = false;
        for (int index = 0; index < call.arguments().size(); index++) {
            Node argument = call.arguments().get(index);
            if (getRole(call, index) == Role.RESULT && providesType(call, index)) {
                if (!isUntyped(argument)) {
                    return false;
                }
                hasUntypedResult = true;
            }
        }
        return hasUntypedResult;
    }

    private static void propagateType(Node untypedNode, Derivation derivation, ParameterBindings parameters) {
        if (untypedNode instanceof Node.Parameter(int index)) {
            parameters.addDerivation(index, derivation);
        } else if (untypedNode instanceof Node.Call call) {
            for (int index = 0; index < call.arguments().size(); index++) {
                if (getRole(call, index) == Role.RESULT
                        && isUntyped(call.arguments().get(index))) {
                    propagateType(call.arguments().get(index), derivation, parameters);
                }
            }
        }
    }

    private static Role getRole(Node.Call call, int index) {
        boolean isLast = index == call.arguments().size() - 1;
        return switch (call.name()) {
            case "COALESCE", "IFNULL", "NULLIF", "ANY_VALUE", "GREATEST", "LEAST" -> Role.RESULT;
            case "IF" -> index > 0 ? Role.RESULT : Role.INTEGER;
            case "CASE" -> index % 2 == 1 || isLast ? Role.RESULT : Role.STRING;
            case "SIMPLE CASE" -> (index > 0 && index % 2 == 0) || isLast ? Role.RESULT : Role.COMPARED;
            case "=", "<>", "<", "<=", ">", ">=", "<=>", "BETWEEN", "IN", "FIELD", "STRCMP" -> Role.COMPARED;
            case "DIV" -> Role.DIVIDED;
            case "&", "|", "^" -> Role.COMBINED_BITS;
            case "~", "BIT_COUNT", "<<", ">>" -> index == 0 ? Role.BITS : Role.INTEGER;
            case "AND", "OR", "XOR", "NOT", "IS TRUE", "IS FALSE", "SPACE", "LAST_INSERT_ID", "MAKEDATE" ->
                Role.INTEGER;
            case "ROUND", "TRUNCATE" -> index == 0 ? Role.DECIMAL : Role.INTEGER;
            case "SIGN", "POW", "POWER", "EXP", "SQRT", "LN", "LOG", "LOG10", "SLEEP" -> Role.DOUBLE;
            case "SIN", "COS", "TAN", "COT", "ASIN", "ACOS", "ATAN", "ATAN2", "DEGREES", "RADIANS" -> Role.DOUBLE;
            case "FROM_UNIXTIME", "SEC_TO_TIME" -> index == 0 ? Role.DECIMAL : Role.STRING;
            case "CONV" -> index == 0 ? Role.DIGITS : Role.INTEGER;
            case "ELT" -> index == 0 ? Role.INTEGER : Role.STRING;
            case "SUBSTRING", "SUBSTR", "MID" -> index > 0 ? Role.INTEGER : Role.STRING;
            case "LEFT", "RIGHT", "REPEAT", "LPAD", "RPAD", "SHA2", "WEEK", "YEARWEEK" ->
                index == 1 ? Role.INTEGER : Role.STRING;
            case "GET_LOCK", "UUID_TO_BIN", "BIN_TO_UUID" -> index == 1 ? Role.INTEGER : Role.STRING;
            case "SUBSTRING_INDEX", "LOCATE" -> index == 2 ? Role.INTEGER : Role.STRING;
            case "DATE_ADD", "DATE_SUB" -> getIntervalRole(call, index);
            default -> isArithmetic(call) ? Role.RESULT : Role.STRING;
        };
    }

    private static Role getIntervalRole(Node.Call call, int index) {
        String unit = call.arguments().getLast() instanceof Node.Literal literal ? String.valueOf(literal.value()) : "";
        if (index == 0) {
            return DATE_UNITS.contains(unit) ? Role.DATE : Role.DATETIME;
        }
        return unit.contains("_") ? Role.STRING : unit.equals("SECOND") ? Role.DECIMAL : Role.INTEGER;
    }
}
