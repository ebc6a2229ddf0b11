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

/** Copies one chunk. A key that has a row here, or that the binary log changes meanwhile, is left to the binary log. */
final class ChunkCopier {
    /** Limits the number of very short rows in an entry. */
    private static final int ROW_OVERHEAD_BYTES = 48;

    private final TargetWriter writer;
    private final SourceTable table;
    private final Set<Binary> excludedKeys = ConcurrentHashMap.newKeySet();
    private Map<Binary, byte @Nullable []> rows = new LinkedHashMap<>();
    private int rowBytes;

    private ChunkCopier(TargetWriter writer, SourceTable table) {
        this.writer = writer;
        this.table = table;
    }

    /** Returns the number of rows that the source has in {@code chunk}. */
    static long copyChunk(RunContext context, SourceConnection connection, Chunk chunk) {
        ChunkCopier copier = new ChunkCopier(context.writer(), chunk.getTable());
        try (var _ = context.writer().addListener(chunk.getTable(), (key, _, _) -> {
            if (chunk.containsKey(key)) {
                copier.excludedKeys.add(key);
            }
        })) {
            context.beginBoundedSnapshot(connection);
            copier.excludeStoredKeys(chunk);
            long rowCount = chunk.readSourceRows(connection, copier::addRow);
            copier.insertRows();
            return rowCount;
        }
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
            writer.insertRows(table, rows, excludedKeys);
            rows = new LinkedHashMap<>();
            rowBytes = 0;
        }
    }
}
