package io.quorate.schema.value;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import java.util.function.Consumer;

/**
 * Builds MySQL's errors for values that do not fit {@code column} and passes them to {@code handler}. If the handler
 * returns, coercion continues with the nearest value that fits.
 *
 * @param rowNumber the row's position in its statement, from 1; 0 leaves it out of messages
 */
record CoercionErrors(Column column, long rowNumber, Consumer<SqlException> handler) {
    String describeLocation() {
        return "column '" + column.name() + "'" + (rowNumber == 0 ? "" : " at row " + rowNumber);
    }

    void reportNull() {
        handler.accept(
                new SqlException(ErrorCode.COLUMN_CANNOT_BE_NULL, "Column '" + column.name() + "' cannot be null"));
    }

    void reportOutOfRange() {
        reportError(ErrorCode.OUT_OF_RANGE, "Out of range value");
    }

    void reportTruncation() {
        reportError(ErrorCode.DATA_TRUNCATED, "Data truncated");
    }

    void reportTooLong() {
        reportError(ErrorCode.DATA_TOO_LONG, "Data too long");
    }

    void reportIncorrectValue(String typeName, Object value) {
        ErrorCode code = column.type().kind().isTemporal()
                ? ErrorCode.TRUNCATED_INCORRECT_VALUE
                : ErrorCode.INCORRECT_COLUMN_VALUE;
        reportError(
                code,
                "Incorrect %s value: '%s'"
                        .formatted(typeName, ValueFormat.describeValue(value, ValueFormat.UNKNOWN_SCALE)));
    }

    void reportError(ErrorCode code, String problem) {
        handler.accept(new SqlException(code, problem + " for " + describeLocation()));
    }
}
