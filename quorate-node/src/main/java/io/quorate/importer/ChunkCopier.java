package io.quorate.importer;

import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceTable;
import io.quorate.schema.value.Binary;
import io.quorate.store.Cursor;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Copies one chunk. A key that has a row here, or that the binary log changes meanwhile, is left to the binary log.
 * A row that a cascade may have changed since the snapshot is read again. */
final class ChunkCopier {
    /** Limits the number of very short rows in an entry. */
    private static final int ROW_OVERHEAD_BYTES = 48;

    private final TargetWriter writer;
    private final SourceTable table;
    private final Set<Binary> excludedKeys = ConcurrentHashMap.newKeySet();
    private final Set<TargetWriter.Reference> cascadedReferences = ConcurrentHashMap.newKeySet();
    private boolean hasOutdatedRow;
    private Map<Binary, byte @Nullable []> rows = new LinkedHashMap<>();
    private int rowBytes;

    private ChunkCopier(TargetWriter writer, SourceTable table) {
        this.writer = writer;
        this.table = table;
    }

    /** Returns the number of rows that the source has in {@code chunk}. */
    static long copyChunk(RunContext context, SourceConnection connection, Chunk chunk) {
        while (true) {
            ChunkCopier copier = new ChunkCopier(context.writer(), chunk.getTable());
            long rowCount = copier.copyRows(context, connection, chunk);
            if (!copier.hasOutdatedRow) {
                return rowCount;
            }
            connection.endSnapshot();
        }
    }

    private long copyRows(RunContext context, SourceConnection connection, Chunk chunk) {
        try (var _ = writer.addListener(table, (key, _, _) -> {
                    if (chunk.containsKey(key)) {
                        excludedKeys.add(key);
                    }
                });
                var _ = writer.addCascadeListener(reference -> {
                    if (reference.cascade().getChild().equals(table)) {
                        cascadedReferences.add(reference);
                    }
                })) {
            context.beginBoundedSnapshot(connection);
            excludeStoredKeys(chunk);
            long rowCount = chunk.readSourceRows(connection, this::addRow);
            insertRows();
            return rowCount;
        }
    }

    private boolean isExcluded(Binary key, byte @Nullable [] image) {
        if (excludedKeys.contains(key)) {
            return true;
        }
        boolean mayBeOutdated = !cascadedReferences.isEmpty()
                && writer.listReferences(table, image).stream().anyMatch(cascadedReferences::contains);
        hasOutdatedRow |= mayBeOutdated;
        return mayBeOutdated;
    }

    private void excludeStoredKeys(Chunk chunk) {
        try (TargetView view = writer.openView(table);
                Cursor cursor = view.openCursor(chunk)) {
            while (cursor.next()) {
                excludedKeys.add(new Binary(cursor.getKey()));
            }
        }
    }

    private void addRow(Binary key, byte[] image) {
        rows.put(key, image);
        rowBytes += key.bytes().length + image.length + ROW_OVERHEAD_BYTES;
        if (rowBytes >= TargetWriter.ENTRY_BYTES) {
            insertRows();
        }
    }

    private void insertRows() {
        if (!rows.isEmpty()) {
            writer.insertRows(table, rows, this::isExcluded);
            rows = new LinkedHashMap<>();
            rowBytes = 0;
        }
    }
}
