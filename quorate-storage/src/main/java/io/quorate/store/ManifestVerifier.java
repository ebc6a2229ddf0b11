package io.quorate.store;

import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.rocksdb.RocksDBException;

/**
 * Checks every record of a checkpoint's MANIFEST. RocksDB takes a zeroed header or an incomplete record for the result
 * of a crash, and silently opens an earlier state. A checkpoint's MANIFEST ends with a complete record.
 */
final class ManifestVerifier {
    /** No record fragment crosses a block boundary. A remainder that is shorter than a header is padding. */
    private static final int BLOCK_BYTES = 32 << 10;

    private static final int LENGTH_OFFSET = 4;

    /** The header starts with a checksum of the bytes from this offset through the payload. */
    private static final int TYPE_OFFSET = 6;

    private static final int HEADER_BYTES = 7;
    private static final int CHECKSUM_MASK_ROTATION = 15;
    private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;

    private ManifestVerifier() {}

    static void verifyManifest(Path directory) {
        try {
            Path file = directory.resolve(
                    Files.readString(directory.resolve("CURRENT")).strip());
            try (InputStream input = Files.newInputStream(file)) {
                for (byte[] block = input.readNBytes(BLOCK_BYTES);
                        block.length > 0;
                        block = input.readNBytes(BLOCK_BYTES)) {
                    if (!isBlockIntact(ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN))) {
                        throw StoreException.createCorruption("a record of " + file.getFileName() + " is corrupt");
                    }
                }
            }
        } catch (IOException | RocksDBException e) {
            throw new StoreException("cannot use the checkpoint in " + directory, e);
        }
    }

    private static boolean isBlockIntact(ByteBuffer block) {
        int offset = 0;
        while (block.limit() - offset >= HEADER_BYTES) {
            int endOffset = offset + HEADER_BYTES + Short.toUnsignedInt(block.getShort(offset + LENGTH_OFFSET));
            if (endOffset > block.limit()
                    || block.getInt(offset) != computeChecksum(block, offset + TYPE_OFFSET, endOffset)) {
                return false;
            }
            offset = endOffset;
        }
        return offset == block.limit() || block.limit() == BLOCK_BYTES;
    }

    private static int computeChecksum(ByteBuffer block, int startOffset, int endOffset) {
        CRC32C checksum = new CRC32C();
        checksum.update(block.slice(startOffset, endOffset - startOffset));
        return Integer.rotateRight((int) checksum.getValue(), CHECKSUM_MASK_ROTATION) + CHECKSUM_MASK_DELTA;
    }
}
