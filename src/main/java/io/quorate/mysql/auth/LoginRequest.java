package io.quorate.mysql.auth;

import io.quorate.mysql.Capabilities;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.PayloadReader;
import io.quorate.schema.Collation;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.ServerProperties;
import io.quorate.schema.SqlException;

/** The content of a handshake response or of COM_CHANGE_USER. {@code database} may be empty. */
public record LoginRequest(
        int capabilities, int collationId, String user, String database, String pluginName, byte[] response) {
    private static final int RESERVED_BYTES = 23;
    private static final int TLS_REQUEST_BYTES = 32;
    private static final int REQUIRED_CAPABILITIES = Capabilities.PROTOCOL_41 | Capabilities.SECURE_CONNECTION;

    /** Returns the smallest request with which a client can answer {@code greeting}. */
    public static LoginRequest create(Greeting greeting, String user, String password, String database) {
        AuthenticationPlugin plugin = AuthenticationPlugin.NATIVE_PASSWORD;
        return new LoginRequest(
                REQUIRED_CAPABILITIES | Capabilities.CONNECT_WITH_DB | Capabilities.PLUGIN_AUTH,
                Collation.DEFAULT.getId(),
                user,
                database,
                plugin.getProtocolName(),
                plugin.computeProof(password, greeting.nonce()));
    }

    /** Returns whether {@code packet} asks to start TLS, after which the client sends its full request. */
    public static boolean isTlsRequest(Packet packet) {
        return packet.payload().length == TLS_REQUEST_BYTES
                && Capabilities.hasFlag(new PayloadReader(packet.payload()).readInt(), Capabilities.SSL);
    }

    public static LoginRequest readHandshakeResponse(Packet packet) {
        PayloadReader reader = new PayloadReader(packet.payload());
        int capabilities = reader.readInt() & Capabilities.SUPPORTED;
        if ((capabilities & REQUIRED_CAPABILITIES) != REQUIRED_CAPABILITIES) {
            throw new SqlException(ErrorCode.BAD_HANDSHAKE, "Bad handshake: the client must support protocol 4.1");
        }
        reader.skipBytes(Integer.BYTES);
        int collationId = reader.readByte();
        reader.skipBytes(RESERVED_BYTES);
        String user = reader.readTerminatedString();
        byte[] response = Capabilities.hasFlag(capabilities, Capabilities.PLUGIN_AUTH_LENENC_DATA)
                ? reader.readLengthEncodedBytes()
                : reader.readBytes(reader.readByte());
        String database =
                Capabilities.hasFlag(capabilities, Capabilities.CONNECT_WITH_DB) ? reader.readTerminatedString() : "";
        return new LoginRequest(
                capabilities, collationId, user, database, readPluginName(reader, capabilities), response);
    }

    public static LoginRequest readChangeUser(Packet packet, int capabilities) {
        PayloadReader reader = packet.readBody();
        String user = reader.readTerminatedString();
        byte[] response = reader.readBytes(reader.readByte());
        String database = reader.readTerminatedString();
        int collationId = reader.hasRemaining() ? reader.readShort() : Collation.DEFAULT.getId();
        return new LoginRequest(
                capabilities, collationId, user, database, readPluginName(reader, capabilities), response);
    }

    public void writeTlsRequest(PacketWriter out) {
        writeFixedFields(out, capabilities | Capabilities.SSL).endPacket();
    }

    /** Writes a request from {@link #create} as a handshake response. */
    public void writeHandshakeResponse(PacketWriter out) {
        writeFixedFields(out, capabilities).writeTerminatedString(user).writeLengthEncodedBytes(response);
        out.writeTerminatedString(database).writeTerminatedString(pluginName).endPacket();
    }

    private PacketWriter writeFixedFields(PacketWriter out, int flags) {
        out.beginPacket().writeInt(flags).writeInt(ServerProperties.MAX_PACKET_BYTES);
        return out.writeByte(collationId).writeBytes(new byte[RESERVED_BYTES]);
    }

    private static String readPluginName(PayloadReader reader, int capabilities) {
        return Capabilities.hasFlag(capabilities, Capabilities.PLUGIN_AUTH)
                ? reader.readTerminatedString()
                : AuthenticationPlugin.NATIVE_PASSWORD.getProtocolName();
    }
}
