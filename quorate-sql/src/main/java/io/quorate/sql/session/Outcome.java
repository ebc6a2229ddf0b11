package io.quorate.sql.session;

import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.sql.api.UpdateResult;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a statement: an error, an update result or, if both are null, the buffered result set.
 *
 * @param barrier must complete before the reply is sent; its failure replaces the reply
 */
record Outcome(@Nullable UpdateResult update, @Nullable SqlException error, CompletableFuture<?> barrier) {
    static final Outcome OK = new Outcome(UpdateResult.EMPTY, null, Futures.COMPLETED);
    static final Outcome RESULT_SET = new Outcome(null, null, Futures.COMPLETED);

    static Outcome ofError(SqlException error) {
        return new Outcome(null, error, Futures.COMPLETED);
    }
}
