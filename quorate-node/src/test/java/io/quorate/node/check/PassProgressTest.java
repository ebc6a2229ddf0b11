package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.Finding;
import io.quorate.cluster.admin.check.ScanPosition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PassProgressTest {
    @Test
    void coversADifferingNodeOnlyIfItIsKnownToBeQuarantined() {
        Set<String> members = Set.of("n1", "n2", "n3", "n4");
        Finding finding =
                new Finding(Finding.Kind.DIFFERS, List.of("n2", "n3", "n4"), 7, 3, "shop.items", "PRIMARY", 51);
        CheckApi.StepResult step = new CheckApi.StepResult(
                51, List.of(), List.of(new CheckApi.RangeResult(1, members, Set.of("n1"), List.of(finding))), false);

        PassProgress progress = PassProgress.INITIAL
                .startPass(new CheckApi.Plan(List.of(new ScanPosition(7, 3, "", 0, Set.of(), false))), 50, members)
                .excludeUnquarantined(step, () -> Map.of("n1", false, "n2", true, "n3", false))
                .recordStep(step);

        assertThat(members.stream().filter(node -> progress.hasCovered(node, 50)))
                .containsExactlyInAnyOrder("n1", "n2");
    }
}
