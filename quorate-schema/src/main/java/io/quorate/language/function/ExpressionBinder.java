package io.quorate.language.function;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Casts;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.ParameterType;
import io.quorate.language.expression.Types;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns syntax trees into expressions. */
public final class ExpressionBinder {
    /** Binds the nodes whose meaning depends on the clause: columns, aggregates, subqueries, VALUES() and DEFAULT(). */
    @FunctionalInterface
    public interface Resolver {
        Expression resolveNode(Node node, ExpressionBinder binder);

        /** Returns the value that the row already has for {@code node}, if it must not be evaluated again. */
        default @Nullable Expression findComputedValue(Node node) {
            return null;
        }

        /** Returns the bound {@code arguments} of {@code call} as its function receives them. */
        default List<Expression> convertArguments(Node.Call call, List<Expression> arguments) {
            return arguments;
        }
    }

    private final Binding binding;
    private final Resolver resolver;
    private final Set<String> assignedVariables;

    /** {@code assignedVariables} are the user variables that the statement assigns with {@code :=}. */
    public ExpressionBinder(Binding binding, Set<String> assignedVariables, Resolver resolver) {
        this.binding = binding;
        this.assignedVariables = assignedVariables;
        this.resolver = resolver;
    }

    /** Throws unless the function of {@code call} exists and accepts its number of arguments. */
    public static void checkSignature(Node.Call call) {
        FunctionRegistry.getDefinition(call);
    }

    public Binding getBinding() {
        return binding;
    }

    public boolean assignsVariables() {
        return !assignedVariables.isEmpty();
    }

    /** Binds a node for {@link Expression#isTrue}; an absent condition is true. */
    public Expression bindCondition(@Nullable Node node) {
        Node condition = node == null ? Node.Literal.of(Conversions.TRUE) : node;
        ParameterDerivation.deriveTypes(condition, ParameterType.SIGNED, binding);
        return Conversions.toNumber(bindNode(condition));
    }

    public List<Expression> bindAll(List<Node> nodes) {
        List<Expression> expressions = new ArrayList<>(nodes.size());
        for (Node node : nodes) {
            expressions.add(bindNode(node));
        }
        return expressions;
    }

    /** Unlike {@link #bindAll}, this derives the types of placeholders from {@code call}. */
    public List<Expression> bindArguments(Node.Call call) {
        return ParameterDerivation.bindArguments(call, this);
    }

    public Expression bindNode(Node node) {
        binding.recordNodes(1);
        Expression computedValue = resolver.findComputedValue(node);
        if (computedValue != null) {
            return computedValue;
        }
        Expression sharedCondition = binding.findSharedCondition(node);
        if (sharedCondition != null) {
            return sharedCondition;
        }
        return switch (node) {
            case Node.Literal literal -> bindLiteral(literal);
            case Node.HexLiteral(Binary value, boolean _) ->
                Binding.createConstant(
                        Types.inferLiteralType(value, Collation.BINARY),
                        false,
                        Coercibility.HEXADECIMAL,
                        (_, _) -> value);
            case Node.Parameter(int index) -> binding.getParameters().bindParameter(index);
            case Node.SystemVariable variable -> binding.bindSystemVariable(variable);
            case Node.UserVariable(String name) ->
                widenDecimalVariable(binding.bindUserVariable(name, assignedVariables.contains(name)));
            case Node.Cast cast -> bindCast(cast);
            case Node.Collate collate -> Casts.bindCollate(bindNode(collate.operand()), collate.collation());
            case Node.Call call -> bindCall(call);
            case Node.Default _, Node.AllColumns _ ->
                throw SqlException.unsupported("* or DEFAULT in place of an expression");
            case Node.ColumnName _,
                    Node.Aggregate _,
                    Node.ScalarSubquery _,
                    Node.Exists _,
                    Node.InSubquery _,
                    Node.AnySubquery _,
                    Node.WindowCall _ -> resolver.resolveNode(node, this);
        };
    }

