package io.quorate.mysql;

import java.nio.ByteBuffer;

/**
 * One logical packet, reassembled if it spanned several frames.
 *
 * @param nextSequenceId the sequence id with which the response starts
 */
public record Packet(byte[] payload, int nextSequenceId) {

    static final int HEADER_BYTES = 4;

    /** A frame of exactly this length is continued by the next one. */
    static final int MAX_FRAME_BYTES = 0xFF_FFFF;

    /** Encodes one packet whose payload is {@code prefix} followed by {@code body}. */
    public static byte[] encodeFrames(byte[] prefix, byte[] body) {
        int payloadBytes = prefix.length + body.length;
        int frameCount = payloadBytes / MAX_FRAME_BYTES + 1;
        ByteBuffer frames = ByteBuffer.allocate(frameCount * HEADER_BYTES + payloadBytes);
        int prefixOffset = 0;
        int bodyOffset = 0;
        for (int sequenceId = 0; sequenceId < frameCount; sequenceId++) {
            int prefixBytes = Math.min(MAX_FRAME_BYTES, prefix.length - prefixOffset);
            int bodyBytes = Math.min(MAX_FRAME_BYTES - prefixBytes, body.length - bodyOffset);
            frames.putInt(encodeHeader(prefixBytes + bodyBytes, sequenceId))
                    .put(prefix, prefixOffset, prefixBytes)
                    .put(body, bodyOffset, bodyBytes);
            prefixOffset += prefixBytes;
            bodyOffset += bodyBytes;
        }
        return frames.array();
    }

    /** Returns a frame's header as a big-endian integer. */
    static int encodeHeader(int frameLength, int sequenceId) {
        return Integer.reverseBytes(frameLength | sequenceId << 24);
    }

    /** Returns the sequence id of the first of the encoded {@code packets}. */
    public static int readSequenceId(byte[] packets) {
        return Byte.toUnsignedInt(packets[HEADER_BYTES - 1]);
    }

    /** Returns the first payload byte, which is the command or response type, or -1 if the payload is empty. */
    public int getType() {
        return payload.length == 0 ? -1 : payload[0] & 0xFF;
    }

    /** Returns a reader positioned after the type byte. */
    public PayloadReader readBody() {
        PayloadReader reader = new PayloadReader(payload);
        reader.skipBytes(1);
        return reader;
    }
}
