package io.quorate.store;

import io.quorate.platform.BackgroundScheduler;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;

/** The filters of a store's unique secondary indexes, which share a memory limit. Thread-safe. */
final class UniqueKeyFilters implements AutoCloseable {
    /** Without memory outside the heap, all filters together may use this fraction of the heap. */
    private static final int HEAP_DIVISOR = 16;

    final Store store;

    /** Those that have memory, or have had it. */
    private final Set<UniqueKeyFilter> allocatedFilters = ConcurrentHashMap.newKeySet();

    /** The store and each running task are its parties. It terminates when the last has left. */
    private final Phaser runningTasks = new Phaser(1);

    private volatile boolean isClosed;

    UniqueKeyFilters(Store store) {
        this.store = store;
    }

    /** For apply, before it writes to {@code table}, whose complete {@code keyspaces} are in the order of its indexes. */
    void attachFilters(TableDefinition table, List<Keyspace> keyspaces) {
        for (int indexNumber = 1; indexNumber < keyspaces.size(); indexNumber++) {
            IndexDefinition index = table.indexes().get(indexNumber);
            Keyspace keyspace = keyspaces.get(indexNumber);
            if (!index.unique()) {
                keyspace.discardKeyFilter();
            } else if (keyspace.getKeyFilter() == null) {
                keyspace.setKeyFilter(new UniqueKeyFilter(this, keyspace, table, index));
            }
        }
    }

    /** Returns for how many more keys there is memory. */
    long computeFreeCapacity() {
        long offHeapBytes = store.getKeyFilterBytes();
        return BloomFilter.computeCapacity(
                        offHeapBytes > 0 ? offHeapBytes : Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)
                - allocatedFilters.stream()
                        .mapToLong(UniqueKeyFilter::getCapacity)
                        .sum();
    }

    void addFilter(UniqueKeyFilter filter) {
        allocatedFilters.add(filter);
    }

    /** Frees the memory of {@code filter} in the background, because that can take long. */
    void removeFilter(UniqueKeyFilter filter) {
        if (allocatedFilters.remove(filter)) {
            BackgroundScheduler.createKeyScanner(filter::discardContents).start();
        }
    }

    /** Runs {@code task} on a thread of its own, unless the store is closed. */
    void startTask(Runnable task) {
        if (!isClosed && runningTasks.register() >= 0) {
            BackgroundScheduler.createKeyScanner(() -> {
                        try {
                            task.run();
                        } finally {
                            runningTasks.arriveAndDeregister();
                        }
                    })
                    .start();
        }
    }

    boolean hasRunningTask() {
        return runningTasks.getRegisteredParties() > 1;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Waits for the scans, which would keep the database open. */
    @Override
    public void close() {
        isClosed = true;
        runningTasks.awaitAdvance(runningTasks.arriveAndDeregister());
    }
}
