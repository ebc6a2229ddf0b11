package io.quorate.store.entry;

import io.quorate.schema.ByteWriter;
import java.io.IOException;

/** Keeps the newest version of each key, unless it is a tombstone. */
public final class LiveEntryCursor extends EntryCursor {
    private final MergingCursor versions;
    private final ByteWriter previousKey = new ByteWriter();

    /** Takes ownership of {@code versions}, which yields the versions of each key from the newest. */
    public LiveEntryCursor(MergingCursor versions) {
        this.versions = versions;
    }

    @Override
    public boolean advance() throws IOException {
        while (versions.advance()) {
            int length = versions.getKeyLength();
            if (length != previousKey.length()
                    || KeyPrefix.countCommonBytes(previousKey, versions.getArray(), 0, length) < length) {
                previousKey.reset();
                previousKey.writeBytes(versions.getArray(), 0, length);
                if (!versions.isTombstone()) {
                    shareEntry(versions);
                    return true;
                }
            }
        }
        return false;
    }

    @Override
    public void close() throws IOException {
        versions.close();
    }
}
