package io.quorate.schema;

import io.quorate.schema.value.Text;
import io.quorate.schema.value.Uuids;
import io.quorate.schema.value.ValueFormat;
import java.time.Instant;
import java.time.LocalDate;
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

        public Object computeValue(Instant statementTime, ZoneId zone) {
            return switch (function) {
                case NOW -> Text.of(ValueFormat.format(statementTime, scale, zone));
                case CURDATE -> LocalDate.ofInstant(statementTime, zone);
                case UTC_TIMESTAMP -> Text.of(ValueFormat.format(statementTime, 0, ZoneOffset.UTC));
                case UNIX_TIMESTAMP -> statementTime.getEpochSecond();
                case UUID -> Text.of(Uuids.generateUuid().toString());
                case BINARY_UUID -> Uuids.toBinary(Uuids.generateUuid());
                case ORDERED_UUID -> Uuids.toBinary(Uuids.swapTimeFields(Uuids.generateUuid()));
            };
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
