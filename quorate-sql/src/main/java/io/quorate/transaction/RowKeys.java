package io.quorate.transaction;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The index keys of one version of a row, each encoded at its first use. Not thread-safe. */
final class RowKeys {
    final TableLayout table;
    private final byte @Nullable [] image;
    private final byte[] @Nullable [] keys;
    private @Nullable Object @Nullable [] values;

    /** Without an {@code image}, the row has only the keys that {@link #setKey} gives it. */
    RowKeys(TableLayout table, byte @Nullable [] image) {
        this.table = table;
        this.image = image;
        keys = new byte[table.getIndexCount()][];
    }

    RowKeys setKey(int indexNumber, byte[] key) {
        keys[indexNumber] = key;
        return this;
    }

    List<KeyLock.Key> listKeys() {
        List<KeyLock.Key> known = new ArrayList<>();
        for (int number = 0; number < keys.length; number++) {
            byte[] key = getKey(number);
            if (key != null) {
                known.add(new KeyLock.Key(table.getIndex(number).keyspaceId(), key));
            }
        }
        return known;
    }

    byte @Nullable [] getKey(int indexNumber) {
        if (keys[indexNumber] == null && image != null && image.length > 0) {
            if (values == null) {
                values = table.getRowCodec().decodeRow(image);
            }
            keys[indexNumber] = table.getKeyCodec(indexNumber).encodeKey(values);
        }
        return keys[indexNumber];
    }
}
