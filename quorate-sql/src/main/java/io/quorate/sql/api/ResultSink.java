package io.quorate.sql.api;

import io.quorate.base.SqlException;
import io.quorate.base.WriteTrace;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Receives the result of one statement.
 *
 * <p>Exactly one terminal call ({@link #endResultSet}, {@link #completeUpdate} or {@link #failStatement}) is made, on
 * the session's event loop, possibly before the {@code execute} call returns. The session accepts its next statement
 * from within that call. The other calls come either from the event loop, for a small result, or from a worker
 * thread. No call blocks.
 */
public interface ResultSink {
    /** Returns the trace of the statement's phases. Called once, when the statement starts. */
    default WriteTrace getTrace() {
        return WriteTrace.DISABLED;
    }

    /** Returns the time since the statement arrived at the node. Called on the event loop, before the terminal call. */
    default long measureDelayNanos() {
        return 0;
    }

    void beginResultSet(List<ResultColumn> columns);

    /** Consumes one row, or throws {@code SqlException} to abort the statement. The sink may retain the array. */
    void writeRow(@Nullable Object[] values);

    /** Returns what a worker must wait for before it writes another row. */
    default CompletableFuture<?> getWritability() {
        return CompletableFuture.completedFuture(true);
    }

    /** Returns a number that rises while the client reads. Thread-safe. */
    default long getSendProgress() {
        return 0;
    }

    /** Says that the statement is about to use much memory. */
    default void reportHighMemoryUsage() {}

    /**
     * Says that the statement starts to wait, or computes again. Unlike the other calls, this may briefly block a worker.
     */
    default void reportActivity(boolean computing) {}

    void endResultSet();

    void completeUpdate(UpdateResult result);

    /** Reports an error, which may follow some rows. */
    void failStatement(SqlException error);
}
