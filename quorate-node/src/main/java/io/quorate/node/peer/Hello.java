package io.quorate.node.peer;

import io.quorate.replication.FieldReader;
import io.quorate.replication.FieldWriter;
import java.nio.ByteBuffer;

/**
 * The first message in each direction of a peer connection.
 *
 * @param service names the protocol of the remaining messages
 */
record Hello(String group, String service) {
    private static final int FORMAT_VERSION = 1;

    byte[] encode() {
        return FieldWriter.encode(
                writer -> writer.writeByte(FORMAT_VERSION).writeString(group).writeString(service));
    }

    static Hello decode(ByteBuffer input) {
        return FieldReader.decode(
                "peer hello", FORMAT_VERSION, input, reader -> new Hello(reader.readString(), reader.readString()));
    }
}
