package io.quorate.transaction;

import io.quorate.store.ReadView;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the store for the statements of the calling event loop without blocking it. Each result completes on that loop
 * within a bounded time, and never exceptionally. It is null if only a blocking read can answer.
 */
public interface StoreReader {
    /** Returns whether a statement that starts now must use this reader, because a read could wait for the disk. */
    boolean isDiskBound();

    /** The result is empty if {@code key} is absent. */
    CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> startLookup(
            ReadView view, long keyspaceId, byte[] key);

    /** The result has fewer than {@code maxEntryCount} entries only if {@code range} has no more. */
    CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> startScan(
            ReadView view, long keyspaceId, ScanRange range, int maxEntryCount);
}
