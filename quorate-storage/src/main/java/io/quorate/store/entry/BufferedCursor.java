package io.quorate.store.entry;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.io.IOException;

/** Reads a cursor without tombstones in batches, so that its state is loaded into the processor's cache once for each. */
public final class BufferedCursor extends EntryCursor {
    private static final int BATCH_BYTES = 16 << 10;

    private final EntryCursor source;
    private final ByteWriter batch = new ByteWriter();
    private ByteReader reader = new ByteReader(new byte[0]);
    private boolean isSourceExhausted;

    /** Takes ownership of {@code source}. */
    public BufferedCursor(EntryCursor source) {
        this.source = source;
    }

    @Override
    public boolean advance() throws IOException {
        if (!reader.hasRemaining() && !readBatch()) {
            return false;
        }
        long lengths = reader.readLong();
        keyLength = (int) (lengths >>> Integer.SIZE);
        entry.reset();
        entry.writeShortBytes(reader.array(), reader.skip((int) lengths), (int) lengths);
        return true;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }

    private boolean readBatch() throws IOException {
        batch.reset();
        while (!isSourceExhausted && batch.length() < BATCH_BYTES) {
            isSourceExhausted = !source.advance();
            if (!isSourceExhausted) {
                int length = source.entry.length();
                batch.writeLong(((long) source.keyLength << Integer.SIZE) | length);
                batch.writeShortBytes(source.entry.array(), 0, length);
            }
        }
        reader = new ByteReader(batch.array(), 0, batch.length());
        return reader.hasRemaining();
    }
}
