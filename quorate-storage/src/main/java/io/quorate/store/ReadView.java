package io.quorate.store;

import io.quorate.platform.BlockReader;
import io.quorate.schema.Column;
import io.quorate.schema.RowValidation;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.payload.PayloadHeader;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;

/**
 * One catalog with the data at the same applied index. Later DDL, cut-overs and snapshot installations do not affect
 * it. Opening a view costs one atomic increment. One thread at a time may use it.
 */
public final class ReadView implements AutoCloseable {
    private final StoreVersion version;
    private @Nullable IdentityHashMap<PendingCheck, Boolean> checkResults;
    private boolean closed;

    /** Takes over one reference to {@code version}. */
    ReadView(StoreVersion version) {
        this.version = version;
    }

    /** Returns another view of the same state, which the caller must close. */
    public ReadView duplicate() {
        checkOpen();
        version.retain();
        return new ReadView(version);
    }

    /** Returns whether both views show the state after the same batch. Either may be closed. */
    public boolean hasSameVersion(ReadView other) {
        return version.equals(other.version);
    }

    public Catalog getCatalog() {
        return version.catalog;
    }

    public long getAppliedIndex() {
        return version.appliedIndex;
    }

    /** Returns the commit time of the last entry that this view shows, or null below group version 4. */
    public @Nullable Instant findCommitTime() {
        return version.commitTimeMicros == PayloadHeader.NO_COMMIT_TIME
                ? null
                : Instant.EPOCH.plus(version.commitTimeMicros, ChronoUnit.MICROS);
    }

    /** Returns the history of the entries up to the index of this view. */
    public LogHistory getHistory() {
        checkOpen();
        return new LogHistory(version);
    }

    /** Returns whether this view holds the data of {@code table}, a definition that may come from a later catalog. */
    public boolean canRead(TableDefinition table) {
        return table.indexes().stream().allMatch(index -> version.keyspaces.contains(index.keyspaceId()))
                && version.pendingChecks.stream()
                        .filter(check -> check.target().id() == table.id() && readsShadowKeyspace(table))
                        .allMatch(this::runCheckOnce);
    }

    /**
     * Like {@link #canRead}, and also requires that every row is known to fit {@code table}. A validation changes no
     * keyspace, so a view from before its end can hold rows that the later definition forbids.
     */
    public boolean hasValidRows(TableDefinition table) {
        TableDefinition stored = version.catalog.findTable(table.id());
        if (!canRead(table)) {
            return false;
        }
        return (stored != null && impliesValidRows(stored, table))
                || (version.completeTargets.stream()
                                .filter(target -> target.id() == table.id())
                                .map(target -> stored == null ? target : describeRows(target, stored, table))
                                .anyMatch(target -> target != null && impliesValidRows(target, table))
                        && version.pendingChecks.stream()
                                .filter(check -> check.target().id() == table.id())
                                .allMatch(this::runCheckOnce));
    }

    /**
     * Returns the layout that a build with {@code target} guarantees for the columns of {@code table}, or null if a column
     * id means different columns in the two, as it can after a rollback.
     */
    private static @Nullable TableDefinition describeRows(
            TableDefinition target, TableDefinition stored, TableDefinition table) {
        boolean keepsRows =
                target.primaryKey().keyspaceId() == stored.primaryKey().keyspaceId();
        List<Column> columns = new ArrayList<>(target.columns());
        for (Column column : table.columns()) {
            Column built = target.findColumnById(column.id()).orElse(null);
            Column current = stored.findColumnById(column.id()).orElse(null);
            if (built == null && current != null) {
                // It has overtaken the build, which keeps its values without checking them.
                columns.add(current);
            } else if (built != null
                    && current == null
                    && keepsRows
                    && !Objects.deepEquals(built.initialValue(), column.initialValue())) {
                return null;
            }
        }
        return target.withColumns(columns);
    }

    private static boolean impliesValidRows(TableDefinition earlier, TableDefinition later) {
        return earlier.primaryKey().keyspaceId() == later.primaryKey().keyspaceId()
                && new RowValidation(new TableChange(earlier, later)).isUnnecessary();
    }

    private boolean readsShadowKeyspace(TableDefinition table) {
        TableDefinition stored = version.catalog.findTable(table.id());
        return stored == null
                || !KeyspaceSet.listNames(List.of(stored)).containsAll(KeyspaceSet.listNames(List.of(table)));
    }

