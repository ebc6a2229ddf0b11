package io.quorate.language.function;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.SessionAccess;
import io.quorate.language.expression.Types;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Numbers;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Functions that read or change the state of the session. */
final class SessionFunctions {
    private static final ColumnType SYSTEM_TEXT = Types.createStringType(288, Collation.UTF8MB3_GENERAL_CI);
    private static final int MAX_LOCK_NAME_LENGTH = 64;
    private static final double MAX_TIMEOUT_SECONDS = Integer.MAX_VALUE;

    private SessionFunctions() {}

    static void registerAll(FunctionRegistry registry) {
        defineText(registry, "DATABASE,SCHEMA", SessionAccess::getDatabase);
        defineText(registry, "VERSION", session -> session.getSystemVariable("version", true));
        defineText(
                registry,
                "USER,SESSION_USER,SYSTEM_USER",
                session ->
                        session.getOptions().user() + "@" + session.getOptions().host());
        defineText(registry, "CURRENT_USER", session -> session.getOptions().user() + "@%");
        registry.define(
                "CONNECTION_ID",
                0,
                call -> call.createResult(
                        ColumnType.BIGINT_UNSIGNED,
                        (_, context) -> context.getSessionAccess().getOptions().connectionId()));
        registry.define(
                "ROW_COUNT",
                0,
                call -> call.createResult(
                        ColumnType.BIGINT,
                        (_, context) -> context.getSessionAccess().getPreviousRowCount()));
        registry.define(
                "FOUND_ROWS",
                0,
                call -> call.createResult(
                        ColumnType.BIGINT,
                        (_, context) -> context.getSessionAccess().getPreviousFoundRows()));
        registry.define("LAST_INSERT_ID", 0, 1, SessionFunctions::bindLastInsertId);
        registry.define(
                "SLEEP",
                1,
                call -> call.markVolatile(
                        call.bindFunction(ColumnType.BIGINT, SessionFunctions::sleep, ArgumentType.DOUBLE)));
        registerLockFunctions(registry);
    }

    private static void registerLockFunctions(FunctionRegistry registry) {
        defineLockFunction(
                registry,
                "GET_LOCK",
                2,
                (session, arguments) ->
                        session.acquireNamedLock(getLockName(arguments), toTimeout(arguments.getDouble(1))));
        defineLockFunction(
                registry, "RELEASE_LOCK", 1, (session, arguments) -> session.releaseNamedLock(getLockName(arguments)));
        defineLockFunction(registry, "RELEASE_ALL_LOCKS", 0, (session, _) -> session.releaseAllNamedLocks());
        defineLockFunction(
                registry,
                "IS_USED_LOCK",
                1,
                (session, arguments) -> session.findNamedLockOwner(getLockName(arguments)));
        defineLockFunction(
                registry,
                "IS_FREE_LOCK",
                1,
                (session, arguments) -> session.findNamedLockOwner(getLockName(arguments)) == null);
    }

    private static void defineText(
            FunctionRegistry registry, String names, Function<SessionAccess, @Nullable Object> getter) {
        registry.define(
                names,
                0,
                call -> call.bindFunction(
                                SYSTEM_TEXT,
                                arguments -> getter.apply(arguments.context().getSessionAccess()))
                        .withCoercibility(Coercibility.SYSCONST));
    }

    private static void defineLockFunction(
            FunctionRegistry registry,
            String name,
            int argumentCount,
            BiFunction<SessionAccess, Arguments, @Nullable Object> body) {
        registry.define(
                name,
                argumentCount,
                call -> call.markVolatile(call.bindFunction(
                        ColumnType.BIGINT.withUnsigned(name.equals("IS_USED_LOCK") || name.equals("RELEASE_ALL_LOCKS")),
                        arguments -> body.apply(arguments.context().getSessionAccess(), arguments),
                        ArgumentType.STRING,
                        ArgumentType.DOUBLE)));
    }

    private static Expression bindLastInsertId(FunctionCall call) {
        if (call.arguments().isEmpty()) {
            return call.createResult(
                    ColumnType.BIGINT_UNSIGNED,
                    (_, context) ->
                            Numbers.fromUnsigned(context.getSessionAccess().getLastInsertId()));
        }
        Expression id = call.bindFunction(
                ColumnType.BIGINT_UNSIGNED,
                arguments -> Numbers.fromUnsigned(arguments.getBits(0)),
                ArgumentType.INTEGER);
        return call.markVolatile(id.withEvaluator((row, context) -> {
            Object value = id.evaluate(row, context);
            context.getSessionAccess().setLastInsertId(value == null ? 0 : ((Number) value).longValue());
            return value;
        }));
    }

    private static Object sleep(Arguments arguments) {
        if (arguments.getDouble(0) < 0) {
            throw new SqlException(ErrorCode.INVALID_ARGUMENTS, "Incorrect arguments to sleep.");
        }
        arguments.context().getSessionAccess().sleep(toTimeout(arguments.getDouble(0)));
        return 0L;
    }

    /** A negative timeout is unlimited. */
    private static Duration toTimeout(double seconds) {
        return TemporalFunctions.toDuration(
                BigDecimal.valueOf(seconds < 0 ? MAX_TIMEOUT_SECONDS : Math.min(seconds, MAX_TIMEOUT_SECONDS)));
    }

    private static String getLockName(Arguments arguments) {
        String name = arguments.getString(0);
        if (name.isEmpty() || name.length() > MAX_LOCK_NAME_LENGTH) {
            throw new SqlException(
                    ErrorCode.INVALID_LOCK_NAME,
                    "Incorrect user-level lock name: expected 1 to " + MAX_LOCK_NAME_LENGTH + " characters, found "
                            + name.length());
        }
        return name.toLowerCase(Locale.ROOT);
    }
}
