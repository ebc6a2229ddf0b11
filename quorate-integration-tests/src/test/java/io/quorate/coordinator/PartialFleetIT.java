package io.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import io.quorate.testing.SampleTable;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Checks the commands whose view of a change covers only some of its groups. */
class PartialFleetIT {
    private static final List<String> GROUPS = List.of("g1", "g2", "g3");
    private static final String WIDEN_QUANTITY = "ALTER TABLE shop.items MODIFY quantity BIGINT NOT NULL";

    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(GROUPS.size()).withNodesPerGroup(1).withCoordinators(1);

    @BeforeEach
    void createTables() throws SQLException {
        for (String group : GROUPS) {
            SampleTable.recreateTable(CLUSTER, group);
            Polling.waitUntil(group + " has fences", () -> raiseFence(group, "probe") > 0);
        }
    }

    @Test
    void refusesControlsAndReportsNoEndOfRolloutWithoutCoordinator() throws SQLException {
        startMigration("canary", SampleTable.NARROW_QUANTITY, "all", "--canary=1", "--max-rows-per-second=1")
                .assertExitCode(0);
        String canary = waitForRunningGroup("canary");
        CLUSTER.getProcess("c1").kill();

        runMigrationCommand("pause", "canary").assertExitCode(3);
        runMigrationCommand("throttle", "canary", "--groups=" + canary, "--max-rows-per-second=0", "--wait")
                .assertExitCode(0);
        runMigrationCommand("revert", "canary").assertExitCode(3);
        CommandResult shown =
                CLUSTER.runCommand("migration", "show", "canary", "--wait", "--timeout=3s", "--format=json");

        assertThat(shown.assertExitCode(4).parseJson().get("state").asString()).isEqualTo("unknown");
        assertThat(shown.parseJson().get("progress").isNull()).isTrue();
        assertThat(CLUSTER.runCommand("migration", "show", "canary").stdout())
                .contains("progress=unknown", "layout: unknown");
        assertThat(runMigrationCommand("list", "--state=unknown").stdout()).contains("\"canary\"");
        assertThat(runMigrationCommand("list", "--state=completed").stdout()).doesNotContain("\"canary\"");
        CLUSTER.startProcess("c1");
        runMigrationCommand("throttle", "canary", "--max-rows-per-second=0", "--wait")
                .assertExitCode(0);
        assertQuantityTypes("SMALLINT", "SMALLINT", "SMALLINT");
    }

    @Test
    void controlsMigrationOfOneGroupWithoutCoordinator() throws SQLException {
        CLUSTER.getProcess("c1").kill();
        startMigration("single", SampleTable.NARROW_QUANTITY, "g2", "--postpone-cut-over")
                .assertExitCode(0);

        runMigrationCommand("complete", "single", "--wait").assertExitCode(0);

        assertQuantityTypes("INT", "SMALLINT", "INT");
    }

    @Test
    void ordersRolloutsThatNameOneTableDifferently() throws SQLException {
        startMigration("first", SampleTable.NARROW_QUANTITY, "all", "--canary=1", "--max-rows-per-second=1")
                .assertExitCode(0);
        startMigration("second", WIDEN_QUANTITY, "all", "--max-concurrent-groups=3")
                .assertExitCode(0);

        runMigrationCommand("throttle", "first", "--max-rows-per-second=0", "--wait")
                .assertExitCode(0);
        runMigrationCommand("show", "second", "--wait").assertExitCode(0);

        assertQuantityTypes("BIGINT", "BIGINT", "BIGINT");
    }

    @Test
    void rejectsResumeThatWasComputedBeforePause() {
        startMigration("fenced", SampleTable.NARROW_QUANTITY, "g1,g2", "--postpone-cut-over", "--wait")
                .assertExitCode(0);
        long revision = raiseFence("g2", "fenced");
        runMigrationCommand("pause", "fenced").assertExitCode(0);
        Polling.waitUntil("g2 has the pause", () -> raiseFence("g2", "fenced") > revision);

        assertThatThrownBy(() -> CLUSTER.getCluster()
                        .getClient()
                        .callPrimary(
                                CLUSTER.getConfig().getGroup("g2"),
                                MigrationApi.CONTROL,
                                new MigrationApi.ControlRequest(
                                        "fenced", MigrationApi.Action.RESUME, 0, 1, null, false, revision, null),
                                Polling.TIMEOUT))
                .hasMessageContaining("outdated request of rollout fenced");
        runMigrationCommand("cancel", "fenced", "--wait").assertExitCode(1);
    }

