package io.quorate.store;

import io.quorate.base.ByteWriter;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.store.payload.RowChange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the row changes of one table layout into changes of its keyspaces, without reads. Apply thread only. */
final class TableWriter {
    private static final byte[] EMPTY_VALUE = {};

    private final TableDefinition table;
    private final List<Keyspace> keyspaces;
    private final ImageKeys oldKeys;
    private final ImageKeys newKeys;

    /** Encodes the index keys of one row image. An absent image has empty keys. */
    static final class ImageKeys {
        private final IndexKeyEncoder encoder;
        private final ByteWriter key = new ByteWriter();
        private boolean present;

        ImageKeys(TableDefinition table) {
            encoder = new IndexKeyEncoder(table);
        }

        void setImage(byte @Nullable [] image) {
            present = image != null;
            if (image != null) {
                encoder.setRow(image, 0, image.length);
            }
        }

        ByteWriter encodeKey(int indexNumber) {
            key.reset();
            if (present) {
                encoder.appendKey(indexNumber, key);
            }
            return key;
        }
    }

    /** {@code keyspaces} are in the order of the indexes of {@code table}. */
    TableWriter(TableDefinition table, List<Keyspace> keyspaces) {
        this.table = table;
        this.keyspaces = keyspaces;
        this.oldKeys = new ImageKeys(table);
        this.newKeys = new ImageKeys(table);
    }

    void writeChange(
            RowChange change, @Nullable CaptureHook hook, @Nullable IndexChangeListener listener, Batch batch) {
        keyspaces.getFirst().getRowChanges().recordChange(change);
        oldKeys.setImage(change.before());
        newKeys.setImage(change.after());
        writeRow(change, hook, batch);
        // The writers still hold the primary keys.
        int oldPrimaryKeyLength = oldKeys.key.length();
        int newPrimaryKeyLength = newKeys.key.length();
        for (int indexNumber = 1; indexNumber < keyspaces.size(); indexNumber++) {
            if (writeIndexEntry(indexNumber, batch) && listener != null) {
                long keyspaceId = table.indexes().get(indexNumber).keyspaceId();
                if (oldKeys.present) {
                    listener.recordChange(keyspaceId, oldKeys.key, oldPrimaryKeyLength, false);
                }
                if (newKeys.present) {
                    listener.recordChange(keyspaceId, newKeys.key, newPrimaryKeyLength, true);
                }
            }
        }
        oldKeys.encoder.releaseRow();
        newKeys.encoder.releaseRow();
    }

    private void writeRow(RowChange change, @Nullable CaptureHook hook, Batch batch) {
        ByteWriter oldKey = oldKeys.encodeKey(0);
        ByteWriter newKey = newKeys.encodeKey(0);
        boolean sameKey = hasSameBytes(oldKey, newKey);
        if (change.before() != null && !sameKey) {
            batch.delete(keyspaces.getFirst(), oldKey.array(), 0, oldKey.length());
            if (hook != null) {
                hook.captureChange(batch, oldKey.toByteArray(), change.before(), null);
            }
        }
        byte[] after = change.after();
        if (after != null) {
            batch.put(keyspaces.getFirst(), newKey.array(), 0, newKey.length(), after, 0, after.length);
            if (hook != null) {
                hook.captureChange(batch, newKey.toByteArray(), sameKey ? change.before() : null, after);
            }
        }
    }

    /** Returns whether the entry has changed. */
    private boolean writeIndexEntry(int indexNumber, Batch batch) {
        ByteWriter oldKey = oldKeys.encodeKey(indexNumber);
        ByteWriter newKey = newKeys.encodeKey(indexNumber);
        if (hasSameBytes(oldKey, newKey)) {
            return false;
        }
        if (oldKey.length() > 0) {
            batch.delete(keyspaces.get(indexNumber), oldKey.array(), 0, oldKey.length());
        }
        if (newKey.length() > 0) {
            batch.put(keyspaces.get(indexNumber), newKey.array(), 0, newKey.length(), EMPTY_VALUE, 0, 0);
        }
        return true;
    }

    static boolean hasSameBytes(ByteWriter first, ByteWriter second) {
        return Arrays.equals(first.array(), 0, first.length(), second.array(), 0, second.length());
    }
}
