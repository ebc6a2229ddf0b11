package io.quorate.store.catalog;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Limits the heap for table definitions, which every node needs in order to start. The primary checks it before it logs a
 * change, so apply never depends on the size of a heap. Thread-safe.
 */
public final class CatalogBudget {
    public static final CatalogBudget PROCESS =
            new CatalogBudget(Runtime.getRuntime().maxMemory());

    /** An entry has up to three definitions, and must fit in the log. */
    private static final long MAX_TABLE_BYTES = 24 << 20;
    // The objects of a decoded definition, without its texts.
    private static final int TABLE_BYTES = 600;
    private static final int CONSTRAINT_BYTES = 250;
    private static final int COLUMN_BYTES = 170;
    private static final int LABEL_BYTES = 48;

    private record Size(List<Column> sharedColumns, long columnBytes, long otherBytes) {
        long getTotalBytes() {
            return columnBytes + otherBytes;
        }
    }

    private final long maxCatalogBytes;
    private final long maxTableBytes;
    private final LoadingCache<TableDefinition, Size> sizes =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(CatalogBudget::measureTable);

    CatalogBudget(long heapBytes) {
        maxCatalogBytes = heapBytes / 4;
        maxTableBytes = Math.min(heapBytes / 32, MAX_TABLE_BYTES);
    }

    /** Throws error 1041 unless {@code tables} fit beside the catalog and the targets of its running migrations. */
    public void checkCreation(Catalog catalog, List<TableDefinition> migrationTargets, List<TableDefinition> tables) {
        tables.forEach(this::checkTable);
        List<TableDefinition> definitions = listDefinitions(catalog, migrationTargets);
        definitions.addAll(tables);
        checkTotal(measureTotal(definitions));
    }

    /**
     * Like {@link #checkCreation}, but a group that is above the limits can still make a change that needs no more memory.
     * A smaller {@code target} does need more if {@code source} shares its columns with another table.
     */
    public void checkChange(
            Catalog catalog, List<TableDefinition> migrationTargets, TableDefinition source, TableDefinition target) {
        if (sizes.get(target).getTotalBytes() > sizes.get(source).getTotalBytes()) {
            checkTable(target);
        }
        List<TableDefinition> definitions = listDefinitions(catalog, migrationTargets);
        definitions.add(target);
        long peakBytes = measureTotal(definitions);
        if (peakBytes > maxCatalogBytes) {
            definitions.remove(source);
            if (measureTotal(definitions) > measureTotal(listDefinitions(catalog, migrationTargets))) {
                checkTotal(peakBytes);
            }
        }
    }

    private static List<TableDefinition> listDefinitions(Catalog catalog, List<TableDefinition> migrationTargets) {
        List<TableDefinition> definitions = new ArrayList<>(catalog.listTables());
        definitions.addAll(migrationTargets);
        return definitions;
    }

    private void checkTable(TableDefinition table) {
        long byteCount = sizes.get(table).getTotalBytes();
        if (byteCount > maxTableBytes) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "The definition of table '%s' needs too much memory: needed=%d, limit=%d bytes; use fewer labels or shorter texts"
                            .formatted(table.getQualifiedName(), byteCount, maxTableBytes));
        }
    }

    private long measureTotal(List<TableDefinition> definitions) {
        Set<List<Column>> countedColumns = Collections.newSetFromMap(new IdentityHashMap<>());
        long byteCount = 0;
        for (TableDefinition table : definitions) {
            Size size = sizes.get(table);
            byteCount += countedColumns.add(size.sharedColumns()) ? size.getTotalBytes() : size.otherBytes();
        }
        return byteCount;
    }

    private void checkTotal(long byteCount) {
        if (byteCount > maxCatalogBytes) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "The table definitions of the group need too much memory: needed=%d, limit=%d bytes; drop a table or raise node_memory"
                            .formatted(byteCount, maxCatalogBytes));
        }
    }

    private static Size measureTable(TableDefinition table) {
        long otherTextBytes = measureEncoding(table.withColumns(List.of()));
        long columnBytes = measureEncoding(table) - otherTextBytes;
        for (Column column : table.columns()) {
            columnBytes += COLUMN_BYTES
                    + (long) LABEL_BYTES * column.type().enumValues().size();
        }
        long constraintCount = (long) table.indexes().size()
                + table.checks().size()
                + table.foreignKeys().size();
        return new Size(
                DefinitionCodec.shareColumns(table.columns()),
                columnBytes,
                TABLE_BYTES + otherTextBytes + CONSTRAINT_BYTES * constraintCount);
    }

    private static int measureEncoding(TableDefinition table) {
        ByteWriter writer = new ByteWriter();
        DefinitionCodec.writeTable(table, writer);
        return writer.length();
    }
}
