package io.quorate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;

/** The generic OK, EOF and error packets. */
public final class Responses {
    public static final int OK = 0x00;
    public static final int EOF = 0xFE;
    public static final int ERROR = 0xFF;

    private static final int MAX_MESSAGE_LENGTH = 2048;
    private static final int SQL_STATE_FIELD_BYTES = 6;

    private Responses() {}

    /** The flags of {@link ServerStatus} and the warning count, with which every successful response ends. */
    public record Status(int flags, int warningCount) {
        public static final Status INITIAL = new Status(ServerStatus.AUTOCOMMIT, 0);

        public Status addFlags(int addedFlags) {
            return new Status(flags | addedFlags, warningCount);
        }
    }

    public static void writeOk(PacketWriter out, Status status, long affectedRows, long insertId, String info) {
        out.beginPacket().writeByte(OK).writeLengthEncodedInteger(affectedRows).writeLengthEncodedInteger(insertId);
        out.writeShort(status.flags()).writeShort(status.warningCount());
        if (!info.isEmpty()) {
            out.writeLengthEncodedString(info);
        }
        out.endPacket();
    }

    /** Writes the terminator of a list, which has the layout of an OK packet if the client deprecates EOF packets. */
    public static void writeEnd(PacketWriter out, int capabilities, Status status) {
        out.beginPacket().writeByte(EOF);
        if (Capabilities.hasFlag(capabilities, Capabilities.DEPRECATE_EOF)) {
            out.writeShort(0).writeShort(status.flags()).writeShort(status.warningCount());
        } else {
            out.writeShort(status.warningCount()).writeShort(status.flags());
        }
        out.endPacket();
    }

    /** Writes the terminator of column definitions, unless the client deprecates it. */
    public static void writeEndOfColumns(PacketWriter out, int capabilities, Status status) {
        if (!Capabilities.hasFlag(capabilities, Capabilities.DEPRECATE_EOF)) {
            writeEnd(out, capabilities, status);
        }
    }

    public static void writeError(PacketWriter out, SqlException error) {
        String message = error.getMessage();
        out.beginPacket().writeByte(ERROR).writeShort(error.getCode().getNumber());
        out.writeByte('#').writeString(error.getCode().getSqlState());
        out.writeString(message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)))
                .endPacket();
    }

    public static SqlException readError(Packet packet) {
        PayloadReader reader = packet.readBody();
        ErrorCode code = ErrorCode.fromNumber(reader.readShort());
        reader.skipBytes(SQL_STATE_FIELD_BYTES);
        return new SqlException(code, new String(reader.readRemainingBytes(), UTF_8));
    }
}
