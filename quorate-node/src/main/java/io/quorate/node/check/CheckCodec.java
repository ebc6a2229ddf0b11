package io.quorate.node.check;

import io.quorate.cluster.admin.Json;
import io.quorate.replication.FieldReader;
import io.quorate.replication.FieldWriter;
import java.nio.ByteBuffer;

/** Encodes the check's peer messages and saved state as a version byte followed by JSON. */
final class CheckCodec {
    private static final int FORMAT_VERSION = 1;

    private CheckCodec() {}

    static byte[] encodeValue(Object value) {
        return FieldWriter.encode(
                writer -> writer.writeByte(FORMAT_VERSION).writeBytes(Json.MAPPER.writeValueAsBytes(value)));
    }

    static <T> T decodeValue(byte[] bytes, Class<T> type) {
        return FieldReader.decode(
                "consistency check message",
                FORMAT_VERSION,
                ByteBuffer.wrap(bytes),
                reader -> Json.MAPPER.readValue(reader.readBytes(), type));
    }
}
