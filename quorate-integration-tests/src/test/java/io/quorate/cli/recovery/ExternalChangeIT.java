package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.Directories;
import io.quorate.store.ExternalChange;
import io.quorate.testing.ClusterFixture;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program opens the tables of stopped nodes. */
class ExternalChangeIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String REASON = "another program has opened its tables";

    private final TableDamage damage = new TableDamage(CLUSTER);
    private RecoveryFixture table;

    @BeforeEach
    void createTable() throws SQLException {
        table = new RecoveryFixture(CLUSTER);
        waitUntil(
                "every node is at group version 3",
                () -> CLUSTER.readGroup(GROUP).listStatuses().stream()
                        .allMatch(status -> status.groupVersion().applied() >= 3));
        waitUntil("every node is compared", () -> table.listVoterIds().stream().noneMatch(ExternalChangeIT::hasMarker));
        table.assertCompleteOnEveryMember();
    }

    private static boolean hasMarker(String node) {
        return Arrays.stream(getTablesDirectory(node).toFile().listFiles())
                .anyMatch(generation -> new File(generation, "opened-externally").exists());
    }

    private static Path getTablesDirectory(String node) {
        return new DataDirectory(CLUSTER.getConfig().getNode(node).dataDirectory()).getTablesDirectory();
    }

    /** Fails if the first successful read lacks rows. */
    private void assertFirstReadComplete(String node) {
        assertThat(table.waitForFirstRead(node)).hasSize(5000);
    }

    @Test
    void repairsChangedNodeBeforeItServes() throws Exception {
        String node = CLUSTER.listReplicas(GROUP).getFirst();
        damage.runWithoutBackgroundCheck(() -> {
            CLUSTER.getProcess(node).stop();
            ExternalChange.DELETE_ROWS.applyChange(getTablesDirectory(node));
            CLUSTER.startProcess(node);

            assertFirstReadComplete(node);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void keepsUnchangedMinorityInServiceUntilRepair(int changedCount) throws Exception {
        String intactNode = CLUSTER.waitForPrimary(GROUP);
        List<String> nodes = table.listVoterIds().stream()
                .filter(node -> !node.equals(intactNode))
                .limit(changedCount)
                .toList();
        for (String node : nodes) {
            CLUSTER.getProcess(node).stop();
            ExternalChange.DELETE_ROWS.applyChange(getTablesDirectory(node));
        }

        nodes.parallelStream().forEach(CLUSTER::startProcess);

        waitUntil(
                "a whole check has found no majority",
                () -> CLUSTER.runCommand("group", "check", GROUP)
                        .stdout()
                        .contains("no majority agrees: nodes=g1-n1,g1-n2,g1-n3,g1-n4,g1-n5"));
        assertFirstReadComplete(intactNode);
        nodes.forEach(node -> table.waitForReadRefusal(CLUSTER.getConfig().getNode(node), REASON));
        waitUntil(
                "the repair has started",
                () -> CLUSTER.runCommand("group", "repair", GROUP, "--from", intactNode, "--yes")
                                .exitCode()
                        == 0);
        nodes.forEach(this::assertFirstReadComplete);
        table.assertCompleteOnEveryMember();
        waitForEndOfRepair();
    }

    @Test
    void repairsDamagedVoterIfEveryOtherWasOnlyOpened() throws Exception {
        List<String> nodes = table.listVoterIds();
        String damagedNode = nodes.getLast();
        damage.runWithoutBackgroundCheck(() -> {
            damage.truncateIndexes(damagedNode, "items", 4000, 0);
            List<String> openedNodes = nodes.subList(0, 4);
            for (String node : openedNodes) {
                CLUSTER.getProcess(node).stop();
                ExternalChange.OPEN_ONLY.applyChange(getTablesDirectory(node));
            }
            openedNodes.parallelStream().forEach(CLUSTER::startProcess);
            openedNodes.forEach(this::assertFirstReadComplete);
            CLUSTER.waitForPrimary(GROUP);

            assertThat(CLUSTER.runCommand("group", "check", GROUP).stdout())
                    .contains("data differs from the majority: nodes=" + damagedNode)
                    .doesNotContain("no majority");
            assertFirstReadComplete(damagedNode);
        });
    }

    @Test
    void acceptsNoPassThatPrecededTheChange() throws Exception {
        String node = CLUSTER.listReplicas(GROUP).getFirst();
        Path directory = CLUSTER.getConfig().getNode(node).dataDirectory();
        Path earlierCopy = directory.resolveSibling("earlier-copy");
        CLUSTER.getProcess(node).stop();
        assertThat(new ProcessBuilder("cp", "-a", directory.toString(), earlierCopy.toString())
                        .start()
                        .waitFor())
                .isZero();
        ExternalChange.DELETE_ABSENT_KEY.applyChange(getTablesDirectory(node));
        CLUSTER.startProcess(node);
        assertFirstReadComplete(node);

        CLUSTER.getProcess(node).stop();
        Directories.deleteRecursively(directory);
        Files.move(earlierCopy, directory);
        ExternalChange.DELETE_ROWS.applyChange(getTablesDirectory(node));
        CLUSTER.startProcess(node);

        assertFirstReadComplete(node);
    }

    @Test
    void promotesNoChangedNodeWhileAnUnchangedOneIsDown() throws Exception {
        List<String> nodes = table.listVoterIds();
        nodes.forEach(node -> CLUSTER.getProcess(node).stop());
        ExternalChange.DROP_COLUMN_FAMILY.applyChange(getTablesDirectory(nodes.get(0)));
        ExternalChange.DELETE_ABSENT_KEY.applyChange(getTablesDirectory(nodes.get(1)));
        ExternalChange.DELETE_ROWS_AND_COMPACT.applyChange(getTablesDirectory(nodes.get(2)));

        nodes.subList(0, 3).parallelStream().forEach(CLUSTER::startProcess);

        try {
            waitUntil("the status names the reason and the command", () -> {
                String problems = CLUSTER.runCommand("status", "--problems").stdout();
                return problems.contains(REASON) && problems.contains("quorate group repair g1");
            });
            assertThat(CLUSTER.runCommand("failover", GROUP, "--yes").exitCode())
                    .isEqualTo(3);
            CLUSTER.runJsonCommand("group", "repair", GROUP, "--from", nodes.get(1), "--yes");
            assertFirstReadComplete(nodes.get(0));
        } finally {
            nodes.subList(3, 5).parallelStream().forEach(CLUSTER::startProcess);
        }
        table.assertCompleteOnEveryMember();
        waitForEndOfRepair();
    }

    private static void waitForEndOfRepair() {
        waitUntil(
                "the repair has ended",
                () -> !CLUSTER.runCommand("status", "--problems").stdout().contains("repair"));
    }

    @Test
    void resumesWithoutAnOperatorIfEveryNodeWasOpened() throws Exception {
        List<String> nodes = table.listVoterIds();
        nodes.forEach(node -> CLUSTER.getProcess(node).stop());
        for (String node : nodes) {
            ExternalChange.DELETE_ABSENT_KEY.applyChange(getTablesDirectory(node));
        }

        nodes.parallelStream().forEach(CLUSTER::startProcess);

        table.assertCompleteOnEveryMember();
        table.insertRows(10);
    }
}
