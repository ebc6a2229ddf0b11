package io.quorate.node.migration;

import static io.quorate.node.migration.MigratingTable.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.log.LogSettings;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.Objects;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that installs a snapshot continues the build of its source. */
class SnapshotBuildIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withBinlogRetentionHours(0);

    /** An empty node needs a snapshot only once its peers have trimmed their logs. */
    @BeforeAll
    static void trimLogs() throws Exception {
        CLUSTER.executeSql(
                GROUP, "CREATE DATABASE filler", "CREATE TABLE filler.blobs (id INT PRIMARY KEY, content LONGBLOB)");
        for (int round = 0; round < (LogSettings.SMALL.replayBytes() >> 20) + 16; round++) {
            CLUSTER.executeSql(GROUP, "INSERT INTO filler.blobs VALUES (%d, REPEAT('a', 1 << 20))".formatted(round));
        }
        CLUSTER.executeSql(GROUP, "DROP DATABASE filler");
        Thread.sleep(Duration.ofSeconds(2));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MODIFY price DECIMAL(14,4) NOT NULL, ALGORITHM=COPY, ADD UNIQUE INDEX by_zip (zip, code)",
                "DROP PRIMARY KEY, ADD PRIMARY KEY (zip, id), ADD UNIQUE INDEX by_id (id)"
            })
    void continuesAtTheProgressOfItsSource(String change) throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER, change);
        String replica = CLUSTER.listReplicas(GROUP).getFirst();
        table.startMigration(change, "--max-rows-per-second=100", "--postpone-cut-over");
        waitUntil("every node has copied a part", () -> {
            table.writeRandomRows();
            return findLeastProgress(table) > 0.25;
        });
        table.runControl("pause").assertExitCode(0);
        double sourceProgress = findLeastProgress(table);

        restartWithEmptyDisk(table, replica);

        waitUntil(
                "the paused build has its source's progress", () -> findLeastProgress(table) >= sourceProgress - 0.02);
        table.writeRandomRows();
        table.runControl("throttle", "--max-rows-per-second=0").assertExitCode(0);
        table.runControl("resume").assertExitCode(0);
        completeMigration(table);
    }

    @Test
    void cutsOverWithTheReadyBuildOfItsSource() throws Exception {
        String change = "MODIFY price DECIMAL(14,4) NOT NULL, ALGORITHM=COPY, ADD INDEX by_zip (zip)";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        table.startMigration(change, "--postpone-cut-over");
        table.waitUntilAllNodesAreReady();

        restartWithEmptyDisk(table, CLUSTER.listReplicas(GROUP).getFirst());

        completeMigration(table);
    }

    /** The receiver is down after its installation, which leaves it behind as a long transfer does. */
    @Test
    void makesUpTheProgressThatTheOthersMadeAfterTheCheckpoint() throws Exception {
        String change = "MODIFY price DECIMAL(14,4) NOT NULL, ALGORITHM=COPY";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        String replica = CLUSTER.listReplicas(GROUP).getFirst();
        table.startMigration(change, "--max-rows-per-second=1", "--postpone-cut-over");
        restartWithEmptyDisk(table, replica);
        CLUSTER.getProcess(replica).stop();
        table.runControl("throttle", "--max-rows-per-second=40").assertExitCode(0);
        waitUntil("the other nodes are ahead", () -> findHighestProgress(table) > 0.1);
        table.runControl("throttle", "--max-rows-per-second=20").assertExitCode(0);

        CLUSTER.startProcess(replica);

        waitUntil(
                "the receiver is within 2 points", () -> findLeastProgress(table) >= findHighestProgress(table) - 0.02);
        assertThat(findHighestProgress(table)).isLessThan(1);
        table.runControl("throttle", "--max-rows-per-second=0").assertExitCode(0);
        completeMigration(table);
    }

    private static void restartWithEmptyDisk(MigratingTable table, String node) throws Exception {
        CLUSTER.getProcess(node).kill();
        Directories.deleteRecursively(CLUSTER.getConfig().getNode(node).dataDirectory());
        Files.delete(CLUSTER.getProcess(node).getLogFile());
        CLUSTER.startProcess(node);
        table.writeRandomRows();
        table.waitForSnapshotInstallation(node);
    }

    private static void completeMigration(MigratingTable table) throws SQLException {
        table.waitUntilAllNodesAreReady();
        table.writeRandomRows();
        table.runControl("complete", "--wait").assertExitCode(0);
        table.assertEqualsExpected();
    }

    private static double findLeastProgress(MigratingTable table) {
        return summarizeProgress(table).getMin();
    }

    private static double findHighestProgress(MigratingTable table) {
        return summarizeProgress(table).getMax();
    }

    private static DoubleSummaryStatistics summarizeProgress(MigratingTable table) {
        return table.showMigration(table.getId()).nodes().stream()
                .mapToDouble(node -> (double) Objects.requireNonNullElse(node.rows(), 0L) / MigratingTable.ROW_COUNT)
                .summaryStatistics();
    }
}
