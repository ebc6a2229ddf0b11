package io.quorate.migration.shadow;

import io.quorate.base.ByteWriter;
import io.quorate.base.RowMemory;
import io.quorate.base.SqlException;
import io.quorate.migration.pacing.BuildMemory;
import io.quorate.migration.shadow.ShadowLayout.Kind;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.schema.codec.RowConverter;
import io.quorate.store.Batch;
import io.quorate.store.Keyspace;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.EntrySink;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one source row in each part of a {@link ShadowLayout}. Capture, backfill and verification all convert
 * rows with this class. Not thread-safe.
 */
final class RowEntries {
    private final Part[] parts;
    private final ShadowPlan plan;
    private final boolean rewritesRows;
    private @Nullable RowConverter converter;
    private IndexKeyEncoder encoder;
    private ByteWriter convertedRow;
    private boolean hasLargeRow;
    /** The key and value of part {@code n} occupy {@code offsets[n]} to {@code offsets[n + 1]}. */
    private ByteWriter entries;

    private final int[] offsets;
    private final int[] keyLengths;
    private final int[] uniquePrefixLengths;

    RowEntries(ShadowLayout layout) {

        plan = layout.plan();
        parts = layout.parts().toArray(Part[]::new);
        rewritesRows = layout.rewritesRows();
        createBuffers();
        offsets = new int[parts.length + 1];
        keyLengths = new int[parts.length];
        uniquePrefixLengths = new int[parts.length];
    }

    private void createBuffers() {
        converter = rewritesRows || plan.validatesRows() ? plan.createConverter() : null;
        encoder = new IndexKeyEncoder(plan.target());
        convertedRow = new ByteWriter();
        entries = new ByteWriter();
        hasLargeRow = false;
    }

    /** Ends the use of the current row. An instance that lasts as long as its build must not retain a large one. */
    void releaseRow() {
        if (hasLargeRow) {
            createBuffers();
        }
    }

    /** Converts the current row of {@code source}. Returns null, or the reason why the row does not fit. */
    @Nullable
    SqlException convertRow(EntryCursor source) {
        byte[] array = source.getArray();
        return convertRow(array, source.getKeyLength(), array, source.getKeyLength(), source.getValueLength());
    }

    @Nullable
    SqlException convertRow(byte[] sourceKey, byte[] row) {
        try (RowMemory.Scope _ = BuildMemory.openLimitScope()) {
            RowMemory.reserveRow(row.length);
            SqlException error = convertRow(sourceKey, sourceKey.length, row, 0, row.length);
            hasLargeRow |= Math.max(row.length, convertedRow.array().length / 2) > RowMemory.UNRESERVED_ROW_BYTES;
            return error;
        }
    }

    private @Nullable SqlException convertRow(
            byte[] sourceKey, int sourceKeyLength, byte[] row, int rowOffset, int rowLength) {
        if (converter != null) {
            convertedRow.reset();
            convertedRow.trimIfLarge();
            try {
                converter.convertRow(row, rowOffset, rowLength, convertedRow, encoder);
            } catch (SqlException e) {
                return e;
            }
            RowMemory.reserveRow(convertedRow.length());
        }
        if (!rewritesRows && parts.length > 0) {
            // Apply derives the keys from the stored row after the cut-over.
            encoder.setRow(row, rowOffset, rowLength);
        }
        entries.reset();
        entries.trimIfLarge();
        for (int number = 0; number < parts.length; number++) {
            appendEntry(parts[number], sourceKey, sourceKeyLength);
            offsets[number + 1] = entries.length();
        }
        return null;
    }

    private void appendEntry(Part part, byte[] sourceKey, int sourceKeyLength) {
        int number = part.number();
        uniquePrefixLengths[number] = encoder.appendKey(part.indexNumber(), entries);
        if (part.kind() == Kind.KEY_OWNERS) {
            entries.writeBytes(sourceKey, 0, sourceKeyLength);
        }
        keyLengths[number] = entries.length() - offsets[number];
        if (part.kind() == Kind.ROWS) {
            entries.writeBytes(convertedRow.array(), 0, convertedRow.length());
        }
    }

    int getEntryLength(int partNumber) {
        return offsets[partNumber + 1] - offsets[partNumber];
    }

    void copyEntry(int partNumber, EntrySink sink) throws IOException {
        sink.addEntry(entries.array(), offsets[partNumber], keyLengths[partNumber], getValueLength(partNumber));
    }

    long hashEntry(int partNumber) {
        return Digest.hashEntry(
                entries.array(), offsets[partNumber], keyLengths[partNumber], getValueLength(partNumber));
    }

    long hashKey(int partNumber) {
        return Digest.hashBytes(entries.array(), offsets[partNumber], keyLengths[partNumber]);
    }

    long hashValue(int partNumber) {
        return Digest.hashBytes(entries.array(), getKeyEnd(partNumber), getValueLength(partNumber));
    }

    boolean hasNullIndexColumn(int partNumber) {
        return uniquePrefixLengths[partNumber] == IndexKeyEncoder.HAS_NULL;
    }

    boolean isCovered(int partNumber, Frontier frontier) {
        return frontier.coversKey(entries.array(), offsets[partNumber], getKeyEnd(partNumber));
    }

    byte[] copyKey(int partNumber) {
        return Arrays.copyOfRange(entries.array(), offsets[partNumber], getKeyEnd(partNumber));
    }

    void appendKey(int partNumber, ByteWriter output) {
        output.writeBytes(entries.array(), offsets[partNumber], keyLengths[partNumber]);
    }

    void appendValue(int partNumber, ByteWriter output) {
        output.writeBytes(entries.array(), getKeyEnd(partNumber), getValueLength(partNumber));
    }

    void putEntry(int partNumber, Keyspace keyspace, Batch batch) {
        byte[] array = entries.array();
        batch.put(
                keyspace,
                array,
                offsets[partNumber],
                keyLengths[partNumber],
                array,
                getKeyEnd(partNumber),
                getValueLength(partNumber));
    }

    void deleteEntry(int partNumber, Keyspace keyspace, Batch batch) {
        batch.delete(keyspace, entries.array(), offsets[partNumber], keyLengths[partNumber]);
    }

    boolean hasSameKey(int partNumber, RowEntries other) {
        return Arrays.equals(
                entries.array(),
                offsets[partNumber],
                getKeyEnd(partNumber),
                other.entries.array(),
                other.offsets[partNumber],
                other.getKeyEnd(partNumber));
    }

    /** Returns the index columns of the key, or null if one is NULL, so that the key cannot be a duplicate. */
    byte @Nullable [] copyUniquePrefix(int partNumber) {
        int length = uniquePrefixLengths[partNumber];
        return length == IndexKeyEncoder.HAS_NULL
                ? null
                : Arrays.copyOfRange(entries.array(), offsets[partNumber], offsets[partNumber] + length);
    }

    String describeKey(int indexNumber) {
        return encoder.describeKey(indexNumber);
    }

    private int getKeyEnd(int partNumber) {
        return offsets[partNumber] + keyLengths[partNumber];
    }

    private int getValueLength(int partNumber) {
        return offsets[partNumber + 1] - getKeyEnd(partNumber);
    }
}
