package io.quorate.cluster.admin.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AuditTrackerTest {
    private static final Set<Long> KEYSPACE_IDS = Set.of(10L, 11L);
    private static final List<ScanPosition> TABLE =
            List.of(ScanPosition.ofStart(10, 1, 5), ScanPosition.ofStart(11, 1, 5));
    private static final CheckApi.Plan PLAN =
            new CheckApi.Plan(List.of(TABLE.get(0), ScanPosition.ofStart(20, 2, 5), TABLE.get(1)));

    private final AuditTracker tracker = new AuditTracker();

    private void recordAudit(String node, Set<Long> keyspaceIds, Integer... buckets) {
        tracker.recordProgress(new CheckApi.AuditProgress(
                Set.of(11L),
                Set.of(),
                List.of(new CheckApi.NodeAudit(node, new CheckApi.Suspects(keyspaceIds, Set.of(buckets))))));
    }

    private static AuditTracker.Rescan createRescan(Integer... buckets) {
        return new AuditTracker.Rescan(TABLE, new CheckApi.Suspects(KEYSPACE_IDS, Set.of(buckets)));
    }

    private static List<Finding> createFindings(Finding.Kind kind, String node) {
        return List.of(new Finding(kind, List.of(node), 10, 1, "shop.items", "PRIMARY", 5));
    }

    @Test
    void acceptsOneCleanAudit() {
        recordAudit("n1", KEYSPACE_IDS);
        assertThat(tracker.takeRescans(PLAN, List.of())).isEmpty();
        assertThat(tracker.hasDeferredWork()).isFalse();
    }

    @Test
    void locatesSuspectsOfEveryNodeThatIsNotRepaired() {
        recordAudit("n1", KEYSPACE_IDS);
        recordAudit("n2", KEYSPACE_IDS, 3);
        recordAudit("n3", KEYSPACE_IDS, 4);
        recordAudit("n4", KEYSPACE_IDS, 5);
        assertThat(tracker.takeRescans(PLAN, createFindings(Finding.Kind.DIFFERS, "n4")))
                .containsExactly(createRescan(3, 4));
    }

    @Test
    void repeatsAuditThatOnlyDamagedNodeOrEarlierLayoutHasCompleted() {
        recordAudit("n1", KEYSPACE_IDS);
        recordAudit("n2", Set.of(9L, 11L));
        assertThat(tracker.takeRescans(PLAN, createFindings(Finding.Kind.CORRUPT, "n1")))
                .containsExactly(new AuditTracker.Rescan(TABLE, null));
    }

    @Test
    void rescansCleanTableToEndItsOpenFinding() {
        recordAudit("n1", KEYSPACE_IDS);
        tracker.recordProgress(new CheckApi.AuditProgress(Set.of(), Set.of(10L), List.of()));
        assertThat(tracker.takeRescans(PLAN, List.of())).containsExactly(createRescan());
    }
}
