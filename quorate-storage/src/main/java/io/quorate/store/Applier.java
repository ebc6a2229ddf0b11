package io.quorate.store;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.catalog.CatalogEditor;
import io.quorate.store.catalog.CatalogTransition;
import io.quorate.store.payload.Ancestor;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.CheckEntry;
import io.quorate.store.payload.PayloadHeader;
import io.quorate.store.payload.PayloadKind;
import io.quorate.store.payload.RetentionHold;
import io.quorate.store.payload.SessionResult;
import io.quorate.store.payload.StoreException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The write side of a store. One thread, the apply thread, passes committed entries to {@link #apply} in log order,
 * and then makes them visible with one {@link #writeBatch}.
 */
public final class Applier {
    /** Bounds the memory of a batch, and the time between two increments of {@link #getPartCount}. */
    public static final int MAX_PART_BYTES = 4 << 20;

    /** Ends {@link #apply} with {@link ApplyResult#BLOCKED}, from any depth of an entry that has changed nothing yet. */
    private static final class BlockedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        BlockedException() {
            super(null, null, false, false);
        }
    }

    private final Store store;
    private final AtomicLong partCount = new AtomicLong();
    private final Batch batch = new Batch();
    private final Map<PayloadKind, EntryHandler> handlers = new EnumMap<>(PayloadKind.class);
    private final Runnable spillAction = this::spillLargeBatch;
    private @Nullable SpilledBatch spilledBatch;
    private CatalogTransition.@Nullable CutOver currentCutOver;
    private int currentPayloadBytes;
    private LongConsumer tableGuard = _ -> {};
    private volatile LongConsumer checkListener = _ -> {};
    private volatile ObjLongConsumer<byte[]> checkStateListener = (_, _) -> {};
    private volatile @Nullable IndexChangeListener indexChangeListener;
    // Includes the entries in the unwritten batch.
    private long appliedIndex;
    private volatile GroupVersion groupVersion;

    Applier(Store store, long appliedIndex) {
        this.store = store;
        this.appliedIndex = appliedIndex;
        groupVersion = Generation.readGroupVersion(store.getGeneration().database());
    }

    /** Sets the handler of a kind that the store does not apply itself, and loads its state. */
    public void registerHandler(PayloadKind kind, EntryHandler handler) {
        handlers.put(kind, handler);
        handler.loadState();
    }

    /** Sets a deterministic check that throws {@code SqlException} for the id of a table that DDL must not change. */
    public void setTableGuard(LongConsumer guard) {
        tableGuard = guard;
    }

    boolean isMigrating(long tableId) {
        try {
            tableGuard.accept(tableId);
            return getTables().hasCaptureHook(tableId);
        } catch (SqlException _) {
            return true;
        }
    }

    /** Sets the receiver of a {@link CheckEntry#viewId}. A read view that it opens is at the index of that entry. */
    public void setCheckListener(LongConsumer listener) {
        checkListener = listener;
    }

    /** Sets the receiver of each {@link CheckEntry#state} and its log index. It runs before a reader can see that index. */
    public void setCheckStateListener(ObjLongConsumer<byte[]> listener) {
        checkStateListener = listener;
    }

    /** Sets or, with null, removes the listener, from the next entry on. It receives no staged writes. Thread-safe. */
    public void setIndexChangeListener(@Nullable IndexChangeListener listener) {
        indexChangeListener = listener;
    }

    /** Sets or, with null, removes the hook of a table. Installing a snapshot removes all hooks. */
    public void setCaptureHook(long tableId, @Nullable CaptureHook hook) {
        getTables().setCaptureHook(tableId, hook);
    }

    /** Returns the unwritten batch. */
    public Batch getBatch() {
        return batch;
    }

    /** Returns the index of the entry that is being applied or, between entries, of the next one. */
    public long getCurrentIndex() {
        return appliedIndex + 1;
    }

    /** Returns the catalog including the changes in the unwritten batch. */
    public Catalog getCatalog() {
        return getTables().getCatalog();
    }

    /** Returns the version that governs the next entry. Thread-safe. */
    public GroupVersion getGroupVersion() {
        return groupVersion;
    }

    /** Adds the entry at {@code index} to the batch. */
    public ApplyResult apply(long index, byte[] payload) {
        checkIndex(index);
        StagedWrites staged = getStagedWrites();
        if (staged != null && staged.stopsApply()) {
            return ApplyResult.BLOCKED;
        }
        ByteReader body = new ByteReader(payload);
        PayloadHeader header = PayloadHeader.read(body);
        PayloadKind kind = header.kind();
        Catalog previousCatalog = getCatalog();
        currentCutOver = null;
        currentPayloadBytes = payload.length;
        ApplyResult result;
        try {
            result = switch (kind) {
                case WRITE -> applyWrite(index, body);
                case CATALOG -> applyCatalogEntry(index, CatalogEntry.decode(body));
                case CHECK -> applyCheckEntry(index, header, CheckEntry.decode(body));
                case GROUP_VERSION -> raiseGroupVersion(index, GroupVersion.fromNumber(body.readByte()));
                case RETENTION_HOLD -> changeRetentionHold(RetentionHold.Change.decode(body));
                case ANCESTOR -> addAncestor(Ancestor.decodeEntry(body));
                case MIGRATION, ACCOUNT, IMPORT, GROUP_NAME, EVENTS, ARCHIVE ->
                    requireNonNull(handlers.get(kind), () -> "no handler for payload kind " + kind)
                            .applyEntry(index, body, batch);
            };
        } catch (SqlException e) {
            result = new ApplyResult.Rejected(e);
        } catch (BlockedException _) {
            result = ApplyResult.BLOCKED;
        }
        if (!(result instanceof ApplyResult.Blocked)) {
            recordHistory(index, result, previousCatalog);
            advanceIndex(index, header);
        }
        if (staged == null && getStagedWrites() != null) {
            // A node that is being promoted steps down only once this is visible.
            writeBatch();
        }
        return result;
    }

    /** Advances the applied index over an entry that has no payload for the store. */
    public void skipEntry(long index) {
        checkIndex(index);
        appliedIndex = index;
        getBinlogIndex().recordControlEntry(index, getTables().getCommitTime().getMicros(), batch);
    }

    private void recordHistory(long index, ApplyResult result, Catalog previousCatalog) {
        if (!groupVersion.isAtLeast(GroupVersion.V4)) {
            return;
        }
        if (result instanceof ApplyResult.Rejected) {
            store.getGeneration().history().recordRejection(index, batch);
        } else if (getCatalog().getSchemaVersion() != previousCatalog.getSchemaVersion()) {
            store.getGeneration()
                    .history()
                    .recordTransition(index, previousCatalog, getCatalog(), currentCutOver, batch);
        }
    }

    /** A check entry calls this twice. */
    private void advanceIndex(long index, PayloadHeader header) {
        if (index > appliedIndex) {
            appliedIndex = index;
            LastCommitTime commitTime = getTables().getCommitTime();
            commitTime.raiseTime(header.commitTimeMicros());
            getBinlogIndex().recordEntry(index, currentPayloadBytes, commitTime.getMicros(), batch);
        }
    }

    private BinlogIndexRecorder getBinlogIndex() {
        return store.getGeneration().history().getBinlogIndex();
    }

    private void checkIndex(long index) {
        if (index != appliedIndex + 1) {
            throw new IllegalArgumentException("cannot apply log index " + index + ": expected " + (appliedIndex + 1));
        }
    }

    private ApplyResult raiseGroupVersion(long index, GroupVersion version) {
        if (!groupVersion.isAtLeast(version)) {
            if (version.isAtLeast(GroupVersion.V4) && !groupVersion.isAtLeast(GroupVersion.V4)) {
                // The entries of a group that has never had a database need no records.
                store.getGeneration().history().startHistory(getCatalog().getSchemaVersion() == 0 ? 1 : index, batch);
            }
            if (version.isAtLeast(GroupVersion.V5) && !groupVersion.isAtLeast(GroupVersion.V5)) {
                store.getGeneration().history().startVersion5(index, batch);
            }
            Generation.writeGroupVersion(version, batch);
            groupVersion = version;
            store.getMaintenance().scheduleSpareCreation(store.getGeneration());
        }
        return ApplyResult.APPLIED;
    }

    private ApplyResult addAncestor(Ancestor ancestor) {
        groupVersion.requireAtLeast(GroupVersion.V4, "The lineage");
        LineageRecords.addAncestor(ancestor, batch);
        return ApplyResult.APPLIED;
    }

    private ApplyResult changeRetentionHold(RetentionHold.Change change) {
        groupVersion.requireAtLeast(GroupVersion.V4, "A retention hold");
        store.getGeneration().history().changeHold(change, batch);
        return ApplyResult.APPLIED;
    }

    private ApplyResult applyCheckEntry(long index, PayloadHeader header, CheckEntry entry) {
        if (entry.state().length > 0) {
            checkStateListener.accept(entry.state(), index);
            batch.putMetadata(CheckEntry.STATE_KEY, entry.state());
        }
        if (entry.viewId() != CheckEntry.NO_VIEW && getStagedWrites() == null) {
            advanceIndex(index, header);
            writeBatch();
            checkListener.accept(entry.viewId());
        }
        return ApplyResult.APPLIED;
    }

    private ApplyResult applyWrite(long index, ByteReader body) {
        SessionResult sessionResult = SessionResult.readOptional(body);
        getTables().writeRows(body, batch, store.getKeyFilters(), indexChangeListener, spillAction);
        return recordSuccess(index, sessionResult);
    }

    private void spillLargeBatch() {
        if (batch.getSizeBytes() >= MAX_PART_BYTES) {
            if (spilledBatch == null) {
                spilledBatch = new SpilledBatch(store.getGeneration().database(), partCount::incrementAndGet);
            }
            spilledBatch.appendPart(batch);
            batch.waitForThrottles();
        }
    }

    /** For hooks: raises {@link #getPartCount} after slow work, so that a primary does not take apply for stalled. */
    public void recordProgress() {
        partCount.incrementAndGet();
    }

    /** Returns a count that rises while a large or costly entry is applied, before the applied index does. Thread-safe. */
    public long getPartCount() {
        return partCount.get();
    }

    private ApplyResult applyCatalogEntry(long index, CatalogEntry entry) {
        CatalogEditor editor = getTables().editCatalog(groupVersion);
        for (CatalogChange change : entry.changes()) {
            List<Long> tableIds = change.listAffectedTableIds(getCatalog());
            tableIds.forEach(this::blockIfStaged);
            tableIds.forEach(tableGuard::accept);
            if (!entry.heldTableIds().containsAll(tableIds)) {
                throw new SqlException(
                        ErrorCode.DEADLOCK,
                        "A concurrent statement added a table to the database; retry the statement");
            }
            editor.applyChange(change);
        }
        editor.linkForeignKeys();
        editor.listDependentIds().forEach(tableGuard::accept);
        if (!entry.heldTableIds().containsAll(editor.listDependentIds())) {
            throw new SqlException(
                    ErrorCode.DEADLOCK, "A concurrent statement added a foreign key; retry the statement");
        }
        if (groupVersion.isAtLeast(GroupVersion.V2)) {
            getTables().shareExcessKeyspaces(editor.buildCatalog(), batch);
        }
        getTables().commitCatalog(editor, batch);
        return recordSuccess(index, entry.sessionResult());
    }

    private ApplyResult recordSuccess(long index, @Nullable SessionResult sessionResult) {
        if (sessionResult != null) {
            store.getGeneration().sessions().recordResult(index, sessionResult, batch);
        }
        return ApplyResult.APPLIED;
    }

    /** For entry handlers: applies a write or catalog payload, or throws {@code SqlException} and changes nothing. */
    public void applyNestedPayload(ByteReader payload) {
        if (PayloadKind.readHeader(payload) == PayloadKind.WRITE) {
            applyWrite(getCurrentIndex(), payload);
        } else {
            applyCatalogEntry(getCurrentIndex(), CatalogEntry.decode(payload));
        }
    }

    /** For entry handlers: adds {@code cutOver} to the history of the current entry. */
    public void recordCutOver(CatalogTransition.CutOver cutOver) {
        currentCutOver = cutOver;
    }

    /** For entry handlers: returns a keyspace id that has never been used. */
    public long allocateKeyspaceId() {
        return getTables().allocateId(batch);
    }

    /**
     * For entry handlers: replaces the table that has the id of {@code target}, and drops the keyspaces that only the
     * old definition uses. Throws {@code SqlException}, having changed nothing, if the catalog cannot hold it.
     */
    public void replaceTable(TableDefinition target, long autoIncrement) {
        CatalogEditor editor = getTables().editCatalog(groupVersion);
        editor.replaceTable(target, autoIncrement);
        editor.listDependentIds().forEach(tableGuard::accept);
        getTables().commitCatalog(editor, batch);
    }

    /** Like {@link #replaceTable}, before the keyspaces of {@code target} are complete. No other writes may be staged. */
    public void replaceTableAndStageWrites(TableDefinition target, long minAutoIncrement) {
        CatalogEditor editor = getTables().editCatalog(groupVersion);
        editor.replaceTable(target, minAutoIncrement);
        editor.listDependentIds().forEach(tableGuard::accept);
        getTables().startStaging(getCurrentIndex(), target);
        getTables().commitCatalog(editor, batch);
    }

    /** Includes the changes in the unwritten batch. */
    public @Nullable StagedWrites getStagedWrites() {
        return getTables().getStagedWrites();
    }

    /** Replaces the old layout with the verified build, and raises the table's counter to {@code autoIncrement}. */
    public void startMergeOfStagedWrites(long autoIncrement) {
        getTables().getCounters().raiseCounter(requireNonNull(getStagedWrites()).getTableId(), autoIncrement);
        getTables().startMerge(batch);
    }

    /** Serves the applied index again from this batch on. The staged writes must be merged and verified. */
    public void finishMergeOfStagedWrites() {
        getTables().finishMerge(batch);
    }

    /** For entry handlers, before any change: blocks the entry if the table's writes are staged. */
    public void blockIfStaged(long tableId) {
        StagedWrites staged = getStagedWrites();
        if (staged != null && staged.getTableId() == tableId) {
            throw new BlockedException();
        }
    }

    /** For entry handlers: sets a table's counter to {@code nextValue}, or to 1 if that is 0, even if it is higher. */
    public void resetAutoIncrement(long tableId, long nextValue) {
        getTables().getCounters().removeCounter(tableId, batch);
        getTables().getCounters().raiseCounter(tableId, nextValue);
    }

    /** Drops the keyspaces outside the catalog that {@code isClaimed} rejects. Call it directly after loading state. */
    public void dropUnclaimedKeyspaces(Predicate<KeyspaceName> isClaimed) {
        Generation generation = store.getGeneration();
        generation
                .database()
                .getKeyspaces()
                .dropKeyspaces(
                        generation.listUnreferencedKeyspaces().stream()
                                .filter(keyspace -> !isClaimed.test(keyspace.getName()))
                                .toList(),
                        Runnable::run);
    }

    /** Writes the batch together with the applied index, and shows the result to new read views. */
    public void writeBatch() {
        getTables().finishCaptures(batch);
        getTables().getCounters().writeChanges(batch);
        getTables().getCommitTime().writeChange(batch);
        getBinlogIndex().writeChange(batch);
        if (appliedIndex != store.getAppliedIndex()) {
            batch.putMetadata(Database.APPLIED_INDEX_KEY, appliedIndex);
        }
        if (spilledBatch != null) {
            store.getMaintenance().scheduleDeletion(spilledBatch.writeParts(batch));
            spilledBatch = null;
        } else if (batch.getSizeBytes() > 0) {
            store.getGeneration().database().write(batch);
        }
        store.publishVersion(getTables().createVersion(appliedIndex));
        store.scheduleDrop(batch.drainDroppedKeyspaces());
        batch.drainAfterWriteActions().forEach(Runnable::run);
        batch.waitForThrottles();
    }

    /** Writes the batch, runs {@code task} with an empty one, and writes that too. */
    public <T extends @Nullable Object> T runTask(Function<Batch, T> task) {
        writeBatch();
        T result = task.apply(batch);
        writeBatch();
        return result;
    }

    /**
     * Atomically and durably replaces all state with {@code snapshot}, whose directory is moved. Open read views keep
     * the previous state. Returns false, and changes nothing, unless the snapshot raises the applied index, or
     * replaces damaged files or an incomplete table at the same index.
     */
    public boolean installSnapshot(PreparedSnapshot snapshot) {
        if (snapshot.getAppliedIndex()
                < (store.isDamaged() || getStagedWrites() != null ? appliedIndex : appliedIndex + 1)) {
            return false;
        }
        replaceState(snapshot);
        return true;
    }

    /** Like {@link #installSnapshot}, with the empty state of applied index 0. */
    public void discardState() {
        replaceState(store.prepareEmptySnapshot());
    }

    private void replaceState(PreparedSnapshot snapshot) {
        handlers.values().forEach(EntryHandler::unloadState);
        writeLastBatch();
        store.replaceGeneration(snapshot);
        appliedIndex = snapshot.getAppliedIndex();
        groupVersion = Generation.readGroupVersion(store.getGeneration().database());
        handlers.values().forEach(EntryHandler::loadState);
    }

    /** Damage must not prevent the replacement that repairs it. */
    private void writeLastBatch() {
        try {
            if (!store.isApplyStopped()) {
                writeBatch();
            }
        } catch (StoreException e) {
            if (!e.isDamage()) {
                throw e;
            }
        }
        discardBatch();
    }

    /**
     * Returns to the last written batch after a call has failed on a damaged file. RocksDB refuses all writes once a
     * compaction has found damage, and the handlers may be ahead of the tables, so only {@link #installSnapshot} or
     * {@link #discardState} may follow. Read views keep showing that batch.
     */
    public void stopAfterDamage() {
        store.getGeneration().database().markUnwritable();
        discardBatch();
        appliedIndex = store.getAppliedIndex();
    }

    private void discardBatch() {
        batch.discardChanges();
        if (spilledBatch != null) {
            spilledBatch.closeFile();
            spilledBatch = null;
        }
    }

    private Tables getTables() {
        return store.getGeneration().tables();
    }
}
