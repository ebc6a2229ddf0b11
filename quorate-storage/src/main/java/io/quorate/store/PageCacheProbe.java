package io.quorate.store;

import io.quorate.store.payload.StoreException;

/** Repeats a read that has missed the store's own caches through the page cache, and times it for the detector. */
record PageCacheProbe(ReadView view, DiskReadDetector detector, long keyspaceId, byte[] key, boolean isSeek)
        implements Runnable {
    @Override
    public void run() {
        long startNanos = System.nanoTime();
        try {
            if (isSeek) {
                try (Cursor cursor = view.openUncachedCursor(keyspaceId, key, null)) {
                    cursor.next();
                }
            } else {
                view.getStored(keyspaceId, key);
            }
        } catch (StoreException _) {
            // The read has recorded any damage, and the statement reports its own error.
        } finally {
            detector.finishProbe(System.nanoTime() - startNanos);
            view.close();
        }
    }
}
