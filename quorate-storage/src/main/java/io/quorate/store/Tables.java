package io.quorate.store;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogEditor;
import io.quorate.store.payload.PayloadHeader;
import io.quorate.store.payload.RowChange;
import io.quorate.store.payload.WriteEntryBuilder.TableHeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of one database as the apply thread sees them, which includes the unwritten batch. */
final class Tables {
    private static final String LAST_ID_KEY = "last-id";

    private final Database database;
    private final AutoIncrementCounters counters;
    private final LastCommitTime commitTime;
    private final Map<Long, TableWriter> writers = new HashMap<>();
    private final Map<Long, CaptureHook> hooks = new ConcurrentSkipListMap<>();
    // By table id. A build's conversion outlasts its hook, which a node that staged writes removes before the merge.
    private final Map<Long, LayoutConversion> conversions = new HashMap<>();
    private Catalog catalog;
    private @Nullable StagedWrites stagedWrites;
    // The highest table or keyspace id assigned so far.
    private volatile long lastId;
    // Invariant: readableKeyspaces holds the keyspaces of listStoredTables() and of completeTargets.
    private KeyspaceSet readableKeyspaces;
    private List<TableDefinition> completeTargets = List.of();
    // Whether the catalog may have a table that does not use the row cache yet.
    private boolean hasUncachedTables = true;

    Tables(Database database) {
        this.database = database;
        counters = new AutoIncrementCounters(database);
        commitTime = new LastCommitTime(database);
        catalog = CatalogRecords.readCatalog(database);
        lastId = database.readNumber(LAST_ID_KEY);
        stagedWrites = StagedWrites.loadState(database, catalog);
        readableKeyspaces = new KeyspaceSet(database, listStoredTables());
    }

    Catalog getCatalog() {
        return catalog;
    }

    @Nullable
    StagedWrites getStagedWrites() {
        return stagedWrites;
    }

    /** Returns the tables of the catalog, with the old layout of one that is still being built. */
    List<TableDefinition> listStoredTables() {
        if (stagedWrites == null || stagedWrites.isMerging()) {
            return catalog.listTables();
        }
        TableDefinition source = stagedWrites.getCutOver().source();
        return catalog.listTables().stream()
                .map(table -> table.id() == source.id() ? source : table)
                .toList();
    }

    /** Stages the writes to {@code target}, which the cut-over at {@code logIndex} must commit next. */
    void startStaging(long logIndex, TableDefinition target) {
        TableDefinition source = requireNonNull(catalog.findTable(target.id()));
        stagedWrites = new StagedWrites(
                database, new StagedWrites.CutOver(logIndex, catalog.getSchemaVersion(), source), target);
    }

    void startMerge(Batch batch) {
        List<TableDefinition> previousTables = listStoredTables();
        requireNonNull(stagedWrites).openTargetKeyspaces();
        replaceKeyspaces(previousTables, batch);
    }

    void finishMerge(Batch batch) {
        requireNonNull(stagedWrites).deleteState(batch);
        stagedWrites = null;
    }

    AutoIncrementCounters getCounters() {
        return counters;
    }

    LastCommitTime getCommitTime() {
        return commitTime;
    }

    /** Thread-safe. */
    long getLastId() {
        return lastId;
    }

    void setCaptureHook(long tableId, @Nullable CaptureHook hook) {
        if (hook == null) {
            hooks.remove(tableId);
        } else {
            hooks.put(tableId, hook);
            conversions.compute(tableId, (_, _) -> hook.findCheapConversion());
        }
    }

    boolean hasCaptureHook(long tableId) {
        return hooks.containsKey(tableId);
    }

    /** Thread-safe. */
    long reserveReplyDelay(long tableId) {
        CaptureHook hook = hooks.get(tableId);
        return hook == null ? 0 : hook.reserveReplyDelay();
    }

    /** Thread-safe. */
    @Nullable
    ReplyBarrier createReplyBarrier(long tableId, int changeCount) {
        CaptureHook hook = hooks.get(tableId);
        return hook == null ? null : hook.createReplyBarrier(changeCount);
    }

