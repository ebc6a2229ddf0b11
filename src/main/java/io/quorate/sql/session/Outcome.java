package io.quorate.sql.session;

import io.quorate.schema.SqlException;
import io.quorate.sql.UpdateResult;
import io.quorate.sql.runtime.ExecutionControl;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a statement: an error, an update result or, if both are null, the buffered result set.
 *
 * @param barrier must complete before the reply is sent; its failure replaces the reply
 */
record Outcome(@Nullable UpdateResult update, @Nullable SqlException error, CompletableFuture<?> barrier) {
    static final Outcome OK = new Outcome(UpdateResult.EMPTY, null, ExecutionControl.COMPLETED);
    static final Outcome RESULT_SET = new Outcome(null, null, ExecutionControl.COMPLETED);

    static Outcome ofError(SqlException error) {
        return new Outcome(null, error, ExecutionControl.COMPLETED);
    }
}
