package io.quorate.node.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.Address;
import io.quorate.cluster.GenerationId;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GenerationReport;
import io.quorate.cluster.admin.NodeStatus;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node n1 holds the data of {@code groupId}. */
class ServingPolicyTest {
    private static final long OWN_ID = 0xA1;
    private static final long OTHER_ID = 0xB1;
    private static final long EPOCH = 5_000_001;

    private final Map<Long, String> storedNames = new HashMap<>();
    private long groupId = OWN_ID;
    private final LocalIdentity identity = new LocalIdentity(
            createGroup(createId(1, OWN_ID), "n1", "n2", "n3"), () -> groupId, storedNames::get, null);
    private ServingPolicy policy = new ServingPolicy(false);

    @Test
    void refusesWhileFileNamesOtherGeneration() {
        setGeneration(createId(2, OTHER_ID));
        assertThat(findRefusal()).contains("recovered or restored without node n1");

        setGeneration(createId(3, OWN_ID));
        assertThat(findRefusal()).isNull();
    }

    @Test
    void remembersNewerFileOfNodeThatHasStopped() {
        assertThat(findRefusal(createReport("n2", null, createId(2, OTHER_ID)))).isNotNull();

        assertThat(findRefusal()).contains("recovered or restored without node n1");
    }

    @Test
    void forgetsGenerationWithoutDataOnceItsMemberIsUnreachable() {
        GenerationReport member = createReport("n2", OWN_ID, createId(2, OTHER_ID));
        assertThat(findRefusal(member)).isNotNull();
        assertThat(findRefusal()).isNotNull();
        assertThat(findRefusalAfterManyPolls(member)).isNotNull();

        assertThat(findRefusalAfterManyPolls()).isNull();
    }

    @Test
    void remembersGenerationWhoseDataWasReported() {
        findRefusal(createReport("n2", OWN_ID, createId(2, OTHER_ID)), createReport("n3", OTHER_ID, null));

        assertThat(findRefusalAfterManyPolls()).contains("without node n1", "the cluster file of nodes=[n2]");
    }

    @Test
    void remembersGenerationOfUnreachableEmptyNode() {
        findRefusal(createReport("n2", null, createId(2, OTHER_ID)));

        assertThat(findRefusalAfterManyPolls()).contains("without node n1", "the cluster file of nodes=[n2]");
    }

    private String findRefusalAfterManyPolls(GenerationReport... answers) {
        for (int i = 0; i < 100; i++) {
            findRefusal(answers);
        }
        return findRefusal(answers);
    }

    @Test
    void servesRecoveryBeforeAnyFileNamesIt() {
        identity.setReportedGeneration(createId(4, OTHER_ID));
        groupId = 0xC1;

        assertThat(findRefusal(createReport("n2", OTHER_ID, createId(4, OTHER_ID))))
                .isNull();
        assertThat(identity.getSnapshot().group().generation()).isEqualTo(createId(5, 0xC1));

        setGeneration(createId(6, OTHER_ID));
        assertThat(findRefusal()).isNotNull();
    }

    @Test
    void keepsUnrecordedRecoveryAcrossRestart(@TempDir Path directory) {
        groupId = 0xC1;
        assertThat(findRefusal()).isNull();
        new RecoveredGenerationMarker(directory).saveGeneration(identity.findUnrecordedGeneration());

        GenerationId saved = new RecoveredGenerationMarker(directory).getGeneration();
        LocalIdentity restarted =
                new LocalIdentity(createGroup(createId(1, OWN_ID), "n1"), () -> groupId, storedNames::get, saved);

        assertThat(restarted.getSnapshot().group().generation()).isEqualTo(createId(2, 0xC1));
    }

    @Test
    void takesNoUnrecordedGenerationIntoAnotherGroup() {
        groupId = 0xC1;
        assertThat(findRefusal()).isNull();

        storedNames.put(groupId, "other");

        assertThat(findRefusal()).contains("holds the data of group other");
        assertThat(identity.getSnapshot().findGeneration()).isNull();
    }

    @Test
    void refusesOnceGenerationWithSameNumberHasPrimary() {
        GenerationReport rival = createReport("n2", OTHER_ID, createId(1, OTHER_ID));
        assertThat(findRefusal(rival)).isNull();

        policy.recordPrimary(rival);
        assertThat(findRefusal(rival)).contains("set 'generation: 2-GROUP_ID'");

        setGeneration(createId(2, OWN_ID));
        assertThat(findRefusal(rival)).isNull();
    }

    @Test
    void refusesRestartedSoleMemberUntilMajorityAnswers() {
        policy = new ServingPolicy(true);
        assertThat(findRefusal(createReport("unlisted", null, null))).contains("has restarted as the only member");

        assertThat(findRefusal(createReport("n2", null, null))).isNull();
        assertThat(findRefusal()).isNull();
    }

    @Test
    void servesRestartedSoleMemberThatFileListsAlone() {
        policy = new ServingPolicy(true);
        identity.setGroup(createGroup(null, "n1"));

        assertThat(findRefusal()).isNull();
    }

    @Test
    void servesRestartedSoleMemberAfterRecovery() {
        policy = new ServingPolicy(true);
        assertThat(findRefusal()).isNotNull();

        groupId = 0xC1;
        assertThat(findRefusal()).isNull();
    }

    @Test
    void refusesDataOfOtherGroupUnlessFileNamesIt() {
        storedNames.put(OWN_ID, "g2");
        setGeneration(null);
        assertThat(findRefusal()).contains("holds the data of group g2");
        assertThat(identity.getSnapshot().name()).isEqualTo("g2");

        setGeneration(createId(1, OWN_ID));
        assertThat(findRefusal()).isNull();
        assertThat(identity.getSnapshot().name()).isEqualTo("g1");
    }

    private String findRefusal(GenerationReport... answers) {
        LocalIdentity.Snapshot snapshot = identity.getSnapshot();
        policy.recordAnswers(snapshot.group(), List.of(answers));
        return policy.decide(
                        snapshot, createReport("n1", groupId, snapshot.group().generation()))
                .refusal();
    }

    private void setGeneration(GenerationId generation) {
        identity.setGroup(createGroup(generation, "n1", "n2", "n3"));
    }

    private static GenerationReport createReport(String nodeId, Long groupId, GenerationId named) {
        return groupId == null
                ? new GenerationReport(nodeId, null, 0, Set.of(), named)
                : new GenerationReport(nodeId, NodeStatus.formatGroupId(groupId), EPOCH, Set.of(nodeId), named);
    }

    private static GenerationId createId(long number, long groupId) {
        return new GenerationId(number, NodeStatus.formatGroupId(groupId));
    }

    private static GroupConfig createGroup(GenerationId generation, String... nodeIds) {
        Address address = new Address("host", 1);
        return new GroupConfig(
                "g1",
                Stream.of(nodeIds)
                        .map(id -> new NodeConfig(id, "g1", "a", address, address, address, Path.of(id)))
                        .toList(),
                generation);
    }
}