    void finishCaptures(Batch batch) {
        for (CaptureHook hook : hooks.values()) {
            hook.finishBatch(batch);
        }
        if (stagedWrites != null) {
            stagedWrites.writeState(batch);
        }
    }

    /** Applies all row changes of a write entry, or throws {@code SqlException} and applies none. Calls {@code afterChange} after each. */
    void writeRows(
            ByteReader body,
            Batch batch,
            UniqueKeyFilters keyFilters,
            @Nullable IndexChangeListener listener,
            Runnable afterChange) {
        // No lambda captures a variable here: in a node, each would cost a native call
        // (journal/apply-cost.md).
        List<TableHeader> headers = new ArrayList<>();
        for (int count = body.readVarInt(); count != 0; count--) {
            headers.add(TableHeader.read(body));
            checkLayoutVersion(headers.getLast());
        }
        for (TableHeader header : headers) {
            counters.raiseCounter(header.tableId(), header.nextAutoIncrement());
        }
        while (body.hasRemaining()) {
            long tableId = headers.get(body.readVarInt()).tableId();
            RowChange change = RowChange.read(body);
            if (stagedWrites != null && stagedWrites.getTableId() == tableId) {
                stagedWrites.writeChange(change, batch);
            } else {
                TableWriter writer = writers.get(tableId);
                if (writer == null) {
                    writer = createWriter(tableId, keyFilters);
                    writers.put(tableId, writer);
                }
                writer.writeChange(change, hooks.get(tableId), listener, batch);
            }
            afterChange.run();
        }
    }

    private void checkLayoutVersion(TableHeader header) {
        if (!header.isCurrent(catalog)) {
            long layoutVersion = catalog.getLayoutVersion(header.tableId());
            throw new SqlException(
                    ErrorCode.DEADLOCK,
                    "Table definition changed before the commit (table id %d, layout version %d, expected %d); try restarting transaction"
                            .formatted(header.tableId(), layoutVersion, header.layoutVersion()));
        }
    }

    private TableWriter createWriter(long tableId, UniqueKeyFilters keyFilters) {
        TableDefinition table = requireNonNull(catalog.findTable(tableId));
        List<Keyspace> keyspaces = database.getKeyspaces().openKeyspaces(KeyspaceSet.listNames(List.of(table)));
        keyFilters.attachFilters(table, keyspaces);
        return new TableWriter(table, keyspaces);
    }

    long allocateId(Batch batch) {
        setLastId(lastId + 1, batch);
        return lastId;
    }

    private void setLastId(long id, Batch batch) {
        lastId = id;
        batch.putMetadata(LAST_ID_KEY, id);
    }

    CatalogEditor editCatalog(GroupVersion groupVersion) {
        return new CatalogEditor(catalog, lastId, groupVersion.widensLabelKeys());
    }

    /** Creates the new keyspaces of {@code nextCatalog} in the shared column family, if they cannot have their own. */
    void shareExcessKeyspaces(Catalog nextCatalog, Batch batch) {
        List<KeyspaceName.Index> names = KeyspaceSet.listNames(nextCatalog.listTables().stream()
                .filter(table -> catalog.findTable(table.id()) == null)
                .toList());
        if (!database.getKeyspaces().hasCapacityFor(names)) {
            database.getKeyspaces().createSharedKeyspaces(names, batch);
        }
    }

    /** Adopts the catalog of {@code editor}, and drops the keyspaces and counters that it no longer has. */
    void commitCatalog(CatalogEditor editor, Batch batch) {
        List<TableDefinition> previousTables = listStoredTables();
        catalog = editor.buildCatalog();
        CatalogRecords.writeChanges(catalog, batch);
        setLastId(editor.getLastId(), batch);
        editor.getAutoIncrements().forEach(counters::raiseCounter);
        for (TableDefinition table : previousTables) {
            if (catalog.findTable(table.id()) == null) {
                CatalogRecords.deleteTable(table.id(), batch);
                counters.removeCounter(table.id(), batch);
            }
        }
        replaceKeyspaces(previousTables, batch);
    }

