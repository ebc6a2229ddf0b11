package io.quorate.mysql.auth;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.mysql.Capabilities;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.PayloadReader;
import io.quorate.schema.Collation;
import io.quorate.schema.ServerProperties;

/**
 * The content of a handshake response or of COM_CHANGE_USER.
 *
 * @param nonceResponse the answer to the greeting's nonce; empty in COM_CHANGE_USER, where clients answer different
 *     nonces
 * @param database the initial database, or empty
 */
public record LoginRequest(
        int capabilities, int collationId, String user, byte[] nonceResponse, String database, String pluginName) {
    private static final int RESERVED_BYTES = 23;
    private static final int TLS_REQUEST_BYTES = 32;
    private static final int REQUIRED_CAPABILITIES = Capabilities.PROTOCOL_41 | Capabilities.SECURE_CONNECTION;

    /** Returns the smallest request with which a client can log in. It selects mysql_native_password. */
    public static LoginRequest create(Greeting greeting, String user, String password, String database) {
        return new LoginRequest(
                REQUIRED_CAPABILITIES | Capabilities.CONNECT_WITH_DB | Capabilities.PLUGIN_AUTH,
                Collation.DEFAULT.getId(),
                user,
                NativePassword.computeResponse(greeting.nonce(), password),
                database,
                AuthenticationPlugin.NATIVE_PASSWORD.getProtocolName());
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
        byte[] nonceResponse = Capabilities.hasFlag(capabilities, Capabilities.PLUGIN_AUTH_LENENC_DATA)
                ? reader.readLengthEncodedBytes()
                : reader.readBytes(reader.readByte());
        String database =
                Capabilities.hasFlag(capabilities, Capabilities.CONNECT_WITH_DB) ? reader.readTerminatedString() : "";
        return new LoginRequest(
                capabilities, collationId, user, nonceResponse, database, readPluginName(reader, capabilities));
    }

    public static LoginRequest readChangeUser(Packet packet, int capabilities) {
        PayloadReader reader = packet.readBody();
        String user = reader.readTerminatedString();
        reader.skipBytes(reader.readByte());
        String database = reader.readTerminatedString();
        int collationId = reader.hasRemaining() ? reader.readShort() : Collation.DEFAULT.getId();
        return new LoginRequest(
                capabilities, collationId, user, new byte[0], database, readPluginName(reader, capabilities));
    }

    /** Returns this COM_CHANGE_USER with the nonce's answer of the connection's {@code previous} login, if its user is the same. */
    public LoginRequest inheritNonceResponse(LoginRequest previous) {
        return user.equals(previous.user)
                ? new LoginRequest(
                        capabilities, collationId, user, previous.nonceResponse, database, previous.pluginName)
                : this;
    }

    /** Returns the plugin of the challenge. mysql_native_password also needs an answer to the greeting's nonce. */
    public AuthenticationPlugin selectPlugin() {
        return nonceResponse.length > 0 && pluginName.equals(AuthenticationPlugin.NATIVE_PASSWORD.getProtocolName())
                ? AuthenticationPlugin.NATIVE_PASSWORD
                : AuthenticationPlugin.CACHING_SHA2_PASSWORD;
    }

    public void writeTlsRequest(PacketWriter out) {
        writeFixedFields(out, capabilities | Capabilities.SSL).endPacket();
    }

    /** Writes a request from {@link #create} as a handshake response. */
    public void writeHandshakeResponse(PacketWriter out) {
        writeFixedFields(out, capabilities).writeTerminatedString(user).writeLengthEncodedBytes(nonceResponse);
        out.writeTerminatedString(database).writeTerminatedString(pluginName).endPacket();
    }

    /** Writes the answer to the challenge with which the server follows a request from {@link #create}. */
    public void writeProof(PacketWriter out, String password) {
        out.beginPacket()
                .writeBytes(NativePassword.computeProof(user, password))
                .endPacket();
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
