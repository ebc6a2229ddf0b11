package io.quorate.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.GroupViewBuilder;
import io.quorate.cluster.admin.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BalancePolicyTest {
    private static final Duration DELAY = Duration.ofMinutes(5);

    private final BalancePolicy policy = new BalancePolicy();
    private final GroupViewBuilder first = new GroupViewBuilder("g1");
    private final GroupViewBuilder second = new GroupViewBuilder("g2");

    @Test
    void movesPrimaryOnlyAfterUninterruptedImbalance() {
        assertThat(planMoves(DELAY, 0)).isEmpty();
        second.setState(NodeStatus.State.STREAMING, 1).setState(NodeStatus.State.RUNNING, 3);
        assertThat(planMoves(DELAY, 200)).isEmpty();
        second.setState(NodeStatus.State.STREAMING, 3).setState(NodeStatus.State.RUNNING, 1);

        assertThat(planMoves(DELAY, 400)).isEmpty();
        assertThat(planMoves(DELAY, 699)).isEmpty();
        assertThat(planMoves(DELAY, 700)).hasSize(1);
    }

    @Test
    void skipsGroupWithRecentPromotion() {
        planMoves(DELAY, 0);
        first.setEpoch(2);

        assertThat(planMoves(DELAY, 300)).extracting(PrimaryMove::group).containsExactly("g2");
    }

    @Test
    void movesOnlyDrainedPrimariesWhenTurnedOff() {
        planMoves(null, 0);
        assertThat(planMoves(null, 100_000)).isEmpty();

        second.setDrained(1);
        assertThat(planMoves(null, 100_001)).extracting(PrimaryMove::group).containsExactly("g2");
    }

    private List<PrimaryMove> planMoves(Duration delay, long nowSeconds) {
        return policy.planMoves(List.of(first.build(), second.build()), delay, TimeUnit.SECONDS.toNanos(nowSeconds));
    }
}
