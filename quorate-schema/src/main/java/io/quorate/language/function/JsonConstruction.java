package io.quorate.language.function;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.ResultLimits;
import io.quorate.language.expression.ValueAccounting;
import io.quorate.language.json.JsonContainer;
import io.quorate.language.json.JsonPath;
import io.quorate.language.json.JsonValue;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.JsonText;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions that build and change JSON documents, and the conversion of SQL values to JSON values. */
public final class JsonConstruction {
    private static final Text NULL = Text.of("null");
    private static final long BUFFER_BYTES_PER_ITEM = 128;
    private static final ColumnType TEXT = ColumnType.of(TypeKind.LONGTEXT).withCollation(Collation.UTF8MB4_BIN);

    private JsonConstruction() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define("JSON_ARRAY", 0, FunctionRegistry.UNLIMITED, call -> bindContainer(call, false));
        registry.define("JSON_OBJECT", 0, FunctionRegistry.UNLIMITED, call -> bindContainer(call, true));
        registry.define(
                "JSON_SET,JSON_INSERT,JSON_REPLACE", 3, FunctionRegistry.UNLIMITED, call -> bindChange(call, true));
        registry.define("JSON_REMOVE", 2, FunctionRegistry.UNLIMITED, call -> bindChange(call, false));
    }

    /** Returns {@code operand}, the bound {@code node}, as a document that is never NULL. A string is not parsed. */
    public static Expression toValue(Node node, Expression operand, Binding binding) {
        Expression document = operand.isNullLiteral() ? operand : convertValue(node, operand, binding);
        return Expression.deriveFrom(
                List.of(operand),
                ColumnType.JSON,
                (row, context) -> requireNonNullElse(document.evaluate(row, context), NULL));
    }

    private static Expression convertValue(Node node, Expression operand, Binding binding) {
        TypeKind kind = operand.getKind();
        if (kind == TypeKind.JSON) {
            return operand;
        }
        if (kind.isBinary()
                || kind.isBitOrYear()
                || (kind.isInteger()
                        && node instanceof Node.ScalarSubquery subquery
                        && isTruthValue(subquery.query().items().getFirst().expression()))) {
            throw SqlException.unsupported(
                    "a binary string, BIT, YEAR or subquery of a condition as a JSON value without CAST");
        }
        if (kind == TypeKind.DECIMAL || kind.isTemporal()) {
            binding.recordErasedJsonType();
        }
        if (kind.isTemporal()) {
            return operand.mapValue(ColumnType.JSON, JsonConstruction::quoteTemporal);
        }
        if (!kind.isNumeric()) {
            return Conversions.toStringOf(operand, Collation.UTF8MB4_BIN)
                    .mapValue(ColumnType.JSON, (text, context) -> JsonFunctions.quoteString((Text) text, context));
        }
        boolean isTruthValue = isTruthValue(node);
        return operand.mapValue(
                ColumnType.JSON,
                (value, _) -> Text.of(
                        switch (value) {
                            case Long number when isTruthValue -> String.valueOf(number != 0);
                            case BigDecimal number -> number.toPlainString();
                            case Double _, Float _ -> JsonText.formatDouble(((Number) value).doubleValue());
                            default -> value.toString();
                        }));
    }

    private static Text quoteTemporal(Object value, EvaluationContext context) {
        if (value instanceof Duration time && time.abs().toDays() > 0) {
            // MySQL prints 100:00:01 as 04:00:01.
            throw SqlException.unsupported("a TIME of 24 hours or more as a JSON value without CAST");
        }
        return Text.of('"' + ValueFormat.format(value, ColumnType.MAX_TEMPORAL_SCALE, context.getTimeZone()) + '"');
    }

    /** Returns whether {@code node} becomes {@code true} or {@code false}, and not a number. */
    public static boolean isTruthValue(Node node) {
        return node.isPredicate() || (node.isSubquery() && !(node instanceof Node.ScalarSubquery));
    }

    /** Returns {@code operand} as the unquoted key of an object, which throws error 3158 for NULL. */
    public static Expression toKey(Expression operand) {
        if (operand.getKind().isBinary() && !operand.isNullLiteral()) {
            throw SqlException.unsupported("a binary string as the key of a JSON object");
        }
        Expression text = Conversions.toStringOf(operand, Collation.UTF8MB4_BIN);
        return Expression.deriveFrom(List.of(operand), TEXT, (row, context) -> {
            Object key = text.evaluate(row, context);
            if (key == null) {
                throw new SqlException(ErrorCode.JSON_NULL_KEY, "JSON documents may not contain NULL member names.");
            }
            return Text.of(Arguments.decodeValidString(key));
        });
    }

    /** Returns the text of {@code container}, or NULL with a warning if it is too long. */
    public static @Nullable Text createDocument(JsonContainer container, EvaluationContext context) {
        if (!ResultLimits.checkResultLength(container.getTextLength(), context)) {
            return null;
        }
        ValueAccounting.reserveForBuffer(container.getTextLength(), context);
        return checkDepth(container.toText(), context);
    }

    private static Text checkDepth(Text document, EvaluationContext context) {
        context.recordWork(1 + document.bytes().length / JsonFunctions.BYTES_PER_WORK_UNIT);
        if (JsonValue.of(document).computeDepth() > JsonText.MAX_DEPTH) {
            throw JsonText.createDepthError();
        }
        return document;
    }

    private static Expression bindValue(FunctionCall call, int index) {
        return toValue(call.syntax().arguments().get(index), call.getArgument(index), call.binding());
    }

    /** MySQL passes such a condition through a temporary table, and so gives 1 in place of true. */
    private static void refuseConditionBesideAggregate(FunctionCall call) {
        List<Node> nodes = call.syntax().arguments();
        boolean hasCondition = IntStream.range(0, nodes.size())
                .anyMatch(index -> isTruthValue(nodes.get(index))
                        && !call.getArgument(index).constant()
                        && !readsSeveralRows(nodes.get(index)));
        if (hasCondition && readsSeveralRows(call.syntax())) {
            throw SqlException.unsupported("a condition beside an aggregate or a window function in " + call.getName()
                    + "; add 0 to make it a number");
        }
    }

    private static boolean readsSeveralRows(Node node) {
        return node.containsNode(child -> child instanceof Node.Aggregate || child instanceof Node.WindowCall);
    }

    private static void checkPairs(FunctionCall call, int firstIndex) {
        if ((call.arguments().size() - firstIndex) % 2 != 0) {
            throw FunctionRegistry.createArgumentCountError(call.getName());
        }
    }

    private static Expression bindContainer(FunctionCall call, boolean isObject) {
        refuseConditionBesideAggregate(call);
        if (isObject) {
            checkPairs(call, 0);
        }
        List<Expression> operands = IntStream.range(0, call.arguments().size())
                .mapToObj(index -> isObject && index % 2 == 0 ? toKey(call.getArgument(index)) : bindValue(call, index))
                .toList();
        return Expression.deriveFrom(call.arguments(), ColumnType.JSON, (row, context) -> {
                    JsonContainer container = new JsonContainer(isObject);
                    for (Iterator<Expression> items = operands.iterator(); items.hasNext(); ) {
                        Text key = isObject ? (Text) items.next().evaluate(row, context) : null;
                        container.addItem(
                                key, (Text) requireNonNull(items.next().evaluate(row, context)));
                        ValueAccounting.reserveForBuffer(container.estimateBytes(), context);
                    }
                    return createDocument(container, context);
                })
                .withCoercibility(Coercibility.IMPLICIT);
    }

    /** {@code hasValues} says whether a value follows each path. */
    private static Expression bindChange(FunctionCall call, boolean hasValues) {
        if (hasValues) {
            checkPairs(call, 1);
        }
        refuseConditionBesideAggregate(call);
        Expression original = JsonFunctions.bindDocument(call, 0);
        List<Expression> operands = IntStream.range(1, call.arguments().size())
                .mapToObj(index -> hasValues && index % 2 == 0
                        ? bindValue(call, index)
                        : JsonFunctions.bindPath(call.getArgument(index)))
                .toList();
        return Expression.deriveFrom(call.arguments(), ColumnType.JSON, (row, context) -> {
                    Text document = (Text) original.evaluate(row, context);
                    for (Iterator<Expression> items = operands.iterator(); document != null && items.hasNext(); ) {
                        if (!(items.next().evaluate(row, context) instanceof JsonPath path)) {
                            return null;
                        }
                        JsonFunctions.requireSingleMatch(path, call);
                        Text value = hasValues ? (Text) items.next().evaluate(row, context) : null;
                        Text changed = changeDocument(JsonValue.of(document), path, value, call.getName(), context);
                        document = ResultLimits.checkResultLength(changed.bytes().length, context)
                                ? checkDepth(changed, context)
                                : null;
                    }
                    return document;
                })
                .withCoercibility(Coercibility.IMPLICIT);
    }

    /** {@code value} is null for JSON_REMOVE. */
    private static Text changeDocument(
            JsonValue root, JsonPath path, @Nullable Text value, String function, EvaluationContext context) {
        ValueAccounting.reserveForBuffer(
                2L * root.getByteLength()
                        + MemoryAccount.getStringLength(value)
                        + BUFFER_BYTES_PER_ITEM * root.estimateItemCount(),
                context);
        JsonValue match = findMatch(root, path, context);
        if (value != null && match != null) {
            return function.equals("JSON_INSERT") ? root.toText() : match.replaceInDocument(value);
        }
        JsonPath parentPath = path.findParent();
        if (parentPath == null) {
            throw new SqlException(
                    ErrorCode.JSON_PATH_IS_ROOT, "The path expression '$' is not allowed in this context.");
        }
        JsonValue parent = function.equals("JSON_REPLACE") ? null : findMatch(root, parentPath, context);
        if (value == null
                && match != null
                && parent != null
                && parent.getKind() != JsonValue.Kind.ARRAY
                && match.getByteLength() == parent.getByteLength()) {
            // An index that selects a value as an array of one element removes that value, unless it is the root.
            return parent.getByteLength() == root.getByteLength()
                    ? root.toText()
                    : changeDocument(root, parentPath, null, function, context);
        }
        return parent == null ? root.toText() : parent.replaceInDocument(path.changeParent(parent, value));
    }

    private static @Nullable JsonValue findMatch(JsonValue root, JsonPath path, EvaluationContext context) {
        return JsonFunctions.findMatches(root, path, context).stream()
                .findFirst()
                .orElse(null);
    }
}
