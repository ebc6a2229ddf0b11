package io.quorate.mysql;

/**
 * One logical packet, reassembled if it spanned several frames.
 *
 * @param nextSequenceId the sequence id with which the response starts
 */
public record Packet(byte[] payload, int nextSequenceId) {

    static final int HEADER_BYTES = 4;

    /** A frame of exactly this length is continued by the next one. */
    static final int MAX_FRAME_BYTES = 0xFF_FFFF;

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
