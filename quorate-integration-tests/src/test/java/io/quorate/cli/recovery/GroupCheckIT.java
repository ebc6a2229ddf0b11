package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

class GroupCheckIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private final TableDamage damage = new TableDamage(CLUSTER);
    private RecoveryFixture table;

    @BeforeEach
    void createTable() throws SQLException {
        table = new RecoveryFixture(CLUSTER);
    }

    private static CommandResult checkGroup() {
        return CLUSTER.runCommand("group", "check", GROUP);
    }

    private static String listProblems() {
        return CLUSTER.runCommand("status", "--problems").stdout();
    }

    /** Repeats only a refusal, which a node gets until it has caught up after its restart. */
    private static void switchOverTo(String node) {
        waitUntil(node + " is the primary", () -> {
            CommandResult result = CLUSTER.runCommand("switchover", GROUP, "--to", node, "--yes");
            assertThat(result.exitCode()).as(result.stderr()).isIn(0, 3);
            return result.exitCode() == 0;
        });
        assertThat(CLUSTER.waitForPrimary(GROUP)).isEqualTo(node);
    }

    private static long countEvents(String type) {
        return CLUSTER.runCommand("events", GROUP)
                .stdout()
                .lines()
                .filter(line -> line.contains(" " + type + " "))
                .count();
    }

    @Test
    void findsNoDifferenceDuringWritesDdlCutOversAndFailover() throws Exception {
        long quarantineCount = countEvents("quarantine");
        AtomicBoolean stopped = new AtomicBoolean();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            Future<List<CommandResult>> checks = executor.submit(() -> Stream.generate(GroupCheckIT::checkGroup)
                    .takeWhile(_ -> !stopped.get())
                    .toList());
            try {
                for (int round = 0; round < 3; round++) {
                    changeRowsAndLayout(round);
                    String primary = CLUSTER.waitForPrimary(GROUP);
                    CLUSTER.getProcess(primary).kill();
                    assertThat(checkGroup().assertExitCode(4).stdout())
                            .contains("node=" + primary + " result=incomplete");
                    CLUSTER.startProcess(primary);
                }
            } finally {
                stopped.set(true);
            }
            assertThat(checks.get())
                    .isNotEmpty()
                    .allSatisfy(result -> assertThat(result.exitCode()).isIn(0, 4));
        }
        CLUSTER.waitUntilHealthy(GROUP);
        JsonNode report = CLUSTER.runJsonCommand("group", "check", GROUP);
        assertThat(report.get("result").asString()).isEqualTo("consistent");
        assertThat(report.get("entry_count").asLong()).isEqualTo(5 * 5000);
        assertThat(countEvents("quarantine")).isEqualTo(quarantineCount);
    }

    private static void changeRowsAndLayout(int round) throws SQLException {
        CLUSTER.executeSql(
                GROUP,
                IntStream.range(0, 200)
                        .mapToObj(id -> "UPDATE shop.items SET label = UUID() WHERE id = " + id * 25)
                        .toArray(String[]::new));
        CLUSTER.executeSql(
                GROUP,
                "CREATE TABLE shop.other (id INT PRIMARY KEY)",
                "ALTER TABLE shop.items ADD COLUMN c%d INT DEFAULT 7".formatted(round),
                "ALTER TABLE shop.items ADD INDEX (c%d DESC, label(5))".formatted(round),
                "ALTER TABLE shop.items MODIFY id %s, ALGORITHM=COPY".formatted(round % 2 == 0 ? "BIGINT" : "INT"),
                "DROP TABLE shop.other");
    }

    @Test
    void backgroundCheckDeposesAndRepairsPrimaryWithEmptyTable() throws Exception {
        String node = CLUSTER.listReplicas(GROUP).getFirst();
        long repairCount = countEvents("repair");
        damage.runWithoutBackgroundCheck(() -> {
            damage.truncateIndexes(node, "items", 0, 0, 1);
            switchOverTo(node);
            List<String> rows = table.readRows(node);
            ExpectedFailure.assertStillFails(
                    "bug-silent-damage-is-served", () -> assertThat(rows).hasSize(5000));
        });

        waitUntil(node + " is repaired", () -> countEvents("repair") > repairCount);

        assertThat(CLUSTER.runCommand("events", GROUP).stdout())
                .contains("data differs from the majority: nodes=" + node);
        table.assertCompleteOnEveryMember();
        assertThat(CLUSTER.getConfig().getNode(node).dataDirectory().resolve("quarantine"))
                .isDirectoryContaining("glob:**/tables-*");
    }

    @Test
    void nodesWithLostRowAndLostIndexEntryStayQuarantinedAcrossRestartUntilRepaired() throws Exception {
        List<String> nodes = CLUSTER.listReplicas(GROUP).subList(0, 2);
        // A file in place of the directory fails every repair, because the tables cannot be set aside.
        List<Path> obstacles = nodes.stream()
                .map(node -> CLUSTER.getConfig().getNode(node).dataDirectory().resolve("quarantine"))
                .toList();
        for (Path path : obstacles) {
            Directories.deleteRecursively(path);
            Files.createFile(path);
        }
        damage.runWithoutBackgroundCheck(() -> {
            damage.truncateIndexes(nodes.get(0), "items", 4999, 0);
            damage.truncateIndexes(nodes.get(1), "items", 4999, 1);
            switchOverTo(nodes.get(0));
            assertThat(checkGroup().assertExitCode(1).stdout())
                    .contains(nodes.get(0) + " result=inconsistent", nodes.get(1) + " result=inconsistent");
        });

        assertThat(CLUSTER.waitForPrimary(GROUP)).isNotIn(nodes);
        CLUSTER.getProcess(nodes.get(0)).kill();
        CLUSTER.startProcess(nodes.get(0));
        for (String node : nodes) {
            table.waitForReadRefusal(CLUSTER.getConfig().getNode(node), "quarantined");
            CLUSTER.runCommand("switchover", GROUP, "--to", node, "--yes").assertExitCode(3);
        }
        assertThat(listProblems()).contains("quarantined", "shop.items");
        table.insertRows(10);
        obstacles.forEach(Directories::deleteRecursively);
        table.assertCompleteOnEveryMember();
        checkGroup().assertExitCode(0);
    }

    @Test
    void quarantinesMinorityWithExtraRowsUntilItIsChosenAsTheRightCopy() throws Exception {
        List<String> nodes = table.listVoterIds();
        damage.runWithoutBackgroundCheck(
                () -> nodes.subList(0, 3).forEach(node -> damage.truncateIndexes(node, "items", 0, 0, 1)));

        assertThat(checkGroup().assertExitCode(1).stdout()).contains("rows that the majority lacks");

        for (String node : nodes.subList(3, 5)) {
            table.waitForReadRefusal(CLUSTER.getConfig().getNode(node), "quarantined");
            assertThat(CLUSTER.runCommand("switchover", GROUP, "--to", node, "--yes")
                            .exitCode())
                    .isNotZero();
        }
        waitUntil(
                "another node is the primary",
                () -> CLUSTER.runCommand("switchover", GROUP, "--yes").exitCode() == 0);
        waitUntil("the new primary has the finding", () -> listProblems().contains("quorate group repair g1"));
        assertThat(countEvents("inconsistency")).isPositive();

        repairGroupFrom(nodes.getLast());
        table.assertCompleteOnEveryMember();
        checkGroup().assertExitCode(0);
    }

    @Test
    void endsFindingOfExtraRowsOnceTheirTableIsDropped() throws Exception {
        List<String> nodes = table.listVoterIds();
        damage.runWithoutBackgroundCheck(
                () -> nodes.subList(0, 3).forEach(node -> damage.truncateIndexes(node, "items", 0, 0, 1)));
        assertThat(checkGroup().assertExitCode(1).stdout()).contains("rows that the majority lacks");

        damage.dropTable("items");

        waitUntil("no node is quarantined", () -> !listProblems().contains("quarantined"));
        waitUntil("every node is compared", () -> checkGroup().exitCode() == 0);
        assertThat(listProblems()).doesNotContain("majority lacks");
    }

    @Test
    void replacesExtraRowsAndTheirCheckpointsOnceTheMajorityIsChosen() throws Exception {
        List<String> nodes = table.listVoterIds();
        NodeConfig minority = CLUSTER.getConfig().getNode(nodes.getLast());
        Path outgoing = new DataDirectory(minority.dataDirectory()).getOutgoingSnapshotDirectory();
        damage.runWithoutBackgroundCheck(() -> {
            nodes.subList(0, 3).forEach(node -> damage.truncateIndexes(node, "items", 0, 0, 1));
            // A restart adopts this directory as the checkpoint of an interrupted transfer.
            Files.createDirectories(outgoing.resolve("%016x.%016x.absent-peer".formatted(1, 2)));
            damage.restartNode(minority.id());
        });
        checkGroup().assertExitCode(1);
        table.waitForReadRefusal(minority, "quarantined");
        CLUSTER.runCommand("group", "repair", GROUP, "--from=unknown", "--yes").assertExitCode(2);

        CLUSTER.getProcess(nodes.get(3)).kill();
        repairGroupFrom(nodes.getFirst());
        assertThat(listProblems()).contains("the group repair waits for nodes=");
        CLUSTER.startProcess(nodes.get(3));

        table.waitForRowsOnEveryMember(List.of());
        checkGroup().assertExitCode(0);
        assertThat(outgoing).isDirectoryNotContaining("glob:**absent-peer");
        assertThat(minority.dataDirectory().resolve("quarantine")).isDirectoryContaining("glob:**/tables-*");
    }

    @Test
    void keepsExtraRowsThroughARewriteAndAnAbsenceBeyondTheLogRetention() throws Exception {
        List<String> nodes = table.listVoterIds();
        String absentNode = nodes.getLast();
        damage.runWithoutBackgroundCheck(
                () -> nodes.subList(0, 3).forEach(node -> damage.truncateIndexes(node, "items", 0, 0, 1)));
        checkGroup().assertExitCode(1);
        for (String node : nodes.subList(3, 5)) {
            table.waitForReadRefusal(CLUSTER.getConfig().getNode(node), "quarantined");
        }
        waitUntil("an intact node is the primary", () -> nodes.indexOf(CLUSTER.waitForPrimary(GROUP)) < 3);

        CLUSTER.executeSql(GROUP, "ALTER TABLE shop.items MODIFY id BIGINT, ALGORITHM=COPY");
        assertThat(listProblems()).contains("quorate group repair g1");

        CLUSTER.getProcess(absentNode).stop();
        table.writeBeyondLogRetention();
        CLUSTER.startProcess(absentNode);
        waitUntil("the snapshot is withheld", () -> listProblems().contains("needs a snapshot to catch up"));
        table.waitForReadRefusal(CLUSTER.getConfig().getNode(absentNode), "");
        CLUSTER.runCommand("group", "repair", GROUP, "--from", absentNode, "--yes")
                .assertExitCode(3);

        repairGroupFrom(nodes.get(3));
        assertThat(table.readRows(CLUSTER.waitForPrimary(GROUP))).hasSize(5000);
        waitUntil(
                "every node is compared",
                () -> checkGroup().exitCode() == 0 && !listProblems().contains("the group repair waits for"));
        table.assertCompleteOnEveryMember();
    }

    @Test
    void repairsNodeThatLacksAnAccount() throws Exception {
        CLUSTER.runCommand("user", "add", "auditor").assertExitCode(0);
        String node = CLUSTER.listReplicas(GROUP).getFirst();
        long repairCount = countEvents("repair");
        damage.deleteMetadata(node, "account/");

        waitUntil(node + " is repaired", () -> checkGroup().exitCode() == 0 && countEvents("repair") > repairCount);

        assertThat(CLUSTER.runCommand("events", GROUP).stdout())
                .contains("data differs from the majority: nodes=" + node + " table=(definitions and accounts)");
    }

    private static void repairGroupFrom(String source) {
        waitUntil(
                "the repair has started",
                () -> CLUSTER.runCommand("group", "repair", GROUP, "--from", source, "--yes")
                                .exitCode()
                        == 0);
        waitUntil(
                "the repair has ended",
                () -> CLUSTER.readGroup(GROUP)
                        .findPrimaryStatus()
                        .filter(status -> !status.toString().matches(".*(repairing the nodes|majority).*"))
                        .isPresent());
    }
}
