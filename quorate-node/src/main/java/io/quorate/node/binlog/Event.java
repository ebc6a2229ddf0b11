package io.quorate.node.binlog;

import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32;

/** One event of the binary log, without its position, which depends on the events before it. */
record Event(Type type, int flags, Origin origin, byte[] body) {
    static final int HEADER_BYTES = 19;
    static final int CHECKSUM_BYTES = 4;

    enum Type {
        QUERY(2),
        ROTATE(4),
        FORMAT_DESCRIPTION(15),
        XID(16),
        TABLE_MAP(19),
        HEARTBEAT(27),
        WRITE_ROWS(30),
        UPDATE_ROWS(31),
        DELETE_ROWS(32),
        GTID(33),
        PREVIOUS_GTIDS(35);

        private final int code;

        Type(int code) {
            this.code = code;
        }
    }

    /** The fields of the header that the events of one transaction share. */
    record Origin(long timeMicros, int serverId) {}

    /** Creates an event without flags from the bytes of {@code body}, which is then empty. */
    Event(Type type, Origin origin, PacketWriter body) {
        this(type, 0, origin, body.drainBytes());
    }

    Event withOrigin(Origin newOrigin) {
        return new Event(type, flags, newOrigin, body);
    }

    int getSizeBytes() {
        return HEADER_BYTES + body.length + CHECKSUM_BYTES;
    }

    /** Appends the packet of this event. {@code endPosition} is 0 for one that is not at its position in a file. */
    void writePacket(PacketWriter out, long endPosition, boolean hasChecksum) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt((int) TimeUnit.MICROSECONDS.toSeconds(origin.timeMicros))
                .put((byte) type.code)
                .putInt(origin.serverId)
                .putInt(getSizeBytes() - (hasChecksum ? 0 : CHECKSUM_BYTES))
                .putInt((int) endPosition)
                .putShort((short) flags);
        out.beginPacket().writeByte(Responses.OK).writeBytes(header.array()).writeBytes(body);
        if (hasChecksum) {
            CRC32 checksum = new CRC32();
            checksum.update(header.array());
            checksum.update(body);
            out.writeInt((int) checksum.getValue());
        }
        out.endPacket();
    }
}
