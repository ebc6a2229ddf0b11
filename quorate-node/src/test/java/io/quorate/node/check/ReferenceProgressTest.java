package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.CheckPass;
import io.quorate.node.check.CheckState.Reference;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReferenceProgressTest {
    private static final Set<String> VOTERS = Set.of("n1", "n2", "n3", "n4", "n5");
    private static final long LOG_INDEX = 50;
    private static final Reference STARTED = new Reference("n1", LOG_INDEX, null);

    @Test
    void listsNodesOnlyOnceAMajorityHoldsTheChosenCopy() {
        PassProgress progress = coverNodes("n1", "n2", "n3");

        assertThat(computeNext(STARTED, coverNodes("n1", "n2"), Map.of("n1", false, "n2", false)))
                .isEqualTo(STARTED);
        assertThat(computeNext(STARTED, progress, Map.of("n1", false, "n2", false)))
                .isEqualTo(STARTED);
        assertThat(computeNext(STARTED, progress, Map.of("n1", false, "n2", false, "n3", false)))
                .isEqualTo(new Reference("n1", LOG_INDEX, Set.of("n4", "n5")));
    }

    @Test
    void replacesAnAbsentOrDamagedSourceWithAComparedNode() {
        Reference listing = new Reference("n2", LOG_INDEX, Set.of("n4", "n5"));
        PassProgress progress = coverNodes("n1", "n2", "n3");

        assertThat(computeNext(listing, progress, Map.of("n1", false, "n2", false, "n4", false)))
                .isEqualTo(listing);
        assertThat(computeNext(listing, progress, Map.of("n3", false, "n4", false)))
                .isEqualTo(new Reference("n3", LOG_INDEX, Set.of("n4", "n5")));
        assertThat(computeNext(listing, progress, Map.of("n1", false, "n2", true)))
                .isEqualTo(new Reference("n1", LOG_INDEX, Set.of("n4", "n5")));
    }

    @Test
    void endsOnceEveryVoterIsUncomparedAlthoughANonVoterHasJoined() {
        assertThat(ReferenceProgress.computeNextReference(
                        new Reference("n1", LOG_INDEX, Set.of("n5")),
                        coverNodes("n1"),
                        Set.of("n1", "n5"),
                        Set.of("n5"),
                        () -> Map.of("n1", false, "n5", false)))
                .isNull();
    }

    private static @Nullable Reference computeNext(
            Reference reference, PassProgress progress, Map<String, Boolean> damage) {
        return ReferenceProgress.computeNextReference(reference, progress, VOTERS, VOTERS, () -> damage);
    }

    private static PassProgress coverNodes(String... nodes) {
        return new PassProgress(
                1,
                new CheckPass(List.of()),
                LOG_INDEX,
                Set.of(nodes),
                Set.of(nodes).stream().collect(Collectors.toMap(node -> node, _ -> LOG_INDEX)));
    }
}
