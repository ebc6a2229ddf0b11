package io.quorate.node.migration;

import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;

/** Runs admin requests that only the primary may answer. */
public final class PrimaryRequests {
    private PrimaryRequests() {}

    /** Passes the epoch to {@code operation} once a majority has confirmed it, so that no answer is outdated. */
    public static <T> T runOnPrimary(CommitService commits, LongFunction<T> operation) {
        try {
            long epoch = commits.getWritableEpoch();
            if (epoch == CommitService.NO_EPOCH) {
                throw commits.createWriteRefusal();
            }
            CommitService.adaptCallback(callback -> commits.confirmRead(epoch, callback))
                    .join();
            return operation.apply(epoch);
        } catch (SqlException e) {
            throw convertError(e);
        } catch (CompletionException e) {
            throw e.getCause() instanceof SqlException cause ? convertError(cause) : e;
        }
    }

    private static OperationException convertError(SqlException error) {
        return switch (error.getCode()) {
            case WRITE_REFUSED -> new OperationException(Kind.NOT_PRIMARY, error.getMessage());
            case OUTCOME_UNKNOWN -> new OperationException(Kind.OUTCOME_UNKNOWN, error.getMessage());
            case INVALID_ARGUMENTS -> OperationException.ofRefusal(error.getMessage());
            default ->
                OperationException.ofRefusal(MigrationDescriber.describeError(error.getCode(), error.getMessage()));
        };
    }
}
