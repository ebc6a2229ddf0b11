package io.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.replication.NodeId;
import io.quorate.replication.Readiness;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicaStateTest {
    private final ConditionTracker conditions = new ConditionTracker();
    private final ReplicaState state = new ReplicaState(new NodeId("n1"), 1, conditions);

    @BeforeEach
    void startServing() {
        conditions.setFlag(ConditionFlag.MARKERS_UNREAD, false);
        state.publishCaughtUp(true);
    }

    @Test
    void refusesReadsBeforeThePollAndNotifiesListenersOnce() {
        AtomicInteger notificationCount = new AtomicInteger();
        state.addListener(notificationCount::incrementAndGet);

        conditions.setFlag(ConditionFlag.COMPARISON_UNPOLLED, true);
        assertThat(state.isServingReads()).isFalse();
        assertThat(notificationCount).hasValue(0);

        state.pollReadRefusal();
        state.pollReadRefusal();
        assertThat(notificationCount).hasValue(1);
    }

    @Test
    void refusesReadsAfterTheReadDeadlineWithoutAPoll() {
        state.publishReadDeadline(System.nanoTime());

        assertThat(state.isServingReads()).isFalse();
        assertThat(state.findReadRefusal()).startsWith("serves no reads until it has caught up");
    }

    @Test
    void permitsAPromotionButNoReadsUntilTheLastOverrideEnds() {
        conditions.updateCondition(condition -> condition.withQuarantineReason("rows differ"));

        conditions.runWithoutSuspension(() -> {
            conditions.runWithoutSuspension(() -> {});
            assertThat(conditions.getEligibility().promotion().readiness()).isEqualTo(Readiness.READY);
            assertThat(state.isServingReads()).isFalse();
        });

        assertThat(conditions.getEligibility().promotion().readiness()).isEqualTo(Readiness.UNABLE);
    }

    @Test
    void allocatesNothingForAPermittedReadOrAnUnchangedFlag() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        int expectedReadCount = 100_000;
        int readCount = 0;
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int index = 0; index < expectedReadCount; index++) {
            conditions.setFlag(ConditionFlag.WARMING_UP, false);
            readCount += state.isServingReads() && state.findReadRefusal() == null ? 1 : 0;
        }
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(readCount).isEqualTo(expectedReadCount);
        assertThat(allocatedBytes).isLessThan(expectedReadCount);
    }
}
