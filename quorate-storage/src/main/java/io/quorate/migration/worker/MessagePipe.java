package io.quorate.migration.worker;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.migration.sort.Frames;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Exchanges messages as {@link Frames}. One thread may read while any number write. */
final class MessagePipe {
    /** Also catches text that a JVM prints to its standard output, whose first bytes are a far larger length. */
    private static final int MAX_PAYLOAD_BYTES = 64 << 20;

    private final DataInputStream input;
    private final OutputStream output;

    MessagePipe(InputStream input, OutputStream output) {
        this.input = new DataInputStream(new BufferedInputStream(input));
        this.output = output;
    }

    /** Blocks while the pipe is full. */
    void writeMessage(WorkerMessage message) throws IOException {
        ByteWriter frame = new ByteWriter();
        Frames.startFrame(frame);
        message.writeTo(frame);
        Frames.finishFrame(frame);
        synchronized (this) {
            output.write(frame.array(), 0, frame.length());
            output.flush();
        }
    }

    /** Throws {@code EOFException} once the other process has closed the pipe. */
    WorkerMessage readMessage() throws IOException {
        int payloadLength = input.readInt();
        int expectedChecksum = input.readInt();
        if (payloadLength < 0 || payloadLength > MAX_PAYLOAD_BYTES) {
            throw new IOException(
                    "a message has length=" + payloadLength + ", expected at most " + MAX_PAYLOAD_BYTES);
        }
        ByteWriter frame = new ByteWriter(Frames.HEADER_BYTES + payloadLength);
        Frames.startFrame(frame);
        int payloadOffset = frame.reserve(payloadLength);
        input.readFully(frame.array(), payloadOffset, payloadLength);
        if (Frames.finishFrame(frame).getInt(Integer.BYTES) != expectedChecksum) {
            throw new IOException("a message of length=" + payloadLength + " does not match its checksum");
        }
        return WorkerMessage.readFrom(new ByteReader(frame.array(), payloadOffset, payloadLength));
    }
}
