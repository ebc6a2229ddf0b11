package io.quorate.sql;

import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.transaction.ScanRange;
import io.quorate.transaction.StoreReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Once enabled, leaves every read pending until the attempt that started it has ended. {@code -Dquorate.suspendReads=true}
 * enables it in every test.
 */
final class SuspendingReader implements StoreReader {
    private static final ThreadLocal<EventLoop> CURRENT_LOOP = new ThreadLocal<>();

    private record EventLoop(ExecutorService executor, Deque<Runnable> completions) {}

    private final AtomicInteger readCount = new AtomicInteger();
    private final List<Runnable> heldCompletions = new ArrayList<>();
    private volatile boolean isEnabled = Boolean.getBoolean("quorate.suspendReads");
    private volatile boolean failsReads;
    private boolean holdsReads;

    ExecutorService createEventLoop() {
        ExecutorService executor = Executors.newSingleThreadExecutor();
        executor.execute(() -> CURRENT_LOOP.set(new EventLoop(executor, new ArrayDeque<>())));
        return executor;
    }

    /** Completes the calling loop's reads, newest first, and those that they start. */
    static void completeReadsOfEventLoop() {
        EventLoop loop = CURRENT_LOOP.get();
        while (loop != null && !loop.completions().isEmpty()) {
            loop.completions().removeLast().run();
        }
    }

    void enable() {
        isEnabled = true;
    }

    /** Makes later reads ask for a blocking one. */
    void failReads() {
        failsReads = true;
    }

    int getReadCount() {
        return readCount.get();
    }

    /** Keeps the reads that {@code start} causes pending until the result runs. Other reads complete as usual. */
    HeldReads holdReads(Runnable start) {
        synchronized (this) {
            holdsReads = true;
        }
        start.run();
        synchronized (this) {
            holdsReads = false;
            HeldReads held = new HeldReads(List.copyOf(heldCompletions));
            heldCompletions.clear();
            return held;
        }
    }

    record HeldReads(List<Runnable> completions) {
        int getCount() {
            return completions.size();
        }

        void completeReads() {
            completions.forEach(Runnable::run);
        }
    }

    @Override
    public boolean isDiskBound() {
        return isEnabled && CURRENT_LOOP.get() != null;
    }

    @Override
    public CompletableFuture<List<Map.Entry<byte[], byte[]>>> startLookup(ReadView view, long keyspaceId, byte[] key) {
        byte[] value = view.get(keyspaceId, key);
        return completeLater(value == null ? List.of() : List.of(Map.entry(key, value)));
    }

    @Override
    public CompletableFuture<List<Map.Entry<byte[], byte[]>>> startScan(
            ReadView view, long keyspaceId, ScanRange range, int maxEntryCount) {
        List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
        try (Cursor cursor = view.openCursor(keyspaceId, range.start(), range.end(), range.descending())) {
            while (entries.size() < maxEntryCount && cursor.next()) {
                entries.add(Map.entry(cursor.getKey(), cursor.getValue()));
            }
        }
        return completeLater(entries);
    }

    private synchronized CompletableFuture<List<Map.Entry<byte[], byte[]>>> completeLater(
            List<Map.Entry<byte[], byte[]>> entries) {
        readCount.incrementAndGet();
        EventLoop loop = CURRENT_LOOP.get();
        CompletableFuture<List<Map.Entry<byte[], byte[]>>> result = new CompletableFuture<>();
        Runnable completion = () -> result.complete(failsReads ? null : entries);
        if (holdsReads) {
            heldCompletions.add(() -> loop.executor().execute(completion));
        } else {
            loop.completions().add(completion);
            loop.executor().execute(SuspendingReader::completeReadsOfEventLoop);
        }
        return result;
    }
}
