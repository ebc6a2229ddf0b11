package io.quorate.migration.shadow;

import io.quorate.base.ByteWriter;
import io.quorate.store.Batch;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceView;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.util.Arrays;

/**
 * The sections of the delta keyspace, which holds the changes that cannot go to the shadow table yet. A key is the
 * section, the part number and the shadow key. A value is empty for a tombstone, and otherwise one marker byte and the
 * shadow value.
 */
enum DeltaSection {
    /** Changes that the sorted runs lack. They are merged with the runs into the table files. */
    BACKLOG(1),
    /** Changes from the seconds between the start of a task and the ingest of its files. Apply writes them afterwards. */
    WINDOW(2);

    static final int KEY_PREFIX_BYTES = 2;
    static final int VALUE_PREFIX_BYTES = 1;

    private final int code;

    DeltaSection(int code) {
        this.code = code;
    }

    static void startValue(ByteWriter value) {
        value.reset();
        value.writeByte(1);
    }

    static byte[] toShadowKey(byte[] deltaKey) {
        return Arrays.copyOfRange(deltaKey, KEY_PREFIX_BYTES, deltaKey.length);
    }

    static void writeChange(byte[] shadowKey, byte[] deltaValue, Keyspace target, Batch batch) {
        if (deltaValue.length == 0) {
            batch.delete(target, shadowKey);
        } else {
            batch.put(
                    target,
                    shadowKey,
                    0,
                    shadowKey.length,
                    deltaValue,
                    VALUE_PREFIX_BYTES,
                    deltaValue.length - VALUE_PREFIX_BYTES);
        }
    }

    static int getPartNumber(byte[] array, int keyOffset) {
        return Byte.toUnsignedInt(array[keyOffset + 1]);
    }

    boolean containsKey(byte[] array, int keyOffset) {
        return array[keyOffset] == code;
    }

    void startKey(int partNumber, ByteWriter key) {
        key.reset();
        key.writeByte(code);
        key.writeByte(partNumber);
    }

    KeyRange toDeltaRange(int partNumber, KeyRange range) {
        byte[] end = range.end();
        return new KeyRange(
                toDeltaKey(partNumber, range.start()),
                end == null ? toDeltaKey(partNumber + 1, new byte[0]) : toDeltaKey(partNumber, end));
    }

    /** Opens a cursor over the shadow entries and tombstones of a part. */
    EntryCursor openCursor(KeyspaceView delta, int partNumber, KeyRange range) {
        EntryCursor stored = delta.openCursor(toDeltaRange(partNumber, range));
        return new EntryCursor() {
            @Override
            public boolean advance() throws IOException {
                if (!stored.advance()) {
                    return false;
                }
                keyLength = stored.getKeyLength() - KEY_PREFIX_BYTES;
                tombstone = stored.getValueLength() == 0;
                entry.reset();
                entry.writeBytes(stored.getArray(), KEY_PREFIX_BYTES, keyLength);
                if (!tombstone) {
                    entry.writeBytes(
                            stored.getArray(),
                            stored.getKeyLength() + VALUE_PREFIX_BYTES,
                            stored.getValueLength() - VALUE_PREFIX_BYTES);
                }
                return true;
            }

            @Override
            public void close() throws IOException {
                stored.close();
            }
        };
    }

    private byte[] toDeltaKey(int partNumber, byte[] shadowKey) {
        ByteWriter key = new ByteWriter();
        startKey(partNumber, key);
        key.writeBytes(shadowKey);
        return key.toByteArray();
    }
}
