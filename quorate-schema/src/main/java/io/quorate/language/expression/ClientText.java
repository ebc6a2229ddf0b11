package io.quorate.language.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import org.jspecify.annotations.Nullable;

/**
 * Handles literals and parameters that are not valid in the connection's character set, such as an emoji under SET
 * NAMES utf8mb3. MySQL keeps their bytes, so they are valid wherever a byte string is expected.
 */
public final class ClientText {
    private ClientText() {}

    /** Returns whether {@code value} is text with a character outside {@code characterSet}. */
    public static boolean isInvalid(@Nullable Object value, CharacterSet characterSet) {
        return characterSet != CharacterSet.UTF8MB4
                && value instanceof Text text
                && !text.isAscii()
                && !text.toString().codePoints().allMatch(characterSet::containsCodePoint);
    }

    static byte[] encodeText(Text text, CharacterSet characterSet) {
        return characterSet == CharacterSet.LATIN1 ? characterSet.encodeText(text) : text.bytes();
    }

    public static SqlException createUnsupportedError(CharacterSet characterSet) {
        return SqlException.unsupported("a string with characters outside the connection's character set "
                + characterSet.getSqlName() + "; use SET NAMES utf8mb4");
    }

    /** Returns whether a column of {@code type} stores the bytes of an assigned string without conversion. */
    public static boolean storesBytes(ColumnType type) {
        return type.kind().isBinary() || type.kind() == TypeKind.BIT;
    }

    /** Returns what MySQL assigns to a column of {@code type} for the literal or parameter {@code value}. */
    public static @Nullable Object convertForColumn(
            @Nullable Object value,
            boolean isParameter,
            String columnName,
            ColumnType type,
            EvaluationContext context) {
        SessionAccess session = context.getSessionAccess();
        CharacterSet source =
                (isParameter ? session.getParameterCollation() : session.getConnectionCollation()).getCharacterSet();
        if (source == CharacterSet.UTF8MB4 || !(value instanceof Text text)) {
            return value;
        }
        if (!type.hasCollation()) {
            // The text of a latin1 client was converted to UTF-8 on arrival.
            return storesBytes(type) && source == CharacterSet.LATIN1 ? new Binary(source.encodeText(text)) : text;
        }
        if (!isInvalid(text, source)) {
            return source == CharacterSet.BINARY ? new Binary(text.bytes()) : text;
        }
        context.reportInvalidData(new SqlException(
                ErrorCode.INCORRECT_COLUMN_VALUE,
                "Incorrect string value: '%s' for column '%s' is not valid in character_set_connection=%s"
                        .formatted(ValueFormat.describeValue(text, 0), columnName, source.getSqlName())));
        boolean truncates = type.collation().getCharacterSet() == source;
        return Text.of(text.toString()
                .codePoints()
                .takeWhile(codePoint -> !truncates || source.containsCodePoint(codePoint))
                .mapToObj(Character::toString)
                .map(character -> source.containsCodePoint(character.codePointAt(0))
                        ? character
                        : "?".repeat(character.getBytes(UTF_8).length))
                .collect(joining()));
    }

    /** Returns {@code operand}, which throws error 1235 if it is invalid text from the client. */
    public static Expression guardOperand(Expression operand) {
        CharacterSet characterSet = operand.type().collation().getCharacterSet();
        if (characterSet == CharacterSet.UTF8MB4
                || !operand.constant()
                || !operand.getKind().isText()
                || operand.evaluator() instanceof Evaluator.Delegating) {
            return operand;
        }
        if (operand.evaluator() instanceof Evaluator.Literal(Object value) && !isInvalid(value, characterSet)) {
            return operand;
        }
        return operand.withEvaluator((row, context) -> {
            Object value = operand.evaluate(row, context);
            if (isInvalid(value, characterSet)) {
                throw createUnsupportedError(characterSet);
            }
            return value;
        });
    }
}
