package io.quorate.mysql.auth;

import io.quorate.mysql.Capabilities;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.PayloadReader;
import io.quorate.mysql.ServerStatus;
import io.quorate.schema.Collation;
import io.quorate.schema.ServerProperties;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;

/**
 * The server's first packet. It names mysql_native_password, the only plugin with which MariaDB's connectors accept a
 * private certificate authority by default; a client that prefers caching_sha2_password says so in its response.
 */
public record Greeting(int connectionId, byte[] nonce) {

    private static final int PROTOCOL_VERSION = 10;
    private static final int NONCE_BYTES = 20;
    private static final int NONCE_PREFIX_BYTES = 8;

    private static final int RESERVED_BYTES = 10;
    /** The filler, capabilities, collation, status and nonce length between the two parts of the nonce. */
    private static final int SERVER_PROPERTY_BYTES = 9;

    private static final SecureRandom RANDOM = new SecureRandom();

    public static Greeting create(int connectionId) {
        byte[] entropy = new byte[NONCE_BYTES];
        RANDOM.nextBytes(entropy);
        return new Greeting(connectionId, encodeNonce(entropy));
    }

    public static Greeting read(Packet packet) {
        PayloadReader reader = packet.readBody();
        reader.readTerminatedString();
        int connectionId = reader.readInt();
        ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES).put(reader.readBytes(NONCE_PREFIX_BYTES));
        reader.skipBytes(SERVER_PROPERTY_BYTES + RESERVED_BYTES);
        return new Greeting(
                connectionId, nonce.put(reader.readBytes(nonce.remaining())).array());
    }

    /** Converts {@code entropy} to a nonce of printable characters, since some clients read it as text. */
    static byte[] encodeNonce(byte[] entropy) {
        return Arrays.copyOf(Base64.getEncoder().encode(entropy), NONCE_BYTES);
    }

    public void write(PacketWriter out) {
        out.beginPacket()
                .writeByte(PROTOCOL_VERSION)
                .writeTerminatedString(ServerProperties.VERSION)
                .writeInt(connectionId);
        out.writeBytes(Arrays.copyOf(nonce, NONCE_PREFIX_BYTES)).writeByte(0);
        out.writeShort(Capabilities.SUPPORTED).writeByte(Collation.DEFAULT.getId());
        out.writeShort(ServerStatus.AUTOCOMMIT).writeShort(Capabilities.SUPPORTED >>> 16);
        out.writeByte(NONCE_BYTES + 1).writeBytes(new byte[RESERVED_BYTES]);
        out.writeBytes(Arrays.copyOfRange(nonce, NONCE_PREFIX_BYTES, NONCE_BYTES))
                .writeByte(0);
        out.writeTerminatedString(AuthenticationPlugin.NATIVE_PASSWORD.getProtocolName())
                .endPacket();
    }
}
