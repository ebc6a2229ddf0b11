package io.quorate.store;

import io.quorate.platform.Threads;
import io.quorate.store.cache.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes that become visible, and later durable, atomically and in order. Only the apply thread uses it. */
public final class Batch {

    /** A change that the row cache must see; {@code row} is null for a deletion. */
    record RowWrite(RowKey key, byte @Nullable [] row) {}

    private final List<RowWrite> rowWrites = new ArrayList<>();
    private final List<Keyspace> droppedKeyspaces = new ArrayList<>();
    private final List<Runnable> afterWriteActions = new ArrayList<>();
    private final BatchRecords records = new BatchRecords();
    private long delayNanos;

    Batch() {}

    public void put(Keyspace keyspace, byte[] key, byte[] value) {
        put(keyspace, key, 0, key.length, value, 0, value.length);
    }

    public void put(
            Keyspace keyspace,
            byte[] key,
            int keyOffset,
            int keyLength,
            byte[] value,
            int valueOffset,
            int valueLength) {
        keyspace.getWriteTracker().recordPut(key, keyOffset, keyLength, value, valueOffset, valueLength);
        UniqueKeyFilter keyFilter = keyspace.getKeyFilter();
        if (keyFilter != null) {
            keyFilter.addKey(key, keyOffset, keyLength, this);
        }
        delayNanos += keyspace.getThrottle().recordWrite(keyLength + valueLength);
        records.startPut(keyspace.getColumnFamilyId(), keyspace.getPrefix(), key, keyOffset, keyLength)
                .writeSizedBytes(value, valueOffset, valueLength);
        if (keyspace.isRowCacheEnabled()) {
            addRowWrite(
                    keyspace,
                    key,
                    keyOffset,
                    keyLength,
                    Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength));
        }
    }

    public void delete(Keyspace keyspace, byte[] key) {
        delete(keyspace, key, 0, key.length);
    }

    public void delete(Keyspace keyspace, byte[] key, int keyOffset, int keyLength) {
        keyspace.getWriteTracker().recordDeletion(key, keyOffset, keyLength);
        delayNanos += keyspace.getThrottle().recordWrite(keyLength);
        records.addDeletion(keyspace.getColumnFamilyId(), keyspace.getPrefix(), key, keyOffset, keyLength);
        if (keyspace.isRowCacheEnabled()) {
            addRowWrite(keyspace, key, keyOffset, keyLength, null);
        }
    }

    private void addRowWrite(Keyspace keyspace, byte[] key, int keyOffset, int keyLength, byte @Nullable [] row) {
        byte[] keyBytes = keyspace.toStoredKey(key, keyOffset, keyLength);
        rowWrites.add(new RowWrite(new RowKey(keyspace.getColumnFamilyId(), keyBytes), row));
    }

    /** Writes a replicated record, which snapshots include. Each owner uses a key prefix of its own. */
    public void putMetadata(String key, byte[] value) {
        records.putMetadata(key, value);
    }

    void putMetadata(String key, long value) {
        putMetadata(key, Database.encodeNumber(value));
    }

    public void deleteMetadata(String key) {
        records.deleteMetadata(key);
    }

    /** Writes a node-local record. Installing a snapshot removes all of them. */
    public void putLocalMetadata(String key, byte[] value) {
        putMetadata(Database.LOCAL_PREFIX + key, value);
    }

    public void deleteLocalMetadata(String key) {
        deleteMetadata(Database.LOCAL_PREFIX + key);
    }

    /** Drops {@code keyspace} in the background once this batch is durable. Its name must not be opened again. */
    public void dropKeyspace(Keyspace keyspace) {
        droppedKeyspaces.add(keyspace);
    }

    /** Runs {@code action} on the apply thread once this batch is visible to new read views. */
    public void runAfterWrite(Runnable action) {
        afterWriteActions.add(action);
    }

    public int getSizeBytes() {
        return records.getSizeBytes();
    }

    BatchRecords getRecords() {
        return records;
    }

    /** Sleeps for the delay that the {@link WriteThrottle}s have charged since the last call. */
    void waitForThrottles() {
        if (delayNanos > 0) {
            Threads.sleepUninterruptibly(Duration.ofNanos(Math.min(delayNanos, WriteThrottle.MAX_DELAY.toNanos())));
            delayNanos = 0;
        }
    }

    /** Removes all unwritten changes and actions. */
    void discardChanges() {
        records.clearRecords();
        rowWrites.clear();
        droppedKeyspaces.clear();
        afterWriteActions.clear();
        delayNanos = 0;
    }

    List<RowWrite> drainRowWrites() {
        return drainList(rowWrites);
    }

    List<Keyspace> drainDroppedKeyspaces() {
        return drainList(droppedKeyspaces);
    }

    List<Runnable> drainAfterWriteActions() {
        return drainList(afterWriteActions);
    }

    private static <T> List<T> drainList(List<T> list) {
        List<T> drained = List.copyOf(list);
        list.clear();
        return drained;
    }
}
