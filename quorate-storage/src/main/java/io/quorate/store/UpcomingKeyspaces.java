package io.quorate.store;

import io.quorate.base.PeriodicTask;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The finished keyspaces of a build, whose files are opened and whose indexes are cached for {@link Lookup}s before the cut-over needs them
 * (journal/warm-caches.md). The caller must keep them open until {@link #close}. Not thread-safe.
 */
public final class UpcomingKeyspaces implements AutoCloseable {
    /** Far below the time in which the blocks of the current layout replace the cache. */
    private static final Duration PRELOAD_INTERVAL = Duration.ofMillis(500);

    private final List<Keyspace> keyspaces = new CopyOnWriteArrayList<>();
    private @Nullable PeriodicTask preloading;
    private boolean isClosed;

    /** Call it after the last ingestion, because each later one costs a flush. */
    public void addKeyspace(Keyspace keyspace) {
        if (!keyspace.isShared() && keyspace.getName() instanceof KeyspaceName.Index) {
            keyspaces.add(keyspace);
            keyspace.getLookupTrees().addUpcomingKeyspace(keyspace);
            if (preloading == null) {
                preloading = PeriodicTask.start("preload indexes", PRELOAD_INTERVAL, this::preloadIndexes);
            }
        }
    }

    /** Otherwise each miss would take two or three disk reads just after the cut-over. Thread-safe, and blocks. */
    synchronized void preloadIndexes() {
        if (!isClosed) {
            keyspaces.getFirst().getLookupTrees().preloadIndexes(keyspaces);
        }
    }

    /** Returns whether lookups can read all the keyspaces, or the store currently uses no lookups. */
    public boolean arePrepared() {
        return keyspaces.stream()
                .allMatch(keyspace -> !keyspace.getLookupTrees().isPreparing(keyspace));
    }

    /** Blocks. */
    @Override
    public synchronized void close() {
        isClosed = true;
        if (preloading != null) {
            preloading.close();
        }
        keyspaces.forEach(keyspace -> keyspace.getLookupTrees().removeUpcomingKeyspace(keyspace));
    }
}