    private Expression bindCast(Node.Cast cast) {
        if (cast.type().kind().isNumeric()) {
            ParameterDerivation.deriveTypes(cast.operand(), ParameterType.of(cast.type()), binding);
        }
        Expression operand = bindNode(cast.operand());
        if (operand.getKind() == TypeKind.JSON && !Types.isStringLike(cast.type())) {
            binding.recordNeedForJsonTypes();
        }
        return Casts.bindCast(
                operand, cast.usesConnectionCollation() ? applyConnectionCollation(cast.type()) : cast.type());
    }

    /** A decimal user variable has the widest type, but is itself shown with the scale of its value. */
    private static Expression widenDecimalVariable(Expression variable) {
        if (variable.getKind() != TypeKind.DECIMAL) {
            return variable;
        }
        return Expression.deriveFrom(
                List.of(variable),
                ColumnType.ofDecimal(ColumnType.MAX_DECIMAL_PRECISION, ColumnType.MAX_DECIMAL_SCALE),
                new Evaluator.VariableScale(variable.evaluator(), variable.evaluator()));
    }

    private ColumnType applyConnectionCollation(ColumnType type) {
        Collation collation = binding.getConnectionCollation();
        return type.withCollation(
                type.collation().isCaseInsensitive()
                        ? collation
                        : collation.getCharacterSet().getBinaryCollation());
    }

    private Expression bindLiteral(Node.Literal literal) {
        ColumnType type = literal.type() != null
                ? literal.type()
                : Types.inferLiteralType(literal.value(), binding.getConnectionCollation());
        Object value = literal.value() instanceof Text text
                ? Conversions.createString(text.bytes(), type.collation())
                : literal.value();
        return Binding.createConstant(type, value == null, Coercibility.COERCIBLE, new Evaluator.Literal(value));
    }

    private Expression bindCall(Node.Call call) {
        return switch (call.name()) {
            case "VALUES", "DEFAULT" -> resolver.resolveNode(call, this);
            case "ROW" -> throw new SqlException(ErrorCode.OPERAND_COLUMN_COUNT, "Operand should contain 1 column(s)");
            case ":=" ->
                bindAssignment(
                        ((Node.UserVariable) call.arguments().getFirst()).name(),
                        call.arguments().getLast());
            default -> {
                FunctionCall bound =
                        new FunctionCall(call, resolver.convertArguments(call, bindArguments(call)), binding);
                yield ParameterDerivation.refuseTruncatedQuotient(bound, FunctionRegistry.bindCall(bound));
            }
        };
    }

    private Expression bindAssignment(String name, Node node) {
        Expression operand = bindNode(node);
        boolean hasConnectionCollation =
                Conversions.hasConnectionCollation(node, operand, binding.getConnectionCollation());
        Collation collation = Conversions.findVariableCollation(node, operand);
        Expression source = Conversions.toVariableValue(operand);

        Expression assignment = binding.markVolatile(source).withEvaluator((row, context) -> {
            Object value = source.evaluate(row, context);
            context.getSessionAccess()
                    .setUserVariable(
                            name,
                            Conversions.encodeSignedness(value, source.type()),
                            collation,
                            hasConnectionCollation);
            return value;
        });
        return source.getKind() == TypeKind.DECIMAL ? omitPadding(assignment) : assignment;
    }

    /** An assigned decimal is shown rounded to the scale of its type, but without additional zeros. */
    private static Expression omitPadding(Expression decimal) {
        int scale = decimal.type().scale();
        Expression output = decimal.mapValue(decimal.type(), (value, _) -> {
            BigDecimal number = (BigDecimal) value;
            return number.setScale(Math.clamp(number.scale(), 0, scale), RoundingMode.HALF_UP);
        });
        return decimal.withEvaluator(new Evaluator.VariableScale(decimal.evaluator(), output.evaluator()));
    }
}
