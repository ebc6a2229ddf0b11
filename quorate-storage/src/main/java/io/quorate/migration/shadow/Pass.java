package io.quorate.migration.shadow;

import io.quorate.store.ReadView;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;

/** One kind of work on consecutive key ranges, from the highest key down. */
interface Pass {
    Task.Kind getKind();

    /** Returns the part whose keys the ranges consist of, or {@link Task#SOURCE}. */
    int getPartNumber();

    /** Returns how far the manifest records the pass. */
    Frontier getCompletedFrontier();

    /** Returns how far the pass can go at present. */
    Frontier getLimit();

    /** Returns whether a task may start only at an applied index at which no suspect holds. */
    default boolean requiresNoConflicts() {
        return false;
    }

    /** Returns the first key of the next task, whose range ends where {@code remaining} does. */
    byte[] findTaskStart(ReadView view, KeyRange remaining) throws IOException;

    /** Runs on a worker thread. */
    PreparedTask prepareTask(PreparedTask.Source source) throws IOException;
}
