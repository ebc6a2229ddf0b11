package io.quorate.store.sst;

import io.quorate.base.ByteWriter;
import io.quorate.store.entry.KeyPrefix;

/**
 * Appends blocks to a buffer. A block is a sequence of entries, each without the key prefix that it shares with the
 * previous one, then the offsets of the restart points, at which keys are stored whole, and their count.
 */
final class BlockBuilder {
    private static final int RESTART_INTERVAL = 16;

    private final ByteWriter output;
    private final ByteWriter restartOffsets = new ByteWriter();
    private int blockStart;
    private int entryCount;

    BlockBuilder(ByteWriter output) {
        this.output = output;
    }

    /** Appends an entry's lengths and returns how many key bytes to omit. The caller appends the rest and the value. */
    int startEntry(int commonPrefixLength, int keyLength, int valueLength) {
        int sharedLength = commonPrefixLength;
        if (entryCount % RESTART_INTERVAL == 0) {
            addRestartPoint();
            sharedLength = 0;
        }
        writeLengths(sharedLength, keyLength, valueLength);
        return sharedLength;
    }

    /** Appends an entry as a restart point. */
    void addWholeEntry(byte[] key, byte[] value) {
        addRestartPoint();
        writeLengths(0, key.length, value.length);
        output.writeBytes(key);
        output.writeBytes(value);
    }

    int getLength() {
        return entryCount == 0 ? 0 : output.length() - blockStart;
    }

    /** Ends the block, which must have an entry, and returns its offset in the buffer. */
    int finishBlock() {
        output.writeBytes(restartOffsets.array(), 0, restartOffsets.length());
        SstFormat.writeFixedInt(restartOffsets.length() / Integer.BYTES, output);
        restartOffsets.reset();
        entryCount = 0;
        return blockStart;
    }

    private void addRestartPoint() {
        if (entryCount == 0) {
            blockStart = output.length();
        }
        SstFormat.writeFixedInt(output.length() - blockStart, restartOffsets);
    }

    private void writeLengths(int sharedLength, int keyLength, int valueLength) {
        KeyPrefix.writeEntryLengths(sharedLength, keyLength - sharedLength, valueLength, output);
        entryCount++;
    }
}
