package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.GenerationId;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.RecoveryApi;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The states of a survivor from which {@code group recover} must, or must not, rebuild the group. */
class RecoverySourceIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withNodesPerGroup(3);

    private RecoveryFixture table;
    private String firstId;
    private String secondId;
    private String thirdId;

    @BeforeEach
    void createTable() throws SQLException {
        table = new RecoveryFixture(cluster);
        table.assertCompleteOnEveryMember();
        List<String> ids = table.listVoterIds();
        firstId = ids.get(0);
        secondId = ids.get(1);
        thirdId = ids.get(2);
    }

    private CommandResult recoverFrom(String id) {
        return cluster.runCommand("group", "recover", GROUP, "--from", id, "--accept-data-loss");
    }

    private void killNodes(String... ids) {
        List.of(ids).forEach(id -> cluster.getProcess(id).kill());
    }

    private void addSecondCopy() throws SQLException {
        table.eraseNode(secondId);
        cluster.startProcess(secondId);
        table.waitUntilWritable();
        table.insertRows(10);
    }

    /** Has the effect of a command that ends before it writes the cluster file. */
    private void sendRecoveryRequest(String id, @Nullable List<GroupMember> members) {
        cluster.getCluster()
                .getClient()
                .getAdminClient()
                .call(
                        cluster.getConfig().getNode(id).httpAddress(),
                        RecoveryApi.RECOVER_GROUP,
                        new RecoveryApi.RecoverRequest(members),
                        Polling.TIMEOUT);
    }

    @Test
    void completesInterruptedRecoveryAfterOtherNodesHaveJoined() throws SQLException {
        killNodes(secondId, thirdId);
        sendRecoveryRequest(
                firstId,
                Stream.of(firstId, secondId, thirdId)
                        .map(id -> GroupMember.fromConfig(cluster.getConfig().getNode(id)))
                        .toList());
        addSecondCopy();
        NodeStatus primary = cluster.readGroup(GROUP).findPrimaryStatus().orElseThrow();

        CommandResult result = recoverFrom(firstId).assertExitCode(0);

        assertThat(result.stdout()).doesNotContain("data directories");
        assertThat(ClusterFile.read(cluster.getConfig().file()).getGroup(GROUP).generation())
                .isEqualTo(new GenerationId(1, primary.groupId()));
        recoverFrom(firstId).assertExitCode(3);
    }

    @Test
    void continuesInterruptedSecondRecoveryWithoutItsSource() throws SQLException {
        killNodes(secondId, thirdId);
        recoverFrom(firstId).assertExitCode(0);
        addSecondCopy();
        List<String> joiningIds = List.of(firstId, thirdId);
        joiningIds.forEach(table::eraseNode);
        sendRecoveryRequest(
                secondId,
                Stream.of(secondId, firstId, thirdId)
                        .map(id -> GroupMember.fromConfig(cluster.getConfig().getNode(id)))
                        .toList());
        joiningIds.forEach(cluster::startProcess);
        Polling.waitUntil("every node has a vote", () -> table.listVoterIds().size() == 3);
        table.assertCompleteOnEveryMember();

        killNodes(firstId, secondId, thirdId);
        joiningIds.forEach(cluster::startProcess);

        assertThat(cluster.waitForPrimary(GROUP)).isIn(joiningIds);
        table.insertRows(10);
        recoverFrom(firstId).assertExitCode(0);
        assertThat(ClusterFile.read(cluster.getConfig().file()).getGroup(GROUP).generation())
                .isEqualTo(new GenerationId(
                        2,
                        cluster.readGroup(GROUP)
                                .findPrimaryStatus()
                                .orElseThrow()
                                .groupId()));
    }

    @Test
    void refusesEarlierGenerationAndCompletesInterruptedRecovery() throws SQLException {
        killNodes(secondId, thirdId);
        recoverFrom(firstId).assertExitCode(0);
        addSecondCopy();
        killNodes(firstId);
        cluster.startProcess(thirdId);

        assertThat(recoverFrom(thirdId).assertExitCode(3).stderr())
                .contains("nodes=[" + secondId + "] hold the current generation");

        sendRecoveryRequest(secondId, null);
        Path marker = cluster.getConfig().getNode(secondId).dataDirectory().resolve("recovered-generation");
        Polling.waitUntil("the generation is saved", () -> Files.exists(marker));
        killNodes(secondId);
        cluster.startProcess(secondId);
        assertThat(cluster.waitForPrimary(GROUP)).isEqualTo(secondId);
        NodeStatus primary = cluster.readGroup(GROUP).findPrimaryStatus().orElseThrow();

        recoverFrom(secondId).assertExitCode(0);

        assertThat(ClusterFile.read(cluster.getConfig().file()).getGroup(GROUP).generation())
                .isEqualTo(new GenerationId(2, primary.groupId()));
        assertThat(table.waitForFirstRead(secondId)).hasSize(5010);
    }

    @Test
    void recoversFromSurvivorAtNewAddress() throws Exception {
        cluster.getProcess(firstId).stop();
        killNodes(secondId, thirdId);
        Path oldDirectory = cluster.getConfig().getNode(firstId).dataDirectory();
        cluster.replaceNodeConfig(firstId, firstId);
        Path newDirectory = cluster.getConfig().getNode(firstId).dataDirectory();
        Files.createDirectories(newDirectory.getParent());
        Files.move(oldDirectory, newDirectory);
        cluster.startProcess(firstId);
        Polling.waitUntil(
                "status names the survivor",
                () -> cluster.runCommand("status", GROUP).stdout().contains("group recover g1 --from " + firstId));

        recoverFrom(firstId).assertExitCode(0);

        addSecondCopy();
        assertThat(table.readRows(cluster.waitForPrimary(GROUP))).hasSize(5010);
    }

    @Test
    void movesLastPendingMemberWithoutRemovingIt() throws SQLException {
        killNodes(secondId, thirdId);
        recoverFrom(firstId).assertExitCode(0);
        cluster.runCommand("node", "remove", thirdId, "--yes").assertExitCode(0);
        cluster.replaceNodeConfig(secondId, secondId);
        cluster.startProcess(secondId);

        CommandResult result = cluster.runCommand("node", "replace", secondId, "--with", secondId)
                .assertExitCode(0);

        assertThat(result.stderr()).doesNotContain("is no longer a member");
        table.insertRows(10);
        table.assertCompleteOnEveryMember();
        assertThat(table.listVoterIds()).containsExactlyInAnyOrder(firstId, secondId);
    }

    @Test
    void endsRepairFromLostNode() throws SQLException {
        cluster.executeSql(
                GROUP,
                "CREATE TABLE shop.filler (id BIGINT PRIMARY KEY, label CHAR(36), KEY (label))",
                "INSERT INTO shop.filler VALUES (1, UUID())");
        cluster.executeSql(
                GROUP,
                IntStream.range(0, 17)
                        .mapToObj(power ->
                                "INSERT INTO shop.filler SELECT id + %d, UUID() FROM shop.filler".formatted(1 << power))
                        .toArray(String[]::new));
        cluster.waitUntilHealthy(GROUP);
        cluster.runCommand("group", "repair", GROUP, "--from", thirdId, "--yes").assertExitCode(0);
        killNodes(thirdId, secondId);

        recoverFrom(firstId).assertExitCode(0);

        Polling.waitUntil(
                "the repair has ended",
                () -> cluster.readGroup(GROUP)
                        .findPrimaryStatus()
                        .filter(status -> !status.alerts().toString().contains("repair"))
                        .isPresent());
        addSecondCopy();
    }
}
