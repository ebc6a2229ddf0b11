package io.quorate.migration.shadow;

import io.quorate.migration.sort.EntryCursor;
import io.quorate.migration.sort.KeyRange;
import io.quorate.schema.ByteWriter;

/**
 * The entries of the delta keyspace. The key is the generation, the part number and the shadow key. The value is empty
 * for a tombstone, and otherwise one marker byte and the shadow value.
 */
final class DeltaFormat {
    static final int KEY_PREFIX_BYTES = Integer.BYTES + 1;
    static final int VALUE_PREFIX_BYTES = 1;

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

    static KeyRange getRange(int generation, int partNumber) {
        ByteWriter start = new ByteWriter();
        ByteWriter end = new ByteWriter();
        startKey(generation, partNumber, start);
        startKey(generation, partNumber + 1, end);
        return new KeyRange(start.toByteArray(), end.toByteArray());
    }
}
