package io.quorate.migration.shadow;

import io.quorate.schema.ByteWriter;
import io.quorate.store.bulk.ChangeSink;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;

/**
 * The entries of the delta keyspace. The key is the generation, the part number and the shadow key. The value is empty
 * for a tombstone, and otherwise one marker byte and the shadow value.
 */
final class DeltaFormat {
    static final int KEY_PREFIX_BYTES = Integer.BYTES + 1;
    private static final int VALUE_PREFIX_BYTES = 1;

    private DeltaFormat() {}

    static void startKey(int generation, int partNumber, ByteWriter key) {
        key.reset();
        key.writeInt(generation);
        key.writeByte(partNumber);
    }

    static void startValue(ByteWriter value) {
        value.reset();
        value.writeByte(1);
    }

    static boolean isTombstone(EntryCursor entry) {
        return entry.getValueLength() == 0;
    }

    static void copyChange(EntryCursor entry, ChangeSink sink) throws IOException {
        int keyLength = entry.getKeyLength() - KEY_PREFIX_BYTES;
        if (isTombstone(entry)) {
            sink.addTombstone(entry.getArray(), KEY_PREFIX_BYTES, keyLength);
        } else {
            sink.addEntry(
                    entry.getArray(),
                    KEY_PREFIX_BYTES,
                    keyLength,
                    entry.getKeyLength() + VALUE_PREFIX_BYTES,
                    entry.getValueLength() - VALUE_PREFIX_BYTES);
        }
    }

    static KeyRange getRange(int generation) {
        return new KeyRange(encodePrefix(generation, 0), encodePrefix(generation + 1, 0));
    }

    static KeyRange getRange(int generation, int partNumber) {
        return new KeyRange(encodePrefix(generation, partNumber), encodePrefix(generation, partNumber + 1));
    }

    private static byte[] encodePrefix(int generation, int partNumber) {
        ByteWriter prefix = new ByteWriter();
        startKey(generation, partNumber, prefix);
        return prefix.toByteArray();
    }
}
