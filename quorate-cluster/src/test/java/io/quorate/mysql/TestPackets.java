package io.quorate.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Encodes, decodes and checks packets in tests. */
public final class TestPackets {
    private TestPackets() {}

    public static byte[] encodePacket(byte[] payload) {
        return new PacketWriter().beginPacket().writeBytes(payload).endPacket().drainBytes();
    }

    public static Packet createQuery(String sql) {
        return new Packet(
                new PacketWriter().writeByte(Command.QUERY).writeString(sql).drainBytes(), 1);
    }

    public static Packet decodePacket(byte[] frames) {
        return new PacketAssembler(_ -> {}).readPacket(Unpooled.wrappedBuffer(frames));
    }

    public static void assertFailsWith(ErrorCode expected, ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.getCode()).isEqualTo(expected));
    }
}
