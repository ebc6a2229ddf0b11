package io.quorate.sql.session;

import io.quorate.base.SqlException;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.ResultSink;
import io.quorate.sql.api.UpdateResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Completes {@code result} with the outcome of preparing {@code statement}, which has no rows. */
record PreparationSink(PreparedStatement statement, CompletableFuture<PreparedStatement> result) implements ResultSink {
    @Override
    public void beginResultSet(List<ResultColumn> columns) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void writeRow(@Nullable Object[] values) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void endResultSet() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void completeUpdate(UpdateResult update) {
        result.complete(statement);
    }

    @Override
    public void failStatement(SqlException error) {
        statement.close();
        result.completeExceptionally(error);
    }
}
