package io.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.LogPosition;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.replication.Readiness;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.Message.AppendReply;
import io.quorate.replication.message.NodeReport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaRunTest {
    private static final Member MEMBER = new Member(new NodeId("n2"), "n2", true, 1, 7);

    @ParameterizedTest
    @CsvSource({"11, 50, STALE", "11, 100, VERIFIED", "10, 50, VERIFIED", "9, 50, VERIFIED"})
    void detectsAResumedMemorySnapshotButNotAReorderedReply(long round, long lastIndex, TrustState expectedTrust) {
        AppendReply acknowledgement = createReply(10, 100);
        ReplicaRun run = new ReplicaRun(acknowledgement.report(), 1, 0);
        run.onReply(acknowledgement);

        run.onReply(createReply(round, lastIndex));

        assertThat(run.getTrust(MEMBER)).isEqualTo(expectedTrust);
    }

    private static AppendReply createReply(long round, long lastIndex) {
        NodeReport report = new NodeReport(
                TrustState.VERIFIED,
                MEMBER.incarnation(),
                MEMBER.nonce(),
                Readiness.READY,
                new LogPosition(0, 0),
                new LogPosition(1, lastIndex),
                lastIndex,
                lastIndex,
                0,
                0);
        return new AppendReply(round, lastIndex, null, false, report);
    }
}
