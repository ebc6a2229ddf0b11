package io.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.AtomicFiles;
import io.quorate.base.Parallel;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.status.ClusterReport;
import io.quorate.cluster.status.CoordinatorStatus;
import io.quorate.cluster.status.Problem;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import io.quorate.testing.SampleTable;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

class RolloutIT {
    private static final List<String> GROUPS = List.of("g1", "g2");

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(GROUPS.size()).withCoordinators(2);

    @BeforeEach
    void createTables() throws SQLException {
        for (String group : GROUPS) {
            SampleTable.recreateTable(CLUSTER, group);
        }
    }

    @Test
    void survivesLossOfEveryCoordinatorAndFailoverOfTheirGroup() throws SQLException {
        JsonNode started = startRollout("survivor", "--canary=1", "--max-rows-per-second=1")
                .assertExitCode(0)
                .parseJson();
        assertThat(started.at("/groups/1/wait_reason").asString()).isEqualTo("canary=1");

        CLUSTER.getProcess("c1").kill();
        CLUSTER.getProcess("c2").kill();
        CLUSTER.getProcess(CLUSTER.waitForPrimary("g1")).kill();
        CLUSTER.startProcess("c2");
        JsonNode finished = CLUSTER.runJsonCommand(
                "migration", "throttle", "survivor", "--max-rows-per-second=0", "--wait", "--timeout=2m");

        assertThat(finished.get("state").asString()).isEqualTo("completed");
        assertQuantityTypes("SMALLINT", "SMALLINT");
    }

    @Test
    void retriesGroupThatRolledBackAndRevertsAll() throws SQLException {
        CLUSTER.executeSql("g2", "INSERT INTO shop.items VALUES (0, 100000)");

        JsonNode halted = startRollout("narrow", "--max-concurrent-groups=1", "--wait")
                .assertExitCode(1)
                .parseJson();

        assertThat(halted.get("error").asString()).contains("100000", "new_layout=[g1], old_layout=[g2]");
        assertQuantityTypes("SMALLINT", "INT");

        CLUSTER.executeSql("g2", "DELETE FROM shop.items WHERE id = 0");
        CLUSTER.runJsonCommand("migration", "retry", "narrow", "--wait", "--timeout=2m");
        assertQuantityTypes("SMALLINT", "SMALLINT");

        CLUSTER.runJsonCommand("migration", "revert", "narrow", "--wait", "--timeout=2m");
        assertQuantityTypes("INT", "INT");
    }

    @Test
    void failsWaitIfAGroupHasRevertedTheChange() throws SQLException {
        String[] startInOneGroup = {
            "migration",
            "start",
            SampleTable.NARROW_QUANTITY,
            "--database=shop",
            "--id=undone",
            "--groups=g2",
            "--wait",
            "--timeout=2m"
        };
        CLUSTER.runCommand(startInOneGroup).assertExitCode(0);
        CLUSTER.runJsonCommand("migration", "revert", "undone", "--groups=g2", "--wait", "--timeout=2m");

        CommandResult rollout = startRollout("undone", "--wait");

        assertQuantityTypes("SMALLINT", "INT");
        assertThat(rollout.assertExitCode(1).stderr()).contains("was reverted in groups=[g2]");
        CLUSTER.runCommand(startInOneGroup).assertExitCode(1);
        CLUSTER.runJsonCommand("migration", "show", "undone");
        CLUSTER.runJsonCommand("migration", "show", "undone", "--groups=g1", "--wait");
        CLUSTER.runJsonCommand("migration", "revert", "undone", "--wait", "--timeout=2m");
        assertQuantityTypes("INT", "INT");
    }

    @Test
    void completesPostponedGroupsSeparately() throws SQLException {
        startRollout("postponed", "--max-concurrent-groups=1", "--postpone-cut-over", "--wait")
                .assertExitCode(0);

        CLUSTER.runJsonCommand("migration", "complete", "postponed", "--groups=g2", "--wait", "--timeout=2m");
        assertQuantityTypes("INT", "SMALLINT");

        CLUSTER.runJsonCommand("migration", "complete", "postponed", "--wait", "--timeout=2m");
        assertQuantityTypes("SMALLINT", "SMALLINT");
    }

    @Test
    void listsBlockedMigrationAsProblem() throws SQLException {
        CLUSTER.executeSql("g2", "INSERT INTO shop.items VALUES (0, 100000)");
        String expectedCommand = "quorate migration show blocked --groups g2";

        startRollout("blocked", "--on-conflict=wait").assertExitCode(0);
        Polling.waitUntil("status lists the migration", () -> readProblems().contains(expectedCommand));

        CLUSTER.executeSql("g2", "DELETE FROM shop.items WHERE id = 0");
        CLUSTER.runJsonCommand("migration", "show", "blocked", "--wait", "--timeout=2m");
        assertThat(readProblems()).doesNotContain(expectedCommand);
    }

