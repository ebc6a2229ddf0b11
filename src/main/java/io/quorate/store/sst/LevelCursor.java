package io.quorate.store.sst;

import static io.quorate.store.sst.SstFormat.KEY_TRAILER_BYTES;

import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/** Reads every version and tombstone up to a sequence number in a key range of consecutive table files, newest version first. */
final class LevelCursor extends EntryCursor {
    private static final VarHandle TRAILER =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final List<SstFile> files;
    private final KeyRange range;
    private final long maxSequence;
    /** The key with its trailer, of which the next key can share a part. */
    private final ByteWriter storedKey = new ByteWriter();

    private int fileIndex = -1;
    private List<BlockHandle> blocks = List.of();
    private int nextBlockIndex;
    private ByteReader block = new ByteReader(new byte[0]);
    private boolean isBoundaryBlock;

    /** Takes ownership of {@code files}. */
    LevelCursor(List<SstFile> files, KeyRange range, long maxSequence) {
        this.maxSequence = maxSequence;
        this.files = files;
        this.range = range;
    }

    @Override
    public boolean advance() throws IOException {
        do {
            if (!block.hasRemaining() && !readNextBlock()) {
                return false;
            }
        } while (readEntry() > maxSequence || (isBoundaryBlock && !isInRange()));
        return true;
    }

    @Override
    public void close() throws IOException {
        for (SstFile file : files) {
            file.close();
        }
    }

    private boolean isInRange() {
        return compareKey(range.start(), range.start().length) >= 0 && range.isBelowEnd(entry.array(), 0, keyLength);
    }

    /** Returns the sequence number of the entry. */
    private long readEntry() throws IOException {
        storedKey.truncate(block.readVarInt());
        int suffixLength = block.readVarInt();
        int valueLength = block.readVarInt();
        int suffixOffset = block.skip(suffixLength + valueLength);
        storedKey.writeBytes(block.array(), suffixOffset, suffixLength);
        keyLength = storedKey.length() - KEY_TRAILER_BYTES;
        entry.reset();
        entry.writeBytes(storedKey.array(), 0, keyLength);
        if (valueLength > 0) {
            entry.writeBytes(block.array(), suffixOffset + suffixLength, valueLength);
        }
        long trailer = (long) TRAILER.get(storedKey.array(), keyLength);
        int entryType = (byte) trailer;
        tombstone = entryType == SstFormat.ENTRY_DELETION;
        if (!tombstone && entryType != SstFormat.ENTRY_VALUE) {
            throw files.get(fileIndex).createError("unsupported entry type " + entryType);
        }
        return trailer >>> Byte.SIZE;
    }

    private boolean readNextBlock() throws IOException {
        while (nextBlockIndex == blocks.size()) {
            if (fileIndex == files.size() - 1) {
                return false;
            }
            blocks = SstIndex.findDataBlocks(files.get(++fileIndex), range);
            nextBlockIndex = 0;
        }
        isBoundaryBlock = nextBlockIndex == 0 || nextBlockIndex == blocks.size() - 1;
        block = files.get(fileIndex).readEntries(blocks.get(nextBlockIndex++));
        return true;
    }
}
