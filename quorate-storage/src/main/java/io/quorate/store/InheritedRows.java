package io.quorate.store;

import io.quorate.base.ByteWriter;
import io.quorate.base.SqlException;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.schema.codec.RowConverter;
import io.quorate.store.cache.RowCache;
import io.quorate.store.cache.RowKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the row cache still holds in a table's layout before a cut-over, from which a miss in the new layout is
 * computed without a disk read (journal/warm-caches.md). Thread-safe.
 *
 * <p>Invariant: the old layout no longer changes, and the new one was its conversion at the cut-over. So a converted row
 * is exact for as long as its new key is not written.
 */
final class InheritedRows {
    private record Codecs(RowConverter converter, IndexKeyEncoder keyEncoder) {}

    private final RowCache cache;
    private final int sourceColumnFamilyId;
    private final byte[] sourcePrefix;
    private final long cutOverSequence;
    private final ThreadLocal<Codecs> codecs;

    /** The cache must see every write to the new layout after {@code cutOverSequence}. */
    InheritedRows(RowCache cache, Keyspace source, LayoutConversion conversion, long cutOverSequence) {
        this.cache = cache;
        sourceColumnFamilyId = source.getColumnFamilyId();
        sourcePrefix = source.getPrefix();
        this.cutOverSequence = cutOverSequence;
        codecs = ThreadLocal.withInitial(
                () -> new Codecs(conversion.converters().get(), new IndexKeyEncoder(conversion.target())));
    }

    /**
     * Returns and caches the row of {@code key} in a snapshot after the cut-over, or null if it is unknown. {@code rowKey} is that
     * key in the new layout.
     */
    byte @Nullable [] findRow(byte[] key, RowKey rowKey, long snapshotSequence) {
        if (!cache.isUnchangedSince(rowKey, cutOverSequence)) {
            return null;
        }
        byte[] sourceKey = Arrays.copyOf(sourcePrefix, sourcePrefix.length + key.length);
        System.arraycopy(key, 0, sourceKey, sourcePrefix.length, key.length);
        byte[] sourceRow = cache.findRow(new RowKey(sourceColumnFamilyId, sourceKey), snapshotSequence);
        byte[] row = sourceRow == null ? null : convertRow(sourceRow, key);
        if (row != null) {
            cache.insertRow(rowKey, row, snapshotSequence);
        }
        return row;
    }

    /** Returns null if the converted row has another key, because the primary key has changed. */
    private byte @Nullable [] convertRow(byte[] sourceRow, byte[] key) {
        Codecs current = codecs.get();
        ByteWriter output = new ByteWriter(sourceRow.length + Long.BYTES);
        try {
            current.converter().convertRow(sourceRow, 0, sourceRow.length, output);
        } catch (SqlException _) {
            // Every row fitted at the cut-over, and the stored row is the answer if one did not.
            return null;
        }
        byte[] row = output.toByteArray();
        output.reset();
        current.keyEncoder().setRow(row, 0, row.length);
        current.keyEncoder().appendKey(0, output);
        return Arrays.equals(output.array(), 0, output.length(), key, 0, key.length) ? row : null;
    }
}
