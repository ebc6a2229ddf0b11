package io.quorate.node;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.Deadline;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.check.CheckReport;
import io.quorate.cluster.admin.check.GroupCheck;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.cluster.local.LocalCluster;
import io.quorate.cluster.local.LocalTopology;
import io.quorate.cluster.local.PortReservation;
import io.quorate.cluster.security.Credentials;
import io.quorate.platform.Directories;
import io.quorate.replication.ReplicationSettings;
import io.quorate.store.GroupVersion;
import io.quorate.testing.BinlogPosition;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import io.quorate.workload.Check;
import io.quorate.workload.bench.Correctness;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.RunningGroup;
import io.quorate.workload.load.LoadSettings;
import io.quorate.workload.load.TableWorkload;
import io.quorate.workload.load.Traffic;
import io.quorate.workload.table.TableChange;
import io.quorate.workload.table.TableLayout;
import io.quorate.workload.table.TableModel;
import io.quorate.workload.table.TableShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades a cluster of the previous release one process at a time, under load and during migrations. */
@EnabledIfEnvironmentVariable(named = RollingUpgradeIT.RELEASE_VARIABLE, matches = ".+")
class RollingUpgradeIT {
    /** The directory of that release. */
    static final String RELEASE_VARIABLE = "QUORATE_PREVIOUS_RELEASE";

    private static final LoadSettings LOAD = LoadSettings.PEAK.withRates(300, 300);
    private static final int ROW_COUNT = 30_000;

    @TempDir
    private Path directory;

    private final PortReservation ports = PortReservation.reservePorts(1);
    private LocalCluster cluster;
    private GroupAdmin admin;

    @AfterEach
    void destroyCluster() {
        try (ports) {
            if (cluster != null) {
                cluster.listProcesses().forEach(process -> System.err.println(process.readLogTail()));
                cluster.destroy();
            }
        }
    }

    @Test
    void keepsEveryWriteAndRaisesGroupVersionAfterLastNode() throws Throwable {
        RunningGroup group = startCluster();
        TableModel model = new TableModel(TableShape.ORDERS, TableChange.MAIN_JOB, ROW_COUNT, 1);
        try (TableWorkload workload = TableWorkload.loadTable(group.getEndpoints(), model, LOAD)) {
            try (Traffic _ = workload.startTraffic(LOAD)) {
                upgradeProcesses();
            }

            assertThat(Correctness.verifyWorkload(workload, true).listSafetyChecks())
                    .allMatch(Check::passed);
        }
    }

    private CommandResult addReplicationAccount() {
        return CommandResult.runCommand(
                "user",
                "add",
                "consumer",
                "--role=replication",
                "--cluster=" + cluster.getConfig().file());
    }

    private BinlogPosition readBinlogPosition() throws SQLException {
        try (Connection connection = DriverManager.getConnection(
                "jdbc:mysql://" + cluster.getConfig().getRouter(null).writeAddress() + "/",
                Credentials.ADMIN_USER,
                cluster.getCredentials().adminPassword())) {
            return BinlogPosition.read(connection);
        }
    }

    private RunningGroup startCluster() throws IOException, InterruptedException {
        Path clusterDirectory = Files.createDirectory(directory.resolve("cluster"));
        ClusterConfig config =
                new LocalTopology(1, 1, 0, MemoryProfile.SMALL, ports.getLayout()).createConfig(clusterDirectory);
        ClusterFile.write(config);
        runPreviousRelease("init", "--cluster=" + config.file());
        runPreviousRelease("local", "up", "--enable-fault-injection", "--dir=" + clusterDirectory);
        cluster = LocalCluster.open(clusterDirectory, LaunchOptions.forTemporaryCluster());
        RunningGroup group = new RunningGroup(config, config.getGroup("g1"), cluster.getClient(), true);
        admin = group.getAdmin();
        return group;
    }

