package io.quorate.migration.sort;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyPrefix;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.util.Arrays;

/** Reads the entries of a {@link SortedRun} in one key range. It holds no file descriptor between reads. */
final class RunCursor extends EntryCursor {
    private final SortedRun run;
    private final KeyRange range;

    private final ByteWriter frame;
    private ByteReader payload = new ByteReader(new byte[0]);
    private boolean started;
    private boolean closed;
    private long nextFramePosition;

    /** Every key in a frame that ends at or before this position is below the end of the range. */
    private long uncheckedEndPosition;

    RunCursor(SortedRun run, KeyRange range) {
        this.run = run;
        this.range = range;

        frame = IdleBuffers.PROCESS.acquireFrameBuffer(run);
    }

    @Override
    public boolean advance() throws IOException {
        boolean hasEntry = started ? readEntry() : seekToRangeStart();
        return hasEntry && (nextFramePosition <= uncheckedEndPosition || range.isBelowEnd(entry.array(), 0, keyLength));
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            IdleBuffers.PROCESS.releaseFrameBuffer(frame);
        }
    }

    private boolean seekToRangeStart() throws IOException {
        started = true;
        for (SortedRun.IndexEntry indexEntry : run.readIndex().entries()) {
            if (!range.isBelowEnd(indexEntry.key(), 0, indexEntry.key().length)) {
                break;
            }
            uncheckedEndPosition = indexEntry.position();
            if (Arrays.compareUnsigned(indexEntry.key(), range.start()) < 0) {
                nextFramePosition = indexEntry.position();
            }
        }
        while (readEntry()) {
            if (compareKey(range.start(), range.start().length) >= 0) {
                return true;
            }
        }
        return false;
    }

    private boolean readEntry() throws IOException {
        if (!payload.hasRemaining()) {
            if (nextFramePosition == run.dataBytes()) {
                return false;
            }
            payload = run.readFrame(nextFramePosition, frame);
            nextFramePosition += frame.length();
        }
        keyLength = KeyPrefix.readPrefixCompressedEntry(payload, entry);
        return true;
    }
}
