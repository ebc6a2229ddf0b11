package io.quorate.language.function;

import io.quorate.base.SqlException;
import io.quorate.language.expression.Casts;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.JsonConversions;
import io.quorate.language.expression.Types;
import io.quorate.language.expression.ValueAccounting;
import io.quorate.language.json.JsonPath;
import io.quorate.language.json.JsonValue;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.Text;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** JSON_VALUE, which is NULL unless its path has exactly one match and that fits the returned type. */
final class JsonValueFunction {
    private JsonValueFunction() {}

    static Expression bindCall(FunctionCall call) {
        call.binding().recordNeedForJsonTypes();
        Expression source = call.getArgument(0);
        ColumnType type = call.getArgument(2).type();
        Casts.checkTargetType(type);
        if (type.kind().isText() && type.collation().getCharacterSet() != CharacterSet.UTF8MB4) {
            throw SqlException.unsupported("JSON_VALUE with a character set other than utf8mb4");
        }
        JsonPath path = JsonPath.parsePath(String.valueOf(call.findLiteral(1)));
        Expression result = Expression.deriveFrom(
                List.of(source),
                type.kind().isText() ? Types.createStringType(type.length(), type.collation()) : type,
                (row, context) -> {
                    Object value = source.evaluate(row, context);
                    Object document = value == null || source.getKind() == TypeKind.JSON
                            ? value
                            : JsonFunctions.tryParseDocument(value, call, context, context::addWarning);
                    if (document == null) {
                        return null;
                    }
                    Collection<JsonValue> matches =
                            JsonFunctions.findMatches(JsonValue.of((Text) document), path, context);
                    return matches.size() == 1 ? convertMatch(matches.iterator().next(), type, context) : null;
                });
        return type.kind().isText() ? result.withCoercibility(Coercibility.COERCIBLE) : result;
    }

    private static @Nullable Object convertMatch(JsonValue match, ColumnType type, EvaluationContext context) {
        if (match.getKind() == JsonValue.Kind.NULL) {
            return null;
        }
        ValueAccounting.reserveForBuffer(match.getByteLength(), context);
        if (type.kind() == TypeKind.JSON) {
            return match.toText();
        }
        Text text = match.toUnquotedText();
        if (type.kind().isText()) {
            return text.countCharacters() <= type.length() ? text : null;
        }
        List<SqlException> errors = new ArrayList<>();
        Object scalar = JsonConversions.readScalar(match, type.kind(), errors::add);
        if (scalar instanceof LocalDateTime dateTime && type.kind() == TypeKind.DATE) {
            return dateTime.toLocalDate();
        }
        Object fitted = Coercion.coerceIgnoringErrors(
                scalar, Column.of(0, "JSON_VALUE", type, true), context.getTimeZone(), 0, errors::add);
        if (type.kind().isTemporal() && !Objects.equals(scalar, fitted)) {
            throw SqlException.unsupported("JSON_VALUE of a time with more fractional digits than " + type.toSql());
        }
        boolean lacksTimeOfDay =
                type.kind() == TypeKind.DATETIME && !text.toString().contains(":");
        if (!errors.isEmpty() || lacksTimeOfDay) {
            return null;
        }
        // MySQL rounds a decimal only when it shows it.
        return type.kind() == TypeKind.DECIMAL ? scalar : fitted;
    }
}
