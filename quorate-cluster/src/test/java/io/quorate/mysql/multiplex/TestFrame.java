package io.quorate.mysql.multiplex;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A whole frame, for tests that stand at one end of a connection or between both. */
public final class TestFrame {
    private final FrameHeader header;
    private final byte[] data;

    private TestFrame(FrameHeader header, byte[] data) {
        this.header = header;
        this.data = data;
    }

    public static TestFrame ofData(int streamId, byte[] data) {
        return new TestFrame(new FrameHeader(streamId, FrameHeader.Type.DATA, data.length), data);
    }

    static TestFrame ofControl(int streamId, FrameHeader.Type type, int value) {
        return new TestFrame(new FrameHeader(streamId, type, value), new byte[0]);
    }

    public static TestFrame readFrame(DataInputStream input) throws IOException {
        FrameHeader header = FrameHeader.decode(input.readLong());
        return new TestFrame(header, input.readNBytes(header.type() == FrameHeader.Type.DATA ? header.value() : 0));
    }

    public int getStreamId() {
        return header.streamId();
    }

    public byte[] getData() {
        return data;
    }

    public byte[] encode() {
        return ByteBuffer.allocate(FrameHeader.BYTES + data.length)
                .putLong(header.encode())
                .put(data)
                .array();
    }
}
