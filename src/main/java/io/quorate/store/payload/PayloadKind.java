package io.quorate.store.payload;

import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.store.StoreException;
import java.util.List;

/** The kinds of log entry payloads. A payload starts with the format version and the code of its kind. */
public enum PayloadKind {
    WRITE(1),
    CATALOG(2),
    MIGRATION(3),
    ACCOUNT(4),
    GROUP_VERSION(5),
    CHECK(6),
    IMPORT(7);

    private static final int FORMAT_VERSION = 1;
    private static final List<PayloadKind> KINDS = List.of(values());

    private final int code;

    PayloadKind(int code) {
        this.code = code;
    }

    /** Returns a writer that holds the header of a payload of this kind. */
    public ByteWriter startPayload() {
        return startPayload(128);
    }

    ByteWriter startPayload(int expectedBytes) {
        ByteWriter writer = new ByteWriter(expectedBytes);
        writer.writeByte(FORMAT_VERSION);
        writer.writeByte(code);
        return writer;
    }

    public static PayloadKind readHeader(ByteReader reader) {
        reader.checkFormatVersion("log entry payload", FORMAT_VERSION);
        int code = reader.readByte();
        for (PayloadKind kind : KINDS) {
            if (kind.code == code) {
                return kind;
            }
        }
        throw new StoreException("unknown log entry payload kind " + code + "; upgrade this node");
    }
}
