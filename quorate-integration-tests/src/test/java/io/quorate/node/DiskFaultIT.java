package io.quorate.node;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus.Trust;
import io.quorate.cluster.local.LocalProcess;
import io.quorate.log.LogSettings;
import io.quorate.node.DiskFaultInjector.Fault;
import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.testing.SqlAssertions;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.sql.SQLRecoverableException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Old, empty, damaged, full and failing disks under real processes. Every test ends with all rows on all nodes. */
class DiskFaultIT {
    private static final String GROUP = "g1";
    private static final int LARGE_ROW_BYTES = 100_000;
    /** Several times the duration of a promotion. */
    private static final Duration REFUSAL_PERIOD = Duration.ofSeconds(2);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @TempDir
    private Path temporaryDirectory;

    private int acknowledgedRowCount;
    private String primary;
    private List<String> replicas;
    private String faultyNode;

    @BeforeEach
    void createTable() throws SQLException {
        CLUSTER.executeSql(
                GROUP,
                "DROP DATABASE IF EXISTS shop",
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, content LONGBLOB)");
        insertRows(10);
        primary = CLUSTER.waitForPrimary(GROUP);
        replicas = CLUSTER.listReplicas(GROUP);
        faultyNode = replicas.getFirst();
        // A lagging replica would lack the table, or have that of the previous test.
        replicas.forEach(id -> CLUSTER.waitUntilApplied(GROUP, id));
    }

    @AfterEach
    void verifyRowsOnEveryNode() {
        CLUSTER.getCluster().startAll(Polling.TIMEOUT);
        CLUSTER.waitUntilHealthy(GROUP);
        CLUSTER.getConfig()
                .listNodes()
                .forEach(node ->
                        waitUntil(node.id() + " has every row", () -> countRows(node.id()) == acknowledgedRowCount));
    }

    @ParameterizedTest(name = "witness deleted: {0}")
    @ValueSource(booleans = {false, true})
    void oldDiskCannotElectLogWithoutAcknowledgedWrites(boolean witnessDeleted) throws Exception {
        CLUSTER.getProcess(faultyNode).kill();
        Directories.copyRecursively(getDataDirectory(), temporaryDirectory.resolve("image"));
        CLUSTER.startProcess(faultyNode);
        commitOnThreeNodesAndKillAll();

        Directories.deleteRecursively(getDataDirectory());
        Directories.copyRecursively(temporaryDirectory.resolve("image"), getDataDirectory());
        if (witnessDeleted) {
            Directories.deleteRecursively(CLUSTER.getCluster().getWitnessDirectory(faultyNode));
        }
        assertNoPromotionWithFaultyNode(witnessDeleted ? Trust.UNVERIFIED : Trust.STALE);
    }

    @ParameterizedTest(name = "deleted: data/{0}")
    @ValueSource(strings = {"", "log/state"})
    void nodeWithLostFilesDoesNotVote(String deletedPath) throws Exception {
        commitOnThreeNodesAndKillAll();
        Directories.deleteRecursively(getDataDirectory().resolve(deletedPath));
        assertNoPromotionWithFaultyNode(Trust.STALE);
    }

    @Test
    void nodeWithoutTablesKeepsItsVoteAndItsAcknowledgedWrites() throws Exception {
        commitOnThreeNodesAndKillAll();
        Directories.deleteRecursively(getDataDirectory().resolve("tables"));

        List.of(faultyNode, replicas.get(2), replicas.get(3)).forEach(CLUSTER::startProcess);

        assertThat(countRows(CLUSTER.waitForPrimary(GROUP))).isEqualTo(acknowledgedRowCount);
        insertRows(10);
    }

    @ParameterizedTest(name = "overwritten: {0}")
    @CsvSource({
        ".*\\.segment, 'disk=DAMAGED, trust=STALE'",
        ".*\\.sst, 'disk=MATCHES_WITNESS, trust=VERIFIED'",
        "MANIFEST.*, 'disk=MATCHES_WITNESS, trust=VERIFIED'"
    })
    void damagedFilesAreRepairedFromPeers(String namePattern, String expectedTrust) throws Exception {
        CLUSTER.getProcess(faultyNode).stop();
        try (Stream<Path> files = Files.find(
                getDataDirectory(),
                3,
                (path, _) -> path.getFileName().toString().matches(namePattern))) {
            for (Path file : files.toList()) {
                Files.writeString(file, "x".repeat((int) Files.size(file)));
            }
        }
        insertRows(10);
        Files.delete(CLUSTER.getProcess(faultyNode).getLogFile());
        CLUSTER.startProcess(faultyNode);
        assertThat(readNodeLog()).contains(" damaged and will be ", expectedTrust);
    }

