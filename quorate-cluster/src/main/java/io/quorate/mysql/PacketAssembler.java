package io.quorate.mysql;

import io.netty.buffer.ByteBuf;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reassembles the packets of one connection from arbitrarily fragmented input. Not thread-safe. */
public final class PacketAssembler {
    /** Decides, before any memory is allocated for a frame, whether its packet may grow. */
    @FunctionalInterface
    public interface SizePolicy {
        /** Throws {@code SqlException} to refuse a payload of at least {@code payloadBytes}. */
        void checkSize(int payloadBytes);

        /** Returns false to leave the body of the frame unread. A later {@link #readPacket} then asks again. */
        default boolean isReadyFor(int payloadBytes, boolean isLastFrame) {
            return true;
        }
    }

    private static final byte[] EMPTY = new byte[0];

    private final SizePolicy sizePolicy;
    private int header;
    private int headerByteCount;
    private int missingFrameBytes;
    private boolean frameBegun;
    private byte[] payload = EMPTY;
    private @Nullable SqlException refusal;

    public PacketAssembler(SizePolicy sizePolicy) {
        this.sizePolicy = sizePolicy;
    }

    /** Throws error 1153 if {@code payloadBytes} exceeds {@code maxBytes}. */
    public static void checkLimit(int payloadBytes, int maxBytes) {
        if (payloadBytes > maxBytes) {
            throw new SqlException(
                    ErrorCode.PACKET_TOO_LARGE,
                    "Got a packet bigger than 'max_allowed_packet' bytes: limit=" + maxBytes);
        }
    }

    /**
     * Consumes {@code input} up to the end of the next packet, or returns null if it ends earlier. A refused packet
     * is skipped and its refusal is thrown at its end, because clients read no response while they are sending.
     */
    public @Nullable Packet readPacket(ByteBuf input) {
        while (readHeader(input) && readFrame(input)) {
            headerByteCount = 0;
            frameBegun = false;
            if (getFrameLength() < Packet.MAX_FRAME_BYTES) {
                if (refusal != null) {
                    throw refusal;
                }
                Packet packet = new Packet(payload, getNextSequenceId());
                payload = EMPTY;
                return packet;
            }
        }
        return null;
    }

    /** Returns the sequence id that follows the last frame. */
    public int getNextSequenceId() {
        return ((header >>> 24) + 1) & 0xFF;
    }

    private int getFrameLength() {
        return header & Packet.MAX_FRAME_BYTES;
    }

    private boolean readHeader(ByteBuf input) {
        while (headerByteCount < Packet.HEADER_BYTES && input.isReadable()) {
            header = header >>> 8 | input.readByte() << 24;
            headerByteCount++;
        }
        if (headerByteCount == Packet.HEADER_BYTES
                && !frameBegun
                && (refusal != null
                        || sizePolicy.isReadyFor(
                                payload.length + getFrameLength(), getFrameLength() < Packet.MAX_FRAME_BYTES))) {
            frameBegun = true;
            beginFrame();
        }
        return frameBegun;
    }

    private void beginFrame() {
        missingFrameBytes = getFrameLength();
        if (refusal == null) {
            try {
                sizePolicy.checkSize(payload.length + missingFrameBytes);
            } catch (SqlException e) {
                refusal = e;
            }
        }
        payload = refusal == null ? Arrays.copyOf(payload, payload.length + missingFrameBytes) : EMPTY;
    }

    private boolean readFrame(ByteBuf input) {
        int count = Math.min(missingFrameBytes, input.readableBytes());
        if (refusal == null) {
            input.readBytes(payload, payload.length - missingFrameBytes, count);
        } else {
            input.skipBytes(count);
        }
        missingFrameBytes -= count;
        return missingFrameBytes == 0;
    }
}
