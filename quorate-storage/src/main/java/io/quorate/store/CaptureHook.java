package io.quorate.store;

import io.quorate.schema.TableDefinition;
import org.jspecify.annotations.Nullable;

/** Observes the row changes of one table on the apply thread. */
@FunctionalInterface
public interface CaptureHook {
    /**
     * Adds the hook's own changes to the batch that holds the row change. An update of the primary key arrives as a
     * deletion and an insertion. The arrays are never modified afterwards.
     */
    void captureChange(Batch batch, byte[] primaryKey, byte @Nullable [] before, byte @Nullable [] after);

    /** Adds the state that must become durable together with the applied index. Called last for every batch. */
    default void finishBatch(Batch batch) {}

    /** Returns for how many nanoseconds a commit that is submitted now must not be answered. Thread-safe. */
    default long reserveReplyDelay() {
        return 0;
    }

    /** Returns null unless the reply to a commit of {@code changeCount} row changes may have to wait. Thread-safe. */
    default @Nullable ReplyBarrier createReplyBarrier(int changeCount) {
        return null;
    }

    /**
     * Returns the definition of a shadow table that holds exactly the rows captured so far, with no known conflict, or null.
     * Called after every batch; read views of that batch can then read the table in that layout too.
     */
    default @Nullable TableDefinition getCompleteTarget() {
        return null;
    }

    /** Returns the conversion of a build, or null if it is too costly for a statement to repeat for a cached row. */
    default @Nullable LayoutConversion findCheapConversion() {
        return null;
    }

    /** Returns null unless the last batch has left writes to the complete target that may be conflicts. */
    default @Nullable PendingCheck createPendingCheck() {
        return null;
    }
}
