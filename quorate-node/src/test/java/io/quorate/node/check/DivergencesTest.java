package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.GroupEvent;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class DivergencesTest {
    private static GroupEvent createEvent(GroupEvent.Type type, String node, long logIndex, String cause) {
        return new GroupEvent(Instant.EPOCH, "g1", logIndex, type, node, cause, null, null);
    }

    private static GroupEvent createQuarantine(String node, long logIndex) {
        return createEvent(GroupEvent.Type.QUARANTINE, node, logIndex, "data differs from the majority");
    }

    @Test
    void omitsCorruptFilesAndNodesThatAreOrMayBeRight() {
        GroupEvent unrepaired = createQuarantine("n1", 10);
        GroupEvent repaired = createQuarantine("n2", 10);
        GroupEvent afterChoice = createQuarantine("n3", 30);
        List<GroupEvent> quarantines = List.of(
                unrepaired,
                repaired,
                createQuarantine("n2", 30),
                createQuarantine("n3", 10),
                afterChoice,
                createEvent(GroupEvent.Type.QUARANTINE, "n4", 10, GroupEvent.CORRUPT_FILE_CAUSE));
        List<GroupEvent> repairs = List.of(
                createEvent(GroupEvent.Type.REPAIR, "n2", 20, "a peer's snapshot replaced the tables"),
                createEvent(GroupEvent.Type.REPAIR, "n3", 20, GroupEvent.CHOSEN_COPY_CAUSE));

        assertThat(Divergences.selectDivergences(quarantines, repairs, "n2"::equals))
                .containsExactly(unrepaired, repaired, afterChoice);
    }
}
