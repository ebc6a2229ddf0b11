package io.quorate.store;

/** Executes a lookup in a {@link LookupTree}. While a read is in flight, it keeps the caches of its version open. */
abstract class TreeSearch implements Runnable {
    final StoreVersion version;
    final Keyspace keyspace;
    private final Lookup lookup;

    TreeSearch(StoreVersion version, Keyspace keyspace, Lookup lookup) {
        this.version = version;
        this.keyspace = keyspace;
        this.lookup = lookup;
    }

    /** Returns false while a read is in flight. Otherwise it has finished the lookup. */
    abstract boolean advanceSearch();

    final void startSearch() {
        if (!advanceSearch()) {
            version.retain();
            lookup.createCompletion();
        }
    }

    /** Continues after a read. */
    @Override
    public final void run() {
        if (advanceSearch()) {
            version.release();
            lookup.signalCompletion();
        }
    }
}
