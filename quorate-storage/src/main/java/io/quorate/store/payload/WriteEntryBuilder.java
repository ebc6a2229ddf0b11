package io.quorate.store.payload;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.catalog.Catalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the payload of one transaction: its session result, the tables with their layout versions, and the row
 * changes in the order in which they are applied. Not thread-safe.
 */
public final class WriteEntryBuilder {
    private static final int EXPECTED_HEADER_BYTES = 64;

    /** A buffer that doubled up to the size of a large entry would leave up to four times that size in the old generation. */
    private static final int CHUNK_BYTES = 64 << 10;

    /** {@code nextAutoIncrement} is 0 if the transaction does not raise the table's counter. */
    public record TableHeader(long tableId, long layoutVersion, long nextAutoIncrement) {
        void write(ByteWriter writer) {
            writer.writeVarLong(tableId);
            writer.writeVarLong(layoutVersion);
            writer.writeVarLong(nextAutoIncrement);
        }

        /** Returns whether apply accepts the row images under {@code catalog}. */
        public boolean isCurrent(Catalog catalog) {
            return layoutVersion != 0 && layoutVersion == catalog.getLayoutVersion(tableId);
        }

        /** Returns the headers of a write entry, or null for a payload of another kind. */
        public static @Nullable List<TableHeader> findHeaders(byte[] payload) {
            ByteReader reader = new ByteReader(payload);
            if (PayloadKind.readHeader(reader) != PayloadKind.WRITE) {
                return null;
            }
            SessionResult.readOptional(reader);
            return reader.readList(() -> read(reader));
        }

        public static TableHeader read(ByteReader reader) {
            return new TableHeader(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
        }
    }

    private final List<TableHeader> tables = new ArrayList<>(1);
    private final ByteWriter rows = new ByteWriter(448);

    /** The row changes that precede {@link #rows}. */
    private final List<byte[]> chunks = new ArrayList<>();

    private int chunkedBytes;
    private boolean hasAfterImage;

    /**
     * Selects the table of the following row changes.
     *
     * @param layoutVersion the value of {@link Catalog#getLayoutVersion} for which the images are encoded
     * @param nextAutoIncrement the unsigned value to which the table's counter rises, or 0
     */
    public void startTable(long tableId, long layoutVersion, long nextAutoIncrement) {
        tables.add(new TableHeader(tableId, layoutVersion, nextAutoIncrement));
    }

    /** Adds an insertion, update or deletion. {@code before} must be the stored row at that point of the log. */
    public void addRowChange(byte @Nullable [] before, byte @Nullable [] after) {
        if (rows.length() >= CHUNK_BYTES) {
            chunks.add(rows.toByteArray());
            chunkedBytes = Math.addExact(chunkedBytes, rows.length());
            rows.reset();
        }
        rows.writeVarInt(tables.size() - 1);
        new RowChange(before, after).write(rows);
        hasAfterImage |= after != null;
    }

    /** Returns whether the entry inserts or updates a row. */
    public boolean hasAfterImage() {
        return hasAfterImage;
    }

    public int getSizeBytes() {
        return chunkedBytes + rows.length();
    }

    public byte[] build(@Nullable SessionResult sessionResult) {
        ByteWriter writer = PayloadKind.WRITE.startPayload(EXPECTED_HEADER_BYTES);
        SessionResult.writeOptional(sessionResult, writer);
        writer.writeList(tables, table -> table.write(writer));
        byte[] payload = Arrays.copyOf(writer.array(), writer.length() + getSizeBytes());
        int offset = writer.length();
        for (byte[] chunk : chunks) {
            System.arraycopy(chunk, 0, payload, offset, chunk.length);
            offset += chunk.length;
        }
        System.arraycopy(rows.array(), 0, payload, offset, rows.length());
        return payload;
    }
}