    @ParameterizedTest(name = "on the primary: {0}")
    @ValueSource(booleans = {false, true})
    void damageFoundByReadIsRepairedFromPeersWithoutRestart(boolean onPrimary) throws Exception {
        // RocksDB may rewrite a file at any time unless an older one has the same keys. This flush creates the older
        // one.
        CLUSTER.getProcess(faultyNode).stop();
        CLUSTER.startProcess(faultyNode);
        CLUSTER.waitUntilHealthy(GROUP);
        byte[] content = new byte[LARGE_ROW_BYTES];
        new Random(1).nextBytes(content);
        CLUSTER.executeSql(
                GROUP,
                "UPDATE shop.items SET content = X'%s' WHERE id = 5"
                        .formatted(HexFormat.of().formatHex(content)));
        insertRows(1);
        waitUntil(faultyNode + " has the row", () -> countRows(faultyNode) == acknowledgedRowCount);
        // A stop flushes the tables, and the next process has no block in its cache.
        CLUSTER.getProcess(faultyNode).stop();
        CLUSTER.startProcess(faultyNode);
        CLUSTER.waitUntilHealthy(GROUP);
        if (onPrimary) {
            waitUntil(faultyNode + " is promoted", this::switchOverToFaultyNode);
        }
        damageLargeTableFiles();

        assertThatThrownBy(() -> countRows(faultyNode)).hasMessageContaining("checksum mismatch");

        waitUntil(faultyNode + " is repaired", () -> {
            try {
                return countRows(faultyNode) == acknowledgedRowCount;
            } catch (SQLException _) {
                return false;
            }
        });
        insertRows(10);
    }

    @Test
    void failedFsyncStopsPrimaryAndGroupContinues() throws Exception {
        promoteFaultyNode(getDataDirectory().resolve("log")).startFault(Fault.FAILED_FSYNC);
        writeUntilFailover();
        waitUntil(
                faultyNode + " has stopped",
                () -> !CLUSTER.getProcess(faultyNode).isRunning());
        assertThat(readNodeLog()).contains("cannot write or fsync the log: IOException: Input/output error");
    }

    @Test
    void failedFsyncOfTablesStopsPrimaryAndGroupContinues() throws Exception {
        DiskFaultInjector injector = promoteFaultyNode(getDataDirectory().resolve("tables"));
        int logOffset = readNodeLog().length();

        injector.startFault(Fault.FAILED_FSYNC);
        waitUntil(faultyNode + " has stopped", () -> {
            try {
                // Dropping a table flushes the store.
                CLUSTER.executeSql(
                        GROUP,
                        "CREATE TABLE IF NOT EXISTS shop.scratch (id INT PRIMARY KEY)",
                        "DROP TABLE shop.scratch");
            } catch (SQLException _) {
                // The primary can stop during either statement.
            }
            return !CLUSTER.getProcess(faultyNode).isRunning();
        });
        writeUntilFailover();

        assertThat(readNodeLog().substring(logOffset))
                .contains("stopping node " + faultyNode + " after a failure", "Input/output error");
    }

    @ParameterizedTest
    @EnumSource(names = {"STALLED_FSYNC", "FULL_DISK"})
    void primaryStepsDownWithoutItsDiskAndRejoinsWithoutRestart(Fault fault) throws Exception {
        DiskFaultInjector injector = promoteFaultyNode(getDataDirectory());
        injector.startFault(fault);
        writeUntilFailover();
        injector.endFault(fault);
        waitUntil(faultyNode + " can be promoted again", this::switchOverToFaultyNode);
        insertRows(10);
    }

    @Test
    void primaryStepsDownWhileReadsOfItsTablesHang() throws Exception {
        DiskFaultInjector injector = promoteFaultyNode(getDataDirectory().resolve("tables"));
        injector.startFault(Fault.STALLED_READ);
        try {
            waitUntil(
                    "another node is primary",
                    () -> !CLUSTER.waitForPrimary(GROUP).equals(faultyNode));
        } finally {
            injector.endFault(Fault.STALLED_READ);
        }
        waitUntil(faultyNode + " can be promoted again", this::switchOverToFaultyNode);
    }

