package io.quorate.store;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteWriter;
import io.quorate.schema.DefinitionCodec;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogTransition;
import io.quorate.store.catalog.CatalogTransition.TableLayout;
import io.quorate.store.payload.PayloadHeader;
import io.quorate.store.payload.RetentionHold;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes and trims the records of the {@link LogHistory} (journal/log-history.md). Every decision depends only on
 * applied entries, so all nodes have the same records at one index. Only the apply thread changes an instance.
 */
final class HistoryRecorder {
    /** Below group version 5, the size to which the history is trimmed while no retention hold covers its oldest record. */
    static final long RETAINED_BYTES = 4 << 20;

    /** The size beyond which the history is trimmed regardless of holds. From group version 5 on, the last two files of the binary log are exempt. */
    static final long MAX_BYTES = 16 << 20;

    /** Accounts for the key and the memory of each record, which bounds their number. */
    static final long RECORD_OVERHEAD_BYTES = 256;

    /** The records of one log entry, which include the definitions that it removed from the catalog. */
    private record RecordedEntry(long index, List<TableLayout> removedTables, long byteCount) {}

    private final RetentionHolds holds;
    private final BinlogIndexRecorder binlogIndex;
    // Invariant: ordered by index. An accepted write precedes the entry that removes its definition, so trimming the
    // oldest entry removes no definition that a later write needs.
    private final Deque<RecordedEntry> entries = new ArrayDeque<>();
    private long totalBytes;
    private boolean isVersion5;

    HistoryRecorder(Database database) {
        holds = new RetentionHolds(database);
        isVersion5 = database.readMetadata(HistoryKeys.VERSION_5_INDEX) != null;
        binlogIndex = new BinlogIndexRecorder(database);
        database.listMetadata(HistoryKeys.ENTRY_PREFIX).entrySet().stream()
                .map(record -> Map.entry(Long.parseLong(record.getKey()), record.getValue()))
                .sorted(Map.Entry.comparingByKey())
                .forEachOrdered(record -> loadEntry(record.getKey(), record.getValue(), database));
    }

    private void loadEntry(long index, byte[] record, Database database) {
        List<TableLayout> removedTables = record.length == 0
                ? List.of()
                : CatalogTransition.decode(record).removedTables();
        long byteCount = measureRecord(record);
        for (TableLayout layout : removedTables) {
            byteCount += measureRecord(LogHistory.readDefinitionRecord(layout, database::readMetadata));
        }
        addEntry(new RecordedEntry(index, removedTables, byteCount));
    }

    private static long measureRecord(byte[] record) {
        return RECORD_OVERHEAD_BYTES + record.length;
    }

    private void addEntry(RecordedEntry entry) {
        entries.addLast(entry);
        totalBytes += entry.byteCount();
    }

    /** Thread-safe. */
    Map<String, RetentionHold> getHolds() {
        return holds.getHolds();
    }

    BinlogIndexRecorder getBinlogIndex() {
        return binlogIndex;
    }

    /** Begins the history with the entry at {@code index}. */
    void startHistory(long index, Batch batch) {
        batch.putMetadata(HistoryKeys.START_INDEX, index - 1);
        binlogIndex.startFile(index, PayloadHeader.NO_COMMIT_TIME, batch);
    }

    /** The binary log derives other events from the entries after {@code index}. */
    void startVersion5(long index, Batch batch) {
        batch.putMetadata(HistoryKeys.VERSION_5_INDEX, index);
        isVersion5 = true;
    }

    void recordRejection(long index, Batch batch) {
        recordEntry(index, new byte[0], List.of(), 0, batch);
    }

    void recordTransition(
            long index, Catalog previous, Catalog next, CatalogTransition.@Nullable CutOver cutOver, Batch batch) {
        CatalogTransition transition = CatalogTransition.compareCatalogs(previous, next, cutOver, isVersion5);
        binlogIndex.recordStatementCount(index, transition.countStatements(), batch);
        long definitionBytes = 0;
        for (TableLayout layout : transition.removedTables()) {
            ByteWriter writer = new ByteWriter();
            DefinitionCodec.writeTable(requireNonNull(previous.findTable(layout.tableId())), writer);
            byte[] record = writer.toByteArray();
            batch.putMetadata(HistoryKeys.getDefinitionKey(layout), record);
            definitionBytes += measureRecord(record);
        }
        recordEntry(index, transition.encode(), transition.removedTables(), definitionBytes, batch);
    }

    private void recordEntry(
            long index, byte[] record, List<TableLayout> removedTables, long definitionBytes, Batch batch) {
        batch.putMetadata(HistoryKeys.getEntryKey(index), record);
        long byteCount = measureRecord(record) + definitionBytes;
        addEntry(new RecordedEntry(index, removedTables, byteCount));
        if (isVersion5) {
            binlogIndex.recordHistoryBytes(byteCount);
        }
        trimHistory(batch);
    }

    /** Throws {@code SqlException}, having changed nothing, if the group would have too many holds. */
    void changeHold(RetentionHold.Change change, Batch batch) {
        holds.applyChange(change, batch);
        trimHistory(batch);
    }

    /** A consumer of the binary log has no hold, and needs its file from the first entry on. */
    private boolean mayTrimEntry(long index) {
        return isVersion5
                ? totalBytes > MAX_BYTES && index < binlogIndex.getPreviousFileFirstIndex()
                : totalBytes > MAX_BYTES || !holds.isEntryHeld(index);
    }

    private void trimHistory(Batch batch) {
        RecordedEntry trimmed = null;
        while (totalBytes > RETAINED_BYTES && mayTrimEntry(entries.getFirst().index())) {
            trimmed = entries.removeFirst();
            totalBytes -= trimmed.byteCount();
            batch.deleteMetadata(HistoryKeys.getEntryKey(trimmed.index()));
            trimmed.removedTables().forEach(layout -> batch.deleteMetadata(HistoryKeys.getDefinitionKey(layout)));
        }
        if (trimmed != null) {
            batch.putMetadata(HistoryKeys.START_INDEX, trimmed.index());
        }
    }
}
