package io.quorate.language.expression;

import io.quorate.base.SqlException;
import io.quorate.language.runtime.SqlMode;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.schema.Collation;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state of one statement execution that expressions use. */
public interface EvaluationContext {
    @Nullable
    Object getParameter(int index);

    /** Returns whether the client has bound the parameters, which otherwise are the literals of a text statement. */
    default boolean isPreparedStatement() {
        return false;
    }

    /** Returns the current row of the enclosing query or join to which its plan has assigned {@code slot}. */
    default @Nullable Object[] getOuterRow(int slot) {
        throw new UnsupportedOperationException("an expression outside a query has no outer row: slot=" + slot);
    }

    ZoneId getTimeZone();

    /** Throws if {@code value} cannot be read as a date in this context. */
    default void checkDateOperand(Object value) {}

    /** Returns whether a migration requires the results of group version 2, which its other nodes may compute. */
    default boolean usesVersion2Results() {
        return false;
    }

    Instant getStartTime();

    boolean hasSqlMode(SqlMode mode);

    void addWarning(SqlException condition);

    /** Throws {@code condition} in a write in strict mode, and otherwise adds it as a warning. */
    void reportInvalidData(SqlException condition);

    /** Like {@link #reportInvalidData}, for a zero date in IN, BETWEEN or CASE. */
    default void reportZeroDate(SqlException condition) {
        reportInvalidData(condition);
    }

    /** Returns the values that are computed once in an execution, by the identity of their evaluator. */
    Map<Evaluator, @Nullable Object> getConstantCache();

    /** Accounts for work, in units of about one scanned row, and throws if the statement must stop. */
    void recordWork(int units);

    /** Like {@link #recordWork} for the evaluation of {@code count} operands, which is much less than a unit each. */
    void recordEvaluations(int count);

    /** Returns the action that throws to move the statement off its event loop, or null if it runs on none. */
    default @Nullable Runnable findMoveToWorker() {
        return null;
    }

    StatementMemory getStatementMemory();

    SessionAccess getSessionAccess();

    default Collation getConnectionCollation() {
        return getSessionAccess().getConnectionCollation();
    }

    /** Evaluates a {@code condition} without columns. A context that records warnings throws the first one instead. */
    default boolean evaluateWithoutWarnings(Expression condition) {
        return condition.isTrue(new Object[0], this);
    }
}