    private void upgradeProcesses() throws Throwable {
        String rewrite = "ALTER TABLE " + TableLayout.TABLE + " ALGORITHM=COPY, FORCE";
        waitUntil(
                "an empty node needs a snapshot",
                () -> admin.readGroup().listStatuses().stream()
                                .filter(status ->
                                        status.appliedIndex() > ReplicationSettings.DEFAULT.maxPromotionBacklog())
                                .count()
                        == 5);
        promoteNode("g1-n5");
        admin.startPostponedMigration("old-primary", rewrite, ROW_COUNT / 10);
        upgradeProcess("g1-n1");
        restartWithEmptyDisk("g1-n1", () -> cluster.startProcess("g1-n1", Polling.TIMEOUT));
        upgradeProcess("g1-n2");
        upgradeProcess("g1-n3");
        completeMigration("old-primary");

        promoteNode("g1-n1");
        admin.startPostponedMigration("new-primary", rewrite, 0);
        completeMigration("new-primary");
        switchOverWithLeftOutNode(rewrite, "g1-n4", "g1-n5");
        switchOverWithLeftOutNode(rewrite, "g1-n3", "g1-n1");
        upgradeProcess(cluster.getConfig().getRouter(null).id());
        promoteNode("g1-n5");

        admin.startPostponedMigration("across-versions", TableChange.MAIN_JOB.getStatement(), 0);
        waitUntil(
                "a majority is ready",
                () -> admin.readMigration("across-versions").isAwaitingCompletion());
        upgradeProcess("g1-n4");
        promoteNode("g1-n2");
        assertThat(listAppliedVersions()).hasSize(5).containsOnly(GroupVersion.V4.getNumber());
        addReplicationAccount().assertExitCode(0);
        assertThat(readBinlogPosition().gtids()).contains(":1-");
        restartWithEmptyDisk(
                "g1-n5", () -> runPreviousRelease("local", "start-node", "--dir=" + cluster.getDirectory(), "g1-n5"));

        upgradeProcess("g1-n5");
        waitUntil(
                "every node has the latest group version",
                () -> listAppliedVersions().equals(Collections.nCopies(5, GroupVersion.LATEST.getNumber())));
        completeMigration("across-versions");
        assertThat(readBinlogPosition().gtids()).contains(":1-");
        CheckReport report = new GroupCheck(
                        cluster.getClient(),
                        cluster.getConfig().getGroup("g1"),
                        Deadline.after(Polling.TIMEOUT),
                        System.err::println)
                .runPass(true);
        assertThat(report.findings()).isEmpty();
        assertThat(report.isConfirmed("g1-n2")).isTrue();
    }

    private List<Integer> listAppliedVersions() {
        return admin.readGroup().nodes().stream()
                .map(GroupView.NodeView::status)
                .filter(Objects::nonNull)
                .map(NodeStatus::groupVersion)
                .map(NodeStatus.Versions::applied)
                .toList();
    }

    private void upgradeProcess(String id) {
        cluster.getProcess(id).stop();
        cluster.startProcess(id, Polling.TIMEOUT);
        waitUntilHealthy();
    }

    /** The node's release differs from that of all of its peers. */
    private void restartWithEmptyDisk(String id, Executable starter) throws Throwable {
        cluster.getProcess(id).stop();
        Directories.deleteRecursively(cluster.getConfig().getNode(id).dataDirectory());
        Files.delete(cluster.getProcess(id).getLogFile());
        starter.execute();
        waitUntilHealthy();
        assertThat(cluster.getProcess(id).getLogFile()).content().contains("installed a snapshot");
    }

    private void promoteNode(String id) {
        waitUntilHealthy();
        if (!admin.waitForPrimary().equals(id)) {
            admin.switchOver(id);
        }
        waitUntilHealthy();
    }

    /** The primary and {@code successor} have different releases. A node without disk space cannot finish its build. */
    private void switchOverWithLeftOutNode(String statement, String leftOutNode, String successor) {
        String id = "without-" + leftOutNode;
        admin.limitDisk(leftOutNode, -1);
        admin.startPostponedMigration(id, statement, 1);
        waitUntil(
                leftOutNode + " has suspended its build",
                () -> admin.readMigration(id).nodes().stream()
                        .anyMatch(node -> String.valueOf(node.waitReason()).contains("restarts when it fits")));
        admin.controlMigration(new MigrationApi.ControlRequest(id, MigrationApi.Action.THROTTLE, 0));
        waitUntil(
                "the other nodes are ready",
                () -> admin.readMigration(id).nodes().stream()
                        .allMatch(node ->
                                node.id().equals(leftOutNode) || node.phase().equals("ready")));
        commitCutOver(id);
        assertThat(admin.readMigration(id).nodes()).anyMatch(node -> node.id().equals(leftOutNode) && node.leftOut());

        admin.switchOver(successor);

        assertThat(admin.waitForPrimary()).isEqualTo(successor);
        admin.limitDisk(leftOutNode, Long.MAX_VALUE);
        waitForNewLayout();
        waitUntilHealthy();
    }

    private void completeMigration(String id) {
        commitCutOver(id);
        waitForNewLayout();
    }

    private void commitCutOver(String id) {
        admin.controlMigration(id, MigrationApi.Action.COMPLETE);
        waitUntil(
                "migration " + id + " has ended",
                () -> admin.readMigration(id).state().isFinished());
        assertThat(admin.readMigration(id).error()).isNull();
    }

    private void waitForNewLayout() {
        waitUntil(
                "every node serves the new layout",
                () -> admin.readGroup().listStatuses().stream()
                                .map(NodeStatus::schemaVersion)
                                .distinct()
                                .count()
                        == 1);
    }

    private void waitUntilHealthy() {
        waitUntil(
                "every node has caught up",
                () -> admin.readGroup().nodes().stream()
                        .allMatch(node -> node.status() != null && node.status().hasCaughtUp()));
    }

    private void runPreviousRelease(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addFirst(
                Path.of(System.getenv(RELEASE_VARIABLE), "bin", "quorate").toString());
        Path output = directory.resolve("output");
        int exitCode = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start()
                .waitFor();
        assertThat(exitCode).as(Files.readString(output)).isZero();
    }
}
