package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A {@code group repair} whose first pass misses some nodes. */
class GroupRepairIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String PENDING_REASON = "has not been compared";

    private final TableDamage damage = new TableDamage(CLUSTER);
    private RecoveryFixture table;
    private String source;
    private List<String> replicas;

    @BeforeEach
    void createTable() throws SQLException {
        table = new RecoveryFixture(CLUSTER);
        source = CLUSTER.waitForPrimary(GROUP);
        replicas = CLUSTER.listReplicas(GROUP);
    }

    @AfterEach
    void waitForEndOfRepair() throws SQLException {
        waitUntil(
                "the repair has ended",
                () -> CLUSTER.readGroup(GROUP)
                        .findPrimaryStatus()
                        .filter(status -> !status.alerts().toString().contains("repair"))
                        .isPresent());
        table.assertCompleteOnEveryMember();
    }

    private static void delayApply(List<String> nodes, String duration) {
        nodes.forEach(node -> CLUSTER.runJsonCommand("fault", "delay-apply", node, duration));
    }

    private static String listProblems() {
        return CLUSTER.runCommand("status", "--problems").stdout();
    }

    private void startRepairWithout(List<String> missedNodes) {
        CLUSTER.runJsonCommand("group", "repair", GROUP, "--from", source, "--yes");
        String alert = "the group repair waits for nodes="
                + String.join(",", missedNodes.stream().sorted().toList());
        waitUntil(alert, () -> listProblems().contains(alert));
    }

    private void waitForComparisonRefusal(String node) {
        table.waitForReadRefusal(CLUSTER.getConfig().getNode(node), PENDING_REASON);
    }

    private void assertReadRefusal(String node) {
        assertThat(catchThrowable(() -> table.readRows(node)))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getErrorCode()).isEqualTo(1290));
    }

    private void waitForReads(String node) {
        waitUntil(node + " serves reads", () -> catchThrowable(() -> table.readRows(node)) == null);
    }

    @Test
    void copiesNoSnapshotFromUncomparedNodes() throws Exception {
        // A node that has lost only its tables asks its peers in this order, for any index that its log continues.
        List<String> nodes = table.listVoterIds();
        List<String> rejectedNodes = nodes.subList(0, 3);
        String receiver = nodes.get(3);
        source = nodes.getLast();
        waitUntil(source + " is the primary", () -> {
            CLUSTER.runCommand("switchover", GROUP, "--to", source, "--yes");
            return CLUSTER.waitForPrimary(GROUP).equals(source);
        });
        table.writeBeyondLogRetention();
        damage.runWithoutBackgroundCheck(() -> {
            rejectedNodes.forEach(node -> damage.truncateIndexes(node, "items", 0, 0, 1));
            delayApply(rejectedNodes, "10m");
        });
        startRepairWithout(rejectedNodes);

        CLUSTER.getProcess(receiver).kill();
        Directories.deleteRecursively(
                new DataDirectory(CLUSTER.getConfig().getNode(receiver).dataDirectory()).getTablesDirectory());
        CLUSTER.startProcess(receiver);

        waitForReads(receiver);
        List<String> rows = table.readRows(receiver);
        delayApply(rejectedNodes, "0s");
        assertThat(rows).hasSize(5000);
    }

    @Test
    void promotesNoUncomparedNodeUntilItIsChosen() throws Exception {
        delayApply(replicas, "10m");
        startRepairWithout(replicas);

        CLUSTER.getProcess(source).kill();
        delayApply(replicas, "0s");

        waitUntil("the status names the command", () -> listProblems().contains("quorate group repair g1"));
        replicas.forEach(this::assertReadRefusal);
        assertThat(CLUSTER.readGroup(GROUP).findPrimary()).isEmpty();

        CLUSTER.runJsonCommand("group", "repair", GROUP, "--from", replicas.getFirst(), "--yes");

        CLUSTER.waitForPrimary(GROUP);
        table.insertRows(10);
        replicas.forEach(this::waitForReads);
        CLUSTER.startProcess(source);
    }

    @Test
    void servesOnlyTheChosenCopyOnceTheCommandHasReturned() throws Exception {
        String formerPrimary = source;
        source = replicas.getLast();
        List<String> rejectedNodes = replicas.subList(0, 3);
        damage.runWithoutBackgroundCheck(() -> {
            rejectedNodes.forEach(node -> damage.truncateIndexes(node, "items", 0, 0, 1));
            delayApply(rejectedNodes, "10m");
        });

        CLUSTER.runJsonCommand("group", "repair", GROUP, "--from", source, "--yes");

        try {
            rejectedNodes.forEach(this::assertReadRefusal);
            rejectedNodes.forEach(this::waitForComparisonRefusal);
            assertThat(CLUSTER.waitForPrimary(GROUP)).isEqualTo(source);
            waitForReads(formerPrimary);
            table.insertRows(10);
            rejectedNodes.forEach(this::assertReadRefusal);
        } finally {
            delayApply(rejectedNodes, "0s");
        }
    }

    @Test
    void choosesAnotherCopyAfterTheLossOfTheOnlyNodeInService() throws Exception {
        List<String> quarantinedNodes = replicas.subList(0, 2);
        List<String> absentNodes = replicas.subList(2, 4);
        // A file in place of the directory fails every repair, because the tables cannot be set aside.
        List<Path> obstacles = quarantinedNodes.stream()
                .map(node -> CLUSTER.getConfig().getNode(node).dataDirectory().resolve("quarantine"))
                .toList();
        for (Path path : obstacles) {
            Directories.deleteRecursively(path);
            Files.createFile(path);
        }
        damage.runWithoutBackgroundCheck(
                () -> quarantinedNodes.forEach(node -> damage.truncateIndexes(node, "items", 0, 0, 1)));
        absentNodes.forEach(node -> CLUSTER.getProcess(node).kill());
        startRepairWithout(absentNodes);

        CLUSTER.getProcess(source).kill();
        absentNodes.parallelStream().forEach(CLUSTER::startProcess);
        absentNodes.forEach(this::waitForComparisonRefusal);
        waitUntil("the status names the command", () -> listProblems().contains("quorate group repair g1"));

        CLUSTER.runJsonCommand("group", "repair", GROUP, "--from", absentNodes.getFirst(), "--yes");

        CLUSTER.waitForPrimary(GROUP);
        table.insertRows(10);
        obstacles.forEach(Directories::deleteRecursively);
        CLUSTER.startProcess(source);
    }

    @Test
    void recoversTheGroupFromAnUncomparedNode() throws Exception {
        String survivor = replicas.getFirst();
        List<String> lostNodes =
                table.listVoterIds().stream().filter(id -> !id.equals(survivor)).toList();
        CLUSTER.getProcess(survivor).kill();
        startRepairWithout(List.of(survivor));
        waitUntil("the other nodes are compared", () -> !listProblems().contains("repairing the nodes"));
        // Without a majority of the compared nodes, no range has a verdict.
        delayApply(replicas.subList(1, 4), "10m");
        CLUSTER.startProcess(survivor);
        waitForComparisonRefusal(survivor);
        lostNodes.forEach(table::eraseNode);

        CLUSTER.runJsonCommand("group", "recover", GROUP, "--from", survivor, "--accept-data-loss");

        waitUntil("the repair has ended", () -> !listProblems().contains("the group repair waits"));
        table.addEmptyNodes(lostNodes);
        table.insertRows(10);
    }
}
