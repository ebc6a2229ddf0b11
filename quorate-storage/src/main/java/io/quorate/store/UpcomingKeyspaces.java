package io.quorate.store;

import java.util.ArrayList;
import java.util.List;

/**
 * The finished keyspaces of a build, whose files are opened for {@link Lookup}s before the cut-over needs them
 * (journal/warm-caches.md). The caller must keep them open until {@link #close}. Not thread-safe.
 */
public final class UpcomingKeyspaces implements AutoCloseable {
    private final List<Keyspace> keyspaces = new ArrayList<>();

    /** Call it after the last ingestion, because each later one costs a flush. */
    public void addKeyspace(Keyspace keyspace) {
        if (!keyspace.isShared() && keyspace.getName() instanceof KeyspaceName.Index) {
            keyspaces.add(keyspace);
            keyspace.getLookupTrees().addUpcomingKeyspace(keyspace);
        }
    }

    /** Returns whether lookups can read all the keyspaces, or the store currently uses no lookups. */
    public boolean arePrepared() {
        return keyspaces.stream()
                .allMatch(keyspace -> !keyspace.getLookupTrees().isPreparing(keyspace));
    }

    /** Blocks. */
    @Override
    public void close() {
        keyspaces.forEach(keyspace -> keyspace.getLookupTrees().removeUpcomingKeyspace(keyspace));
    }
}
