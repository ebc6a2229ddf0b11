package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.ScanPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CheckedIndexTest {
    @Test
    void comparesEveryKeyspaceOfRewrittenTableFromItsStart() {
        ScanPosition otherTable = createPosition(9, 9);

        assertThat(replaceKeyspaces(
                        Map.of(9L, 9L, 20L, 7L, 21L, 7L), createPosition(7, 7), createPosition(8, 7), otherTable))
                .containsExactlyInAnyOrder(
                        otherTable,
                        new ScanPosition(20, 7, "", 50, Set.of(), true),
                        new ScanPosition(21, 7, "", 50, Set.of(), true));
    }

    @Test
    void keepsPositionOfPrimaryKeyIfAnIndexIsDropped() {
        ScanPosition primaryKey = createPosition(7, 7);

        assertThat(replaceKeyspaces(Map.of(7L, 7L), primaryKey, createPosition(8, 7)))
                .containsExactly(primaryKey);
        assertThat(replaceKeyspaces(Map.of(7L, 7L), createPosition(8, 7))).isEmpty();
    }

    @Test
    void removesDroppedTableButKeepsKeyspaceOfUnknownTable() {
        ScanPosition unknownTable = createPosition(5, 0);

        assertThat(replaceKeyspaces(Map.of(20L, 20L), unknownTable, createPosition(7, 7)))
                .containsExactly(unknownTable);
    }

    private static ScanPosition createPosition(long keyspaceId, long tableId) {
        return ScanPosition.ofStart(keyspaceId, tableId, 50).advanceTo("ab", Set.of("n2"));
    }

    private static List<ScanPosition> replaceKeyspaces(Map<Long, Long> tableIdsByKeyspace, ScanPosition... positions) {
        Map<Long, CheckedIndex> indexes = new HashMap<>();
        tableIdsByKeyspace.forEach((keyspaceId, tableId) ->
                indexes.put(keyspaceId, new CheckedIndex(keyspaceId, tableId, 0, "shop.items", "PRIMARY", false)));
        return CheckedIndex.replaceDeletedKeyspaces(List.of(positions), indexes);
    }
}
