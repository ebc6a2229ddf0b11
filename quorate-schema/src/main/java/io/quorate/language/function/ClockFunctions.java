package io.quorate.language.function;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Temporals;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.function.Function;

/** Functions that return the current date or time. */
final class ClockFunctions {
    private ClockFunctions() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define(
                "NOW,CURRENT_TIMESTAMP,LOCALTIME,LOCALTIMESTAMP,UTC_TIMESTAMP",
                0,
                1,
                call -> bindClock(call, TypeKind.DATETIME, EvaluationContext::getStartTime));
        registry.define(
                "SYSDATE", 0, 1, call -> call.markVolatile(bindClock(call, TypeKind.DATETIME, _ -> Instant.now())));
        registry.define(
                "CURDATE,CURRENT_DATE,UTC_DATE",
                0,
                call -> bindClock(call, TypeKind.DATE, EvaluationContext::getStartTime));
        registry.define(
                "CURTIME,CURRENT_TIME,UTC_TIME",
                0,
                1,
                call -> bindClock(call, TypeKind.TIME, EvaluationContext::getStartTime));
    }

    private static Expression bindClock(FunctionCall call, TypeKind kind, Function<EvaluationContext, Instant> clock) {
        Long scale = call.arguments().isEmpty() ? Long.valueOf(0) : (Long) requireNonNull(call.findLiteral(0));
        if (scale < 0 || scale > ColumnType.MAX_TEMPORAL_SCALE) {
            throw new SqlException(
                    ErrorCode.PRECISION_TOO_BIG,
                    "Too-big precision " + scale + " specified for '" + call.getName() + "'. Maximum is 6.");
        }
        boolean utc = call.getName().startsWith("UTC_");

        return call.createResult(ColumnType.of(kind, 0, scale.intValue()), (_, context) -> {
            LocalDateTime truncated = LocalDateTime.ofInstant(
                    Temporals.truncateInstant(clock.apply(context), scale.intValue()),
                    utc ? ZoneOffset.UTC : context.getTimeZone());
            return switch (kind) {
                case DATE -> truncated.toLocalDate();
                case TIME -> Duration.ofNanos(truncated.toLocalTime().toNanoOfDay());
                default -> truncated;
            };
        });
    }
}
