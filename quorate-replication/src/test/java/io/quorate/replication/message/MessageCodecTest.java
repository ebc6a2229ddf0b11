package io.quorate.replication.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.replication.DurableState;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogBase;
import io.quorate.replication.LogEntry;
import io.quorate.replication.LogPosition;
import io.quorate.replication.MalformedDataException;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Readiness;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.Message.Append;
import io.quorate.replication.message.Message.AppendReply;
import io.quorate.replication.message.Message.CreateGroup;
import io.quorate.replication.message.Message.Fence;
import io.quorate.replication.message.Message.FenceReply;
import io.quorate.replication.message.Message.MarkStale;
import io.quorate.replication.message.Message.Nominate;
import io.quorate.replication.message.Message.NotMember;
import io.quorate.replication.message.Message.PauseWarning;
import io.quorate.replication.message.Message.Probe;
import io.quorate.replication.message.Message.ProbeReply;
import io.quorate.replication.message.Message.ReadBarrier;
import io.quorate.replication.message.Message.ResetLog;
import io.quorate.replication.message.Message.TailReply;
import io.quorate.replication.message.Message.TailRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTest {
    private static final int FUZZ_INPUT_COUNT = 20_000;

    static Stream<Message> listMessages() {
        LogPosition position = new LogPosition(3, 40);
        Membership membership = new Membership(List.of(
                new Member(new NodeId("n1"), "zone é", true, 7, -8), new Member(new NodeId("n2"), "", false, 0, 9)));
        NodeReport report = new NodeReport(
                TrustState.UNVERIFIED,
                1,
                -2,
                Readiness.DELAYED,
                new LogPosition(2, 4),
                position,
                5,
                6,
                NodeReport.MAX_BUILD_STEPS,
                0);
        List<LogEntry> entries = List.of(
                new LogEntry(3, 41, EntryKind.DATA, new byte[] {1, 2}),
                new LogEntry(5, 42, EntryKind.EPOCH_START, new byte[0]),
                new LogEntry(5, 43, EntryKind.MEMBERSHIP, membership.encode()));
        return Stream.of(
                new Append(11, position, entries, 12),
                new AppendReply(13, 14, position, true, report),
                new AppendReply(13, 14, null, false, report),
                new ResetLog(new LogBase(position, membership), List.of(new NodeId("n2"))),
                new MarkStale(-15),
                new ReadBarrier(-16, 17),
                new Probe(-18),
                new ProbeReply(-19, true, report),
                new NotMember(),
                new PauseWarning(),
                new Nominate(true),
                new Fence(-20),
                new FenceReply(-21, true, report),
                new TailRequest(-22, position),
                new TailReply(-23, position, entries),
                new CreateGroup(membership));
    }

    private static byte[] encode(Envelope envelope) {
        ByteBuffer buffer = ByteBuffer.allocate(MessageCodec.getEncodedSize(envelope));
        MessageCodec.encode(envelope, buffer);
        return buffer.array();
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    void decodesWhatItEncoded(Message message) {
        Envelope envelope = new Envelope(-1, 5, message);

        assertThat(MessageCodec.decode(ByteBuffer.wrap(encode(envelope))))
                .usingRecursiveComparison()
                .isEqualTo(envelope);
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    void refusesEveryTruncationAndTrailingBytes(Message message) {
        byte[] bytes = encode(new Envelope(1, 5, message));

        assertThat(IntStream.rangeClosed(0, bytes.length + 1)
                        .filter(length -> isDecodable(Arrays.copyOf(bytes, length))))
                .containsExactly(bytes.length);
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    void decodesOrRefusesMutatedInputWithoutAnyOtherException(Message message) {
        SplittableRandom random = new SplittableRandom(1);
        byte[] original = encode(new Envelope(1, 5, message));
        int decodedCount = 0;
        for (int count = 0; count < FUZZ_INPUT_COUNT; count++) {
            byte[] mutated = original.clone();
            random.ints(random.nextInt(1, 5), 0, mutated.length)
                    .forEach(offset -> mutated[offset] = (byte) random.nextInt(1 << random.nextInt(1, 9)));
            decodedCount += isDecodable(mutated) ? 1 : 0;
        }

        assertThat(decodedCount).isStrictlyBetween(0, FUZZ_INPUT_COUNT);
    }

    @Test
    void decodesReportWithAppliedEpoch() {
        LogPosition position = new LogPosition(1, 12);
        NodeReport report = new NodeReport(TrustState.VERIFIED, 0, 0, Readiness.READY, position, position, 0, 20, 0, 2);
        Envelope envelope = new Envelope(1, 1, new ProbeReply(3, true, report));

        assertThat(MessageCodec.decode(ByteBuffer.wrap(encode(envelope)))).isEqualTo(envelope);
    }

    @Test
    void encodesAReportWithoutBuildStepsAsTheEarlierReleaseDoes() {
        LogPosition position = new LogPosition(0, 0);
        byte[] bytes = encode(new Envelope(
                1,
                1,
                new ProbeReply(
                        1,
                        true,
                        new NodeReport(
                                TrustState.VERIFIED, 0, 0, Readiness.WARMING_UP, position, position, 0, 0, 0, 0))));

        // Two positions and two indexes follow the readiness.
        assertThat(bytes[bytes.length - 6 * Long.BYTES - 1]).isEqualTo((byte) 4);
    }

    @Test
    void refusesNewerFormatVersions() {
        byte[] newerVersion = {2};
        String expected = "format version=2, supported version=1";

        assertThatThrownBy(() -> MessageCodec.decode(ByteBuffer.wrap(newerVersion)))
                .hasMessageContaining(expected);
        assertThatThrownBy(() -> DurableState.decode(newerVersion)).hasMessageContaining(expected);
        assertThatThrownBy(() -> Membership.decode(new byte[] {3}))
                .hasMessageContaining("format version=3, supported version=2");
    }

    private static boolean isDecodable(byte[] bytes) {
        try {
            MessageCodec.decode(ByteBuffer.wrap(bytes));
            return true;
        } catch (MalformedDataException e) {
            return false;
        }
    }
}
