package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.Finding;
import io.quorate.cluster.admin.check.ScanPosition;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OpenFindingsTest {
    private static Finding createFinding(String node, long keyspaceId) {
        return new Finding(Finding.Kind.EXTRA_ROWS, List.of(node), keyspaceId, 3, "shop.items", "PRIMARY", 50);
    }

    @Test
    void closesFindingOnlyAfterLaterWholeScanThatIncludedItsNode() {
        OpenFindings open = new OpenFindings(List.of()).addFinding(createFinding("n1", 7));
        assertThat(open.removeResolved(new ScanPosition(7, 3, "", 49, Set.of(), false)))
                .isEqualTo(open);
        assertThat(open.removeResolved(new ScanPosition(8, 3, "", 60, Set.of(), false)))
                .isEqualTo(open);
        assertThat(open.removeResolved(new ScanPosition(7, 3, "", 60, Set.of("n1"), false)))
                .isEqualTo(open);
        assertThat(open.removeResolved(new ScanPosition(7, 3, "", 60, Set.of("n2"), false))
                        .findings())
                .isEmpty();
    }

    @Test
    void keepsProtectionOfAbsentNodeAfterLaterFindingAndScanWithoutIt() {
        OpenFindings open = new OpenFindings(List.of())
                .addFinding(new Finding(Finding.Kind.NO_MAJORITY, List.of("n1", "n2", "n3"), 7, 3, "d.t", "i", 50))
                .addFinding(new Finding(Finding.Kind.NO_MAJORITY, List.of("n1", "n2"), 7, 3, "d.t", "i", 60))
                .removeResolved(new ScanPosition(7, 3, "", 70, Set.of("n3"), false));

        assertThat(open.isProtected("n3")).isTrue();
        assertThat(open.hasNoMajority(7)).isTrue();
    }

    @Test
    void protectsAnotherNodeAtTheLimit() {
        OpenFindings open = new OpenFindings(List.of());
        for (int keyspaceId = 0; keyspaceId < 500; keyspaceId++) {
            open = open.addFinding(createFinding("n1", keyspaceId));
        }
        assertThat(open.findings()).hasSize(100);
        assertThat(open.isProtected("n2")).isFalse();
        assertThat(open.addFinding(createFinding("n2", 1)).isProtected("n2")).isTrue();
    }
}
