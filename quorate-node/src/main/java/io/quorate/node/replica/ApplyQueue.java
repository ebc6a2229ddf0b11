package io.quorate.node.replica;

import io.quorate.store.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/** The apply thread as the commit pipeline sees it. The simulator has another implementation. Thread-safe. */
interface ApplyQueue {
    long getAppliedIndex();

    /** Returns the last index that reads see, which is below the applied one on a node that a cut-over left out. */
    long getServedIndex();

    /** Returns a catalog that is at least as recent as an earlier result of {@link #getAppliedIndex}. */
    Catalog getCatalog();

    void queueBatch(CommittedBatch batch);

    long getQueuedBytes();

    @Nullable
    CommittedBatch peekOldestBatch();
}
