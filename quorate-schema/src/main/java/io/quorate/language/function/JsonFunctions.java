package io.quorate.language.function;

import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.JsonConversions;
import io.quorate.language.expression.ValueAccounting;
import io.quorate.language.json.JsonComparison;
import io.quorate.language.json.JsonPath;
import io.quorate.language.json.JsonValue;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.JsonText;
import io.quorate.schema.value.Text;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that read JSON documents. As in MySQL, each stops at its first NULL argument. */
final class JsonFunctions {
    static final int BYTES_PER_WORK_UNIT = 128;

    /** A {@link JsonValue} and its entry in a map. */
    private static final int BYTES_PER_MATCH = 96;

    private static final long PATH_BYTES_PER_CHARACTER = 48;

    /** A control character becomes an escape sequence of this length. */
    private static final long MAX_ESCAPE_LENGTH = 6;

    private static final ColumnType TEXT = ColumnType.of(TypeKind.LONGTEXT).withCollation(Collation.UTF8MB4_BIN);
    private static final ColumnType TYPE_NAME =
            ColumnType.ofVarchar("UNSIGNED INTEGER".length() + 1, Collation.UTF8MB4_BIN);

    /** Computes the result for a first argument that is not NULL. */
    @FunctionalInterface
    private interface DocumentFunction {
        @Nullable
        Object compute(JsonValue document, @Nullable Object[] row, EvaluationContext context);
    }

