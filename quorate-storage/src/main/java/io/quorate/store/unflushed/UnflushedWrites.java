package io.quorate.store.unflushed;

import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a database's writes since some batch, by column family and in bounded memory. One thread at a time records
 * and publishes writes, before any snapshot contains them.
 */
public final class UnflushedWrites {
    /** The nodes of a list are at most this fraction of the limit. Each more costs a scan one search. */
    private static final int MIN_LISTS_PER_LIMIT = 32;

    private final long maxBytes;
    private final IntPredicate isTracked;

    // Invariant: a log has, or has skipped, every write of its column family. An entry is therefore never removed, only
    // emptied.
    private final Map<Integer, Optional<KeyLog>> logs = new ConcurrentHashMap<>();
    private final Set<KeyLog> unpublishedLogs = new HashSet<>();
    private volatile boolean hasOverflowed;

    /** {@code isTracked} selects column families by their id. It must hold for one before its first write. */
    public UnflushedWrites(long maxBytes, IntPredicate isTracked) {
        this.maxBytes = maxBytes;
        this.isTracked = isTracked;
    }

    /** Returns whether a write was left out for lack of memory, after which the logs are useless. */
    public boolean hasOverflowed() {
        return hasOverflowed;
    }

    /** Returns whether only a flush can prevent an overflow. */
    public boolean isNearlyFull() {
        return getSizeBytes() > maxBytes - maxBytes / 3;
    }

    public @Nullable KeyLog findLog(int columnFamilyId) {
        Optional<KeyLog> log = logs.get(columnFamilyId);
        if (log == null) {
            log = logs.computeIfAbsent(
                    columnFamilyId, id -> isTracked.test(id) ? Optional.of(new KeyLog()) : Optional.empty());
        }
        return log.orElse(null);
    }

    /** {@code sequence} is at most that of the write, and above that of every existing snapshot. */
    public void recordWrite(
            int columnFamilyId, byte[] array, int keyOffset, int keyLength, WriteKind kind, long sequence) {
        KeyLog log = findLog(columnFamilyId);
        if (log == null || hasOverflowed) {
            return;
        }
        if (log.isPaused()) {
            log.skipWrite(sequence);
            return;
        }
        if (!log.canHold(keyLength, sequence)) {
            if (getSizeBytes() > maxBytes) {
                hasOverflowed = true;
                return;
            }
            // The newest list of a column family is never dropped, so many of them must be smaller.
            long logCount = logs.values().stream().filter(Optional::isPresent).count();
            log.addList(keyLength, sequence, maxBytes / Math.max(MIN_LISTS_PER_LIMIT, 7 * logCount));
        }
        if (!log.hasUnpublishedWrites()) {
            unpublishedLogs.add(log);
        }
        log.appendWrite(SearchKey.fromBytes(array, keyOffset, keyLength), kind, sequence);
    }

    /** Makes all recorded writes visible to readers. */
    public void publishWrites() {
        unpublishedLogs.forEach(KeyLog::publishWrites);
        unpublishedLogs.clear();
    }

    /** Frees the writes up to {@code flushedSequence}, and those of column families that are no longer tracked. */
    public void dropFlushedWrites(long flushedSequence) {
        logs.forEach((id, log) -> {
            if (log.isPresent() && isTracked.test(id)) {
                var _ = log.get().dropFlushedWrites(flushedSequence);
            } else {
                logs.put(id, Optional.empty());
            }
        });
    }

    private long getSizeBytes() {
        return logs.values().stream()
                .mapToLong(log -> log.map(KeyLog::getSizeBytes).orElse(0L))
                .sum();
    }
}
