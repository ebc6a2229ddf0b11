package io.quorate.migration.sort;

import io.quorate.base.ByteWriter;
import io.quorate.migration.pacing.PacedFile;
import io.quorate.store.entry.EntrySink;
import io.quorate.store.entry.KeyPrefix;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Writes one or more entries, given in key order, as a {@link SortedRun}. */
public final class RunWriter implements EntrySink, Closeable {
    static final int FRAME_BYTES = 16 << 10;
    private static final int MAX_INDEX_ENTRIES = 2048;

    private final PacedFile file;
    private final ByteWriter frame = new ByteWriter(2 * FRAME_BYTES);
    private final ByteWriter lastKey = new ByteWriter();
    private final List<SortedRun.IndexEntry> indexEntries = new ArrayList<>();
    private long frameCount;
    private int frameLimit;
    private int maxFrameBytes;
    private long framesPerIndexEntry = 1;

    /** Takes ownership of {@code file}. */
    public RunWriter(PacedFile file) {
        this.file = file;
        // Otherwise runs of equal size would have their index entries at the same quantiles, and none between them.
        frameLimit = new SplittableRandom(
                        String.valueOf(file.getPath().getFileName()).hashCode())
                .nextInt(FRAME_BYTES);
    }

    @Override
    public void addEntry(byte[] array, int offset, int keyLength, int valueLength) throws IOException {
        if (frame.length() == 0) {
            startDataFrame(Arrays.copyOfRange(array, offset, offset + keyLength));
        }
        int sharedLength = KeyPrefix.countCommonBytes(lastKey, array, offset, keyLength);
        int suffixLength = keyLength - sharedLength;
        KeyPrefix.writeEntryLengths(sharedLength, suffixLength, valueLength, frame);
        frame.writeShortBytes(array, offset + sharedLength, suffixLength + valueLength);
        lastKey.reset();
        lastKey.writeShortBytes(array, offset, keyLength);
        if (frame.length() >= frameLimit) {
            frameLimit = FRAME_BYTES;
            writeFrame();
        }
    }

    /** Writes the index and makes the contents of the file durable. */
    public SortedRun finish() throws IOException {
        if (frame.length() > 0) {
            writeFrame();
        }
        SortedRun run = new SortedRun(file.getPath(), file.getSize(), maxFrameBytes);
        Frames.startFrame(frame);
        new SortedRun.Index(lastKey.toByteArray(), indexEntries).writeTo(frame);
        writeFrame();
        file.sync();
        return run;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void startDataFrame(byte[] firstKey) {
        Frames.startFrame(frame);
        lastKey.reset();
        if (frameCount++ % framesPerIndexEntry != 0) {
            return;
        }
        if (indexEntries.size() == MAX_INDEX_ENTRIES) {
            halveIndex();
        }
        indexEntries.add(new SortedRun.IndexEntry(firstKey, file.getSize()));
    }

    /** Keeps every second index entry, which bounds the index of a long run. */
    private void halveIndex() {
        for (int i = 0; i < MAX_INDEX_ENTRIES / 2; i++) {
            indexEntries.set(i, indexEntries.get(2 * i));
        }
        indexEntries.subList(MAX_INDEX_ENTRIES / 2, MAX_INDEX_ENTRIES).clear();
        framesPerIndexEntry *= 2;
    }

    private void writeFrame() throws IOException {
        maxFrameBytes = Math.max(maxFrameBytes, frame.length());
        file.write(Frames.finishFrame(frame));
        frame.reset();
    }
}
