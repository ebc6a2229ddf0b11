package io.quorate.store;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.CatalogTransition;
import io.quorate.store.catalog.CatalogTransition.TableLayout;
import io.quorate.store.payload.Ancestor;
import io.quorate.store.payload.StoreException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a reader of committed entries needs besides their payloads: which ones apply rejected, how they changed the
 * catalog, and the definitions of their rows. It covers the entries above {@link #getStartIndex} up to the index of its
 * read view, is the same on every node, and is valid until that view is closed. Not thread-safe.
 */
public final class LogHistory {
    /** The keys of this many consecutive indexes share a prefix. Few entries have a record, so one scan replaces many reads. */
    private static final int BLOCK_SIZE = 1000;

    private final StoreVersion version;
    private final long startIndex;
    private long cachedBlock;
    private Map<String, byte[]> cachedRecords = Map.of();

    LogHistory(StoreVersion version) {
        this.version = version;
        byte[] record = version.readMetadata(HistoryKeys.START_INDEX);
        startIndex =
                record == null ? version.appliedIndex : Math.min(version.appliedIndex, Database.decodeNumber(record));
    }

    /** Returns the last index that is not covered, because it precedes group version 4 or its records are trimmed. */
    public long getStartIndex() {
        return startIndex;
    }

    /** Returns the index of the entry that raised the group to version 5, or {@link Long#MAX_VALUE}. */
    public long getVersion5Index() {
        byte[] record = version.readMetadata(HistoryKeys.VERSION_5_INDEX);
        return record == null ? Long.MAX_VALUE : Database.decodeNumber(record);
    }

    /** Returns whether the entry at {@code index} is committed without any effect. */
    public boolean isRejected(long index) {
        byte[] record = readEntryRecord(index);
        return record != null && record.length == 0;
    }

    /** Returns null if the entry at {@code index} left the catalog unchanged. */
    public @Nullable CatalogTransition findTransition(long index) {
        byte[] record = readEntryRecord(index);
        return record == null || record.length == 0 ? null : CatalogTransition.decode(record);
    }

    private byte @Nullable [] readEntryRecord(long index) {
        if (index <= startIndex || index > version.appliedIndex) {
            throw new IllegalArgumentException("cannot read the history of log index=%d: it covers indexes %d to %d"
                    .formatted(index, startIndex + 1, version.appliedIndex));
        }
        long block = index / BLOCK_SIZE;
        if (block == 0) {
            return version.readMetadata(HistoryKeys.getEntryKey(index));
        }
        if (block != cachedBlock) {
            cachedRecords = version.listMetadata(HistoryKeys.getEntryKey(block));
            cachedBlock = block;
        }
        return cachedRecords.isEmpty()
                ? null
                : cachedRecords.get(
                        Long.toString(index).substring(Long.toString(block).length()));
    }

    /** Returns the definition of a layout that a covered transition, or a covered write that was not rejected, names. */
    public TableDefinition getDefinition(TableLayout layout) {
        return layout.layoutVersion() != 0
                        && version.catalog.getLayoutVersion(layout.tableId()) == layout.layoutVersion()
                ? requireNonNull(version.catalog.findTable(layout.tableId()))
                : DefinitionCodec.readTable(new ByteReader(readDefinitionRecord(layout, version::readMetadata)));
    }

    static byte[] readDefinitionRecord(TableLayout layout, Function<String, byte @Nullable []> metadata) {
        byte[] record = metadata.apply(HistoryKeys.getDefinitionKey(layout));
        if (record == null) {
            throw new StoreException("the log history has no definition of table id=%d, layout version=%d"
                    .formatted(layout.tableId(), layout.layoutVersion()));
        }
        return record;
    }

    /** Returns the index of the entry that added {@code layout} to the catalog, if that entry is covered. */
    public OptionalLong findCreationIndex(TableLayout layout) {
        return version.listMetadata(HistoryKeys.ENTRY_PREFIX).entrySet().stream()
                .filter(record -> record.getValue().length > 0
                        && CatalogTransition.decode(record.getValue())
                                .addedTables()
                                .contains(layout))
                .mapToLong(record -> Long.parseLong(record.getKey()))
                .findFirst();
    }

    public BinlogIndex getBinlogIndex() {
        return new BinlogIndex(version);
    }

    /** Returns the stored form of the history and the retention holds, for a comparison between nodes. */
    public SortedMap<String, byte[]> listRecords() {
        return version.listMetadata(HistoryKeys.PREFIX);
    }

    /** Returns the groups that preceded this one, oldest first. Recoveries and restores by 0.2.0 or earlier are missing. */
    public List<Ancestor> listAncestors() {
        return LineageRecords.decodeLineage(version.listMetadata(LineageRecords.KEY_PREFIX));
    }
}