    @Test
    void keepsMigrationWithIdOfRolloutControllable() throws SQLException {
        startMigration("shared", SampleTable.NARROW_QUANTITY, "g3", "--postpone-cut-over")
                .assertExitCode(0);
        startMigration("shared", SampleTable.NARROW_QUANTITY, "g1,g2", "--wait").assertExitCode(0);

        assertThat(runMigrationCommand("list", "--groups=g3").stdout()).contains("\"shared\"");
        runMigrationCommand("complete", "shared", "--groups=g2,g3").assertExitCode(3);
        runMigrationCommand("complete", "shared", "--groups=g3", "--wait").assertExitCode(0);
        assertQuantityTypes("SMALLINT", "SMALLINT", "SMALLINT");
    }

    @Test
    void refusesIdOfRolloutForAnotherGroup() {
        startMigration("taken", WIDEN_QUANTITY, "g1,g2", "--wait").assertExitCode(0);

        startMigration("taken", WIDEN_QUANTITY, "g3").assertExitCode(3);
        startMigration("taken", WIDEN_QUANTITY, "g2", "--wait").assertExitCode(0);
    }

    @Test
    void namesOnlyUnavailableGroupInRepeatedUserRemoval() {
        CLUSTER.runJsonCommand("user", "add", "shop");
        CLUSTER.runCommand("user", "remove", "shop", "--groups=g1,g2").assertExitCode(0);
        CLUSTER.getProcess("g3-n1").kill();

        CommandResult result = CLUSTER.runCommand("user", "remove", "shop", "--timeout=10s");

        assertThat(result.assertExitCode(3).stderr()).contains("in groups g3:").doesNotContain("does not exist");
    }

    private static String waitForRunningGroup(String id) {
        Polling.waitUntil("a group runs " + id, () -> !listRunningGroups(id).isEmpty());
        return listRunningGroups(id).getFirst();
    }

    private static List<String> listRunningGroups(String id) {
        return GROUPS.stream()
                .filter(group -> CLUSTER
                        .getCluster()
                        .getClient()
                        .callPrimary(
                                CLUSTER.getConfig().getGroup(group), MigrationApi.LIST, Empty.INSTANCE, Polling.TIMEOUT)
                        .migrations()
                        .stream()
                        .anyMatch(migration ->
                                migration.id().equals(id) && migration.state() == GroupMigration.State.RUNNING))
                .toList();
    }

    /** Returns the group's revision of rollout {@code id}, which is at least 1 once the group has fences. */
    private static long raiseFence(String group, String id) {
        return CLUSTER.getCluster()
                .getClient()
                .callPrimary(
                        CLUSTER.getConfig().getGroup(group),
                        MigrationApi.FENCE,
                        new MigrationApi.Fence(id, 1),
                        Polling.TIMEOUT)
                .revision();
    }

    private static CommandResult startMigration(String id, String statement, String groups, String... options) {
        return runMigrationCommand(Stream.concat(
                        Stream.of("start", statement, "--database=shop", "--id=" + id, "--groups=" + groups),
                        Arrays.stream(options))
                .toArray(String[]::new));
    }

    private static CommandResult runMigrationCommand(String... arguments) {
        return CLUSTER.runCommand(
                Stream.of(List.of("migration"), List.of(arguments), List.of("--timeout=2m", "--format=json"))
                        .flatMap(List::stream)
                        .toArray(String[]::new));
    }

    private static void assertQuantityTypes(String... expected) throws SQLException {
        for (int index = 0; index < expected.length; index++) {
            assertThat(SampleTable.readQuantityType(CLUSTER, GROUPS.get(index)))
                    .as(GROUPS.get(index))
                    .isEqualTo(expected[index]);
        }
    }
}
