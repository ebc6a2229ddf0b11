package io.quorate.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupViewBuilder;
import io.quorate.cluster.admin.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PrimaryPlacementTest {
    @Test
    void spreadsPrimariesEvenlyOverZones() {
        List<GroupView> groups = IntStream.range(0, 120)
                .mapToObj(index -> new GroupViewBuilder("g" + index).build())
                .toList();

        Map<String, Long> moveCounts = PrimaryPlacement.planMoves(groups, _ -> true).stream()
                .collect(Collectors.groupingBy(move -> move.target().zone(), Collectors.counting()));

        assertThat(moveCounts).isEqualTo(Map.of("b", 40L, "c", 40L));
    }

    @Test
    void leavesPrimaryOfSingleGroupUnchanged() {
        assertThat(PrimaryPlacement.planMoves(List.of(new GroupViewBuilder("g1").build()), _ -> true))
                .isEmpty();
    }

    @Test
    void movesDrainedPrimaryToNodeThatIsCurrentVerifiedAndNotDrained() {
        GroupView group = new GroupViewBuilder("g1")
                .setDrained(1, 2)
                .setState(NodeStatus.State.LAGGING, 3)
                .setTrust(NodeStatus.Trust.UNVERIFIED, 4)
                .build();

        assertThat(PrimaryPlacement.planMoves(List.of(group), _ -> false))
                .extracting(move -> move.target().id())
                .containsExactly("n5");
    }
}
