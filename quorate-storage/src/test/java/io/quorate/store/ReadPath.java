package io.quorate.store;

import io.quorate.store.ReadDataset.Request;
import java.util.List;

/** How one event loop of {@link ReadBenchmark} executes reads. Only that loop's thread creates and calls it. */
interface ReadPath extends AutoCloseable {
    /** Receives each result on the thread of the event loop, possibly during {@link #startRequest}. */
    interface Listener {
        void completeRequest(Request request, List<byte[]> rows);
    }

    void startRequest(Request request);

    /** Returns at {@code deadlineNanos} at the latest, and earlier if there was progress. */
    void waitForResults(long deadlineNanos);

    @Override
    default void close() {}
}
