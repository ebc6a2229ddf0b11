package io.quorate.importer;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.importer.source.ImportException;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceTable;
import io.quorate.importer.source.SourceTransaction;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.value.Binary;
import io.quorate.store.Cursor;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Imports tables without a key. Their changes cannot be applied twice, so {@link SnapshotCopier} copies them.
 * A row's hidden id is a hash of its values and its ordinal among equal rows, so a change finds it without a scan.
 */
final class KeylessTables {
    private static final int HASH_BYTES = 16;

    private final RunContext context;
    private final TargetWriter writer;

    KeylessTables(RunContext context) {
        this.context = context;
        this.writer = context.writer();
    }

    /** Call it in {@link TargetWriter#runAtomically}. */
    void applyChange(SourceTransaction.Change change) {
        if (change.before() != null) {
            deleteRow(change.table(), change.before());
        }
        if (change.after() != null) {
            insertRow(change.table(), change.after());
        }
    }

    void insertRow(SourceTable table, @Nullable Object[] values) {
        EqualRows equalRows = new EqualRows(table, values);
        Binary key = equalRows.selectRow(equalRows.countRows());
        writer.writeRow(table, key, table.encodeRow(values));
    }

    private void deleteRow(SourceTable table, @Nullable Object[] values) {
        EqualRows equalRows = new EqualRows(table, values);
        long rowCount = equalRows.countRows();
        if (rowCount == 0) {
            throw new ImportException("the binary log changes a row of table " + table + " that was not imported");
        }
        writer.writeRow(table, equalRows.selectRow(rowCount - 1), null);
    }

    /** The stored rows that have the same values. Their ordinals run from 0 without a gap. */
    private final class EqualRows {
        private final SourceTable table;
        private final @Nullable Object[] values;
        private final byte[] hash;

        EqualRows(SourceTable table, @Nullable Object[] values) {
            this.table = table;
            this.values = values;
            hash = hashValues(table, values);
        }

        /** Sets the id in the values, and returns its key. */
        Binary selectRow(long ordinal) {
            ByteWriter id = new ByteWriter();
            RowIdColumn.appendFormerKeyPrefix(id);
            id.writeBytes(hash, 0, HASH_BYTES);
            id.writeVarLong(ordinal);
            values[values.length - 1] = new Binary(id.toByteArray());
            return table.encodeKey(values);
        }

        long countRows() {
            long low = 0;
            long high = 0;
            while (hasRow(high)) {
                low = high + 1;
                high = 2 * high + 1;
            }
            while (low < high) {
                long middle = (low + high) >>> 1;
                if (hasRow(middle)) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }

        private boolean hasRow(long ordinal) {
            return writer.readRow(table, selectRow(ordinal)) != null;
        }
    }

    /** Compares the sum of the row hashes with each sum that the table had here around the snapshot. Returns the row count. */
    long compareTable(SourceConnection connection, SourceTable table) {
        AtomicLong change = new AtomicLong();
        Set<Long> recentChanges = ConcurrentHashMap.newKeySet();
        AtomicLong difference = new AtomicLong();
        AtomicReference<TargetView> openedView = new AtomicReference<>();
        recentChanges.add(0L);
        try (var _ = writer.addListener(
                table,
                (_, before, after) ->
                        recentChanges.add(change.addAndGet(hashImage(table, after) - hashImage(table, before))))) {
            context.beginBoundedSnapshot(connection);
            writer.runAtomically(() -> {
                openedView.set(writer.openView(table));
                difference.set(change.get());
            });
        }
        try (TargetView view = requireNonNull(openedView.get());
                Cursor cursor = view.openCursor(new Chunk(table, null, null))) {
            while (cursor.next()) {
                context.scope().checkRunning();
                byte[] image = cursor.getValue();
                view.checkUniqueKeysOfImage(image);
                difference.addAndGet(-hashImage(table, image));
            }
        }
        long rowCount = readRows(
                connection,
                table,
                values -> difference.addAndGet(new ByteReader(hashValues(table, values)).readLong()));
        if (!recentChanges.contains(difference.get())) {
            throw new ImportException("verification failed: the rows of table " + table + " differ from the source");
        }
        return rowCount;
    }

    long readRows(SourceConnection connection, SourceTable table, Consumer<@Nullable Object[]> consumer) {

        return connection.readRows(table, "", values -> {
            context.pacer().acquireRows(1);
            consumer.accept(values);
        });
    }

    private static long hashImage(SourceTable table, byte @Nullable [] image) {
        return image == null ? 0 : new ByteReader(hashValues(table, table.decodeRow(image))).readLong();
    }

    /** Clears the id in {@code values}. The hash is cryptographic, because the application's users choose the values. */
    private static byte[] hashValues(SourceTable table, @Nullable Object[] values) {
        values[values.length - 1] = null;
        try {
            return MessageDigest.getInstance("SHA-256").digest(table.encodeRow(values));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK has no SHA-256", e);
        }
    }
}
