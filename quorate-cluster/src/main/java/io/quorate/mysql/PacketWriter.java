package io.quorate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Buffers consecutive packets, numbering them and splitting large ones into frames. Not thread-safe. */
public final class PacketWriter {
    private static final int INITIAL_CAPACITY = 256;
    private static final int MAX_IDLE_CAPACITY = 8 << 10;

    private ByteWriter buffer = new ByteWriter(INITIAL_CAPACITY);
    private int headerOffset;
    private int sequenceId;

    public int getSequenceId() {
        return sequenceId;
    }

    public PacketWriter setSequenceId(int nextSequenceId) {
        sequenceId = nextSequenceId;
        return this;
    }

    public int getLength() {
        return buffer.length();
    }

    /** Removes and returns the buffered packets. */
    public byte[] drainBytes() {
        byte[] bytes = buffer.toByteArray();
        if (buffer.array().length > MAX_IDLE_CAPACITY) {
            buffer = new ByteWriter(INITIAL_CAPACITY);
        }
        buffer.reset();
        headerOffset = 0;
        return bytes;
    }

    /** Like {@link #drainBytes}, but without a copy. */
    public ByteBuffer drainBuffer() {
        ByteBuffer bytes = ByteBuffer.wrap(buffer.array(), 0, buffer.length());
        buffer = new ByteWriter(INITIAL_CAPACITY);
        headerOffset = 0;
        return bytes;
    }

    /** Makes room for {@code byteCount} more bytes at once, which spares a large packet the doubling of the buffer. */
    public PacketWriter ensureCapacity(int byteCount) {
        buffer.truncate(buffer.reserve(byteCount));
        return this;
    }

    /** Starts a packet, discarding one that was started and not ended. */
    public PacketWriter beginPacket() {
        buffer.truncate(headerOffset);
        buffer.reserve(Packet.HEADER_BYTES);
        return this;
    }

    public PacketWriter endPacket() {
        int firstFrameEnd = headerOffset + Packet.HEADER_BYTES + Packet.MAX_FRAME_BYTES;
        if (buffer.length() >= firstFrameEnd) {
            byte[] overflow = Arrays.copyOfRange(buffer.array(), firstFrameEnd, buffer.length());
            buffer.truncate(firstFrameEnd);
            for (int offset = 0; offset <= overflow.length; offset += Packet.MAX_FRAME_BYTES) {
                endFrame();
                beginPacket();
                buffer.writeBytes(overflow, offset, Math.min(Packet.MAX_FRAME_BYTES, overflow.length - offset));
            }
        }
        endFrame();
        return this;
    }

    public PacketWriter writeByte(int value) {
        buffer.writeByte(value);
        return this;
    }

    public PacketWriter writeShort(int value) {
        return writeInteger(value, Short.BYTES);
    }

    public PacketWriter writeInt(int value) {
        return writeInteger(value, Integer.BYTES);
    }

    /** Appends the low {@code byteCount} bytes of {@code value}, least significant first. */
    public PacketWriter writeInteger(long value, int byteCount) {
        buffer.writeLowBytes(Long.reverseBytes(value) >>> (Long.SIZE - Byte.SIZE * byteCount), byteCount);
        return this;
    }

    public PacketWriter writeLengthEncodedInteger(long value) {
        if (value < 0 || value >= 1 << 24) {
            return writeByte(0xFE).writeInteger(value, 8);
        }
        if (value >= 1 << 16) {
            return writeByte(0xFD).writeInteger(value, 3);
        }
        return value > 250 ? writeByte(0xFC).writeInteger(value, 2) : writeByte((int) value);
    }

    public PacketWriter writeBytes(byte[] bytes) {
        buffer.writeBytes(bytes);
        return this;
    }

    public PacketWriter writeLengthEncodedBytes(byte[] bytes) {
        return writeLengthEncodedInteger(bytes.length).writeBytes(bytes);
    }

    public PacketWriter writeLengthEncodedString(String text) {
        return writeLengthEncodedBytes(text.getBytes(UTF_8));
    }

    public PacketWriter writeString(String text) {
        return writeBytes(text.getBytes(UTF_8));
    }

    public PacketWriter writeTerminatedString(String text) {
        return writeString(text).writeByte(0);
    }

    private void endFrame() {
        int frameLength = buffer.length() - headerOffset - Packet.HEADER_BYTES;
        buffer.setInt(headerOffset, Packet.encodeHeader(frameLength, sequenceId));
        sequenceId = (sequenceId + 1) & 0xFF;
        headerOffset = buffer.length();
    }
}
