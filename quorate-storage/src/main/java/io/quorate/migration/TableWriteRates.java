package io.quorate.migration;

import io.quorate.schema.TableDefinition;
import io.quorate.store.ReadView;
import io.quorate.store.RowChangeCounter;
import io.quorate.store.Store;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Measures how fast clients change each table, over the last few seconds. Thread-safe. */
final class TableWriteRates {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** {@code addedRowsPerSecond} is the rate of inserts less that of deletes, or 0 if the table shrinks. */
    record Rate(double changesPerSecond, double addedRowsPerSecond) {}

    private record Counts(long changeCount, long addedRowCount) {}

    /** The counts by the keyspace id of each primary key. */
    private record Sample(long timeNanos, Map<Long, Counts> counts) {}

    private final Store store;
    private Sample olderSample;
    private Sample newerSample;

    TableWriteRates(Store store, long nowNanos) {
        this.store = store;
        newerSample = new Sample(nowNanos, Map.of());
        olderSample = newerSample;
    }

    synchronized void takeSampleIfDue(long nowNanos) {
        if (nowNanos - newerSample.timeNanos() < SAMPLE_INTERVAL_NANOS) {
            return;
        }
        Map<Long, Counts> counts = new HashMap<>();
        try (ReadView view = store.openReadView()) {
            view.getCatalog()
                    .listTables()
                    .forEach(table -> counts.put(table.primaryKey().keyspaceId(), readCounts(view, table)));
        }
        olderSample = newerSample;
        newerSample = new Sample(nowNanos, counts);
    }

    /** Returns the lower of the rates in the last interval and since then, so that a burst which has ended does not count. */
    synchronized Rate getRate(TableDefinition table, long nowNanos) {
        try (ReadView view = store.openReadView()) {
            if (!view.canRead(table)) {
                return new Rate(0, 0);
            }
            long id = table.primaryKey().keyspaceId();
            Rate earlier = computeRate(id, olderSample, newerSample);
            Rate later = computeRate(id, newerSample, new Sample(nowNanos, Map.of(id, readCounts(view, table))));
            return new Rate(
                    Math.min(earlier.changesPerSecond(), later.changesPerSecond()),
                    Math.min(earlier.addedRowsPerSecond(), later.addedRowsPerSecond()));
        }
    }

    private static Rate computeRate(long keyspaceId, Sample start, Sample end) {
        Counts first = start.counts().getOrDefault(keyspaceId, new Counts(0, 0));
        Counts last = end.counts().getOrDefault(keyspaceId, first);
        double seconds = Math.max(1, end.timeNanos() - start.timeNanos()) / 1e9;
        return new Rate(
                Math.max(0, last.changeCount() - first.changeCount()) / seconds,
                Math.max(0, last.addedRowCount() - first.addedRowCount()) / seconds);
    }

    private static Counts readCounts(ReadView view, TableDefinition table) {
        RowChangeCounter counter =
                view.getKeyspace(table.primaryKey().keyspaceId()).getRowChanges();
        return new Counts(counter.getChangeCount(), counter.getAddedRowCount());
    }
}
