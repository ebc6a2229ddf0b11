package io.quorate.store;

import io.quorate.store.payload.StoreException;

/**
 * Repeats a read that has missed the store's own caches through the page cache, and times it for the {@link
 * DiskReadDetector}. Probes occur only while misses do, so they also keep {@code hotKeys} current. Takes over one
 * reference to {@code version}.
 */
record PageCacheProbe(
        StoreVersion version,
        DiskReadDetector detector,
        HotKeyFile hotKeys,
        long keyspaceId,
        byte[] key,
        boolean isSeek)
        implements Runnable {
    @Override
    public void run() {
        try (ReadView view = new ReadView(version)) {
            long startNanos = System.nanoTime();
            try {
                repeatRead(view);
            } finally {
                detector.finishProbe(System.nanoTime() - startNanos);
            }
            if (detector.isDiskBound()) {
                hotKeys.saveKeysIfDue(version);
            } else {
                hotKeys.deleteFile();
            }
        } catch (StoreException _) {
            // The read has recorded any damage, and the statement reports its own error.
        }
    }

    private void repeatRead(ReadView view) {
        if (!version.keyspaces.contains(keyspaceId)) {
            return;
        }
        if (isSeek) {
            try (Cursor cursor = view.openUncachedCursor(keyspaceId, key, null)) {
                cursor.next();
            }
        } else {
            view.getStored(keyspaceId, key);
        }
    }
}
