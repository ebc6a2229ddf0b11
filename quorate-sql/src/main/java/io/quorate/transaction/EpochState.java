package io.quorate.transaction;

import io.quorate.store.Store;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** The in-memory state of a primary. A step-down discards it, and with it every lock and pending image. */
record EpochState(
        long epoch,
        long startNanos,
        LockTable locks,
        List<RangeLockTable> rangeLockPartitions,
        ConcurrentMap<Long, AutoIncrementCounter> counters,
        RowIdGenerator rowIds,
        LongPredicate mayBeMigrating) {
    private static final int RANGE_LOCK_PARTITION_COUNT = 256;

    static EpochState create(long epoch, LongPredicate mayBeMigrating) {
        return new EpochState(
                epoch,
                System.nanoTime(),
                new LockTable(),
                Stream.generate(RangeLockTable::new)
                        .limit(RANGE_LOCK_PARTITION_COUNT)
                        .toList(),
                new ConcurrentHashMap<>(),
                new RowIdGenerator(),
                mayBeMigrating);
    }

    RangeLockTable getRangeLocks(TableLayout table) {
        return rangeLockPartitions.get(Math.floorMod(table.getDefinition().id(), RANGE_LOCK_PARTITION_COUNT));
    }

    AutoIncrementCounter getCounter(TableLayout table, Store store) {
        AutoIncrementCounter counter =
                counters.computeIfAbsent(table.getDefinition().id(), _ -> new AutoIncrementCounter());
        counter.adoptLayout(table, store);
        return counter;
    }
}
