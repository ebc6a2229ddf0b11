package io.quorate.node.warmup;

import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.transaction.ScanRange;
import io.quorate.transaction.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Makes the statements of the warm-up take the paths of a disk-bound node in some rounds, with hits and with misses. */
final class ScratchReader implements StoreReader {
    private static final int ROUNDS_PER_CACHED_ROUND = 3;
    private static final int READS_PER_HIT = 3;

    private final Thread eventLoopThread = Thread.currentThread();
    private final Executor eventLoop;
    private boolean isDiskBound;
    private int readCount;

    /** The calling thread runs the tasks of {@code eventLoop}. */
    ScratchReader(Executor eventLoop) {
        this.eventLoop = eventLoop;
    }

    void startRound(long round) {
        isDiskBound = round % ROUNDS_PER_CACHED_ROUND != 0;
    }

    @Override
    public boolean isDiskBound() {
        return Thread.currentThread().equals(eventLoopThread) && isDiskBound;
    }

    @Override
    public CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> startLookup(
            ReadView view, long keyspaceId, byte[] key) {
        byte[] row = view.get(keyspaceId, key);
        return completeRead(row == null ? List.of() : List.of(Map.entry(key, row)));
    }

    @Override
    public CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> startScan(
            ReadView view, long keyspaceId, ScanRange range, int maxEntryCount) {
        List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
        try (Cursor cursor = view.openCursor(keyspaceId, range.start(), range.end(), range.descending())) {
            while (entries.size() < maxEntryCount && cursor.next()) {
                entries.add(Map.entry(cursor.getKey(), cursor.getValue()));
            }
        }
        return completeRead(entries);
    }

    private CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> completeRead(
            List<Map.Entry<byte[], byte[]>> entries) {
        return ++readCount % READS_PER_HIT == 0
                ? CompletableFuture.completedFuture(entries)
                : CompletableFuture.supplyAsync(() -> entries, eventLoop);
    }
}
