package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.schema.ByteWriter;
import io.quorate.store.cache.RowKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes that become visible, and later durable, atomically and in order. Only the apply thread uses it.
 *
 * <p>The changes are collected in the serialized form of a RocksDB {@code WriteBatch}, so a batch crosses JNI once
 * and accepts array ranges. RocksDB keeps that form stable, because it is also its write-ahead log format.
 */
public final class Batch {
    private static final int COUNT_OFFSET = Long.BYTES;
    private static final int HEADER_BYTES = COUNT_OFFSET + Integer.BYTES;
    private static final int DELETE_TAG = 0x4;
    private static final int PUT_TAG = 0x5;
    private static final int METADATA_COLUMN_FAMILY_ID = 0;
    private static final int MAX_RETAINED_BYTES = 4 << 20;

    /** A change that the row cache must see; {@code row} is null for a deletion. */
    record RowWrite(RowKey key, byte @Nullable [] row) {}

    private final List<RowWrite> rowWrites = new ArrayList<>();
    private final List<Keyspace> droppedKeyspaces = new ArrayList<>();
    private final List<Runnable> afterWriteActions = new ArrayList<>();
    private ByteWriter records = new ByteWriter();
    private int recordCount;

    Batch() {
        clearRecords();
    }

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
        startRecord(PUT_TAG, keyspace.getColumnFamilyId());
        records.writeSizedBytes(key, keyOffset, keyLength);
        records.writeSizedBytes(value, valueOffset, valueLength);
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
        startRecord(DELETE_TAG, keyspace.getColumnFamilyId());
        records.writeSizedBytes(key, keyOffset, keyLength);
        if (keyspace.isRowCacheEnabled()) {
            addRowWrite(keyspace, key, keyOffset, keyLength, null);
        }
    }

    private void addRowWrite(Keyspace keyspace, byte[] key, int keyOffset, int keyLength, byte @Nullable [] row) {
        byte[] keyBytes = Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength);
        rowWrites.add(new RowWrite(new RowKey(keyspace.getColumnFamilyId(), keyBytes), row));
    }

    /** Writes a replicated record, which snapshots include. Each owner uses a key prefix of its own. */
    public void putMetadata(String key, byte[] value) {
        startRecord(PUT_TAG, METADATA_COLUMN_FAMILY_ID);
        records.writeSizedBytes(key.getBytes(UTF_8));
        records.writeSizedBytes(value);
    }

    void putMetadata(String key, long value) {
        ByteWriter writer = new ByteWriter(Long.BYTES);
        writer.writeLong(value);
        putMetadata(key, writer.toByteArray());
    }

    public void deleteMetadata(String key) {
        startRecord(DELETE_TAG, METADATA_COLUMN_FAMILY_ID);
        records.writeSizedBytes(key.getBytes(UTF_8));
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
        return records.length() - HEADER_BYTES;
    }

    /** Returns the serialized records and clears them. */
    byte[] serialize() {
        records.setInt(COUNT_OFFSET, Integer.reverseBytes(recordCount));
        byte[] serialized = records.toByteArray();
        clearRecords();
        return serialized;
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

    private void startRecord(int tag, int columnFamilyId) {
        recordCount++;
        records.writeByte(tag);
        records.writeVarInt(columnFamilyId);
    }

    private void clearRecords() {
        if (records.length() > MAX_RETAINED_BYTES) {
            records = new ByteWriter();
        }
        recordCount = 0;
        records.reset();
        records.writeLong(0);
        records.writeInt(0);
    }
}
