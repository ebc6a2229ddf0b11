package io.quorate.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorate.base.ErrorCode;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PacketFramingTest {
    private static final int FRAME = Packet.MAX_FRAME_BYTES;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 250, FRAME - 1, FRAME, FRAME + 1, 2 * FRAME, 2 * FRAME + 7})
    void reassemblesPayloadFromFragments(int length) {
        Random random = new Random(length);
        byte[] payload = new byte[length];
        random.nextBytes(payload);
        ByteBuf frames = Unpooled.wrappedBuffer(TestPackets.encodePacket(payload));
        int expectedFrameCount = length / FRAME + 1;
        assertThat(frames.readableBytes()).isEqualTo(length + expectedFrameCount * Packet.HEADER_BYTES);

        PacketAssembler assembler = new PacketAssembler(_ -> {});
        Packet packet = null;
        while (frames.isReadable()) {
            assertThat(packet).isNull();
            int fragmentLength = random.nextBoolean() ? 1 : 1 + random.nextInt(100_000);
            packet = assembler.readPacket(frames.readSlice(Math.min(fragmentLength, frames.readableBytes())));
        }
        assertThat(Arrays.mismatch(packet.payload(), payload)).isEqualTo(-1);
        assertThat(packet.nextSequenceId()).isEqualTo(expectedFrameCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {FRAME - 1, FRAME, FRAME + 1, 2 * FRAME})
    void encodesPrefixOfSeveralFrames(int prefixLength) {
        byte[] payload = new byte[prefixLength + 3];
        new Random(prefixLength).nextBytes(payload);

        byte[] frames = Packet.encodeFrames(
                Arrays.copyOf(payload, prefixLength), Arrays.copyOfRange(payload, prefixLength, payload.length));

        assertThat(Arrays.mismatch(frames, TestPackets.encodePacket(payload))).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 250, FRAME - 1, FRAME, FRAME + 1, 2 * FRAME})
    void encodesPrefixAndBodyLikeTheirConcatenation(int length) {
        byte[] payload = new byte[length];
        new Random(length).nextBytes(payload);

        byte[] frames = Packet.encodeFrames(Arrays.copyOf(payload, 3), Arrays.copyOfRange(payload, 3, length));

        assertThat(Arrays.mismatch(frames, TestPackets.encodePacket(payload))).isEqualTo(-1);
    }

    @Test
    void refusesOversizedPacketAfterItsLastByte() {
        PacketAssembler assembler = new PacketAssembler(size -> PacketAssembler.checkLimit(size, 100));
        ByteBuf frames = Unpooled.wrappedBuffer(TestPackets.encodePacket(new byte[101]));
        assertThat(assembler.readPacket(frames.readSlice(104))).isNull();
        TestPackets.assertFailsWith(ErrorCode.PACKET_TOO_LARGE, () -> assembler.readPacket(frames));
    }

    @ParameterizedTest
    @CsvSource({"250, fa", "251, fcfb00", "65536, fd000001", "16777216, fe0000000100000000", "-1, feffffffffffffffff"})
    void encodesLengthEncodedInteger(long value, String expectedHex) {
        byte[] encoded = new PacketWriter().writeLengthEncodedInteger(value).drainBytes();
        assertThat(HexFormat.of().formatHex(encoded)).isEqualTo(expectedHex);
        assertThat(new PayloadReader(encoded).readLengthEncodedInteger()).isEqualTo(value);
    }

    @Test
    void discardsUnfinishedPacketAndWrapsSequenceId() {
        PacketWriter out = new PacketWriter().setSequenceId(255);
        out.beginPacket().writeByte(1).endPacket();
        out.beginPacket().writeString("a row that failed to encode");
        out.beginPacket().writeByte(2).endPacket();
        assertThat(HexFormat.of().formatHex(out.drainBytes())).isEqualTo("010000ff01" + "0100000002");
    }
}
