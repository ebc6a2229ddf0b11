package io.quorate.store.sst;

import static io.quorate.store.sst.SstFormat.KEY_TRAILER_BYTES;
import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the newest version or tombstone of each key, up to a sequence number, in a key range of consecutive table files. */
final class LevelCursor extends EntryCursor {
    private static final VarHandle TRAILER =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final List<SstFile> files;
    private final KeyRange range;
    private final long maxSequence;

    private final LargeBlock.Cache largeBlockCache;
    private @Nullable LargeBlock largeBlock;
    private int fileIndex = -1;
    private List<BlockHandle> blocks = List.of();
    private int nextBlockIndex;
    private ByteReader block = new ByteReader(new byte[0]);
    private boolean isBoundaryBlock;
    /** The sequence number and type of the last decoded entry. */
    private long trailer;
    /** Whether a version of the last decoded key was at or below {@code maxSequence}. */
    private boolean hasVisibleVersion;

    /** Takes ownership of {@code files}. */
    LevelCursor(List<SstFile> files, KeyRange range, long maxSequence, LargeBlock.Cache largeBlockCache) {
        this.largeBlockCache = largeBlockCache;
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
        } while (!readEntry() || (isBoundaryBlock && !range.containsKey(entry.array(), keyLength)));
        if (largeBlock != null) {
            isValueOmitted = largeBlock.omitsValue(block.position());
        }
        return true;
    }

    @Override
    protected void loadValue() throws IOException {
        requireNonNull(largeBlock).appendValue(block.position(), entry);
    }

    @Override
    public void close() throws IOException {
        for (SstFile file : files) {
            file.close();
        }
    }

    /** Decodes the next entry of the block, and returns whether it is the newest visible version of its key. */
    private boolean readEntry() throws IOException {
        ByteReader source = block;
        int sharedLength = source.readVarInt();
        int suffixLength = source.readVarInt();
        int valueLength = source.readVarInt();
        int suffixOffset = source.skip(suffixLength + valueLength);
        byte[] array = source.array();
        int nextKeyLength = sharedLength + suffixLength - KEY_TRAILER_BYTES;
        if (sharedLength < Math.min(keyLength, nextKeyLength) && array[suffixOffset] != entry.array()[sharedLength]) {
            entry.truncate(sharedLength);
            entry.writeShortBytes(array, suffixOffset, suffixLength - KEY_TRAILER_BYTES);
            trailer = (long) TRAILER.get(array, suffixOffset + suffixLength - KEY_TRAILER_BYTES);
            hasVisibleVersion = false;
        } else {
            readPossiblyRepeatedKey(sharedLength, array, suffixOffset, nextKeyLength);
        }
        keyLength = nextKeyLength;
        if (hasVisibleVersion || trailer >>> Byte.SIZE > maxSequence) {
            return false;
        }
        hasVisibleVersion = true;
        if (valueLength > 0) {
            entry.writeBytes(array, suffixOffset + suffixLength, valueLength);
        }
        int entryType = (byte) trailer;
        tombstone = entryType == SstFormat.ENTRY_DELETION;
        if (!tombstone && entryType != SstFormat.ENTRY_VALUE) {
            throw files.get(fileIndex).createError("unsupported entry type " + entryType);
        }
        return true;
    }

    /** Handles restart points, and shared prefixes that extend into a trailer. */
    private void readPossiblyRepeatedKey(int sharedLength, byte[] array, int suffixOffset, int nextKeyLength) {
        hasVisibleVersion &= nextKeyLength == keyLength
                && (sharedLength >= keyLength
                        || Arrays.equals(
                                entry.array(),
                                sharedLength,
                                keyLength,
                                array,
                                suffixOffset,
                                suffixOffset + keyLength - sharedLength));
        entry.truncate(keyLength);
        entry.writeLong(Long.reverseBytes(trailer));
        entry.truncate(sharedLength);
        entry.writeBytes(array, suffixOffset, nextKeyLength + KEY_TRAILER_BYTES - sharedLength);
        trailer = (long) TRAILER.get(entry.array(), nextKeyLength);
        entry.truncate(nextKeyLength);
    }

    private boolean readNextBlock() throws IOException {
        if (largeBlock != null) {
            largeBlock = null;
            isValueOmitted = false;
            entry.truncate(keyLength);
            entry.trimIfLarge();
        }
        while (nextBlockIndex == blocks.size()) {
            if (fileIndex == files.size() - 1) {
                return false;
            }
            if (fileIndex >= 0) {
                files.get(fileIndex).detachBuffers();
            }
            blocks = SstIndex.findDataBlocks(files.get(++fileIndex), range);
            nextBlockIndex = 0;
        }
        isBoundaryBlock = nextBlockIndex == 0 || nextBlockIndex == blocks.size() - 1;
        SstFile file = files.get(fileIndex);
        BlockHandle handle = blocks.get(nextBlockIndex++);
        block = file.readEntries(handle, blocks.getLast());
        if (block.remaining() >= LargeBlock.MIN_BYTES) {
            largeBlock = new LargeBlock(file, handle, block, largeBlockCache);
            block = largeBlock.readEntries();
        }
        return true;
    }
}
