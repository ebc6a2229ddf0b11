package io.quorate.importer;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.quorate.importer.source.ImportException;
import io.quorate.importer.source.KeyConditions;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceTable;
import io.quorate.schema.value.Binary;
import io.quorate.store.Cursor;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares rows with the source while both change. A row matches if the source's snapshot shows it in a state that it
 * had here between the positions that bound the snapshot. Any other difference stops the import.
 */
final class RowComparer implements AutoCloseable {
    /** {@code imageHash} is null if there was no row. */
    private record RowState(Binary key, @Nullable HashValue128 imageHash) {
        static RowState of(Binary key, byte @Nullable [] image) {
            return new RowState(key, image == null ? null : Hashing.xxh3_128().hashBytesTo128Bits(image));
        }
    }

    private final SourceTable table;
    private final Set<RowState> recentStates = ConcurrentHashMap.newKeySet();
    private final TargetView view;

    private RowComparer(
            RunContext context, SourceConnection connection, SourceTable table, Predicate<Binary> isCompared) {
        this.table = table;
        try (var _ = context.writer().addListener(table, (key, before, after) -> {
            if (isCompared.test(key)) {
                recentStates.add(RowState.of(key, before));
                recentStates.add(RowState.of(key, after));
            }
        })) {
            context.beginBoundedSnapshot(connection);
            view = context.writer().openView(table);
        }
    }

    /** Returns the number of rows that the source has in {@code chunk}. */
    static long compareChunk(RunContext context, SourceConnection connection, Chunk chunk) {
        try (RowComparer comparer = new RowComparer(context, connection, chunk.getTable(), chunk::containsKey);
                Cursor cursor = comparer.view.openCursor(chunk)) {
            Merge merge = comparer.new Merge(cursor);
            long rowCount = chunk.readSourceRows(connection, (key, image) -> {
                comparer.compareRow(key, image, merge.advanceTo(key));
                comparer.view.checkUniqueKeysOfImage(image);
            });
            merge.advanceTo(null);
            return rowCount;
        }
    }

    /** Returns the number of rows that the source has for the keys of {@code batch}. */
    static long compareBatch(RunContext context, SourceConnection connection, ChangedRows.Batch batch) {
        SourceTable table = batch.table();
        Set<Binary> keys = batch.rows().keySet();
        try (RowComparer comparer = new RowComparer(context, connection, table, keys::contains)) {
            Set<Binary> absentKeys = new HashSet<>(keys);
            long rowCount = connection.readRows(
                    table, new KeyConditions(table).formatKeyList(batch.rows().values()), values -> {
                        Binary key = table.encodeKey(values);
                        if (absentKeys.remove(key)) {
                            comparer.compareRow(key, table.encodeRow(values), comparer.view.readRow(key));
                            comparer.view.checkUniqueKeys(values);
                        }
                    });
            absentKeys.forEach(key -> comparer.compareRow(key, null, comparer.view.readRow(key)));
            return rowCount;
        }
    }

    /** Steps through the stored rows in the order of the source's. */
    private final class Merge {
        private final Cursor cursor;
        private boolean hasRow;

        Merge(Cursor cursor) {
            this.cursor = cursor;
            hasRow = cursor.next();
        }

        /** Returns the stored row with {@code sourceKey}. Those before it, or all if it is null, are not on the source. */
        byte @Nullable [] advanceTo(@Nullable Binary sourceKey) {
            while (hasRow) {
                byte[] key = cursor.getKey();
                int order = sourceKey == null ? -1 : Arrays.compareUnsigned(key, sourceKey.bytes());
                if (order > 0) {
                    break;
                }
                byte[] image = cursor.getValue();
                hasRow = cursor.next();
                if (order == 0) {
                    return image;
                }
                compareRow(new Binary(key), null, image);
            }
            return null;
        }
    }

    private void compareRow(Binary key, byte @Nullable [] sourceImage, byte @Nullable [] storedImage) {
        if (!Arrays.equals(sourceImage, storedImage) && !recentStates.contains(RowState.of(key, sourceImage))) {
            throw new ImportException("verification failed: " + describeDifference(sourceImage, storedImage));
        }
    }

    private String describeDifference(byte @Nullable [] sourceImage, byte @Nullable [] storedImage) {
        if (sourceImage == null) {
            return table.describeRow(table.decodeRow(requireNonNull(storedImage))) + " is not on the source";
        }
        @Nullable Object[] sourceValues = table.decodeRow(sourceImage);
        if (storedImage == null) {
            return table.describeRow(sourceValues) + " is only on the source";
        }
        int position = Arrays.mismatch(sourceValues, table.decodeRow(storedImage));
        return table.describeRow(sourceValues) + " differs from the source in column "
                + table.getDefinition().columns().get(position).name();
    }

    @Override
    public void close() {
        view.close();
    }
}
