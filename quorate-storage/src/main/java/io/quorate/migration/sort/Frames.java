package io.quorate.migration.sort;

import io.quorate.platform.FileAccess;
import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;

/** Reads and writes checksummed frames: payload length, CRC32C of length and payload, payload. */
public final class Frames {
    public static final int HEADER_BYTES = 2 * Integer.BYTES;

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
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        FileAccess.CACHED.readFully(channel, position, header);
        long maxBytes = Math.min(channel.size() - position, Integer.MAX_VALUE - Long.BYTES);
        return readFrame(
                channel, FileAccess.CACHED, position, (int) Math.clamp((long) HEADER_BYTES + header.getInt(0), 0, Math.max(0, maxBytes)), frame);
    }

    /** Like {@link #readFrame(FileChannel, long, ByteWriter)} in one read, for a frame of at most {@code maxBytes}. */
    static ByteReader readFrame(FileChannel channel, FileAccess access, long position, int maxBytes, ByteWriter frame)
            throws IOException {
        frame.reset();
        frame.reserve(maxBytes + Long.BYTES);
        ByteBuffer target = ByteBuffer.wrap(frame.array(), 0, maxBytes);
        access.readFully(channel, position, target);
        if (target.position() < HEADER_BYTES) {
            throw new DamagedFrameException("truncated frame", position);
        }
        int payloadLength = target.getInt(0);
        if (payloadLength < 0 || payloadLength > target.position() - HEADER_BYTES) {
            throw new DamagedFrameException("truncated frame or invalid length " + payloadLength, position);
        }
        if (computeChecksum(frame.array(), payloadLength) != target.getInt(Integer.BYTES)) {
            throw new DamagedFrameException("checksum mismatch", position);
        }
        frame.truncate(HEADER_BYTES + payloadLength);
        return new ByteReader(frame.array(), HEADER_BYTES, payloadLength);
    }

    private static int computeChecksum(byte[] frame, int payloadLength) {
        CRC32C checksum = new CRC32C();
        checksum.update(frame, 0, Integer.BYTES);
        checksum.update(frame, HEADER_BYTES, payloadLength);
        return (int) checksum.getValue();
    }
}
