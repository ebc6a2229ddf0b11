package io.quorate.schema;

import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.Uuids;
import io.quorate.schema.value.ValueFormat;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The value of a column that an INSERT omits. */
public sealed interface ColumnDefault {
    /** NULL for a nullable column; otherwise the INSERT must supply a value. */
    record None() implements ColumnDefault {}

    /** The INSERT must supply a value even if the column is nullable: the result of ALTER COLUMN ... DROP DEFAULT. */
    record Dropped() implements ColumnDefault {}

    /** A value in the representation of the column's type. */
    record Constant(Object value) implements ColumnDefault {}

    /** The start time of the statement, truncated to the column's scale. */
    record CurrentTimestamp() implements ColumnDefault {}

    /** A constant in parentheses, which is also allowed for TEXT, BLOB and JSON; {@code text} is as MySQL prints it. */
    record ConstantExpression(String text, @Nullable Object value) implements ColumnDefault {}

    /** A function call in parentheses; {@code scale} is the argument of NOW. Its result still has to be coerced. */
    record Call(Function function, int scale) implements ColumnDefault {
        /** Returns the call as MySQL prints it. */
        public String toSql() {
            return function.format.formatted(scale == 0 ? "" : scale);
        }

        /** Returns the value to coerce to a column of {@code type}. */
        public Object computeValue(Instant statementTime, ZoneId zone, ColumnType type) {
            return switch (function) {
                case NOW -> formatTime(statementTime, zone, type);
                case CURDATE -> LocalDate.ofInstant(statementTime, zone);
                case UTC_TIMESTAMP -> formatTime(statementTime, ZoneOffset.UTC, type);
                case UNIX_TIMESTAMP -> statementTime.getEpochSecond();
                case UUID -> Text.of(Uuids.generateUuid().toString());
                case BINARY_UUID -> Uuids.toBinary(Uuids.generateUuid());
                case ORDERED_UUID -> Uuids.toBinary(Uuids.swapTimeFields(Uuids.generateUuid()));
            };
        }

        private Object formatTime(Instant time, ZoneId zone, ColumnType type) {
            return type.kind().isNumeric() && !type.kind().isBitOrYear()
                    ? LocalDateTime.ofInstant(Temporals.truncateInstant(time, scale), zone)
                    : Text.of(ValueFormat.format(time, scale, zone));
        }
    }

    /** The functions that a default can call. Constant names are persisted in table definitions. */
    enum Function {
        NOW("now(%s)"),
        CURDATE("curdate()"),
        UTC_TIMESTAMP("utc_timestamp()"),
        UNIX_TIMESTAMP("unix_timestamp()"),
        UUID("uuid()"),
        BINARY_UUID("uuid_to_bin(uuid())"),
        ORDERED_UUID("uuid_to_bin(uuid(),1)");

        private final String format;

        Function(String format) {
            this.format = format;
        }

        /** Returns whether all calls in one statement have the same result. */
        public boolean isConstantInStatement() {
            return this != UUID && this != BINARY_UUID && this != ORDERED_UUID;
        }
    }

    /**
     * The value of {@code expression}, which no statement can override. Rows hold it whether or not the column is declared {@code stored}.
     */
    record Generated(StoredExpression expression, boolean stored) implements ColumnDefault {
        public String getStorageKeyword() {
            return stored ? "STORED" : "VIRTUAL";
        }
    }

    /** The next value of the table's counter. */
    record AutoIncrement() implements ColumnDefault {}
}