    private JsonFunctions() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define("JSON_EXTRACT", 2, FunctionRegistry.UNLIMITED, JsonFunctions::bindExtraction);
        registry.define("JSON_VALUE", 3, JsonValueFunction::bindCall);
        registry.define("JSON_UNQUOTE", 1, JsonFunctions::bindUnquote);
        registry.define("JSON_QUOTE", 1, call -> bindTextFunction(call, JsonFunctions::quoteString));
        registry.define("JSON_VALID", 1, JsonFunctions::bindValidation);
        registry.define(
                "JSON_TYPE",
                1,
                call -> bindDocumentFunction(call, TYPE_NAME, (document, _, _) -> Text.of(getTypeName(document)))
                        .withCoercibility(Coercibility.COERCIBLE));
        registry.define("JSON_LENGTH", 1, 2, JsonFunctions::bindLength);
        registry.define(
                "JSON_DEPTH",
                1,
                call -> bindDocumentFunction(
                        call, ColumnType.BIGINT, (document, _, _) -> (long) document.computeDepth()));
        registry.define("JSON_KEYS", 1, 2, JsonFunctions::bindKeys);
        registry.define("JSON_CONTAINS", 2, 3, JsonFunctions::bindContainment);
        registry.define("JSON_CONTAINS_PATH", 3, FunctionRegistry.UNLIMITED, JsonFunctions::bindPathTest);
    }

    /** Returns the argument as an expression whose values are instances of {@link JsonPath}. */
    static Expression bindPath(Expression argument) {
        return Conversions.toStringOf(argument, Collation.UTF8MB4_BIN)
                .mapValue(ColumnType.BIGINT, (text, context) -> {
                    context.getStatementMemory()
                            .addScopeBytes(PATH_BYTES_PER_CHARACTER * MemoryAccount.getStringLength(text));
                    return JsonPath.parsePath(Arguments.decodeValidString(text));
                })
                .cacheIfConstant();
    }

    static Collection<JsonValue> findMatches(JsonValue document, JsonPath path, EvaluationContext context) {
        recordScan(document, context);
        return path.findMatches(document, match -> {
            recordScan(match, context);
            context.getStatementMemory().addScopeBytes(BYTES_PER_MATCH);
        });
    }

    static Text quoteString(Text string, EvaluationContext context) {
        ValueAccounting.reserveForBuffer(MAX_ESCAPE_LENGTH * string.bytes().length, context);
        return Text.of(JsonText.quoteString(Arguments.decodeValidString(string)));
    }

    private static void recordScan(JsonValue value, EvaluationContext context) {
        context.recordWork(1 + value.getByteLength() / BYTES_PER_WORK_UNIT);
    }

    private static List<Expression> bindPaths(FunctionCall call, int firstIndex) {
        return call.arguments().stream()
                .skip(firstIndex)
                .map(JsonFunctions::bindPath)
                .toList();
    }

    static Expression bindDocument(FunctionCall call, int index) {
        return JsonConversions.toDocument(call.getArgument(index), call.getName(), index + 1);
    }

    private static Expression bindDocumentFunction(FunctionCall call, ColumnType type, DocumentFunction function) {
        if (call.getName().equals("JSON_TYPE") || call.getName().equals("JSON_CONTAINS")) {
            call.binding().recordNeedForJsonTypes();
        }
        Expression document = bindDocument(call, 0);
        return Expression.deriveFrom(call.arguments(), type, (row, context) -> {
            if (!(document.evaluate(row, context) instanceof Text text)) {
                return null;
            }
            JsonValue root = JsonValue.of(text);
            recordScan(root, context);
            return function.compute(root, row, context);
        });
    }

    private static Expression bindExtraction(FunctionCall call) {
        List<Expression> paths = bindPaths(call, 1);
        return bindDocumentFunction(call, ColumnType.JSON, (document, row, context) -> {
                    List<JsonValue> matches = new ArrayList<>();
                    boolean returnsArray = paths.size() > 1;
                    for (Expression argument : paths) {
                        if (!(argument.evaluate(row, context) instanceof JsonPath path)) {
                            return null;
                        }
                        matches.addAll(findMatches(document, path, context));
                        returnsArray |= path.canMatchSeveral();
                    }
                    if (matches.isEmpty()) {
                        return null;
                    }
                    return returnsArray
                            ? createArray(matches.stream(), context)
                            : matches.getFirst().toText();
                })
                .withCoercibility(Coercibility.IMPLICIT);
    }

    private static Text createArray(Stream<JsonValue> elements, EvaluationContext context) {
        ByteWriter output = new ByteWriter();
        output.writeByte('[');
        elements.forEach(element -> {
            ValueAccounting.reserveForBuffer((long) output.length() + element.getByteLength(), context);
            if (output.length() > 1) {
                output.writeByte(',');
                output.writeByte(' ');
            }
            output.writeBytes(element.toText().bytes());
        });
        output.writeByte(']');
        return new Text(output.toByteArray());
    }

    private static Expression bindUnquote(FunctionCall call) {
        if (call.getArgument(0).getKind() == TypeKind.JSON) {
            return call.getArgument(0)
                    .mapValue(TEXT, (json, _) -> JsonValue.of((Text) json).toUnquotedText())
                    .withNullable(true)
                    .withCoercibility(Coercibility.COERCIBLE);
        }
        return bindTextFunction(call, (text, context) -> {
            byte[] bytes = text.bytes();
            boolean isQuoted = bytes.length > 1 && bytes[0] == '"' && bytes[bytes.length - 1] == '"';
            return isQuoted
                    ? JsonText.unquoteString(
                            JsonConversions.parseDocument(text, "argument 1 to function json_unquote", context))
                    : text;
        });
    }

    private static Expression bindTextFunction(FunctionCall call, BiFunction<Text, EvaluationContext, Text> function) {
        Expression argument = call.getArgument(0);
        return argument.mapValue(TEXT, (value, context) -> switch (value) {
                    case Text text when argument.getKind().isText() -> function.apply(text, context);
                    case Binary _ -> throw JsonConversions.createBinaryError();
                    case EnumValue member -> function.apply(member.label(), context);
                    default ->
                        throw new SqlException(
                                ErrorCode.INCORRECT_ARGUMENT_TYPE,
                                "Incorrect type for argument 1 in function " + call.getName() + ".");
                })
                .withNullable(true)
                .withCoercibility(Coercibility.COERCIBLE);
    }

    private static Expression bindValidation(FunctionCall call) {
        ColumnType type = call.getArgument(0).type();
        return call.getArgument(0)
                .mapValue(
                        ColumnType.BIGINT,
                        (value, context) -> Conversions.fromBoolean(type.kind() == TypeKind.JSON
                                || (type.hasCollation()
                                        && tryParseDocument(replaceInvalidBytes(value), call, context, _ -> {})
                                                != null)))
                .withNullable(true);
    }

    /** Like U+FFFD, a byte that is not valid UTF-8 is valid for MySQL only within a JSON string. */
    private static Object replaceInvalidBytes(Object value) {
        return value instanceof Text text && !text.isAscii() ? Text.of(text.toString()) : value;
    }

    /** Returns the first argument of {@code call} as a document, or null after passing a syntax error to {@code errorHandler}. */
    static @Nullable Text tryParseDocument(
            Object value, FunctionCall call, EvaluationContext context, Consumer<SqlException> errorHandler) {
        try {
            return JsonConversions.parseDocument(value, "argument 1 to function " + call.getName(), context);
        } catch (SqlException e) {
            if (e.getCode() != ErrorCode.INVALID_JSON_ARGUMENT) {
                throw e;
            }
            errorHandler.accept(e);
            return null;
        }
    }

    /** MySQL's parser gives an unsigned type to the integers above 32 bits. */
    private static String getTypeName(JsonValue value) {
        if (value.getKind() != JsonValue.Kind.NUMBER) {
            return value.getKind().name();
        }
        String digits = value.toText().toString();
        if (digits.contains(".") || digits.contains("e")) {
            return "DOUBLE";
        }
        return Double.parseDouble(digits) >= 0x1p32 ? "UNSIGNED INTEGER" : "INTEGER";
    }

    private static Expression bindLength(FunctionCall call) {
        return (call.arguments().size() == 1 ? bindDocument(call, 0) : bindExtraction(call))
                .mapValue(ColumnType.BIGINT, (text, _) -> {
                    JsonValue value = JsonValue.of((Text) text);
                    return value.isContainer() ? value.listChildren().count() : 1L;
                })
                .withNullable(true);
    }

    /** Returns the function that selects a {@link JsonValue} by the optional path at {@code index}. */
    private static DocumentFunction bindSelection(FunctionCall call, int index) {
        if (index == call.arguments().size()) {
            return (document, _, _) -> document;
        }
        Expression argument = bindPath(call.getArgument(index));
        return (document, row, context) -> {
            if (!(argument.evaluate(row, context) instanceof JsonPath path)) {
                return null;
            }
            requireSingleMatch(path, call);
            return findMatches(document, call.getName().equals("JSON_KEYS") ? path.withoutWrapping() : path, context)
                    .stream()
                    .findFirst()
                    .orElse(null);
        };
    }

    static void requireSingleMatch(JsonPath path, FunctionCall call) {
        if (path.canMatchSeveral()) {
            throw new SqlException(
                    ErrorCode.JSON_PATH_WILDCARD,
                    "In " + call.getName()
                            + ", path expressions may not contain the * and ** tokens or an array range.");
        }
    }

    private static Expression bindKeys(FunctionCall call) {
        DocumentFunction selection = bindSelection(call, 1);
        return bindDocumentFunction(
                        call,
                        ColumnType.JSON,
                        (document, row, context) -> selection.compute(document, row, context) instanceof JsonValue value
                                        && value.getKind() == JsonValue.Kind.OBJECT
                                ? createArray(value.listKeys(), context)
                                : null)
                .withCoercibility(Coercibility.IMPLICIT);
    }

    private static Expression bindContainment(FunctionCall call) {
        Expression candidate = bindDocument(call, 1).cacheIfConstant();
        DocumentFunction selection = bindSelection(call, 2);
        return bindDocumentFunction(
                call,
                ColumnType.BIGINT,
                (document, row, context) -> candidate.evaluate(row, context) instanceof Text text
                                && selection.compute(document, row, context) instanceof JsonValue target
                        ? Conversions.fromBoolean(JsonComparison.containsValue(
                                target, JsonValue.of(text), value -> recordScan(value, context)))
                        : null);
    }

    private static Expression bindPathTest(FunctionCall call) {
        Expression quantifier = Conversions.toStringOf(call.getArgument(1), Collation.UTF8MB4_BIN);
        List<Expression> paths = bindPaths(call, 2);
        return bindDocumentFunction(call, ColumnType.BIGINT, (document, row, context) -> {
            if (!(quantifier.evaluate(row, context) instanceof Text keyword)) {
                return null;
            }
            boolean requiresAll = keyword.toString().equalsIgnoreCase("all");
            if (!requiresAll && !keyword.toString().equalsIgnoreCase("one")) {
                throw new SqlException(
                        ErrorCode.INVALID_JSON_ONE_OR_ALL,
                        "The oneOrAll argument to json_contains_path may take these values: 'one' or 'all'.");
            }
            for (Expression argument : paths) {
                if (!(argument.evaluate(row, context) instanceof JsonPath path)) {
                    return null;
                }
                if (findMatches(document, path, context).isEmpty() == requiresAll) {
                    return Conversions.fromBoolean(!requiresAll);
                }
            }
            return Conversions.fromBoolean(requiresAll);
        });
    }
}
