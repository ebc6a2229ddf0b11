package io.quorate.language.expression;

import static java.util.Objects.requireNonNull;

import io.quorate.base.SqlException;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.LongProduct;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects what a plan assumes of the execution for which it is bound. Parameters and variables take the types of
 * their current values, so the plan is valid for another execution only if all {@link TypeGuard}s hold.
 */
public final class Binding {
    /** An expression with its type, evaluator, guard and implicit conversions. */
    private static final int BYTES_PER_NODE = 320;
    /** Requires an input to have the type for which the plan was bound. */
    @FunctionalInterface
    public interface TypeGuard {
        boolean isSatisfied(EvaluationContext context);
    }

    private final Collation connectionCollation;
    private final boolean usesVersion2Types;
    private final boolean isAccepted;
    private final ParameterBindings parameters;
    private final List<TypeGuard> guards = new ArrayList<>();
    private final List<Consumer<EvaluationContext>> literalChecks = new ArrayList<>();

    private final Set<Node> foldedTests = Collections.newSetFromMap(new IdentityHashMap<>(1));
    private final IdentityHashMap<Node, Expression> sharedConditions = new IdentityHashMap<>(1);

    /** Null after {@link #finishBinding}. */
    private @Nullable EvaluationContext context;

    private int volatileCount;
    private boolean erasesJsonType;
    private boolean needsJsonTypes;
    private boolean guardsParameterCollation;

    public Binding(EvaluationContext context, boolean usesVersion2Types) {
        this(context, usesVersion2Types, false);
    }

    public Binding(EvaluationContext context, boolean usesVersion2Types, boolean isAccepted) {
        this.context = context;
        this.isAccepted = isAccepted;
        this.usesVersion2Types = usesVersion2Types;
        this.parameters = new ParameterBindings(this);
        connectionCollation = context.getConnectionCollation();
    }

    /** Releases the execution. An evaluator can reference this object, and would keep its literals, session and transaction. */
    public void finishBinding() {
        context = null;
    }

    EvaluationContext getContext() {
        return requireNonNull(context, "the binding is finished");
    }

    /** Returns whether functions have the result types of group version 2, in which that of YEAR is signed. */
    public boolean usesVersion2Types() {
        return usesVersion2Types;
    }

    /** Returns whether the expression is part of a table's definition, so that no newer refusal may apply to it. */
    public boolean isAccepted() {
        return isAccepted;
    }

    public Collation getConnectionCollation() {
        return connectionCollation;
    }

    public ParameterBindings getParameters() {
        return parameters;
    }

    public void addGuard(TypeGuard guard) {
        guards.add(guard);
    }

    public List<TypeGuard> getGuards() {
        return List.copyOf(guards);
    }

    /** Returns the value that a constant has in the execution for which the plan is bound. */
    public @Nullable Object evaluateConstant(Expression constant) {
        Object value = constant.evaluate(getContext());
        getContext().getStatementMemory().addAttemptBytes(MemoryAccount.getStringLength(value));
        return value;
    }

    /** Adds a check that precedes each execution whose parameters are the literals of a text statement. */
    public void addLiteralCheck(Consumer<EvaluationContext> check) {
        literalChecks.add(check);
    }

    public List<Consumer<EvaluationContext>> getLiteralChecks() {
        return List.copyOf(literalChecks);
    }

    /** Accounts for the memory and work of {@code count} nodes that are about to be added to the plan. */
    public void recordNodes(int count) {
        getContext().recordWork(count);
        getContext().getStatementMemory().addAttemptBytes((long) BYTES_PER_NODE * count);
    }

    /** Accounts for {@code count} comparisons of names or nodes, and throws if the statement must stop. */
    public void recordComparisons(int count) {
        getContext().recordEvaluations(count);
    }

    /** Marks {@code expression} as having a side effect, or a value that differs between evaluations on the same row. */
    public Expression markVolatile(Expression expression) {
        volatileCount++;
        return expression.markVolatile();
    }

    /** Returns the number of calls of {@link #markVolatile} so far. */
    public int getVolatileCount() {
        return volatileCount;
    }

    /** Records that a decimal, date or time becomes JSON. MySQL keeps its type, and the text of a document does not. */
    public void recordErasedJsonType() {
        erasesJsonType = true;
        checkJsonTypes();
    }

    /** Records that the statement stores values, or compares or inspects JSON, for which those types matter. */
    public void recordNeedForJsonTypes() {
        needsJsonTypes = true;
        checkJsonTypes();
    }

    private void checkJsonTypes() {
        if (erasesJsonType && needsJsonTypes) {
            throw SqlException.unsupported(
                    "a DECIMAL, date or time as a JSON value in a write, or in a query that compares or inspects JSON; CAST it to DOUBLE or CHAR");
        }
    }

    /** Records that MySQL treats {@code test} as a constant. */
    public void addFoldedTest(Node test) {
        foldedTests.add(test);
    }

