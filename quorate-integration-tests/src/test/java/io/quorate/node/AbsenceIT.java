package io.quorate.node;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.log.LogSettings;
import io.quorate.node.storage.DataDirectory;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.testing.SqlAssertions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A scale model of absences: the log's budget and the tables have about a thousandth of a production node's size. */
class AbsenceIT {
    private static final String GROUP = "g1";
    private static final int ROW_BYTES = 256 << 10;
    private static final int ROW_COUNT = 360;

    /** The least retained log, the segment being written and the spare files. */
    private static final long MAX_IDLE_LOG_BYTES =
            LogSettings.SMALL.replayBytes() + 6L * LogSettings.SMALL.segmentBytes();

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withBinlogRetentionHours(0);

    private String absentNode;
    private List<String> otherNodes;

    @BeforeEach
    void stopReplica() throws Exception {
        CLUSTER.executeSql(
                GROUP,
                "DROP DATABASE IF EXISTS shop",
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, content LONGBLOB)");
        absentNode = CLUSTER.listReplicas(GROUP).getFirst();
        otherNodes = CLUSTER.getConfig().listNodes().stream()
                .map(NodeConfig::id)
                .filter(id -> !id.equals(absentNode))
                .toList();
        // Lets the node report its position, which it does twice a second.
        Thread.sleep(Duration.ofSeconds(2));
        killNodeAndDeleteItsOutput();
    }

    @Test
    void replaysAbsenceWithinTheBudgetFromANewPrimary() throws Exception {
        limitRetention(0);
        insertRows();
        String oldPrimary = CLUSTER.waitForPrimary(GROUP);
        CLUSTER.getProcess(oldPrimary).kill();
        CLUSTER.waitForPrimary(GROUP);
        CLUSTER.startProcess(oldPrimary);

        CLUSTER.startProcess(absentNode);

        assertCaughtUp();
        assertThat(readNodeLog()).doesNotContain("a snapshot");
        waitUntilLogsAreTrimmed();
    }

    @Test
    void downloadsEachFileOnceAfterALongerAbsenceAlthoughBothSidesRestart() throws Exception {
        limitRetention(64 << 20);
        insertRows();
        waitUntilLogsAreTrimmed();
        Path incoming = getDataDirectory(absentNode).getIncomingSnapshotDirectory();

        CLUSTER.getProcess(absentNode).start();
        waitUntil(
                "two table files have arrived",
                () -> listFiles(incoming.toFile())
                                .filter(file -> file.getName().endsWith(".sst"))
                                .count()
                        >= 2);
        String firstRun = readNodeLog();
        killNodeAndDeleteItsOutput();
        Matcher download = Pattern.compile("snapshot: source=(\\S+), applied index=\\d+, files=(\\d+)")
                .matcher(firstRun);
        assertThat(download.find()).isTrue();
        String source = download.group(1);
        long missingCount = Long.parseLong(download.group(2))
                - listFiles(incoming.resolve(source).toFile()).count();
        CLUSTER.getProcess(source).kill();
        CLUSTER.startProcess(source);
        CLUSTER.startProcess(absentNode);

        assertCaughtUp();
        assertThat(readNodeLog()).contains(download.group() + ", missing files=" + missingCount + ",");
        waitUntil(
                "both sides have deleted the transfer's files",
                () -> !Files.exists(incoming)
                        && listFiles(getDataDirectory(source)
                                        .getOutgoingSnapshotDirectory()
                                        .toFile())
                                .findAny()
                                .isEmpty());
    }

    @Test
    void deletesItsOldTablesForASnapshotWithABuildAndCatchesUpAfterARestart() throws Exception {
        // A clean stop flushes the tables. A node that was only ever killed may have none to delete.
        CLUSTER.startProcess(absentNode);
        CLUSTER.waitUntilHealthy(GROUP);
        CLUSTER.getProcess(absentNode).stop();
        CLUSTER.startProcess(absentNode);
        CLUSTER.runCommand(
                        "migration",
                        "start",
                        "ALTER TABLE items FORCE",
                        "--database=shop",
                        "--id=rebuild",
                        "--postpone-cut-over")
                .assertExitCode(0);
        DataDirectory directory = getDataDirectory(absentNode);
        waitUntil(
                "the node has a build",
                () -> listFiles(directory.getMigrationDirectory().toFile())
                        .findAny()
                        .isPresent());
        killNodeAndDeleteItsOutput();
        limitRetention(64 << 20);
        insertRows();
        waitUntilLogsAreTrimmed();

        CLUSTER.getProcess(absentNode).start();
        waitUntil("the transfer has begun", () -> readNodeLog().contains("downloading a snapshot"));
        assertThat(readNodeLog()).doesNotContain("applied index=0").contains("deleted the tables");
        killNodeAndDeleteItsOutput();
        CLUSTER.startProcess(absentNode);
        CLUSTER.runCommand("migration", "complete", "rebuild", "--wait").assertExitCode(0);

        assertCaughtUp();
    }

    private void assertCaughtUp() throws SQLException {
        CLUSTER.waitUntilHealthy(GROUP);
        String query = "SELECT CONCAT(COUNT(*), ' ', SUM(CRC32(content))) FROM shop.items";
        try (Connection replica = CLUSTER.connectToNode(absentNode);
                Connection primary = CLUSTER.connectToPrimary(GROUP)) {
            assertThat(SqlAssertions.queryString(replica, query))
                    .startsWith(ROW_COUNT + " ")
                    .isEqualTo(SqlAssertions.queryString(primary, query));
        }
    }

    private void waitUntilLogsAreTrimmed() {
        for (String id : otherNodes) {
            File directory = getDataDirectory(id).getLogDirectory().toFile();
            waitUntil(
                    id + " has trimmed its log",
                    () -> listFiles(directory).mapToLong(File::length).sum() <= MAX_IDLE_LOG_BYTES);
        }
    }

    private void limitRetention(long byteCount) {
        for (String id : otherNodes) {
            CLUSTER.getCluster()
                    .getClient()
                    .getAdminClient()
                    .call(
                            CLUSTER.getConfig().getNode(id).httpAddress(),
                            NodeApi.LIMIT_RETENTION,
                            new NodeApi.LimitRetentionRequest(byteCount),
                            Polling.TIMEOUT);
        }
    }

    private static void insertRows() throws SQLException {
        byte[] content = new byte[ROW_BYTES];
        try (Connection connection = CLUSTER.connectToPrimary(GROUP);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO shop.items VALUES (?, ?)")) {
            for (int id = 0; id < ROW_COUNT; id++) {
                new Random(id).nextBytes(content);
                insert.setInt(1, id);
                insert.setBytes(2, content);
                insert.executeUpdate();
            }
        }
    }

    /** Tolerates the concurrent deletion of a directory. */
    static Stream<File> listFiles(File root) {
        File[] children = root.listFiles();
        return children == null
                ? Stream.of(root).filter(File::isFile)
                : Stream.of(children).flatMap(AbsenceIT::listFiles);
    }

    private static DataDirectory getDataDirectory(String id) {
        return new DataDirectory(CLUSTER.getConfig().getNode(id).dataDirectory());
    }

    private void killNodeAndDeleteItsOutput() throws IOException {
        CLUSTER.getProcess(absentNode).kill();
        Files.delete(CLUSTER.getProcess(absentNode).getLogFile());
    }

    private String readNodeLog() throws IOException {
        return Files.readString(CLUSTER.getProcess(absentNode).getLogFile());
    }
}
