package io.quorate.store.payload;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.util.List;

/** The kinds of log entry payloads. A payload starts with a {@link PayloadHeader}. */
public enum PayloadKind {
    WRITE(1),
    CATALOG(2),
    MIGRATION(3),
    ACCOUNT(4),
    GROUP_VERSION(5),
    CHECK(6),
    IMPORT(7),
    RETENTION_HOLD(8),
    GROUP_NAME(9),
    ANCESTOR(10),
    EVENTS(11),
    ARCHIVE(12);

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
        PayloadHeader.writeWithoutTime(this, writer);
        return writer;
    }

    public static PayloadKind readHeader(ByteReader reader) {
        return PayloadHeader.read(reader).kind();
    }

    int getCode() {
        return code;
    }

    static PayloadKind fromCode(int code) {
        for (PayloadKind kind : KINDS) {
            if (kind.code == code) {
                return kind;
            }
        }
        throw new StoreException("unknown log entry payload kind " + code + "; upgrade this node");
    }
}
