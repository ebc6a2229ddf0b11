package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.node.DiskFaultInjector;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A {@code group repair} from a node that is corrupt, or slow to be promoted. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RepairSourceIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private final TableDamage damage = new TableDamage(CLUSTER);
    private RecoveryFixture table;
    private String source;

    @BeforeEach
    void createTable() throws SQLException {
        table = new RecoveryFixture(CLUSTER);
        table.assertCompleteOnEveryMember();
        source = CLUSTER.listReplicas(GROUP).getLast();
    }

    private int runRepair() {
        return CLUSTER.runCommand("group", "repair", GROUP, "--from", source, "--yes")
                .exitCode();
    }

    private void delayApply(String duration) {
        CLUSTER.runJsonCommand("fault", "delay-apply", source, duration);
    }

    private static void waitForEndOfRepair() {
        waitUntil(
                "the repair has ended",
                () -> CLUSTER.readGroup(GROUP)
                        .findPrimaryStatus()
                        .filter(status -> status.isWritable()
                                && !status.alerts().toString().contains("repair"))
                        .isPresent());
    }

    /** Runs first, so that the largest file holds no dropped table. */
    @Test
    @Order(1)
    void endsARepairFromACorruptNode() throws Exception {
        CLUSTER.getProcess(source).stop();
        damage.corruptLargestFile(source);
        CLUSTER.startProcess(source);
        CLUSTER.waitUntilHealthy(GROUP);

        // The source is refused if it has already read the corrupt block.
        assertThat(runRepair()).isIn(0, 3);

        waitForEndOfRepair();
        waitUntil(
                "every node is intact",
                () -> CLUSTER.runCommand("group", "check", GROUP).exitCode() == 0);
        CLUSTER.waitUntilHealthy(GROUP);
        table.assertCompleteOnEveryMember();
    }

    @Test
    @Order(2)
    void refusesASourceThatCannotBePromoted() throws Exception {
        delayApply("10m");
        try {
            table.insertRows(10);
            waitUntil(
                    "the source lags",
                    () -> CLUSTER.readGroup(GROUP).listStatuses().stream()
                            .anyMatch(status -> status.id().equals(source) && status.applyLagSeconds() > 11));

            assertThat(runRepair()).isEqualTo(3);

            table.insertRows(10);
        } finally {
            delayApply("0s");
        }
        table.assertCompleteOnEveryMember();
    }

    @Test
    @Order(3)
    void refusesClientsOnTheFormerPrimaryUntilTheSourceIsPromoted() throws Exception {
        quarantineSource();
        String formerPrimary = CLUSTER.waitForPrimary(GROUP);
        delayApply("10m");

        CompletableFuture<?> command = CompletableFuture.runAsync(
                () -> waitUntil("the repair has started", () -> runRepair() != 3), Thread::startVirtualThread);

        try {
            table.waitForReadRefusal(CLUSTER.getConfig().getNode(formerPrimary), "has chosen another node");
        } finally {
            delayApply("0s");
            command.join();
        }
        waitForEndOfRepair();
        table.waitForRowsOnEveryMember(List.of());
    }

    /** Runs last, because it leaves the source stalled. */
    @Test
    @Order(4)
    void refusesAQuarantinedSourceWithAStalledDisk(@TempDir Path directory) throws Exception {
        quarantineSource();
        DiskFaultInjector injector = new DiskFaultInjector(
                CLUSTER.getProcess(source), CLUSTER.getConfig().getNode(source).dataDirectory(), directory);
        waitUntil(
                "the source follows the primary",
                () -> CLUSTER.readGroup(GROUP).listStatuses().stream()
                        .anyMatch(status -> status.id().equals(source)
                                && status.primary() != null
                                && status.appliedIndex() == status.logIndex()));
        injector.startFault(DiskFaultInjector.Fault.STALLED_FSYNC);

        assertThat(runRepair()).isEqualTo(3);

        table.insertRows(10);
    }

    private void quarantineSource() throws Exception {
        // A file in place of the directory keeps the source quarantined.
        Path obstacle = CLUSTER.getConfig().getNode(source).dataDirectory().resolve("quarantine");
        Directories.deleteRecursively(obstacle);
        Files.createFile(obstacle);
        damage.runWithoutBackgroundCheck(() -> damage.truncateIndexes(source, "items", 0, 0, 1));
        waitUntil(
                "the check finds the difference",
                () -> CLUSTER.runCommand("group", "check", GROUP).exitCode() == 1);
        table.waitForReadRefusal(CLUSTER.getConfig().getNode(source), "quarantined");
    }
}
