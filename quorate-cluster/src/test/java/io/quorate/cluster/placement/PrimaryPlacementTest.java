package io.quorate.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupViewBuilder;
import io.quorate.cluster.admin.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PrimaryPlacementTest {
    @Test
    void spreadsPrimariesEvenlyOverZonesAndTheirHosts() {
        Map<String, String> primaries = new TreeMap<>();
        IntStream.range(0, 120).forEach(index -> primaries.put("g" + index, "n1"));

        for (int run = 0; run < 3; run++) {
            planMoves(primaries)
                    .forEach(move -> primaries.put(move.group(), move.target().id()));
        }

        assertThat(primaries.values().stream().collect(Collectors.groupingBy(id -> id, Collectors.counting())))
                .isEqualTo(Map.of("n1", 20L, "n2", 20L, "n3", 20L, "n4", 20L, "n5", 40L));
        assertThat(planMoves(primaries)).isEmpty();
    }

    @Test
    void movesGroupWithFewestWrites() {
        List<GroupView> groups = List.of(
                new GroupViewBuilder("g1").setWritesPerSecond(30_000).build(), new GroupViewBuilder("g2").build());

        assertThat(PrimaryPlacement.planMoves(groups, _ -> true))
                .extracting(PrimaryMove::group)
                .containsExactly("g2");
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

    @Test
    void balancesOnlyToNodesThatWereNotRecentlySlow() {
        List<GroupView> groups = List.of(
                new GroupViewBuilder("g1").setRecentlySlow(2, 3, 4, 5).build(),
                new GroupViewBuilder("g2").setRecentlySlow(2, 3, 5).build());

        assertThat(PrimaryPlacement.planMoves(groups, _ -> true))
                .extracting(move -> move.group() + " " + move.target().id())
                .containsExactly("g2 n4");
    }

    @Test
    void movesDrainedPrimaryToRecentlySlowNodeOnlyAsAlternative() {
        GroupView group = new GroupViewBuilder("g1")
                .setDrained(1)
                .setRecentlySlow(3, 4, 5)
                .build();

        assertThat(PrimaryPlacement.planMoves(List.of(group), _ -> false))
                .singleElement()
                .satisfies(move -> assertThat(move.target().id()).isEqualTo("n2"))
                .satisfies(move -> assertThat(move.alternatives()).hasSize(3));
    }

    private static List<PrimaryMove> planMoves(Map<String, String> primaries) {
        List<GroupView> groups = primaries.entrySet().stream()
                .map(entry -> new GroupViewBuilder(entry.getKey())
                        .setState(NodeStatus.State.STREAMING, 1)
                        .setState(
                                NodeStatus.State.RUNNING,
                                Integer.valueOf(entry.getValue().substring(1)))
                        .build())
                .toList();
        return PrimaryPlacement.planMoves(groups, _ -> true);
    }
}
