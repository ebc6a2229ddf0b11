package io.quorate.migration.shadow;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.entry.KeyRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How far a pass has come. Passes move from the highest key down, so a frontier covers its key and all higher ones,
 * appended rows included. Immutable.
 */
final class Frontier {
    static final Frontier NO_KEYS = new Frontier(null);
    static final Frontier ALL_KEYS = new Frontier(new byte[0]);

    private final byte @Nullable [] key;

    /** A null {@code key} covers nothing. */
    Frontier(byte @Nullable [] key) {
        this.key = key;
    }

    static Frontier readFrom(ByteReader reader) {
        return reader.readBoolean() ? new Frontier(reader.readSizedBytes()) : NO_KEYS;
    }

    void writeTo(ByteWriter writer) {
        writer.writeBoolean(key != null);
        if (key != null) {
            writer.writeSizedBytes(key);
        }
    }

    boolean coversKey(byte[] array, int from, int to) {
        return key != null && Arrays.compareUnsigned(array, from, to, key, 0, key.length) >= 0;
    }

    boolean coversKey(byte[] otherKey) {
        return coversKey(otherKey, 0, otherKey.length);
    }

    boolean coversAllKeys() {
        return key != null && key.length == 0;
    }

    /** Returns whether this frontier covers keys that {@code other} does not. */
    boolean isAheadOf(Frontier other) {
        return key != null && !other.coversKey(key);
    }

    Frontier advanceTo(Frontier other) {
        return other.isAheadOf(this) ? other : this;
    }

    /** Returns the keys that this frontier covers and {@code earlier} does not. */
    KeyRange getRangeFrom(Frontier earlier) {
        return new KeyRange(requireNonNull(key), earlier.key);
    }
}
