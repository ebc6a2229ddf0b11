package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class GroupRecoveryIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1);

    private CommandResult recoverFrom(String id) {
        return cluster.runCommand("group", "recover", GROUP, "--from", id, "--accept-data-loss");
    }

    @Test
    void recoversFromOneSurvivorAndExcludesTheOldMembersUntilTheyAreErased() throws Exception {
        RecoveryFixture table = new RecoveryFixture(cluster);
        table.assertCompleteOnEveryMember();
        String survivor = cluster.listReplicas(GROUP).getFirst();
        List<String> oldMembers =
                table.listVoterIds().stream().filter(id -> !id.equals(survivor)).toList();
        assertThat(recoverFrom(survivor).assertExitCode(3).stderr()).contains("majority");
        oldMembers.forEach(id -> cluster.getProcess(id).kill());
        cluster.runCommand("failover", GROUP, "--yes").assertExitCode(3);
        assertThat(cluster.runCommand("group", "recover", GROUP, "--from", survivor)
                        .assertExitCode(3)
                        .stderr())
                .contains("--accept-data-loss");

        recoverFrom(survivor).assertExitCode(0);

        table.assertWritesAreRefused();
        cluster.getProcess(survivor).kill();
        oldMembers.parallelStream().forEach(cluster::startProcess);
        assertOutOfService(table, oldMembers);
        cluster.startProcess(survivor);
        cluster.waitForPrimary(GROUP);
        assertOutOfService(table, oldMembers);
        assertThat(table.listVoterIds()).containsExactly(survivor);
        assertThat(cluster.runCommand("node", "add", oldMembers.getFirst())
                        .assertExitCode(3)
                        .stderr())
                .contains("another group identity");

        table.assertWritesAreRefused();

        table.addEmptyNodes(oldMembers.subList(0, 2));
        table.insertRows(10);
        table.addEmptyNodes(oldMembers.subList(2, 4));
        assertThat(table.listVoterIds()).hasSize(5);
        table.assertCompleteOnEveryMember();
    }

    @Test
    void retiresOldMembersDurablyIfTheirFileNamesNoGeneration() throws Exception {
        RecoveryFixture table = new RecoveryFixture(cluster);
        table.assertCompleteOnEveryMember();
        List<String> ids = table.listVoterIds();
        List<String> oldMembers = ids.subList(1, ids.size());
        oldMembers.forEach(id -> cluster.getProcess(id).kill());
        recoverFrom(ids.getFirst()).assertExitCode(0);
        ClusterFile.write(cluster.getConfig());

        oldMembers.parallelStream().forEach(cluster::startProcess);

        for (String id : oldMembers) {
            Polling.waitUntil(id + " is stale", () -> readStatus(id).trust() == NodeStatus.Trust.STALE);
        }
        assertOutOfService(table, oldMembers);
        assertThat(table.listVoterIds()).containsExactly(ids.getFirst());
    }

    @Test
    void refusesDeposedPrimaryBesideSurvivorOfLaterEpoch() throws Exception {
        RecoveryFixture table = new RecoveryFixture(cluster);
        List<String> ids = table.listVoterIds();
        String deposedId = cluster.waitForPrimary(GROUP);
        cluster.getProcess(deposedId).kill();
        table.insertRows(10);
        String survivor = cluster.waitForPrimary(GROUP);
        ids.forEach(id -> cluster.getProcess(id).kill());
        List.of(deposedId, survivor).parallelStream().forEach(cluster::startProcess);

        assertThat(recoverFrom(deposedId).assertExitCode(3).stderr()).contains("recover from " + survivor);

        recoverFrom(survivor).assertExitCode(0);
        assertThat(table.waitForFirstRead(survivor)).hasSize(5010);
    }

    private NodeStatus readStatus(String id) {
        return cluster.getCluster()
                .getClient()
                .getAdminClient()
                .findStatus(cluster.getConfig().getNode(id).httpAddress(), Polling.TIMEOUT)
                .orElseThrow();
    }

    private void assertOutOfService(RecoveryFixture table, List<String> ids) {
        for (String id : ids) {
            NodeConfig node = cluster.getConfig().getNode(id);
            table.waitForReadRefusal(node, "the group was recovered or restored without node " + id);
            assertThat(readStatus(id).state()).isEqualTo(NodeStatus.State.NO_PRIMARY);
        }
    }
}
