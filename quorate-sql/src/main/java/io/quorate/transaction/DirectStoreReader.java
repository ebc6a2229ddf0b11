package io.quorate.transaction;

import io.quorate.platform.EventLoopReaders;
import io.quorate.store.Lookup;
import io.quorate.store.RangeLookup;
import io.quorate.store.ReadView;
import io.quorate.store.RowLookup;
import io.quorate.store.Store;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads table files past the page cache, with the block reader of the calling event loop if it has one. */
public record DirectStoreReader(Store store) implements StoreReader {
    @Override
    public boolean isDiskBound() {
        return store.isDiskBound();
    }

    @Override
    public CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> startLookup(
            ReadView view, long keyspaceId, byte[] key) {
        RowLookup lookup = view.startLookup(keyspaceId, key, EventLoopReaders.findCurrent());
        if (lookup.getState() == Lookup.State.COMPLETE) {
            return CompletableFuture.completedFuture(listEntries(key, lookup));
        }
        store.recordCacheMiss(keyspaceId, key, false);
        return lookup.getCompletion()
                .<@Nullable List<Map.Entry<byte[], byte[]>>>thenApply(_ -> listEntries(key, lookup));
    }

    private static @Nullable List<Map.Entry<byte[], byte[]>> listEntries(byte[] key, RowLookup lookup) {
        if (lookup.getState() != Lookup.State.COMPLETE) {
            return null;
        }
        byte[] row = lookup.getRow();
        return row == null ? List.of() : List.of(Map.entry(key, row));
    }

    @Override
    public CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> startScan(
            ReadView view, long keyspaceId, ScanRange range, int maxEntryCount) {
        RangeLookup lookup = view.startScan(
                keyspaceId,
                range.start(),
                range.end(),
                range.descending(),
                maxEntryCount,
                EventLoopReaders.findCurrent());
        if (lookup.getState() != Lookup.State.COMPLETE) {
            store.recordCacheMiss(keyspaceId, range.start(), true);
        }
        return lookup.getCompletion()
                .<@Nullable List<Map.Entry<byte[], byte[]>>>thenApply(
                        _ -> lookup.getState() == Lookup.State.COMPLETE ? lookup.getEntries() : null);
    }
}
