package io.quorate.differential;

import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.RandomSchemas;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Generates values to assign to columns, valid and invalid, and prints them as literals. */
record SqlLiterals(RandomSchemas schemas, Random random) {
    private static final List<String> NUMERIC_STRINGS = List.of(
            "",
            " ",
            "0",
            "1",
            "2",
            " 12 ",
            "+7",
            "-0",
            "-0.4",
            "-0.5",
            "2.5",
            ".5",
            "5.",
            ".",
            "1e2",
            "1.5e-1",
            "1e30",
            "1e400",
            "12abc",
            "999999abc",
            "abc",
            "0x10",
            "1,5",
            "127.5",
            "255.4",
            "18446744073709551615",
            "18446744073709551616",
            "-9223372036854775809");
    private static final List<String> TEMPORAL_STRINGS = List.of(
            "",
            "0",
            "abc",
            "2024-02-29",
            "2023-02-29",
            "2024-2-3",
            "24-02-03",
            "70-01-01",
            "2024/02/03",
            "20240203",
            "240203",
            "20240203040506",
            "240203040506.789",
            "2024-02-03T04:05:06",
            "2024-02-03 4:5",
            " 2024-02-03 04:05:06 ",
            "2024-12-31 23:59:59.9999995",
            "2024-02-03 23:59:59.5",
            "2024-02-03 24:00:00",
            "2024-02-03x",
            "2024-00-03",
            "0000-00-00",
            "9999-12-31 23:59:59.9",
            "1970-01-01 00:00:00",
            "1970-01-01 00:00:01",
            "2038-01-19 03:14:07.5",
            "12:34",
            "1234",
            "1 02:03:04",
            "-01:02:03.45",
            "838:59:59",
            "838:59:59.4",
            "839:00:00",
            "10:60:00",
            "61",
            "12:34:56x");

    /** Returns a value that usually fits {@code type}. */
    Object generateValue(ColumnType type) {
        return switch (random.nextInt(6)) {
            case 0 -> schemas.generateValue(schemas.generateType());
            case 1 -> generateEdgeValue(type);
            case 2 -> schemas.generateValue(schemas.generateSimilarType(type));
            default -> schemas.generateValue(type);
        };
    }

    private Object generateEdgeValue(ColumnType type) {
        String text = schemas.chooseElement(type.kind().isTemporal() ? TEMPORAL_STRINGS : NUMERIC_STRINGS);
        if (!text.matches("-?\\d{1,18}(\\.\\d+)?") || random.nextBoolean()) {
            return Text.of(text);
        }
        return text.contains(".") ? new BigDecimal(text) : Long.valueOf(text);
    }

    String generateValidLiteral(Column column) {
        return formatLiteral(schemas.generateValue(column));
    }

    static String formatLiteral(@Nullable Object value) {
        String text = value == null ? "NULL" : ValueFormat.format(value, ValueFormat.UNKNOWN_SCALE, ZoneOffset.UTC);
        return switch (value) {
            case Text _, EnumValue _ -> SqlQuoting.quoteString(text);
            case Binary binary -> "_binary x'" + HexFormat.of().formatHex(binary.bytes()) + "'";
            case Float number -> formatLiteral(number.doubleValue());
            case Double _ -> text.contains("e") ? text : text + "e0";
            case LocalDate _ -> "DATE '" + text + "'";
            case Duration _ -> "TIME '" + text + "'";
            case LocalDateTime _, Instant _ -> "TIMESTAMP '" + text + "'";
            case null, default -> text;
        };
    }
}
