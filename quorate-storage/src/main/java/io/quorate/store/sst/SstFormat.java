package io.quorate.store.sst;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import net.jpountz.lz4.LZ4Factory;

/**
 * The constants of the block-based table format. A file holds data blocks, an index block, a properties block, a block
 * that locates those two, and a footer. Each block is followed by its compression type and checksum. Fixed-width
 * integers are little-endian.
 */
final class SstFormat {
    static final long MAGIC_NUMBER = 0x88E241B785F4CFF7L;
    static final int FOOTER_BYTES = 53;
    /** The offset in the footer of the format version, which the magic number follows. */
    static final int FOOTER_VERSION_OFFSET = 41;

    static final int BLOCK_TRAILER_BYTES = 5;
    /** A stored key ends with its entry type in one byte and its sequence number in seven. */
    static final int KEY_TRAILER_BYTES = 8;

    static final int CHECKSUM_XXH3 = 4;
    static final int COMPRESSION_NONE = 0;
    static final int COMPRESSION_LZ4 = 4;
    static final int INDEX_SINGLE_BLOCK = 0;
    static final int INDEX_PARTITIONED = 2;
    static final int ENTRY_DELETION = 0;
    static final int ENTRY_VALUE = 1;

    static final String PROPERTIES_BLOCK = "rocksdb.properties";
    static final String INDEX_TYPE_PROPERTY = "rocksdb.block.based.table.index.type";
    static final String INDEX_HAS_USER_KEYS_PROPERTY = "rocksdb.index.key.is.user.key";

    static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private static final VarHandle FIXED_INT =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int COMPRESSION_TYPE_MULTIPLIER = 0x6B9083D9;

    /** The position and length of a block, without its trailer. */
    record BlockHandle(long offset, int length) {
        static BlockHandle readFrom(ByteReader reader) {
            return new BlockHandle(reader.readVarLong(), reader.readVarInt());
        }

        byte[] encode() {
            ByteWriter writer = new ByteWriter(16);
            writer.writeVarLong(offset);
            writer.writeVarInt(length);
            return writer.toByteArray();
        }
    }

    private SstFormat() {}

    static int computeChecksum(byte[] array, int offset, int length, int compressionType) {
        return (int) Xxh3.hashBytes(array, offset, length) ^ (compressionType * COMPRESSION_TYPE_MULTIPLIER);
    }

    static int readFixedInt(byte[] array, int offset) {
        return (int) FIXED_INT.get(array, offset);
    }

    static void writeFixedInt(int value, ByteWriter writer) {
        writer.writeInt(Integer.reverseBytes(value));
    }
}
