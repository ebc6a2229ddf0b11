package io.quorate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.quorate.base.SqlException;
import io.quorate.mysql.auth.Greeting;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.LoginRequest;
import io.quorate.mysql.auth.PasswordProof;
import io.quorate.mysql.relay.RelayCodec;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.relay.SessionState;
import io.quorate.mysql.statement.ParameterDecoder;
import io.quorate.mysql.statement.StatementScanner;
import io.quorate.schema.CharacterSet;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Mutates valid input with a fixed seed. A decoder must accept it or throw {@code SqlException}. The system properties
 * quorate.fuzz.iterations and quorate.fuzz.seed select longer runs.
 */
class DecoderFuzzTest {
    private static final int ITERATIONS = Integer.getInteger("quorate.fuzz.iterations", 50_000);
    private static final byte[] BOUNDARY_BYTES = HexFormat.of().parseHex("00017f80fbfcfdfeff275c2f2a2d3b");

    private final Random random = new Random(Long.getLong("quorate.fuzz.seed", 1));

    private byte[] mutateInput(byte[] original) {
        byte[] mutated =
                Arrays.copyOf(original, random.nextInt(4) == 0 ? random.nextInt(original.length + 8) : original.length);
        for (int count = random.nextInt(4); count >= 0 && mutated.length > 0; count--) {
            int start = random.nextInt(mutated.length);
            int end = Math.min(mutated.length, start + (random.nextInt(8) == 0 ? 1 + random.nextInt(10) : 1));
            Arrays.fill(
                    mutated,
                    start,
                    end,
                    random.nextBoolean()
                            ? (byte) random.nextInt()
                            : BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)]);
        }
        return mutated;
    }

    /** Returns the number of refused inputs. */
    private int fuzzDecoder(List<byte[]> validInputs, Consumer<byte[]> decoder) {
        validInputs.forEach(decoder);
        int refusedCount = 0;
        for (int iteration = 0; iteration < ITERATIONS; iteration++) {
            byte[] input = mutateInput(validInputs.get(iteration % validInputs.size()));
            try {
                decoder.accept(input);
            } catch (SqlException e) {
                refusedCount++;
            } catch (RuntimeException e) {
                throw new AssertionError("input=" + HexFormat.of().formatHex(input), e);
            }
        }
        return refusedCount;
    }

    @Test
    void decodesMutatedLoginRequests() {
        PacketWriter out = new PacketWriter();
        LoginRequest.create(new Greeting(1, new byte[20]), "user", "password", "shop")
                .writeHandshakeResponse(out);
        int refusedCount = fuzzDecoder(List.of(out.drainBytes()), frames -> {
            Packet packet = new PacketAssembler(size -> PacketAssembler.checkLimit(size, 1024))
                    .readPacket(Unpooled.wrappedBuffer(frames));
            if (packet != null && !LoginRequest.isTlsRequest(packet)) {
                LoginRequest.readHandshakeResponse(packet);
            }
        });
        assertThat(refusedCount).isStrictlyBetween(0, ITERATIONS);
    }

    @Test
    void decodesMutatedChangeUserRequests() {
        byte[] valid = new PacketWriter()
                .writeByte(Command.CHANGE_USER)
                .writeTerminatedString("user")
                .writeLengthEncodedBytes(new byte[20])
                .writeTerminatedString("shop")
                .writeShort(255)
                .writeTerminatedString("mysql_native_password")
                .drainBytes();
        assertThat(fuzzDecoder(
                        List.of(valid),
                        input -> LoginRequest.readChangeUser(new Packet(input, 1), Capabilities.SUPPORTED)))
                .isStrictlyBetween(0, ITERATIONS);
    }

    @Test
    void decodesMutatedParameters() {
        String types = "0880" + "0500" + "f600" + "0c00" + "0b00" + "fd00";
        String values = "ffffffffffffffff" + "000000000000f83f" + "05312e356531" + "0bda070a11131b1e01000000"
                + "080101000000020304" + "02c3a9";
        byte[] valid = HexFormat.of().parseHex("0001" + types + values);
        assertThat(fuzzDecoder(
                        List.of(valid),
                        input -> new ParameterDecoder(6, new byte[0])
                                .readParameters(new PayloadReader(input), CharacterSet.UTF8MB4)))
                .isStrictlyBetween(0, ITERATIONS);
    }

    @Test
    void scansMutatedStatements() {
        byte[] valid = "/* c */ KILL QUERY 12; ROLLBACK -- x\n SELECT _binary'a\\'', `b`, \"c\" # d".getBytes(UTF_8);
        int refusedCount = fuzzDecoder(List.of(valid), text -> {
            int end = StatementScanner.findStatementEnd(text, 0, true, false);
            assertThat(StatementScanner.findNextStatement(text, end)).isBetween(end, text.length);
            assertThat(StatementScanner.convertStatement(text, CharacterSet.LATIN1, CharacterSet.LATIN1, true, false))
                    .hasSizeGreaterThanOrEqualTo(text.length);
            assertThat(StatementScanner.findKillTarget(text, 0).orElse(0)).isNotNegative();
        });
        assertThat(refusedCount).isZero();
    }

    @Test
    void decodesMutatedRelayMessages() {
        SessionState state = new SessionState(true, false, 7, 900, Map.of(3L, new byte[] {1, 2}));
        PasswordProof proof = new PasswordProof(new byte[20], new byte[20], new byte[20], new byte[3]);
        var group = new RelayMessage.GroupIdentity("g1", "00000000000000a1");
        List<byte[]> payloads = Stream.of(
                        new RelayMessage.Watch(),
                        new RelayMessage.NodeState(4, true, 900, 12, Map.of("n1", "descriptor"), null, false),
                        new RelayMessage.NodeState(
                                4,
                                true,
                                900,
                                12,
                                Map.of(),
                                new RelayMessage.NodeIdentity(group, 4, "2-00000000000000a1"),
                                true),
                        new RelayMessage.Attach(
                                -5, 2, 4, new Login(9, "user", "host", "shop", 1, 255), proof, state, 0, group),
                        new RelayMessage.Attach(-5, 2, 4, new Login(9, "user", "host", "shop", 1, 255), proof, state),
                        new RelayMessage.Attached("signature", state),
                        new RelayMessage.Detach(),
                        new RelayMessage.Request(6, -1, 10, TestPackets.createQuery("SELECT 1")),
                        new RelayMessage.Activity(true),
                        new RelayMessage.ResponsePart(new byte[9]),
                        new RelayMessage.Response(state, 11, 3, new byte[9]),
                        new RelayMessage.Refusal("reason"))
                .map(message -> TestPackets.decodePacket(RelayCodec.encodeMessage(message))
                        .payload())
                .toList();
        assertThat(payloads)
                .allSatisfy(payload -> assertThat(
                                RelayCodec.encodeMessage(RelayCodec.decodeMessage(new Packet(payload, 1))))
                        .isEqualTo(TestPackets.encodePacket(payload)));
        assertThat(fuzzDecoder(payloads, input -> RelayCodec.decodeMessage(new Packet(input, 1))))
                .isStrictlyBetween(0, ITERATIONS);
    }

    @Test
    void refusesNewerRouterProtocol() {
        Packet watch = TestPackets.decodePacket(RelayCodec.encodeMessage(new RelayMessage.Watch()));
        watch.payload()[1]++;
        assertThatThrownBy(() -> RelayCodec.decodeMessage(watch)).hasMessageContainingAll("router protocol", "version");
    }
}
