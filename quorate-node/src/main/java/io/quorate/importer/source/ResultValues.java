package io.quorate.importer.source;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;

import io.quorate.schema.CharacterSet;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Selects columns in a form that the text protocol and the driver keep exact, and reads that form. */
final class ResultValues {
    private static final int DATE_LENGTH = "0000-00-00".length();
    private static final int MINUTES_AND_SECONDS_LENGTH = ":00:00".length();

    private static final char TYPED_JSON_MARKER = '!';
    /** Gives the marker for a document with a value whose type its text does not show, such as a date or a decimal. */
    private static final String EXACT_JSON = """
            IF(JSON_STORAGE_SIZE(%1$s) > @@max_allowed_packet, '', IF((SELECT COUNT(*)
                FROM JSON_TABLE(JSON_EXTRACT(JSON_ARRAY(%1$s), '$**.*', '$**[*]'), '$[*]' COLUMNS (element JSON PATH '$')) AS json_elements
                WHERE JSON_TYPE(json_elements.element)
                  NOT IN ('OBJECT', 'ARRAY', 'STRING', 'INTEGER', 'UNSIGNED INTEGER', 'DOUBLE', 'BOOLEAN', 'NULL')) = 0,
              %2$s, '%3$c'))""";

    private ResultValues() {}

    static String formatSelectItem(Column column, boolean jsonAsText) {
        String name = quoteIdentifier(column.name());
        TypeKind kind = column.type().kind();
        if (kind.isEnumOrSet() || kind.isBitOrYear()) {
            return "CAST(" + name + " AS UNSIGNED)";
        }
        if (kind == TypeKind.FLOAT) {
            // MySQL prints only six digits of a FLOAT.
            return "CAST(" + name + " AS DOUBLE)";
        }
        if (kind == TypeKind.JSON
                || (kind.isText() && column.type().collation().getCharacterSet() != CharacterSet.UTF8MB4)) {
            // A conversion would replace invalid bytes. The cast is NULL for a value above max_allowed_packet.
            String bytes = "IFNULL(CAST(%s AS BINARY), %1$s)".formatted(name);
            return kind == TypeKind.JSON && !jsonAsText ? EXACT_JSON.formatted(name, bytes, TYPED_JSON_MARKER) : bytes;
        }
        // The driver would return NULL for a zero date.
        return kind.isTemporal() ? "CONCAT(" + name + ")" : name;
    }

    static @Nullable Object readValue(ResultSet rows, int index, ColumnType type, boolean jsonAsText)
            throws SQLException {
        return switch (type.kind().getFamily()) {
            case INTEGER, ENUM -> {
                if (type.kind().isInteger() && !(type.unsigned() && type.kind().getByteWidth() == Long.BYTES)) {
                    long number = rows.getLong(index);
                    yield rows.wasNull() ? null : number;
                }
                String digits = rows.getString(index);
                yield digits == null ? null : SourceValues.createNumber(type, Long.parseUnsignedLong(digits));
            }
            case DECIMAL -> rows.getBigDecimal(index);
            case FLOAT, DOUBLE -> {
                double number = rows.getDouble(index);
                yield rows.wasNull() ? null : type.kind() == TypeKind.FLOAT ? (Object) (float) number : (Object) number;
            }
            default -> {
                byte[] bytes = rows.getBytes(index);
                yield bytes == null ? null : parseBytes(bytes, type, jsonAsText);
            }
        };
    }

    private static Text parseJson(byte[] bytes, boolean asText) {
        if (bytes.length == 0) {
            throw new IllegalArgumentException(
                    "the source returns no JSON document that is larger than its max_allowed_packet");
        }
        if (bytes[0] == TYPED_JSON_MARKER) {
            throw SourceValues.createJsonTypeError();
        }
        return SourceValues.createJson(bytes, asText);
    }

    private static Object parseBytes(byte[] bytes, ColumnType type, boolean jsonAsText) {
        return switch (type.kind().getFamily()) {
            case JSON -> parseJson(bytes, jsonAsText);
            case BINARY -> new Binary(bytes);
            case DATE -> parseDate(bytes);
            case TIME -> bytes[0] == '-' ? parseTime(bytes, 1).negated() : parseTime(bytes, 0);
            case DATETIME -> parseDateTime(bytes);
            case TIMESTAMP -> parseDateTime(bytes).toInstant(ZoneOffset.UTC);
            default -> SourceValues.createText(type, bytes);
        };
    }

    private static LocalDate parseDate(byte[] text) {
        return SourceValues.createDate(parseDigits(text, 0, 4), parseDigits(text, 5, 2), parseDigits(text, 8, 2));
    }

    private static LocalDateTime parseDateTime(byte[] text) {
        return parseDate(text).atStartOfDay().plus(parseTime(text, DATE_LENGTH + 1));
    }

    private static Duration parseTime(byte[] text, int start) {
        int colon = start + (text[start + 2] == ':' ? 2 : 3);
        long minutes = parseDigits(text, start, colon - start) * 60L + parseDigits(text, colon + 1, 2);
        return Duration.ofSeconds(
                minutes * 60 + parseDigits(text, colon + 4, 2),
                parseDigits(text, colon + MINUTES_AND_SECONDS_LENGTH + 1, 9));
    }

    /** Digits beyond the end of {@code text} are zeros. */
    private static int parseDigits(byte[] text, int start, int count) {
        int number = 0;
        for (int offset = start; offset < start + count; offset++) {
            number = number * 10 + (offset < text.length ? text[offset] - '0' : 0);
        }
        return number;
    }
}
