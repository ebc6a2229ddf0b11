package io.quorate.importer;

import io.quorate.importer.source.ImportException;
import io.quorate.importer.source.KeyConditions;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceTable;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.value.Binary;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The rows of a table after one key, up to and including another. Immutable. */
final class Chunk {
    private final SourceTable table;
    private final String clauses;
    private final byte[] startKey;
    private final byte @Nullable [] endKey;

    /** {@code start} and {@code end} are key values, or null for no bound. */
    Chunk(SourceTable table, @Nullable Object @Nullable [] start, @Nullable Object @Nullable [] end) {
        this.table = table;
        clauses = table.isKeyless() ? "" : new KeyConditions(table).formatRange(start, end);
        startKey = start == null
                ? new byte[0]
                : KeyCodec.getPrefixEnd(table.encodeKey(start).bytes());
        endKey = end == null ? null : KeyCodec.getPrefixEnd(table.encodeKey(end).bytes());
    }

    SourceTable getTable() {
        return table;
    }

    /** Returns the inclusive lower bound of the stored keys. */
    byte[] getStartKey() {
        return startKey;
    }

    /** Returns the exclusive upper bound of the stored keys. */
    byte @Nullable [] getEndKey() {
        return endKey;
    }

    boolean containsKey(Binary key) {
        return Arrays.compareUnsigned(key.bytes(), startKey) >= 0
                && (endKey == null || Arrays.compareUnsigned(key.bytes(), endKey) < 0);
    }

    /** Streams the source's keys and row images, and returns their count. The import stops unless the keys are distinct and ascending here too. */
    long readSourceRows(SourceConnection connection, BiConsumer<Binary, byte[]> consumer) {
        AtomicReference<byte[]> previousKey = new AtomicReference<>(new byte[0]);
        return connection.readRows(table, clauses, values -> {
            Binary key = table.encodeKey(values);
            if (!containsKey(key) || Arrays.compareUnsigned(key.bytes(), previousKey.getAndSet(key.bytes())) <= 0) {
                throw new ImportException(
                        "the key of " + table.describeRow(values) + " sorts differently on the source");
            }
            consumer.accept(key, table.encodeRow(values));
        });
    }
}
