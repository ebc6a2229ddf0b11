package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** In a group of three, a damaged node and one snapshot of it are a majority. */
class CopiedMajorityIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(3);

    @Test
    void overrulesNoIntactNodeAndAddsNoMemberUntilACopyIsChosen() throws Exception {
        RecoveryFixture table = new RecoveryFixture(CLUSTER);
        TableDamage damage = new TableDamage(CLUSTER);
        table.writeBeyondLogRetention();
        String intactNode = CLUSTER.waitForPrimary(GROUP);
        List<String> replicas = CLUSTER.listReplicas(GROUP);
        String receiver = replicas.getLast();
        damage.runWithoutBackgroundCheck(() -> {
            damage.truncateIndexes(replicas.getFirst(), "items", 4900, 0);
            table.eraseNode(receiver);
            CLUSTER.startProcess(receiver);
            table.waitForFirstRead(receiver);
            damage.restartNode(receiver);
        });

        assertThat(CLUSTER.runCommand("group", "check", GROUP).assertExitCode(1).stdout())
                .contains("no majority agrees")
                .doesNotContain("the majority lacks");
        assertThat(table.readRows(intactNode)).hasSize(5000);

        CLUSTER.runCommand("node", "remove", receiver, "--yes").assertExitCode(0);
        table.eraseNode(receiver);
        CLUSTER.startProcess(receiver);
        assertThat(CLUSTER.runCommand("node", "add", receiver).assertExitCode(3).stderr())
                .contains("no majority agrees", "quorate group repair g1");

        CLUSTER.runJsonCommand("group", "repair", GROUP, "--from", intactNode, "--yes");
        waitUntil(
                "the repair has ended",
                () -> !CLUSTER.runCommand("status", "--problems").stdout().contains("repair"));
        CLUSTER.runCommand("node", "add", receiver).assertExitCode(0);
        table.assertCompleteOnEveryMember();
    }
}
