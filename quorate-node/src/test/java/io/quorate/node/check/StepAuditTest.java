package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.Finding;
import io.quorate.cluster.admin.check.ScanPosition;
import io.quorate.store.GroupVersion;
import io.quorate.store.check.RangeQuery;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StepAuditTest {
    private static final CheckedIndex INDEX = new CheckedIndex(10, 1, 0, "shop.items", "PRIMARY", true);
    private static final ScanPosition POSITION = ScanPosition.ofStart(10, 1, 50).advanceTo("ab", Set.of());
    private static final CheckApi.StepRequest AUDIT_REQUEST =
            new CheckApi.StepRequest(List.of(POSITION), true, 7, null);
    private static final OpenFindings NO_FINDINGS = new OpenFindings(List.of());
    private static final RangeQuery LOOKUP_QUERY = new RangeQuery(1, 0, "ab", null, true, false);

    private static StepAudit createLocatingStep(long keyspaceId) {
        return new StepAudit(
                new CheckApi.StepRequest(
                        List.of(POSITION), true, 0, new CheckApi.Suspects(Set.of(keyspaceId), Set.of(3))),
                GroupVersion.V4);
    }

    @Test
    void defersLookupsOnlyFromGroupVersion4() {
        StepAudit earlier = new StepAudit(AUDIT_REQUEST, GroupVersion.V3);
        assertThat(earlier.createQuery(POSITION, INDEX, NO_FINDINGS)).isEqualTo(LOOKUP_QUERY);
        assertThat(earlier.getProgress().deferredKeyspaceIds()).isEmpty();

        StepAudit audit = new StepAudit(AUDIT_REQUEST, GroupVersion.V4);
        assertThat(audit.createQuery(POSITION, INDEX, NO_FINDINGS))
                .isEqualTo(new RangeQuery(1, 0, "ab", null, false, false, 7, Set.of()));
        assertThat(audit.getProgress().deferredKeyspaceIds()).containsExactly(10L);
    }

    @Test
    void usesSuspectsOnlyInTheKeyspacesOfTheirAudit() {
        assertThat(createLocatingStep(10).createQuery(POSITION, INDEX, NO_FINDINGS))
                .isEqualTo(new RangeQuery(1, 0, "ab", null, false, false, 0, Set.of(3)));
        assertThat(createLocatingStep(9).createQuery(POSITION, INDEX, NO_FINDINGS))
                .isEqualTo(LOOKUP_QUERY);
    }

    @Test
    void leavesOpenMismatchToScanWithLookups() {
        OpenFindings open = NO_FINDINGS.addFinding(
                new Finding(Finding.Kind.INDEX_MISMATCH, List.of("n1"), 10, 1, "shop.items", "PRIMARY", 40));
        StepAudit audit = new StepAudit(AUDIT_REQUEST, GroupVersion.V4);

        assertThat(audit.removeResolved(open, POSITION, INDEX)).isEqualTo(open);
        assertThat(audit.getProgress().openMismatchKeyspaceIds()).containsExactly(10L);
        assertThat(createLocatingStep(10).removeResolved(open, POSITION, INDEX)).isEqualTo(NO_FINDINGS);
    }
}
