package io.quorate.store.bulk;

import io.quorate.store.entry.EntryCursor;
import java.util.Iterator;
import java.util.List;

/** Yields a tombstone for each of some sorted keys. */
final class TombstoneCursor extends EntryCursor {
    private final Iterator<byte[]> keys;

    TombstoneCursor(List<byte[]> keys) {
        this.keys = keys.iterator();
    }

    @Override
    public boolean advance() {
        if (!keys.hasNext()) {
            return false;
        }
        entry.reset();
        entry.writeBytes(keys.next());
        keyLength = entry.length();
        tombstone = true;
        return true;
    }

    @Override
    public void close() {}
}
