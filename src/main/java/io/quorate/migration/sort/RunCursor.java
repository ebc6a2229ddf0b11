package io.quorate.migration.sort;

import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the entries of a {@link SortedRun} in one key range. The first {@link #advance()} opens the file. */
final class RunCursor extends EntryCursor {
    private final SortedRun run;
    private final KeyRange range;
    private final ByteWriter frame = new ByteWriter();
    private ByteReader payload = new ByteReader(new byte[0]);
    private @Nullable FileChannel channel;
    private long nextFramePosition;
    /** Every key in a frame that ends at or before this position is below the end of the range. */
    private long uncheckedEndPosition;

    RunCursor(SortedRun run, KeyRange range) {
        this.run = run;
        this.range = range;
    }

    @Override
    public boolean advance() throws IOException {
        boolean hasEntry = channel == null ? seekToRangeStart() : readEntry(channel);
        return hasEntry
                && (nextFramePosition <= uncheckedEndPosition || compareKey(range.end(), range.end().length) < 0);
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }

    private boolean seekToRangeStart() throws IOException {
        channel = FileChannel.open(run.path());
        for (SortedRun.IndexEntry indexEntry : run.readIndex(channel).entries()) {
            if (Arrays.compareUnsigned(indexEntry.key(), range.start()) < 0) {
                nextFramePosition = indexEntry.position();
            }
            if (Arrays.compareUnsigned(indexEntry.key(), range.end()) < 0) {
                uncheckedEndPosition = indexEntry.position();
            }
        }
        while (readEntry(channel)) {
            if (compareKey(range.start(), range.start().length) >= 0) {
                return true;
            }
        }
        return false;
    }

    private boolean readEntry(FileChannel source) throws IOException {
        if (!payload.hasRemaining()) {
            if (nextFramePosition == run.dataBytes()) {
                return false;
            }
            payload = Frames.readFrame(source, nextFramePosition, frame);
            nextFramePosition += frame.length();
        }
        keyLength = KeyPrefix.readPrefixCompressedEntry(payload, entry);
        return true;
    }
}