    public boolean isFoldedTest(Node node) {
        return foldedTests.contains(node);
    }

    /** Makes all uses of {@code node} share one evaluation of {@code condition}, which has no column, in each execution. */
    public void addSharedCondition(Node node, Expression condition) {
        sharedConditions.putIfAbsent(
                node,
                Expression.deriveFrom(List.of(), condition.type(), condition.evaluator())
                        .cacheIfConstant()
                        .markVolatile());
    }

    public @Nullable Expression findSharedCondition(Node node) {
        return sharedConditions.isEmpty() ? null : sharedConditions.get(node);
    }

    Expression bindInput(Coercibility stringCoercibility, Function<EvaluationContext, @Nullable Object> source) {
        return bindInput(
                stringCoercibility,
                stringCoercibility == Coercibility.SYSCONST ? Collation.UTF8MB3_GENERAL_CI : bindParameterCollation(),
                source);
    }

    private Collation bindParameterCollation() {
        Collation collation = getContext().getSessionAccess().getParameterCollation();
        if (!guardsParameterCollation) {
            guardsParameterCollation = true;
            guards.add(execution -> execution.getSessionAccess().getParameterCollation() == collation);
        }
        return collation;
    }

    private Expression bindInput(
            Coercibility stringCoercibility,
            Collation collation,
            Function<EvaluationContext, @Nullable Object> source) {
        Object value = source.apply(getContext());
        ColumnType type = Types.inferParameterType(value, collation);
        Expression input = createConstant(
                        type, value == null, stringCoercibility, (_, execution) -> source.apply(execution))
                .withNullable(true);
        Class<?> valueClass = getValueClass(value);
        int scale = Types.getValueScale(value);
        guards.add(execution -> {
            Object current = source.apply(execution);
            return getValueClass(current) == valueClass && Types.getValueScale(current) == scale;
        });
        return value instanceof Text && type.kind().isBinary()
                ? input.mapValue(type, (text, _) -> new Binary(Conversions.getBytes(text)))
                : input;
    }

    /** Returns the class that determines the SQL type of {@code value}. */
    public static Class<?> getValueClass(@Nullable Object value) {
        return switch (value) {
            case null -> Void.class;
            case LongProduct _ -> BigDecimal.class;
            default -> value.getClass();
        };
    }

    public Expression bindSystemVariable(Node.SystemVariable variable) {
        Expression input = bindInput(
                Coercibility.SYSCONST, execution -> execution.getSessionAccess().getSystemVariable(variable));
        return getContext().getSessionAccess().isUnsignedVariable(variable)
                ? input.mapValue(ColumnType.BIGINT_UNSIGNED, (value, _) -> value)
                : input;
    }

    /** {@code mayBeAssigned} says whether the statement itself can assign the variable, and so change its type. */
    public Expression bindUserVariable(String name, boolean mayBeAssigned) {
        Collation collation = getContext().getSessionAccess().findVariableCollation(name);
        boolean hasConnectionCollation = getContext().getSessionAccess().hasConnectionCollation(name);
        guards.add(execution -> execution.getSessionAccess().findVariableCollation(name) == collation
                && execution.getSessionAccess().hasConnectionCollation(name) == hasConnectionCollation);
        Function<EvaluationContext, @Nullable Object> source =
                execution -> execution.getSessionAccess().getUserVariable(name);
        Expression variable = collation == null
                ? bindInput(hasConnectionCollation ? Coercibility.VARIABLE : Coercibility.COERCIBLE, source)
                : bindInput(Coercibility.IMPLICIT, collation, source);
        Class<?> valueClass = getValueClass(source.apply(getContext()));
        if (!mayBeAssigned && valueClass != BigInteger.class) {
            return variable;
        }
        Expression converted = variable.mapValue(variable.type(), (value, _) -> convertVariableValue(value, valueClass))
                .withCoercibility(variable.coercibility());
        return mayBeAssigned ? markVolatile(converted) : converted;
    }

    /** As in MySQL, an integer has the signedness of {@code boundClass}; see {@link Conversions#encodeSignedness}. */
    private static Object convertVariableValue(Object value, Class<?> boundClass) {
        if (boundClass == BigInteger.class && (value instanceof Long || value instanceof BigInteger)) {
            return Numbers.fromUnsigned(((Number) value).longValue());
        }
        Object narrowed = value instanceof BigInteger integer ? Numbers.narrowInteger(integer) : value;
        if (getValueClass(narrowed) != boundClass) {
            throw SqlException.unsupported("changing the type of a user variable in the statement that reads it");
        }
        return narrowed;
    }

    public static Expression createConstant(
            ColumnType type, boolean isNull, Coercibility stringCoercibility, Evaluator evaluator) {
        Coercibility coercibility = Types.isStringLike(type) ? stringCoercibility : Coercibility.NUMERIC;
        return new Expression(type, isNull, true, isNull ? Coercibility.IGNORABLE : coercibility, evaluator);
    }
}
