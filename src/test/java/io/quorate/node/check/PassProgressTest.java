package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.Finding;
import io.quorate.cluster.admin.check.ScanPosition;
import java.util.HashMap;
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
                .startPass(new CheckApi.Plan(List.of(new ScanPosition(7, "", 0, Set.of()))), 50, members)
                .excludeUnquarantined(step, () -> Map.of("n1", false, "n2", true, "n3", false))
                .recordStep(step);

        assertThat(members.stream().filter(node -> progress.hasCovered(node, 50)))
                .containsExactlyInAnyOrder("n1", "n2");
    }

    @Test
    void comparesEveryKeyspaceOfRewrittenTableFromItsStart() {
        ScanPosition otherTable = new ScanPosition(9, "ab", 50, Set.of("n2"));

        PassProgress progress = startPass(new ScanPosition(7, "cd", 50, Set.of("n2")), otherTable)
                .replaceDeletedKeyspaces(
                        createIndexes(Map.of(7L, 7L, 8L, 7L, 9L, 9L)), createIndexes(Map.of(9L, 9L, 20L, 7L, 21L, 7L)));

        assertThat(progress.pass().positions())
                .containsExactlyInAnyOrder(
                        otherTable, new ScanPosition(20, "", 50, Set.of()), new ScanPosition(21, "", 50, Set.of()));
        assertThat(progress.canCover("n1", 50)).isTrue();
        assertThat(progress.hasCovered("n1", 50)).isFalse();
    }

    @Test
    void keepsPositionOfPrimaryKeyIfAnIndexIsDropped() {
        ScanPosition primaryKey = new ScanPosition(7, "ab", 50, Set.of());

        PassProgress progress = startPass(primaryKey, new ScanPosition(8, "", 50, Set.of()))
                .replaceDeletedKeyspaces(createIndexes(Map.of(7L, 7L, 8L, 7L)), createIndexes(Map.of(7L, 7L)));

        assertThat(progress.pass().positions()).containsExactly(primaryKey);
    }

    @Test
    void removesDroppedTableButKeepsKeyspaceOfUnknownTable() {
        ScanPosition unknownTable = new ScanPosition(5, "", 50, Set.of());

        PassProgress progress = startPass(unknownTable, new ScanPosition(7, "", 50, Set.of()))
                .replaceDeletedKeyspaces(createIndexes(Map.of(7L, 7L)), createIndexes(Map.of(20L, 20L)));

        assertThat(progress.pass().positions()).containsExactly(unknownTable);
    }

    private static PassProgress startPass(ScanPosition... positions) {
        return PassProgress.INITIAL.startPass(new CheckApi.Plan(List.of(positions)), 50, Set.of("n1"));
    }

    private static Map<Long, CheckedIndex> createIndexes(Map<Long, Long> tableIdsByKeyspace) {
        Map<Long, CheckedIndex> indexes = new HashMap<>();
        tableIdsByKeyspace.forEach((keyspaceId, tableId) ->
                indexes.put(keyspaceId, new CheckedIndex(keyspaceId, tableId, 0, "shop.items", "PRIMARY")));
        return indexes;
    }
}
