package io.quorate.store.sst;

import io.quorate.base.ByteWriter;
import net.jpountz.lz4.LZ4Compressor;

/** Compresses the data blocks that shrink by a third or more. After one that does not, it skips the next ones. */
final class BlockCompressor {
    private static final LZ4Compressor LZ4 = SstFormat.LZ4.fastCompressor();
    private static final int BLOCKS_SKIPPED_AFTER_FAILURE = 127;

    private final ByteWriter compressed = new ByteWriter();
    private int blocksToSkip;

    /**
     * Replaces the bytes of {@code buffer} from {@code blockStart} on, or leaves them. Returns the compression type.
     */
    int compressBlock(ByteWriter buffer, int blockStart) {
        if (blocksToSkip > 0) {
            blocksToSkip--;
            return SstFormat.COMPRESSION_NONE;
        }
        int compressionType = replaceBlock(buffer, blockStart);
        compressed.reset();
        compressed.trimIfLarge();
        return compressionType;
    }

    private int replaceBlock(ByteWriter buffer, int blockStart) {
        int length = buffer.length() - blockStart;
        compressed.reserve(LZ4.maxCompressedLength(length));
        int compressedLength = LZ4.compress(buffer.array(), blockStart, length, compressed.array(), 0);
        if (compressedLength > length - length / 3) {
            blocksToSkip = BLOCKS_SKIPPED_AFTER_FAILURE;
            return SstFormat.COMPRESSION_NONE;
        }
        buffer.truncate(blockStart);
        buffer.writeVarInt(length);
        buffer.writeBytes(compressed.array(), 0, compressedLength);
        return SstFormat.COMPRESSION_LZ4;
    }
}
