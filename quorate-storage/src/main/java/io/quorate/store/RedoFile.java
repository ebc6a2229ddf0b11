package io.quorate.store;

import io.quorate.base.ByteReader;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * The parts of a batch that is too large for memory (journal/large-entries.md). The file is a version byte and, for each
 * part, its length, its compressed length, the CRC-32C of the part, and the part as an LZ4 block. Not thread-safe.
 */
final class RedoFile implements AutoCloseable {
    static final String NAME_PREFIX = "redo-";

    private static final int FORMAT_VERSION = 1;
    private static final int PART_HEADER_BYTES = 3 * Integer.BYTES;
    private static final int MAX_COMPRESSION_RATIO = 256;
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private final Path path;
    private final FileChannel channel;
    private long sizeBytes;

    /** Opens a file whose first {@code sizeBytes} are valid, or creates one if that is 0. */
    RedoFile(Path path, long sizeBytes) throws IOException {
        this.path = path;
        this.sizeBytes = sizeBytes;
        channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    Path getPath() {
        return path;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Durably appends a serialized batch. The call may be repeated after a failure. */
    void appendPart(byte[] part) throws IOException {
        byte[] compressed = LZ4.fastCompressor().compress(part);
        ByteBuffer buffer = ByteBuffer.allocate(1 + PART_HEADER_BYTES + compressed.length);
        if (sizeBytes == 0) {
            buffer.put((byte) FORMAT_VERSION);
        }
        buffer.putInt(part.length)
                .putInt(compressed.length)
                .putInt(computeChecksum(part))
                .put(compressed)
                .flip();
        while (buffer.hasRemaining()) {
            channel.write(buffer, sizeBytes + buffer.position());
        }
        // Also bounds the dirty data that an fsync of the log can queue behind.
        channel.force(false);
        sizeBytes += buffer.limit();
    }

    /** Passes the parts to {@code consumer} in order. */
    void readParts(Consumer<byte[]> consumer) throws IOException {
        new ByteReader(readBytes(0, 1)).checkFormatVersion("redo file", FORMAT_VERSION);
        for (long offset = 1; offset < sizeBytes; ) {
            ByteBuffer header = ByteBuffer.wrap(readBytes(offset, PART_HEADER_BYTES));
            int length = header.getInt();
            byte[] compressed = readBytes(offset + PART_HEADER_BYTES, header.getInt());
            if (length < 0 || length > (long) compressed.length * MAX_COMPRESSION_RATIO) {
                throw createDamageError(offset);
            }
            byte[] part = new byte[length];
            try {
                LZ4.safeDecompressor().decompress(compressed, part);
            } catch (LZ4Exception _) {
                throw createDamageError(offset);
            }
            if (header.getInt() != computeChecksum(part)) {
                throw createDamageError(offset);
            }
            consumer.accept(part);
            offset += PART_HEADER_BYTES + compressed.length;
        }
    }

    private byte[] readBytes(long offset, int length) throws IOException {
        if (length < 0 || offset + length > sizeBytes) {
            throw createDamageError(offset);
        }
        ByteBuffer buffer = ByteBuffer.allocate(length);
        try {
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, offset + buffer.position()) < 0) {
                    throw createDamageError(offset);
                }
            }
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException e) {
            throw new StoreException(
                    "cannot read " + path, StoreException.createCorruption("While reading: " + e.getMessage()));
        }
        return buffer.array();
    }

    private static int computeChecksum(byte[] part) {
        CRC32C checksum = new CRC32C();
        checksum.update(part);
        return (int) checksum.getValue();
    }

    private StoreException createDamageError(long offset) {
        return new StoreException(
                "cannot read " + path, StoreException.createCorruption("invalid or missing bytes at offset " + offset));
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
