package io.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.quorate.cluster.Address;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PromotionRecorderTest {
    @Test
    void replicaRecordsOnlyPromotionsAfterItsFirstPrimary(@TempDir Path directory) {
        Address address = Address.ofLoopback(1);
        try (EventHistory history = new EventHistory(directory.resolve("events.json"))) {
            PromotionRecorder recorder = new PromotionRecorder(
                    new NodeConfig("n3", "g1", "a", address, address, address, directory), history, () -> 0, _ -> null);

            recorder.recordRoleChange(new RoleState(Role.REPLICA, 4, new NodeId("n1")), "following n1", 10);
            recorder.recordRoleChange(new RoleState(Role.REPLICA, 4, null), "no message from n1", 10);
            recorder.recordRoleChange(new RoleState(Role.REPLICA, 4, new NodeId("n1")), "following n1", 10);
            recorder.recordRoleChange(new RoleState(Role.REPLICA, 4, null), "n1 refuses connections", 20);
            recorder.recordRoleChange(new RoleState(Role.REPLICA, 5, new NodeId("n2")), "following n2", 20);

            assertThat(history.listEvents())
                    .extracting(GroupEvent::epoch, GroupEvent::subject, GroupEvent::cause)
                    .containsExactly(tuple(5L, "n2", "seen by n3: n1 refuses connections"));
        }
    }

    @Test
    void namesSlowResourceOfPreviousPrimaryOnly(@TempDir Path directory) {
        Address address = Address.ofLoopback(1);
        NodeId slowNode = new NodeId("n1");
        try (EventHistory history = new EventHistory(directory.resolve("events.json"))) {
            PromotionRecorder recorder = new PromotionRecorder(
                    new NodeConfig("n3", "g1", "a", address, address, address, directory),
                    history,
                    () -> 0,
                    node -> node.equals(slowNode) ? "slow fsyncs" : null);

            recorder.recordRoleChange(new RoleState(Role.REPLICA, 4, slowNode), "following n1", 10);
            recorder.recordRoleChange(new RoleState(Role.CANDIDATE, 5, null), "switchover from n1", 10);
            recorder.recordRoleChange(new RoleState(Role.PRIMARY, 5, new NodeId("n3")), "switchover from n1", 11);
            recorder.recordRoleChange(new RoleState(Role.REPLICA, 6, new NodeId("n2")), "following n2", 20);

            assertThat(history.listEvents())
                    .extracting(GroupEvent::cause)
                    .containsExactlyInAnyOrder("switchover from n1; n1 had slow fsyncs", "seen by n3: following n2");
        }
    }
}
