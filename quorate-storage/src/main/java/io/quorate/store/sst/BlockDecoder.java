package io.quorate.store.sst;

import static io.quorate.store.sst.SstFormat.readFixedInt;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.RowMemory;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.nio.file.Path;

/** Verifies and decompresses the stored blocks of one file. {@code checksumSalt} is 0 before format version 6. */
record BlockDecoder(Path path, int checksumSalt) {
    /**
     * Returns the contents of the block that, with its trailer, starts at index {@code start} of {@code array}. They are
     * in that array or in {@code buffer}.
     */
    ByteReader decodeBlock(BlockHandle handle, byte[] array, int start, ByteWriter buffer) throws TableFileException {
        verifyChecksum(
                array, start, handle.length(), handle.offset(), readFixedInt(array, start + handle.length() + 1));
        ByteReader block = new ByteReader(array, start, handle.length());
        int compressionType = Byte.toUnsignedInt(array[start + handle.length()]);
        return switch (compressionType) {
            case SstFormat.COMPRESSION_NONE -> block;
            case SstFormat.COMPRESSION_LZ4 -> decompressBlock(block, buffer);
            default -> throw createError("unsupported compression type " + compressionType);
        };
    }

    /** The checksum covers {@code length} bytes and the byte after them, which are at {@code fileOffset}. */
    void verifyChecksum(byte[] array, int start, int length, long fileOffset, int expected) throws TableFileException {
        int salt = checksumSalt == 0 ? 0 : checksumSalt ^ ((int) fileOffset + (int) (fileOffset >>> Integer.SIZE));
        if (SstFormat.computeChecksum(array, start, length, Byte.toUnsignedInt(array[start + length])) + salt
                != expected) {
            throw createError("checksum mismatch at offset " + fileOffset);
        }
    }

    TableFileException createError(String problem) {
        return new TableFileException(path, problem);
    }

    private static ByteReader decompressBlock(ByteReader block, ByteWriter buffer) {
        int expectedLength = block.readVarInt();
        RowMemory.reserveRow(expectedLength);
        buffer.reset();
        buffer.reserve(expectedLength);
        int length = SstFormat.LZ4
                .safeDecompressor()
                .decompress(block.array(), block.position(), block.remaining(), buffer.array(), 0);
        return new ByteReader(buffer.array(), 0, length);
    }
}
