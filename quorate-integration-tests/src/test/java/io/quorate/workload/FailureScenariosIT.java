package io.quorate.workload;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.testing.CommandResult;
import io.quorate.workload.bench.BenchSettings;
import io.quorate.workload.bench.Correctness;
import io.quorate.workload.bench.MigrationResult;
import io.quorate.workload.bench.MigrationRun;
import io.quorate.workload.faults.ListWorkload;
import io.quorate.workload.group.FaultInjector;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TemporaryGroup;
import io.quorate.workload.history.History;
import io.quorate.workload.history.Promise;
import io.quorate.workload.load.LoadSettings;
import io.quorate.workload.load.TableWorkload;
import io.quorate.workload.load.Traffic;
import io.quorate.workload.table.TableChange;
import io.quorate.workload.table.TableModel;
import io.quorate.workload.table.TableShape;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Five operational scenarios on real processes, each with a check of everything that clients were told. */
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class FailureScenariosIT {
    private static final Duration INDEFINITE_DELAY = Duration.ofMinutes(30);
    private static final LoadSettings LIGHT_LOAD = LoadSettings.PEAK.withRates(200, 200);

    private TemporaryGroup group;
    private GroupAdmin admin;
    private FaultInjector injector;
    private String primary;
    private List<String> replicas;

    @BeforeEach
    void startGroup(@TempDir Path directory) {
        group = TestGroups.startGroup(directory, LaunchOptions.forTemporaryCluster());
        admin = group.getAdmin();
        injector = group.getFaultInjector();
    }

    @AfterEach
    void destroyGroup() {
        group.close();
    }

    @Test
    void finishesCopyUnderConstantRestartsWithoutReturningToZero() {
        int rowCount = 200_000;
        int minRestartCount = 25;
        List<String> nodes = admin.listNodeIds();
        try (TableWorkload workload = loadOrders(rowCount)) {
            try (Traffic _ = workload.startTraffic(LIGHT_LOAD)) {
                long startNanos = Timing.getNanos();
                nodes.forEach(this::restartNode);
                double cycleSeconds = Timing.toSeconds(Timing.getNanos() - startNanos);
                // A node copies a fifth of the rows between two of its restarts, so it finishes only if it resumes.
                admin.startPostponedMigration(
                        "copy", TableChange.MAIN_JOB.getStatement(), (long) (rowCount / cycleSeconds / 5));

                for (int restart = 0; !admin.readMigration("copy").state().isFinished(); restart++) {
                    assertThat(restart).as("restarts").isLessThan(4 * minRestartCount);
                    String node = nodes.get(restart % nodes.size());
                    restartNode(node);
                    if (restart >= 2 * nodes.size()) {
                        assertThat(admin.readMigration("copy").nodes())
                                .filteredOn(progress -> progress.rows() != null)
                                .allSatisfy(
                                        progress -> assertThat(progress.rows()).isPositive());
                    }
                    if (restart == minRestartCount) {
                        admin.controlMigration("copy", MigrationApi.Action.COMPLETE);
                    }
                }
            }
            assertThat(admin.readMigration("copy").state()).isEqualTo(GroupMigration.State.COMPLETED);
            assertPassed(Correctness.verifyWorkload(workload, true).listSafetyChecks());
        }
    }

    @Test
    void neverServesOldLayoutAsPrimaryAfterMissingCutOverWithMostReceivedLog() {
        try (ListWorkload workload = new ListWorkload(group, 2000, 300, 1)) {
            findRoles();
            String leftOut = replicas.getFirst();
            admin.delayApply(leftOut, INDEFINITE_DELAY);
            workload.runMigration();
            long cutOverNanos = Timing.getNanos();

            List<String> outdated = replicas.subList(2, 4);
            injector.isolateNodes(outdated);
            workload.waitForAcknowledgedWrite();
            List<String> killed = List.of(primary, replicas.get(1));
            killed.forEach(injector::killNode);
            for (String node : outdated) {
                assertThat(readStatus(leftOut).logIndex())
                        .isGreaterThan(readStatus(node).logIndex());
                assertThat(readStatus(leftOut).appliedIndex())
                        .isLessThan(readStatus(node).appliedIndex());
            }
            injector.healNetwork();
            workload.waitForAcknowledgedWrite();

            admin.delayApply(leftOut, Duration.ZERO);
            waitUntil(
                    leftOut + " is primary",
                    () -> admin.waitForPrimary().equals(leftOut)
                            || GroupAdmin.tryCommand(() -> admin.switchOver(leftOut)));
            killed.forEach(this::restartNode);
            History history = workload.finishHistory();

            assertThat(history.reads())
                    .filteredOn(read -> read.onPrimary() && read.time().startNanos() > cutOverNanos)
                    .anyMatch(read -> read.node().equals(leftOut))
                    .allMatch(read -> read.generation() == 1);
            assertPassed(Promise.checkAll(history));
        }
    }

    @Test
    void losesNothingWhenPrimaryIsKilledWithBacklogOf60000WritesAndOneDeadReplica() {
        try (TableWorkload workload = loadOrders(50_000)) {
            findRoles();
            List<String> survivors = replicas.subList(1, 4);
            try (Traffic traffic =
                    workload.startTraffic(LoadSettings.PEAK.withRates(LoadSettings.PEAK_WRITES_PER_SECOND, 0))) {
                injector.killNode(replicas.getFirst());
                survivors.forEach(node -> admin.delayApply(node, INDEFINITE_DELAY));
                waitForAcknowledgedWrites(traffic, 60_000);

                injector.killNode(primary);
                survivors.forEach(node -> admin.delayApply(node, Duration.ZERO));
                waitForAcknowledgedWrites(traffic, 1000);
            }
            admin.listNodeIds().forEach(injector::startNode);
            assertPassed(Correctness.verifyWorkload(workload, false).listSafetyChecks());
        }
    }

    @Test
    void failsAndMixesNoReadAt50000ReplicaReadsPerSecondAcrossCutOver() {
        LoadSettings load = LoadSettings.PEAK.withRates(200, LoadSettings.PEAK_READS_PER_SECOND);
        MigrationResult result = MigrationRun.runWithoutFaults(
                () -> group,
                new BenchSettings(
                        TableShape.ORDERS,
                        TableChange.MAIN_JOB,
                        20_000,
                        1,
                        load,
                        Duration.ofSeconds(2),
                        Duration.ofSeconds(3),
                        true,
                        false,
                        BenchSettings.NO_DEADLINE,
                        _ -> List.of(),
                        _ -> {}));

        assertThat(result.correctness().clients().failedReads().examples()).isEmpty();
        assertThat(result.timeline())
                .anyMatch(point -> point.seconds() < 0 && point.readsPerSecond() > 0)
                .anyMatch(point -> point.seconds() > result.seconds() && point.readsPerSecond() > 0);
        assertPassed(result.correctness().listSafetyChecks());
    }

    @Test
    void refusesWritesAndFailoverWithTwoNodesAndRecoversWhenThirdRestarts() {
        try (ListWorkload workload = new ListWorkload(group, 100, 300, 1)) {
            findRoles();
            replicas.subList(0, 3).forEach(injector::killNode);
            waitUntil(
                    "the primary has stepped down",
                    () -> admin.readGroup().findPrimary().isEmpty());

            for (String node : List.of(primary, replicas.getLast())) {
                assertThatThrownBy(() ->
                                group.getEndpoints().getNode(node).executeStatements("DELETE FROM quorate_bench.lists"))
                        .cause()
                        .hasMessageContaining("majority")
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                error -> assertThat(error.getErrorCode()).isEqualTo(1290));
            }
            // With this timeout, only a refusal that does not wait for it lets the test end.
            CommandResult failover = CommandResult.runCommand(
                    "failover",
                    "g1",
                    "--yes",
                    "--timeout=60m",
                    "--cluster=" + group.getCluster().getConfig().file());
            assertThat(failover.assertExitCode(3).stderr()).contains("majority");

            injector.startNode(replicas.getFirst());
            workload.waitForAcknowledgedWrite();
            admin.listNodeIds().forEach(injector::startNode);
            assertPassed(Promise.checkAll(workload.finishHistory()));
        }
    }

    private static void assertPassed(List<Check> checks) {
        assertThat(checks).isNotEmpty().allMatch(Check::passed);
    }

    private static void waitForAcknowledgedWrites(Traffic traffic, int writeCount) {
        long startNanos = Timing.getNanos();
        waitUntil(
                writeCount + " writes are acknowledged",
                () -> traffic.writes()
                                .streamCompletions(TimeRange.endNow(startNanos))
                                .count()
                        >= writeCount);
    }

    private TableWorkload loadOrders(int rowCount) {
        return TableWorkload.loadTable(
                group.getEndpoints(), new TableModel(TableShape.ORDERS, TableChange.MAIN_JOB, rowCount, 1), LIGHT_LOAD);
    }

    private void findRoles() {
        primary = admin.waitForPrimary();
        replicas = admin.listNodeIds().stream()
                .filter(node -> !node.equals(primary))
                .toList();
    }

    private NodeStatus readStatus(String node) {
        return admin.readGroup().findNode(node).orElseThrow().status();
    }

    private void restartNode(String node) {
        injector.killNode(node);
        injector.startNode(node);
        waitUntil(
                node + " serves",
                () -> Optional.ofNullable(readStatus(node))
                        .filter(NodeStatus::isServing)
                        .isPresent());
    }
}