    private void replaceKeyspaces(List<TableDefinition> previousTables, Batch batch) {
        Set<KeyspaceName> unusedNames = new HashSet<>(KeyspaceSet.listNames(previousTables));
        KeyspaceSet.listNames(listStoredTables()).forEach(unusedNames::remove);
        database.getKeyspaces().openKeyspaces(List.copyOf(unusedNames)).forEach(batch::dropKeyspace);
        if (!conversions.isEmpty()) {
            previousTables.forEach(table -> inheritCachedRows(table, unusedNames));
        }
        reopenKeyspaces();
    }

    /** Lets the layout that a build has made of {@code previous} use its cached rows, if that layout replaces it now. */
    private void inheritCachedRows(TableDefinition previous, Set<KeyspaceName> unusedNames) {
        KeyspaceName sourceName = getPrimaryName(previous);
        LayoutConversion conversion = unusedNames.contains(sourceName) ? conversions.remove(previous.id()) : null;
        TableDefinition current = catalog.findTable(previous.id());
        if (conversion != null
                && current != null
                && sourceName.equals(getPrimaryName(conversion.source()))
                && getPrimaryName(current).equals(getPrimaryName(conversion.target()))) {
            List<Keyspace> keyspaces =
                    database.getKeyspaces().openKeyspaces(List.of(sourceName, getPrimaryName(current)));
            keyspaces.getLast().inheritCachedRows(keyspaces.getFirst(), conversion);
        }
    }

    private static KeyspaceName getPrimaryName(TableDefinition table) {
        return new KeyspaceName.Index(table.primaryKey().keyspaceId());
    }

    /** Resolves the keyspaces of every table again. */
    void reopenKeyspaces() {
        writers.clear();
        hasUncachedTables = true;
        refreshReadableKeyspaces(List.of());
    }

    /** Returns the state after the batch that was just written. */
    StoreVersion createVersion(long appliedIndex) {
        List<TableDefinition> targets = new ArrayList<>();
        List<PendingCheck> pendingChecks = new ArrayList<>();
        for (CaptureHook hook : hooks.values()) {
            TableDefinition target = hook.getCompleteTarget();
            if (target != null) {
                targets.add(target);
                Optional.ofNullable(hook.createPendingCheck()).ifPresent(pendingChecks::add);
            }
        }
        if (!targets.equals(completeTargets)) {
            refreshReadableKeyspaces(targets);
        }
        if (hasUncachedTables) {
            hasUncachedTables = false;
            for (TableDefinition table : listStoredTables()) {
                readableKeyspaces.getKeyspace(table.primaryKey().keyspaceId()).enableRowCache();
            }
        }
        return new StoreVersion(
                database,
                readableKeyspaces,
                catalog,
                appliedIndex,
                commitTime.getMicros(),
                completeTargets,
                pendingChecks);
    }

    /** Returns a version without tables from before {@code cutOver}, because a restart has lost the real one. */
    StoreVersion createEmptyVersion(StagedWrites.CutOver cutOver) {
        KeyspaceSet keyspaces = new KeyspaceSet(database, List.of());
        StoreVersion version = new StoreVersion(
                database,
                keyspaces,
                new Catalog(cutOver.schemaVersion(), Map.of(), Map.of()),
                cutOver.logIndex() - 1,
                PayloadHeader.NO_COMMIT_TIME,
                List.of(),
                List.of());
        keyspaces.release();
        return version;
    }

    private void refreshReadableKeyspaces(List<TableDefinition> targets) {
        KeyspaceSet previous = readableKeyspaces;
        completeTargets = targets;
        readableKeyspaces = new KeyspaceSet(
                database,
                Stream.concat(listStoredTables().stream(), targets.stream()).toList());
        previous.release();
    }

    void close() {
        readableKeyspaces.release();
    }
}
