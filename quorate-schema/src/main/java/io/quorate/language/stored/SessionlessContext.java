package io.quorate.language.stored;

import io.quorate.base.SqlException;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.SessionAccess;
import io.quorate.language.runtime.SqlMode;
import io.quorate.schema.Collation;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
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

    /** An expression is evaluated in the scope of the version that defined it. */
    @Override
    default boolean usesVersion2Results() {
        return !ConversionVersion.getCurrent().isAtLeast(ConversionVersion.V3);
    }

    /** MySQL converts a string with an offset to the zone of the session that writes or reads the row. */
    @Override
    default void checkDateOperand(Object value) {
        if ((value instanceof Text || value instanceof Binary)
                && Temporals.hasOffset(ValueFormat.format(value, 0, getTimeZone()))) {
            throw StoredFunctions.createUnsupportedError("reading a string with a time zone offset as a date");
        }
    }

    /** Earlier releases accepted such an expression, so the dump of their table must load. */
    @Override
    default void reportZeroDate(SqlException condition) {}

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
