package io.quorate.base;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** An error that is reported to the client with a MySQL error code. It carries no stack trace. */
public class SqlException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public SqlException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public SqlException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause, false, false);
        this.code = code;
    }

    /** Returns error 1235 naming {@code feature}. */
    public static SqlException unsupported(String feature) {
        return new SqlException(
                ErrorCode.NOT_SUPPORTED, "This version of Quorate doesn't yet support '" + feature + "'");
    }

    public static SqlException unknownDatabase(String name) {
        return new SqlException(ErrorCode.UNKNOWN_DATABASE, "Unknown database '" + name + "'");
    }

    public static SqlException nonUpdatableTable(String alias, String operation) {
        return new SqlException(
                ErrorCode.NON_UPDATABLE_TABLE,
                "The target table %s of the %s is not updatable".formatted(alias, operation));
    }

    public static SqlException duplicateAlias(String alias) {
        return new SqlException(ErrorCode.DUPLICATE_TABLE_ALIAS, "Not unique table/alias: '" + alias + "'");
    }

    public ErrorCode getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }
}
