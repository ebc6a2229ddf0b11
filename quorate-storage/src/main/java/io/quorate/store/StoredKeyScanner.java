package io.quorate.store;

import io.quorate.platform.FileAccess;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.LiveEntryCursor;
import io.quorate.store.payload.StoreException;
import io.quorate.store.sst.FlushedFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadTier;

/**
 * Lists every key of a keyspace, and perhaps some that were deleted since the last flush, which suits a Bloom filter.
 * It reads the table files directly, and unlike {@code BulkReader} needs no help from apply.
 */
public final class StoredKeyScanner {
    private StoredKeyScanner() {}

    /**
     * Passes up to {@code maxKeyCount} entries from {@code start} on to {@code visitor}, some of them perhaps twice.
     * Returns the key at which to continue, or null at the end.
     */
    public static byte @Nullable [] scanKeys(
            ReadView view,
            long keyspaceId,
            byte[] start,
            int maxKeyCount,
            FileAccess access,
            Consumer<EntryCursor> visitor) {
        KeyspaceView keyspace = KeyspaceView.of(view, view.getKeyspace(keyspaceId));
        KeyRange range = new KeyRange(start, null);
        try (EntryCursor cursor = openDirectCursor(keyspace, range, access)) {
            if (cursor != null) {
                return visitEntries(cursor, maxKeyCount, visitor);
            }
        } catch (IOException _) {
            // RocksDB either reads the range or confirms the damage.
        }
        try (EntryCursor cursor = keyspace.openCursor(range)) {
            return visitEntries(cursor, maxKeyCount, visitor);
        } catch (IOException e) {
            throw new StoreException("cannot scan " + keyspace.keyspace(), e);
        }
    }

    /** Returns null for a shared keyspace. */
    private static @Nullable EntryCursor openDirectCursor(KeyspaceView view, KeyRange range, FileAccess access)
            throws IOException {
        Keyspace keyspace = view.keyspace();
        if (keyspace.isShared()) {
            return null;
        }
        // The files are listed second, so they have what a flush moves meanwhile. The iterator pins most of them.
        EntryCursor memtables = new KeyspaceCursor(view, range, ReadTier.MEMTABLE_TIER);
        List<EntryCursor> cursors = new ArrayList<>(List.of(memtables));
        try {
            long maxSequence = view.snapshot().getSequenceNumber();
            FlushedFiles files = new FlushedFiles(keyspace.getRocksDb(), keyspace.getHandle());
            cursors.addAll(FlushedFiles.openLevels(files.selectFiles(range, maxSequence), range, maxSequence, access));
        } catch (IOException e) {
            memtables.close();
            throw e;
        }
        return new LiveEntryCursor(cursors);
    }

    private static byte @Nullable [] visitEntries(EntryCursor cursor, int maxKeyCount, Consumer<EntryCursor> visitor)
            throws IOException {
        for (int count = 0; cursor.advance(); count++) {
            if (count == maxKeyCount) {
                return cursor.copyKey();
            }
            visitor.accept(cursor);
        }
        return null;
    }
}