    @Test
    void primarySurvivesLargeWritesWhileItsLogIsStalled() throws Exception {
        DiskFaultInjector injector = promoteFaultyNode(getDataDirectory().resolve("log"));
        injector.startFault(Fault.STALLED_FSYNC);
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            List<Future<Integer>> errorCodes = IntStream.rangeClosed(1, 4)
                    .mapToObj(id -> clients.submit(() -> {
                        try (Connection connection = CLUSTER.connectToNode(faultyNode)) {
                            return repeatUntilError(
                                    connection,
                                    "UPDATE shop.items SET content = REPEAT(UUID(), 50000) WHERE id = " + id);
                        }
                    }))
                    .toList();
            for (Future<Integer> errorCode : errorCodes) {
                assertThat(errorCode).succeedsWithin(Polling.TIMEOUT).isIn(1180, 1290);
            }
            assertThat(CLUSTER.getProcess(faultyNode).isRunning()).isTrue();
        } finally {
            injector.endFault(Fault.STALLED_FSYNC);
        }
    }

    @Test
    void primaryAnswersEveryRequestThatWaitsForBlockedTables() throws Exception {
        DiskFaultInjector injector = promoteFaultyNode(getDataDirectory().resolve("tables"));
        try (ExecutorService clients = Executors.newCachedThreadPool();
                Connection definer = CLUSTER.connectToNode(faultyNode);
                Connection writer = CLUSTER.connectToNode(faultyNode);
                Connection reader = CLUSTER.connectToNode(faultyNode)) {
            injector.startFault(Fault.STALLED_FSYNC);
            try {
                // Creating the keyspaces excludes all writes to the store until the fsync returns.
                String definition =
                        "CREATE TABLE shop.wide (id INT PRIMARY KEY, n INT%s)".formatted(", KEY (n)".repeat(20));
                List<Future<Integer>> errorCodes = List.of(
                        clients.submit(() -> repeatUntilError(definer, definition)),
                        clients.submit(
                                () -> repeatUntilError(writer, "UPDATE shop.items SET content = UUID() WHERE id = 1")),
                        clients.submit(() -> repeatUntilError(reader, "SELECT COUNT(*) FROM shop.items")));

                for (Future<Integer> errorCode : errorCodes) {
                    assertThat(errorCode).succeedsWithin(Duration.ofSeconds(30)).isIn(1180, 1290);
                }
            } finally {
                injector.endFault(Fault.STALLED_FSYNC);
            }
        }
    }

    /** A deposed primary closes a connection after its reply, which counts as a refusal of the next statement. */
    private static int repeatUntilError(Connection connection, String statement) {
        while (true) {
            try {
                SqlAssertions.executeSql(connection, statement);
            } catch (SQLNonTransientConnectionException | SQLRecoverableException e) {
                return e.getErrorCode() > 0 ? e.getErrorCode() : 1290;
            } catch (SQLException e) {
                return e.getErrorCode();
            }
        }
    }

    @Test
    void replicaResumesApplyAfterFlushRanOutOfSpace() throws Exception {
        DiskFaultInjector injector = new DiskFaultInjector(
                CLUSTER.getProcess(faultyNode), getDataDirectory().resolve("tables"), temporaryDirectory);
        CLUSTER.waitUntilHealthy(GROUP);
        CLUSTER.executeSql(GROUP, "CREATE TABLE shop.scratch (id INT PRIMARY KEY)");
        insertRows(1);
        waitUntil(faultyNode + " has the table", () -> countRows(faultyNode) == acknowledgedRowCount);

        injector.startFault(Fault.FULL_DISK);
        // Dropping a table flushes the store.
        CLUSTER.executeSql(GROUP, "DROP TABLE shop.scratch");
        waitUntil(faultyNode + " waits for space", () -> {
            insertRows(1);
            return readNodeLog().contains("for disk space");
        });
        injector.endFault(Fault.FULL_DISK);

        waitUntil(faultyNode + " has every row", () -> countRows(faultyNode) == acknowledgedRowCount);
    }

    @Test
    void replicaCreatesKeyspacesOnceItsDiskHasSpace() throws Exception {
        DiskFaultInjector injector = new DiskFaultInjector(
                CLUSTER.getProcess(faultyNode), getDataDirectory().resolve("tables"), temporaryDirectory);
        CLUSTER.waitUntilHealthy(GROUP);
        waitUntil(faultyNode + " has every row", () -> countRows(faultyNode) == acknowledgedRowCount);
        int logOffset = readNodeLog().length();

        injector.startFault(Fault.FULL_DISK);
        // The table has more indexes than a node has spare keyspaces.
        CLUSTER.executeSql(
                GROUP, "CREATE TABLE shop.indexed (id INT PRIMARY KEY, a INT" + ", KEY (a, id)".repeat(12) + ")");
        insertRows(1);
        waitUntil(
                faultyNode + " waits for space or has exited",
                () -> readNodeLog().substring(logOffset).contains("apply waits for disk space")
                        || !CLUSTER.getProcess(faultyNode).isRunning());
        injector.endFault(Fault.FULL_DISK);

        assertThat(CLUSTER.getProcess(faultyNode).isRunning()).isTrue();
        waitUntil(faultyNode + " has every row", () -> countRows(faultyNode) == acknowledgedRowCount);
    }

    @Test
    void rebuildsTheTablesIfASectorIsUnreadableDuringAStart() throws Exception {
        String content = "unreadable-row";
        CLUSTER.executeSql(GROUP, "UPDATE shop.items SET content = '" + content + "' WHERE id = 1");
        insertRows(1);
        waitUntil(faultyNode + " has every row", () -> countRows(faultyNode) == acknowledgedRowCount);
        LocalProcess process = CLUSTER.getProcess(faultyNode);
        int logOffset = readNodeLog().length();

        DiskFaultInjector injector = new DiskFaultInjector(process, getDataDirectory(), temporaryDirectory, () -> {
            // A stop flushes the tables, and no compaction can replace the file before the next start.
            process.stop();
            // The middle of a file this small holds its properties, which a start reads.
            DiskFaultInjector.addUnreadableSector(
                    temporaryDirectory,
                    DiskFaultInjector.findTableFile(getDataDirectory(), content).orElseThrow());
        });

        waitUntil(
                faultyNode + " rebuilds its tables",
                () -> readNodeLog().substring(logOffset).contains("will be rebuilt"));
        injector.removeUnreadableSector();
        CLUSTER.waitUntilHealthy(GROUP);
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILED_READ", "INTERMITTENT_READ"})
    void keepsTheTablesIfTransientReadErrorsFailAStart(Fault fault) throws Exception {
        Path tablesDirectory = getDataDirectory().resolve("tables");
        // Dropping a table flushes the store.
        CLUSTER.executeSql(GROUP, "CREATE TABLE shop.scratch (id INT PRIMARY KEY)", "DROP TABLE shop.scratch");
        insertRows(1);
        waitUntil(faultyNode + " has every row", () -> countRows(faultyNode) == acknowledgedRowCount);
        waitUntil(
                faultyNode + " has a table file",
                () -> AbsenceIT.listFiles(tablesDirectory.toFile())
                        .anyMatch(file -> file.getName().endsWith(".sst") && file.length() > 0));
        Path marker = Files.createFile(tablesDirectory.resolve("test-marker"));
        int logOffset = readNodeLog().length();
        Files.createFile(temporaryDirectory.resolve(fault.name()));

        LocalProcess process = CLUSTER.getProcess(faultyNode);
        DiskFaultInjector injector = new DiskFaultInjector(process, tablesDirectory, temporaryDirectory);
        waitUntil(
                faultyNode + " has failed to read its tables",
                () -> readNodeLog().substring(logOffset).contains("Input/output error"));
        waitUntil(faultyNode + " has exited or discarded them", () -> !process.isRunning() || !Files.exists(marker));
        injector.endFault(fault);

        assertThat(marker).exists();
        assertThat(new DataDirectory(getDataDirectory()).getDamageMarker()).doesNotExist();
        Files.delete(marker);
    }

    @Test
    void nodeBehindTrimmedLogInstallsSnapshotDuringMigration() throws Exception {
        CLUSTER.runJsonCommand(
                "migration",
                "start",
                "ALTER TABLE items MODIFY id BIGINT",
                "--database=shop",
                "--id=widen",
                "--postpone-cut-over");
        CLUSTER.getProcess(faultyNode).kill();
        int contentBytes = 1 << 20;
        // Each update logs at least the new content.
        CLUSTER.executeSql(
                GROUP,
                LongStream.range(0, LogSettings.SMALL.retentionBytes() / contentBytes + 10)
                        .mapToObj(round -> "UPDATE shop.items SET content = REPEAT('%d', %d) WHERE id = 1"
                                .formatted(round % 10, contentBytes))
                        .toArray(String[]::new));
        insertRows(10);
        waitUntil(
                "the primary has trimmed its log",
                () -> measureLogBytes(primary) < LogSettings.SMALL.retentionBytes() * 5 / 4);

        CLUSTER.startProcess(faultyNode);
        waitUntil(faultyNode + " can be promoted", this::switchOverToFaultyNode);
        assertThat(readNodeLog()).contains("installed a snapshot");
        insertRows(10);
        CLUSTER.runJsonCommand("migration", "complete", "widen");
        waitUntil(
                "the migration has completed",
                () -> CLUSTER.runJsonCommand("migration", "show", "widen")
                        .get("state")
                        .asString()
                        .equals("completed"));
        CLUSTER.executeSql(GROUP, "UPDATE shop.items SET id = 5000000000 WHERE id = 2");
    }

    /** Leaves acknowledged rows on only the primary, the faulty node and one more replica. */
    private void commitOnThreeNodesAndKillAll() throws SQLException {
        CLUSTER.waitUntilHealthy(GROUP);
        replicas.subList(2, 4).forEach(id -> CLUSTER.getProcess(id).kill());
        insertRows(10);
        List<LocalProcess> processes = Stream.of(primary, faultyNode, replicas.get(1))
                .map(CLUSTER::getProcess)
                .toList();
        processes.forEach(LocalProcess::kill);
    }

    private void damageLargeTableFiles() throws IOException {
        for (Path path : Directories.listRecursively(getDataDirectory().resolve("tables"))) {
            if (path.toString().endsWith(".sst") && path.toFile().length() > LARGE_ROW_BYTES) {
                try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                    file.seek(LARGE_ROW_BYTES / 2);
                    file.writeLong(0);
                }
            }
        }
    }

    private void assertNoPromotionWithFaultyNode(Trust expectedTrust) throws InterruptedException {
        List<String> startedNodes = List.of(faultyNode, replicas.get(2), replicas.get(3));
        startedNodes.forEach(id -> CLUSTER.getProcess(id).start());
        startedNodes.forEach(CLUSTER::startProcess);
        Thread.sleep(REFUSAL_PERIOD);

        // The first status of a new process can take longer than the usual timeout.
        GroupView group = CLUSTER.getCluster()
                .getClient()
                .readCluster(CLUSTER.getConfig(), List.of(CLUSTER.getConfig().getGroup(GROUP)), Polling.TIMEOUT)
                .groups()
                .getFirst();
        assertThat(group.listStatuses()).hasSize(3).allMatch(status -> status.primary() == null && !status.isServing());
        assertThat(group.findNode(faultyNode).orElseThrow().status().trust()).isEqualTo(expectedTrust);
        assertThatThrownBy(() -> countRows(faultyNode)).hasMessageContaining("serves no reads");
    }

    private DiskFaultInjector promoteFaultyNode(Path faultyDirectory) throws Exception {
        DiskFaultInjector injector =
                new DiskFaultInjector(CLUSTER.getProcess(faultyNode), faultyDirectory, temporaryDirectory);
        CLUSTER.waitUntilHealthy(GROUP);
        waitUntil(faultyNode + " is promoted", this::switchOverToFaultyNode);
        return injector;
    }

    private boolean switchOverToFaultyNode() {
        return CLUSTER.runCommand("switchover", GROUP, "--to", faultyNode, "--yes")
                        .exitCode()
                == 0;
    }

    private void writeUntilFailover() throws SQLException {
        waitUntil("another node has committed a write", () -> {
            try {
                CLUSTER.executeSql(GROUP, "UPDATE shop.items SET content = '" + System.nanoTime() + "' WHERE id = 1");
                return !CLUSTER.waitForPrimary(GROUP).equals(faultyNode);
            } catch (SQLException _) {
                return false;
            }
        });
        insertRows(10);
    }

    private void insertRows(int rowCount) throws SQLException {
        CLUSTER.executeSql(
                GROUP,
                IntStream.rangeClosed(1, rowCount)
                        .mapToObj(offset ->
                                "INSERT INTO shop.items (id) VALUES (" + (acknowledgedRowCount + offset) + ")")
                        .toArray(String[]::new));
        acknowledgedRowCount += rowCount;
    }

    private static long countRows(String node) throws SQLException {
        try (Connection connection = CLUSTER.connectToNode(node)) {
            return SqlAssertions.queryLong(connection, "SELECT COUNT(*) FROM shop.items");
        }
    }

    private static long measureLogBytes(String node) {
        Path directory = new DataDirectory(CLUSTER.getConfig().getNode(node).dataDirectory()).getLogDirectory();
        return Stream.of(directory.toFile().listFiles()).mapToLong(File::length).sum();
    }

    private Path getDataDirectory() {
        return CLUSTER.getConfig().getNode(faultyNode).dataDirectory();
    }

    private String readNodeLog() throws IOException {
        return Files.readString(CLUSTER.getProcess(faultyNode).getLogFile());
    }
}
