package io.quorate.transaction;

import io.quorate.platform.BlockReader;
import io.quorate.store.Lookup;
import io.quorate.store.RangeLookup;
import io.quorate.store.ReadView;
import io.quorate.store.RowLookup;
import io.quorate.store.Store;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads table files past the page cache.
 *
 * @param blockReaders returns the reader of the calling event loop, or null if every read needs a worker
 */
public record DirectStoreReader(Store store, Supplier<@Nullable BlockReader> blockReaders) implements StoreReader {
    @Override
    public boolean isDiskBound() {
        return store.isDiskBound();
    }

    @Override
    public CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> startLookup(
            ReadView view, long keyspaceId, byte[] key) {
        BlockReader reader = blockReaders.get();
        RowLookup lookup = reader == null ? null : view.startLookup(keyspaceId, key, reader);
        if (!isComplete(lookup)) {
            store.recordCacheMiss(view, keyspaceId, key, false);
        }
        return adaptLookup(lookup, completed -> {
            byte[] row = completed.getRow();
            return row == null ? List.of() : List.of(Map.entry(key, row));
        });
    }

    @Override
    public CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> startScan(
            ReadView view, long keyspaceId, ScanRange range, int maxEntryCount) {
        BlockReader reader = blockReaders.get();
        RangeLookup lookup = reader == null
                ? null
                : view.startScan(keyspaceId, range.start(), range.end(), range.descending(), maxEntryCount, reader);
        if (!isComplete(lookup)) {
            store.recordCacheMiss(view, keyspaceId, range.start(), true);
        }
        return adaptLookup(lookup, RangeLookup::getEntries);
    }

    private static boolean isComplete(@Nullable Lookup lookup) {
        return lookup != null && lookup.getState() == Lookup.State.COMPLETE;
    }

    private static <T extends Lookup> CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> adaptLookup(
            @Nullable T lookup, Function<T, List<Map.Entry<byte[], byte[]>>> entries) {
        if (lookup == null) {
            return CompletableFuture.completedFuture(null);
        }
        return lookup.getCompletion()
                .<@Nullable List<Map.Entry<byte[], byte[]>>>thenApply(
                        _ -> isComplete(lookup) ? entries.apply(lookup) : null);
    }
}
