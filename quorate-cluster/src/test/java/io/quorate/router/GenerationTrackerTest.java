package io.quorate.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.GenerationId;
import io.quorate.cluster.GroupConfig;
import io.quorate.mysql.relay.RelayMessage.GroupIdentity;
import io.quorate.mysql.relay.RelayMessage.NodeIdentity;
import io.quorate.mysql.relay.RelayMessage.NodeState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GenerationTrackerTest {
    private static final String FIRST_ID = "00000000000000a1";
    private static final String SECOND_ID = "00000000000000b1";
    private static final long RECOVERED_EPOCH = 5_000_001;
    private static final Map<String, String> MEMBERS = Map.of("n1", "", "n2", "", "n3", "");

    private final GenerationTracker tracker = new GenerationTracker(new GroupConfig("g1", List.of()));

    @Test
    void ignoresNodeOfAnotherGroup() {
        assertThat(sendState("n3", createPrimaryState("g2", SECOND_ID, 9, "1-" + SECOND_ID)))
                .isFalse();
        assertThat(sendState("n1", createPrimaryState("g1", FIRST_ID, 1, null))).isTrue();
    }

    @Test
    void followsEditOfClusterFile() {
        NodeState first = createPrimaryState("g1", FIRST_ID, RECOVERED_EPOCH, "1-" + FIRST_ID);
        assertThat(sendState("n1", first)).isTrue();

        assertThat(tracker.updateGroup(new GroupConfig("g1", List.of(), new GenerationId(2, SECOND_ID))))
                .isTrue();

        assertThat(sendState("n1", first)).isFalse();
        assertThat(tracker.getChoice().problem()).contains("names generation=2-" + SECOND_ID);
    }

    @Test
    void neverReturnsToReplacedGeneration() {
        assertThat(sendState("n2", createPrimaryState("g1", SECOND_ID, RECOVERED_EPOCH, null)))
                .isTrue();

        assertThat(sendState("n1", createPrimaryState("g1", FIRST_ID, 1, null))).isFalse();
    }

    @Test
    void keepsGenerationDuringUpgrade() {
        NodeState previousRelease = new NodeState(3, true, 0, 0, MEMBERS, null, false);
        assertThat(sendState("n1", previousRelease)).isTrue();

        assertThat(tracker.recordState("n2", createPrimaryState("g1", FIRST_ID, 4, null)))
                .isFalse();

        assertThat(sendState("n1", previousRelease)).isTrue();
        assertThat(sendState("moved", previousRelease)).isFalse();
    }

    @Test
    void followsMemberOfPreviousReleaseThatJoinsAfterUpgradedNodeHasStopped() {
        sendState("n2", createPrimaryState("g1", FIRST_ID, 4, null));
        Map<String, String> laterMembers = Map.of("n1", "", "n3", "", "n4", "");
        NodeState addedPrimary = new NodeState(6, true, 0, 0, laterMembers, null, false);
        assertThat(sendState("n4", addedPrimary)).as("before a member lists it").isFalse();

        sendState("n1", new NodeState(0, true, 0, 0, laterMembers, null, false));

        assertThat(sendState("n4", addedPrimary)).isTrue();
    }

    @Test
    void ignoresReplacedNodesOfPreviousRelease() {
        sendState("n2", createPrimaryState("g1", SECOND_ID, RECOVERED_EPOCH, "1-" + SECOND_ID));

        assertThat(sendState("n1", new NodeState(3, true, 900, 0, MEMBERS, null, false)))
                .isFalse();
        assertThat(sendState("n3", new NodeState(0, false, 900, 0, MEMBERS, null, false)))
                .isFalse();
    }

    private boolean sendState(String nodeId, NodeState state) {
        tracker.recordState(nodeId, state);
        return tracker.isCurrent(nodeId, state);
    }

    private static NodeState createPrimaryState(String group, String groupId, long epoch, String namedGeneration) {
        return new NodeState(
                epoch,
                true,
                0,
                0,
                MEMBERS,
                new NodeIdentity(new GroupIdentity(group, groupId), epoch, namedGeneration),
                false);
    }
}
