package io.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.ClusterFileWatcher;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.status.ClusterReport;
import io.quorate.coordinator.rollout.SqlRolloutStore;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.testing.SampleTable;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class RestoredRolloutIT {
    private static final List<String> GROUPS = List.of("g2", "g3");

    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(3).withNodesPerGroup(1).withCoordinators(1);

    @TempDir
    Path backup;

    @BeforeEach
    void createTables() throws SQLException {
        SampleTable.recreateTable(CLUSTER, "g2");
        SampleTable.recreateTable(CLUSTER, "g3");
        // A rollout skips a group whose primary the coordinator has not seen.
        Polling.waitUntil(
                "the coordinator has seen every primary",
                () -> CLUSTER
                                .getCluster()
                                .getClient()
                                .getAdminClient()
                                .call(
                                        CLUSTER.getConfig().getCoordinator(null).httpAddress(),
                                        Endpoint.ofQuery("dashboard", Empty.class, ClusterReport.class),
                                        Empty.INSTANCE,
                                        Polling.TIMEOUT)
                                .groups()
                                .stream()
                                .filter(group -> group.primary() != null)
                                .count()
                        == 3);
    }

    @Test
    void pausesRolloutThatWasCancelledAfterBackupOfCoordinatorGroup() throws SQLException {
        submitRollout(
                "drop",
                "ALTER TABLE items DROP COLUMN quantity, ALGORITHM=COPY",
                "--max-concurrent-groups=1",
                "--max-rows-per-second=1");
        // g3 takes the only slot if g2 cannot start at once, as just after a restore.
        int startedIndex = Polling.waitForValue(
                        "one group runs and the other is queued",
                        () -> listStates("drop"),
                        states -> states.containsAll(List.of("running", "queued")))
                .indexOf("running");
        int queuedIndex = 1 - startedIndex;
        String startedGroup = GROUPS.get(startedIndex);
        String queuedGroup = GROUPS.get(queuedIndex);
        waitUntilStarted("drop", startedGroup);
        CLUSTER.runJsonCommand("migration", "throttle", "drop", "--groups=" + queuedGroup, "--max-rows-per-second=0");
        CLUSTER.runJsonCommand("backup", "create", "g1", backup.toString());
        CLUSTER.runJsonCommand("migration", "cancel", "drop", "--groups=" + queuedGroup);
        CLUSTER.runJsonCommand(
                "migration",
                "throttle",
                "drop",
                "--groups=" + startedGroup,
                "--max-rows-per-second=0",
                "--wait",
                "--timeout=2m");

        restoreGroup("g1");
        waitForState("drop", startedIndex, "completed");

        assertThat(readGroup("drop", queuedIndex).get("state").asString()).isEqualTo("paused");
        assertThat(readProblems()).contains("rollout drop: paused after a restore");
        assertThat(SampleTable.readQuantityType(CLUSTER, queuedGroup)).isEqualTo("INT");
        CLUSTER.runJsonCommand("migration", "resume", "drop", "--wait", "--timeout=2m");
        assertThat(readGroup("drop", queuedIndex).get("layout").asString()).isEqualTo("new");
    }

    @Test
    void showsOldLayoutOfRestoredGroupAndRetriesIt() throws SQLException {
        CLUSTER.runJsonCommand("backup", "create", "g3", backup.toString());
        startRollout("add", "ALTER TABLE items ADD COLUMN note INT", "--wait");

        restoreGroup("g3");
        Polling.waitUntil("status advises a retry", () -> readProblems().contains("run: quorate migration retry add"));

        assertThat(readGroup("add", 0).get("layout").asString()).isEqualTo("new");
        assertThat(readGroup("add", 1).get("layout").asString()).isEqualTo("old");
        CLUSTER.runJsonCommand("migration", "retry", "add", "--wait", "--timeout=2m");
        CLUSTER.executeSql("g3", "SELECT note FROM shop.items");
        assertThat(readProblems()).doesNotContain("rollout add");
    }

    @Test
    void keepsMigrationOfRestoredGroupPaused() {
        startRollout("narrow", SampleTable.NARROW_QUANTITY, "--max-rows-per-second=1", "--max-concurrent-groups=2");
        waitUntilStarted("narrow", "g3");
        CLUSTER.runJsonCommand("backup", "create", "g2", backup.toString());

        restoreGroup("g2");
        Polling.waitUntil(
                "status lists the pause", () -> readProblems().contains("rollout narrow: paused after a restore"));

        assertThat(readProblems()).doesNotContain("run: quorate migration resume");
        assertThat(readGroup("narrow", 1).get("state").asString()).isEqualTo("running");
        CLUSTER.runCommand("migration", "cancel", "narrow", "--wait", "--timeout=2m")
                .assertExitCode(1);
    }

    @Test
    void rejectsResumeThatWasSentBeforeRestore() {
        startRollout("delayed", SampleTable.NARROW_QUANTITY, "--max-rows-per-second=1", "--max-concurrent-groups=2");
        CLUSTER.runJsonCommand("backup", "create", "g2", backup.toString());
        MigrationApi.ShowRequest show = new MigrationApi.ShowRequest("delayed");
        long revision = callPrimary(MigrationApi.SHOW, show).rolloutRevision();
        MigrationApi.ControlRequest resume = new MigrationApi.ControlRequest(
                "delayed", MigrationApi.Action.RESUME, 1, 1, null, false, revision, MigrationApi.NO_RESTORE_ID);
        String coordinatorId = CLUSTER.getConfig().getCoordinator(null).id();

        CLUSTER.getProcess(coordinatorId).pause();
        try {
            restoreGroup("g2");

            assertThatThrownBy(() -> callPrimary(MigrationApi.CONTROL, resume))
                    .hasMessageContaining("expected_restore_id=none");
            assertThat(callPrimary(MigrationApi.SHOW, show).state()).isEqualTo(GroupMigration.State.PAUSED);
        } finally {
            CLUSTER.getProcess(coordinatorId).resume();
        }
        Polling.waitUntil(
                "status lists the pause", () -> readProblems().contains("rollout delayed: paused after a restore"));
        CLUSTER.runJsonCommand("migration", "throttle", "delayed", "--max-rows-per-second=0");
        CLUSTER.runJsonCommand("migration", "resume", "delayed", "--wait", "--timeout=2m");
    }

    private static <Q, R> R callPrimary(Endpoint<Q, R> endpoint, Q request) {
        return CLUSTER.getCluster()
                .getClient()
                .callPrimary(CLUSTER.getConfig().getGroup("g2"), endpoint, request, Polling.TIMEOUT);
    }

    @Test
    void retriesEarlierRolloutInGroupThatWasRestoredToBeforeBoth() throws SQLException {
        CLUSTER.runJsonCommand("backup", "create", "g2", backup.toString());
        startRollout("first", "ALTER TABLE items ADD COLUMN note INT", "--wait");
        startRollout("second", "ALTER TABLE items MODIFY note TINYINT", "--max-rows-per-second=1");

        restoreGroup("g2");
        Polling.waitUntil(
                "status lists both rollouts",
                () -> readProblems().contains("run: quorate migration retry first")
                        && readProblems().contains("rollout second: paused after a restore"));

        CLUSTER.runJsonCommand("migration", "retry", "first", "--wait", "--timeout=2m");
        CLUSTER.runJsonCommand("migration", "throttle", "second", "--max-rows-per-second=0");
        CLUSTER.runJsonCommand("migration", "resume", "second", "--wait", "--timeout=2m");
        assertThat(readGroup("second", 0).get("layout").asString()).isEqualTo("new");
    }

    @Test
    void pausesGroupThatIsDownAtTheSubmissionOnlyForAnUnknownRestore() throws SQLException {
        CLUSTER.runJsonCommand("backup", "create", "g3", backup.toString());
        restoreGroup("g3");
        Polling.waitUntil("the restore id is stored", () -> isRestoreIdStored("g3"));
        CLUSTER.getProcess("g3-n1").kill();
        startRollout("known", "ALTER TABLE items ADD COLUMN note INT");
        CLUSTER.startProcess("g3-n1");
        CLUSTER.runJsonCommand("migration", "show", "known", "--wait", "--timeout=2m");

        CLUSTER.getProcess("g3-n1").kill();
        startRollout("unknown", "ALTER TABLE items DROP COLUMN quantity");
        restoreGroup("g3");

        waitForState("unknown", 1, "paused");
        CLUSTER.runJsonCommand("migration", "cancel", "unknown");
        CLUSTER.runJsonCommand("migration", "dismiss", "unknown");
        CLUSTER.runJsonCommand("migration", "dismiss", "known");
    }

    private static boolean isRestoreIdStored(String group) {
        ClusterClient client = CLUSTER.getCluster().getClient();
        String restoreId = client.callPrimary(
                        CLUSTER.getConfig().getGroup(group), NodeApi.STATUS, Empty.INSTANCE, Polling.TIMEOUT)
                .getRestoreId();
        try (SqlRolloutStore store = new SqlRolloutStore(
                new ClusterFileWatcher(CLUSTER.getConfig()),
                client,
                CLUSTER.getCluster().getCredentials())) {
            return restoreId.equals(store.readRestoreIds().get(group));
        }
    }

    private static void startRollout(String id, String statement, String... options) {
        submitRollout(id, statement, options);
        waitForState(id, 0, "running", "completed");
        waitUntilStarted(id, "g2");
    }

    private static void submitRollout(String id, String statement, String... options) {
        CLUSTER.runJsonCommand(Stream.concat(
                        Stream.of(
                                "migration",
                                "start",
                                statement,
                                "--id=" + id,
                                "--database=shop",
                                "--groups=" + String.join(",", GROUPS),
                                "--timeout=2m"),
                        Arrays.stream(options))
                .toArray(String[]::new));
    }

    /** A rollout reports a group as running from its admission, which precedes the request that starts the migration. */
    private static void waitUntilStarted(String id, String group) {
        Polling.waitForValue(
                group + " has started " + id,
                () -> CLUSTER
                        .getCluster()
                        .getClient()
                        .callPrimary(
                                CLUSTER.getConfig().getGroup(group), MigrationApi.LIST, Empty.INSTANCE, Polling.TIMEOUT)
                        .migrations()
                        .stream()
                        .map(GroupMigration::id)
                        .toList(),
                ids -> ids.contains(id));
    }

    private static void waitForState(String id, int index, String... expectedStates) {
        Polling.waitForValue(
                "%s is %s in %s".formatted(id, String.join(" or ", expectedStates), GROUPS.get(index)),
                () -> listStates(id),
                states -> List.of(expectedStates).contains(states.get(index)));
    }

    private static List<String> listStates(String id) {
        return CLUSTER.runJsonCommand("migration", "show", id)
                .get("groups")
                .valueStream()
                .map(group -> group.get("state").asString())
                .toList();
    }

    private static JsonNode readGroup(String id, int index) {
        return CLUSTER.runJsonCommand("migration", "show", id).get("groups").get(index);
    }

    private static String readProblems() {
        return CLUSTER.runCommand("status", "--problems").stdout();
    }

    private void restoreGroup(String group) {
        NodeConfig node = CLUSTER.getConfig().getNode(group + "-n1");
        CLUSTER.getProcess(node.id()).kill();
        Directories.deleteRecursively(node.dataDirectory());
        CLUSTER.runCommand("backup", "restore", backup.toString(), "--to=" + node.id())
                .assertExitCode(0);
        CLUSTER.startProcess(node.id());
        CLUSTER.waitForPrimary(group);
    }
}
