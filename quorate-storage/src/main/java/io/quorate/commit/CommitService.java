package io.quorate.commit;

import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.base.WriteTrace;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated log as the SQL engine uses it. All methods are thread-safe and never block. Callbacks may run on any
 * thread, including the caller's, and never block.
 *
 * <p>The implementation calls {@code SqlEngine.handleStepDown} after {@link #getWritableEpoch} stops returning an
 * epoch.
 */
public interface CommitService {
    /** The value of {@link #getWritableEpoch} on a node that accepts no writes. */
    long NO_EPOCH = 0;

    /** Receives the outcome of a request, exactly once. */
    @FunctionalInterface
    interface Callback {
        /** {@code error} is null on success; 1290 means certainly not committed, and 1180 an unknown outcome. */
        void complete(@Nullable SqlException error);

        /**
         * Reports that a write entry is committed and that apply will accept it, so its client may be answered. The call
         * is optional and must only hand over to another thread. {@link #complete} follows, with an error if this node
         * has stepped down and cannot apply the entry in time.
         */
        default void acknowledgeEarly() {}

        /** Reports that a write entry has left its batch, so {@link #flushEntries} no longer affects it. The call is optional. */
        default void recordAppend() {}

        /** Returns the SQL account that the entry records from group version 4, or null. */
        default @Nullable String getAccount() {
            return null;
        }

        /** Returns the trace that follows a write entry from its append to its commit. */
        default WriteTrace getTrace() {
            return WriteTrace.DISABLED;
        }
    }

    /** Starts {@code request} and returns a future of the outcome that its callback receives. */
    static CompletableFuture<@Nullable Void> adaptCallback(Consumer<Callback> request) {
        CompletableFuture<@Nullable Void> outcome = new CompletableFuture<>();
        request.accept(error -> Futures.completeFuture(outcome, error));
        return outcome;
    }

    /** Like {@link #adaptCallback(Consumer)}, for an entry that records {@code account}. */
    static CompletableFuture<@Nullable Void> adaptCallback(@Nullable String account, Consumer<Callback> request) {
        return adaptCallback(callback -> request.accept(new Callback() {
            @Override
            public void complete(@Nullable SqlException error) {
                callback.complete(error);
            }

            @Override
            public @Nullable String getAccount() {
                return account;
            }
        }));
    }

    /** Returns the epoch in which this node is primary and has applied all earlier epochs, or {@link #NO_EPOCH}. */
    long getWritableEpoch();

    /**
     * Like {@link #getWritableEpoch}, but also {@link #NO_EPOCH} while a recovered or restored group waits for a majority
     * of its members, whose primary answers reads meanwhile, or while a repair's choice is uncommitted. The wait can end within an epoch, but never begin, so a caller
     * whose entries depend on each other must see it end before it submits the first.
     */
    default long getUnrestrictedEpoch() {
        return getWritableEpoch();
    }

    /** Returns the highest epoch that this node knows. */
    long getCurrentEpoch();

    /** Returns the log index up to which a read that starts now sees every write: the applied or acknowledged one. */
    long getVisibleIndex();

    /**
     * Returns a future that succeeds once new read views show every write that this node has acknowledged. If apply is
     * slow after a step-down, it fails with error 1290, which unlike the refusal of a write has a cause.
     */
    CompletableFuture<@Nullable Void> getVisibilityBarrier();

    /** Returns error 1290 with the reason why this node accepts no writes, and the primary if it is known. */
    SqlException createWriteRefusal();

    /** Throws {@code SqlException} if this node, while not writable, may not serve reads as a replica. */
    void checkReadable();

    /** Throws error 1290 unless this node serves reads, or is a primary whose tables are trusted. */
    default void checkAccountsAreCurrent() {
        if (getWritableEpoch() == NO_EPOCH) {
            checkReadable();
        }
    }

    /** Throws error 1021 if the group lacks disk space for a write entry. One that adds no data may use the reserve. */
    default void reserveDiskSpace(byte[] writePayload, boolean addsData) {}

    /**
     * Appends an entry if {@code epoch} is still writable. Call order is log order, and once an entry of an
     * {@link #getUnrestrictedEpoch unrestricted} epoch fails, every later one of that epoch fails. Success means committed and visible to a new read view.
     */
    void submit(long epoch, byte[] payload, Callback callback);

    /** Sends the submitted entries and confirmations without waiting for their batch to fill, because other clients queue behind them. */
    default void flushEntries() {}

    /** Succeeds once a majority has confirmed, after this call, that this node is the primary of {@code epoch}. */
    default void confirmEpoch(long epoch, Callback callback) {
        confirmRead(epoch, callback);
    }

    /** Like {@link #confirmEpoch}, and also waits until all that was committed before this call is visible. */
    void confirmRead(long epoch, Callback callback);

    /** Like {@link #confirmRead}, but may succeed after a switchover, because a query needs only current data. */
    default void confirmQuery(long epoch, Callback callback) {
        confirmRead(epoch, callback);
    }
}
