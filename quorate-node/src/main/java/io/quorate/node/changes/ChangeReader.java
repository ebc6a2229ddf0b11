package io.quorate.node.changes;

import io.quorate.base.ByteReader;
import io.quorate.importer.ImportPayloads;
import io.quorate.log.CommittedLogReader;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.store.LogHistory;
import io.quorate.store.ReadView;
import io.quorate.store.catalog.CatalogTransition;
import io.quorate.store.catalog.CatalogTransition.TableLayout;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.PayloadHeader;
import io.quorate.store.payload.PayloadKind;
import io.quorate.store.payload.SessionResult;
import io.quorate.store.payload.WriteEntryBuilder.TableHeader;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link Change} of each committed entry in order. The result is the same on every node, and refers to no read
 * view, so a slow user keeps no table file. Not thread-safe.
 */
public final class ChangeReader {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int MAX_CACHED_TABLE_COUNT = 256;

    private final CommittedLogReader log;
    private final Map<TableLayout, RowChanges.Table> tables = new HashMap<>();

    public ChangeReader(CommittedLogReader log) {
        this.log = log;
    }

    public long getNextIndex() {
        return log.getNextIndex();
    }

    /**
     * Returns the next changes up to {@code lastIndex} that {@code view} shows and this node's disk holds, which may be
     * none. Blocks.
     *
     * @throws CommittedLogReader.EntryTooLargeException instead of reading an entry above {@code maxEntryBytes}
     * @throws IOException if the next entry or its history is trimmed or unreadable
     */
    public List<Change> readChanges(ReadView view, long lastIndex, int maxEntryBytes) throws IOException {
        if (getNextIndex() > view.getAppliedIndex()) {
            return List.of();
        }
        LogHistory history = view.getHistory();
        if (getNextIndex() <= history.getStartIndex()) {
            throw new IOException("cannot read log index=%d: the history of the catalog is trimmed through index=%d"
                    .formatted(getNextIndex(), history.getStartIndex()));
        }
        return log.readEntries(Math.min(lastIndex, view.getAppliedIndex()), BATCH_BYTES, maxEntryBytes).stream()
                .map(entry -> decodeEntry(entry, history))
                .toList();
    }

    /** {@code history} must cover the entry. */
    public Change decodeEntry(LogEntry entry, LogHistory history) {
        long index = entry.index();
        if (entry.kind() != EntryKind.DATA) {
            return new Change(index, PayloadHeader.NO_COMMIT_TIME, null);
        }
        ByteReader body = new ByteReader(entry.payload());
        PayloadHeader header = PayloadHeader.read(body);
        return new Change(
                index,
                header.commitTimeMicros(),
                history.isRejected(index) ? null : decodeEffect(index, header.kind(), body, history));
    }

    private Change.@Nullable Effect decodeEffect(long index, PayloadKind kind, ByteReader body, LogHistory history) {
        boolean isImport = kind == PayloadKind.IMPORT;
        PayloadKind effectKind = isImport ? ImportPayloads.readNestedHeader(body) : kind;
        if (effectKind == PayloadKind.WRITE) {
            SessionResult.readOptional(body);
            return new RowChanges(body, body.readList(() -> readTable(body, history)), isImport);
        }
        CatalogTransition transition = history.findTransition(index);
        return transition == null
                ? null
                : SchemaChange.createChange(
                        transition,
                        transition.removedTables().stream()
                                .map(history::getDefinition)
                                .toList(),
                        transition.addedTables().stream()
                                .map(history::getDefinition)
                                .toList(),
                        effectKind == PayloadKind.CATALOG
                                ? CatalogEntry.decode(body).changes()
                                : List.of());
    }

    private RowChanges.Table readTable(ByteReader body, LogHistory history) {
        TableHeader header = TableHeader.read(body);
        if (tables.size() >= MAX_CACHED_TABLE_COUNT) {
            tables.clear();
        }
        return tables.computeIfAbsent(
                new TableLayout(header.tableId(), header.layoutVersion()),
                layout -> new RowChanges.Table(layout, history.getDefinition(layout)));
    }
}
