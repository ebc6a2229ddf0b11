package io.quorate.sql.stored;

import io.quorate.schema.Collation;
import io.quorate.sql.SqlMode;
import io.quorate.sql.expression.EvaluationContext;
import io.quorate.sql.expression.SessionAccess;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** The settings of every evaluation of a stored expression: UTC, the default sql_mode, and no session or clock. */
interface SessionlessContext extends EvaluationContext {
    @Override
    default ZoneId getTimeZone() {
        return ZoneOffset.UTC;
    }

    @Override
    default boolean hasSqlMode(SqlMode mode) {
        return switch (mode) {
            case STRICT_TRANS_TABLES, NO_ZERO_IN_DATE, NO_ZERO_DATE, ERROR_FOR_DIVISION_BY_ZERO -> true;
            default -> false;
        };
    }

    @Override
    default Collation getConnectionCollation() {
        return Collation.DEFAULT;
    }

    @Override
    default @Nullable Object getParameter(int index) {
        throw StoredFunctions.createUnsupportedError("a parameter");
    }

    @Override
    default Instant getStartTime() {
        throw StoredFunctions.createUnsupportedError("the current time");
    }

    @Override
    default SessionAccess getSessionAccess() {
        throw StoredFunctions.createUnsupportedError("session state");
    }
}