    private boolean runCheckOnce(PendingCheck check) {
        if (checkResults == null) {
            checkResults = new IdentityHashMap<>();
        }
        return checkResults.computeIfAbsent(check, _ -> check.isValid().test(this));
    }

    /** Returns a keyspace that is valid until this view is closed. */
    public Keyspace getKeyspace(long keyspaceId) {
        checkOpen();
        return version.keyspaces.getKeyspace(keyspaceId);
    }

    boolean hasKeyspace(long keyspaceId, Keyspace keyspace) {
        return version.keyspaces.contains(keyspaceId) && getKeyspace(keyspaceId).equals(keyspace);
    }

    /** Returns false only if no current entry of the unique index starts with {@code key}, which has all its columns. */
    public boolean mayContainUniqueKey(long keyspaceId, byte[] key) {
        UniqueKeyFilter filter = getKeyspace(keyspaceId).getKeyFilter();
        return filter == null || filter.mayContain(key);
    }

    public byte @Nullable [] get(long keyspaceId, byte[] key) {
        return get(getKeyspace(keyspaceId), key);
    }

    public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
        checkOpen();
        return version.readValue(keyspace, key);
    }

    /**
     * Like {@link #get}, without blocking. {@code key} must not change. {@code reader} belongs to the calling thread;
     * without one, only caches are searched.
     */
    public RowLookup startLookup(long keyspaceId, byte[] key, @Nullable BlockReader reader) {
        return version.startLookup(getKeyspace(keyspaceId), key, reader);
    }

    /** Like {@link #openCursor}, for the first {@code maxEntryCount} entries and without blocking. */
    public RangeLookup startScan(
            long keyspaceId,
            byte @Nullable [] start,
            byte @Nullable [] end,
            boolean descending,
            int maxEntryCount,
            @Nullable BlockReader reader) {
        KeyRange range = new KeyRange(start == null ? new byte[0] : start, end);
        Keyspace keyspace = getKeyspace(keyspaceId);
        keyspace.recordScan();
        return version.startScan(keyspace, range, descending, maxEntryCount, reader);
    }

    /** Like {@link #get}, but neither reads nor fills the row cache. */
    public byte @Nullable [] getStored(long keyspaceId, byte[] key) {
        Keyspace keyspace = getKeyspace(keyspaceId);
        return version.readStoredValue(keyspace, keyspace.toStoredKey(key));
    }

    /** Opens a cursor over the keys from {@code start}, inclusive, to {@code end}, exclusive. Null is unbounded. */
    public Cursor openCursor(long keyspaceId, byte @Nullable [] start, byte @Nullable [] end, boolean descending) {
        return openCursor(getKeyspace(keyspaceId), start, end, descending);
    }

    public Cursor openCursor(Keyspace keyspace, byte @Nullable [] start, byte @Nullable [] end, boolean descending) {
        checkOpen();
        keyspace.recordScan();
        return new Cursor(version, keyspace, start, end, descending, true, null);
    }

    /**
     * Unless {@code skipLimitAction} is null, the cursor runs it instead of skipping a long run of deleted entries. The
     * action must throw, because the cursor cannot continue.
     */
    public Cursor openCursor(
            long keyspaceId,
            byte @Nullable [] start,
            byte @Nullable [] end,
            boolean descending,
            @Nullable Runnable skipLimitAction) {
        checkOpen();
        Keyspace keyspace = getKeyspace(keyspaceId);
        keyspace.recordScan();
        return new Cursor(version, keyspace, start, end, descending, true, skipLimitAction);
    }

    /** Opens an ascending cursor that adds nothing to the block cache. */
    public Cursor openUncachedCursor(long keyspaceId, byte[] start, byte @Nullable [] end) {
        return new Cursor(version, getKeyspace(keyspaceId), start.length == 0 ? null : start, end, false, false, null);
    }

    /** Like {@link Store#listMetadata}, at the index of this view. */
    public SortedMap<String, byte[]> listMetadata(String prefix) {
        checkOpen();
        return version.listMetadata(prefix);
    }

    /** Like {@link Store#markDamaged}, without effect if a snapshot has replaced the data of this view. */
    public void markDamaged() {
        version.database.markDamaged();
    }

    /** Returns the RocksDB snapshot, which is valid until this view is closed. */
    public Snapshot getSnapshot() {
        checkOpen();
        return version.snapshot;
    }

    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("the read view at applied index " + version.appliedIndex + " is closed");
        }
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            version.release();
        }
    }
}
