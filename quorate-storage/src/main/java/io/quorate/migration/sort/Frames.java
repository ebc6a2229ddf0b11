package io.quorate.migration.sort;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;

/** Reads and writes checksummed frames: payload length, CRC32C of length and payload, payload. */
public final class Frames {
    public static final int HEADER_BYTES = 2 * Integer.BYTES;
    /** The JDK keeps a native buffer of the size of its largest read for each thread. */
    private static final int MAX_READ_BYTES = 256 << 10;

    /** A frame is truncated or does not match its checksum. */
    public static final class DamagedFrameException extends IOException {
        private static final long serialVersionUID = 1;

        DamagedFrameException(String problem, long position) {
            super("migration file has a %s at offset %d".formatted(problem, position));
        }
    }

    private Frames() {}

    /** Empties {@code frame} and reserves its header. The caller appends the payload. */
    public static void startFrame(ByteWriter frame) {
        frame.reset();
        frame.reserve(HEADER_BYTES);
    }

    /** Fills in the header of {@code frame} and returns a view of the whole frame. */
    public static ByteBuffer finishFrame(ByteWriter frame) {
        int payloadLength = frame.length() - HEADER_BYTES;
        frame.setInt(0, payloadLength);
        frame.setInt(Integer.BYTES, computeChecksum(frame.array(), payloadLength));
        return ByteBuffer.wrap(frame.array(), 0, frame.length());
    }

    /**
     * Reads the frame at {@code position} into {@code frame}, with eight spare bytes after it, and returns its payload.
     */
    public static ByteReader readFrame(FileChannel channel, long position, ByteWriter frame) throws IOException {
        startFrame(frame);
        readFully(channel, position, ByteBuffer.wrap(frame.array(), 0, HEADER_BYTES));
        ByteReader header = new ByteReader(frame.array());
        int payloadLength = header.readInt();
        int expectedChecksum = header.readInt();
        if (payloadLength < 0 || (payloadLength > frame.array().length && payloadLength > channel.size() - position)) {
            throw new DamagedFrameException("frame of invalid length " + payloadLength, position);
        }
        frame.reserve(payloadLength + Long.BYTES);
        frame.truncate(HEADER_BYTES + payloadLength);
        readFully(channel, position, ByteBuffer.wrap(frame.array(), HEADER_BYTES, payloadLength));
        if (computeChecksum(frame.array(), payloadLength) != expectedChecksum) {
            throw new DamagedFrameException("checksum mismatch", position);
        }
        return new ByteReader(frame.array(), HEADER_BYTES, payloadLength);
    }

    private static void readFully(FileChannel channel, long framePosition, ByteBuffer buffer) throws IOException {
        int end = buffer.limit();
        while (buffer.position() < end) {
            buffer.limit(Math.min(end, buffer.position() + MAX_READ_BYTES));
            if (channel.read(buffer, framePosition + buffer.position()) < 0) {
                throw new DamagedFrameException("truncated frame", framePosition);
            }
        }
    }

    private static int computeChecksum(byte[] frame, int payloadLength) {
        CRC32C checksum = new CRC32C();
        checksum.update(frame, 0, Integer.BYTES);
        checksum.update(frame, HEADER_BYTES, payloadLength);
        return (int) checksum.getValue();
    }
}
