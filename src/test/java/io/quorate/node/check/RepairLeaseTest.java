package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.NodeId;
import org.junit.jupiter.api.Test;

class RepairLeaseTest {
    @Test
    void permitsSecondRepairOnlyAfterFirstStopsRenewing() {
        RepairLease lease = new RepairLease();
        long duration = RepairLease.DURATION.toNanos();
        assertThat(lease.tryAcquire(new NodeId("n1"), 0)).isTrue();
        assertThat(lease.tryAcquire(new NodeId("n1"), duration - 1)).isTrue();
        assertThat(lease.tryAcquire(new NodeId("n2"), duration + 1)).isFalse();
        assertThat(lease.tryAcquire(new NodeId("n2"), 2 * duration)).isTrue();
    }
}