    @Test
    void readsCurrentStatusThroughAnyRunningCoordinator() {
        CLUSTER.getProcess("c1").kill();
        String killed = CLUSTER.listReplicas("g2").getFirst();
        CLUSTER.getProcess(killed).kill();

        Polling.waitUntil(
                "c2 reports both stopped processes",
                () -> findCoordinatorReport()
                        .filter(report -> report.problems().stream()
                                .map(Problem::subject)
                                .toList()
                                .equals(List.of("coordinator c1", killed)))
                        .isPresent());

        CLUSTER.getProcess("c2").kill();
        assertThat(findCoordinatorReport()).isEmpty();
    }

    @Test
    void rebalancesPrimariesOnceClusterFileShortensDelay() throws IOException {
        ClusterConfig config = CLUSTER.getConfig();
        for (GroupConfig group : config.groups()) {
            String target = group.nodes().stream()
                    .filter(node -> node.zone().equals("b"))
                    .findFirst()
                    .orElseThrow()
                    .id();
            if (!CLUSTER.waitForPrimary(group.name()).equals(target)) {
                CLUSTER.runJsonCommand("switchover", group.name(), "--to=" + target, "--yes");
            }
        }
        try {
            AtomicFiles.writePublicFile(
                    config.file(),
                    Files.readString(config.file()).replace("- id: c1", "- rebalance_after_seconds: 1\n    id: c1"));

            Polling.waitUntil(
                    "the primaries are in different zones",
                    () -> GROUPS.stream()
                                    .map(group -> config.getNode(CLUSTER.waitForPrimary(group))
                                            .zone())
                                    .distinct()
                                    .count()
                            == 2);
        } finally {
            ClusterFile.write(config);
        }
    }

    @Test
    void reportsSchemaDriftInDryRun() throws SQLException {
        assertThat(startRollout("dry", "--dry-run")
                        .assertExitCode(0)
                        .parseJson()
                        .get("schema_drift")
                        .asBoolean())
                .isFalse();

        CLUSTER.executeSql("g2", "ALTER TABLE shop.items ADD COLUMN note INT");

        assertThat(startRollout("dry", "--dry-run")
                        .assertExitCode(0)
                        .parseJson()
                        .get("schema_drift")
                        .asBoolean())
                .isTrue();
        assertQuantityTypes("INT", "INT");
    }

    @Test
    void includesGroupAddedToRunningCluster() throws SQLException {
        GroupConfig added = CLUSTER.getSpareGroup();
        List<GroupConfig> original = CLUSTER.getConfig().groups();
        CLUSTER.replaceGroups(Stream.concat(original.stream(), Stream.of(added)).toList());
        Parallel.runAll(added.nodes(), added.nodes().size(), node -> CLUSTER.startProcess(node.id()));
        CLUSTER.runJsonCommand("group", "create", added.name());
        SampleTable.recreateTable(CLUSTER, added.name());

        startRollout("extended", "--wait").assertExitCode(0);

        assertThat(SampleTable.readQuantityType(CLUSTER, added.name())).isEqualTo("SMALLINT");
        added.nodes().forEach(node -> CLUSTER.getProcess(node.id()).kill());
        CLUSTER.replaceGroups(original);
    }

    private static Optional<ClusterReport> findCoordinatorReport() {
        return CoordinatorStatus.findReport(
                CLUSTER.getCluster().getClient().getAdminClient(),
                CLUSTER.getConfig().coordinators(),
                CLUSTER.getConfig().groups());
    }

    private static String readProblems() {
        return CLUSTER.runJsonCommand("status").get("problems").toString();
    }

    private static CommandResult startRollout(String id, String... options) {
        Stream<String> arguments = Stream.of(
                "migration",
                "start",
                SampleTable.NARROW_QUANTITY,
                "--database=shop",
                "--groups=all",
                "--id=" + id,
                "--timeout=2m",
                "--format=json");
        return CLUSTER.runCommand(
                Stream.concat(arguments, Arrays.stream(options)).toArray(String[]::new));
    }

    private static void assertQuantityTypes(String... expected) throws SQLException {
        for (int index = 0; index < expected.length; index++) {
            assertThat(SampleTable.readQuantityType(CLUSTER, GROUPS.get(index)))
                    .as(GROUPS.get(index))
                    .isEqualTo(expected[index]);
        }
    }
}
