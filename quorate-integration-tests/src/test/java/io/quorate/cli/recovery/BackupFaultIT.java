package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.Deadline;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.backup.BackupCreator;
import io.quorate.node.backup.BackupRequest;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class BackupFaultIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @TempDir
    Path backup;

    private final TableDamage damage = new TableDamage(CLUSTER);
    private RecoveryFixture table;

    @BeforeEach
    void createTable() throws SQLException {
        table = new RecoveryFixture(CLUSTER);
    }

    private CommandResult createBackup(String... options) {
        return CLUSTER.runCommand(
                Stream.concat(Stream.of("backup", "create", GROUP, backup.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }

    private CommandResult verifyBackup() {
        return CommandResult.runCommand("backup", "verify", backup.toString());
    }

    @Test
    void refusesBackupThatCouldLackAcknowledgedWrites() throws SQLException {
        List<String> replicas = CLUSTER.listReplicas(GROUP);
        List<String> delayed = replicas.subList(0, 2);
        List<String> killed = List.of(CLUSTER.waitForPrimary(GROUP), replicas.get(2), replicas.get(3));
        delayed.forEach(node -> CLUSTER.runJsonCommand("fault", "delay-apply", node, "10m"));
        table.insertRows(10);
        killed.forEach(node -> CLUSTER.getProcess(node).kill());

        assertThat(createBackup().assertExitCode(3).stderr()).contains("could lack acknowledged writes");

        assertThat(backup).isEmptyDirectory();
        createBackup("--allow-unconfirmed").assertExitCode(0);
        assertThat(verifyBackup().assertExitCode(0).stdout()).contains("confirmed=false");
        delayed.forEach(node -> CLUSTER.runJsonCommand("fault", "delay-apply", node, "0s"));
        killed.parallelStream().forEach(CLUSTER::startProcess);
    }

    @Test
    void refusesSourceWithEmptiedTableAndUsesAnother() throws SQLException {
        String node = CLUSTER.listReplicas(GROUP).getFirst();
        damage.runWithoutBackgroundCheck(() -> {
            damage.truncateIndexes(node, "items", 0, 0, 1);
            assertThat(createBackup("--from", node).assertExitCode(3).stderr())
                    .contains("data differs from the majority");
        });

        createBackup().assertExitCode(0);

        assertThat(verifyBackup().assertExitCode(0).stdout()).contains("rows=5000 confirmed=true");
    }

    @Test
    void refusesSourceThatLosesRowsBetweenItsCheckAndItsCheckpoint() throws Exception {
        List<String> replicas = CLUSTER.listReplicas(GROUP);
        String source = replicas.getFirst();
        // A file in place of the directory fails every repair, which would let a later attempt succeed.
        Path obstacle = CLUSTER.getConfig().getNode(source).dataDirectory().resolve("quarantine");
        Directories.deleteRecursively(obstacle);
        Files.createFile(obstacle);
        AtomicBoolean isSourceDamaged = new AtomicBoolean();
        // The warning about another node follows the first check, and precedes the copy.
        BackupRequest request = new BackupRequest(
                Credentials.read(CLUSTER.getConfig()).clusterId(),
                CLUSTER.getConfig().getGroup(GROUP),
                backup,
                source,
                false,
                Deadline.after(Polling.TIMEOUT.multipliedBy(2)),
                message -> {
                    if (message.contains("differs from the majority") && !isSourceDamaged.getAndSet(true)) {
                        waitUntil(
                                "the other node is quarantined",
                                () -> CLUSTER.runCommand("events", GROUP)
                                        .stdout()
                                        .contains("table=shop.other"));
                        CLUSTER.waitUntilHealthy(GROUP);
                        damage.truncateIndexes(source, "items", 0, 0, 1);
                    }
                });
        CLUSTER.executeSql(GROUP, "CREATE TABLE shop.other (id INT PRIMARY KEY)", "INSERT INTO shop.other VALUES (1)");

        damage.runWithoutBackgroundCheck(() -> {
            damage.truncateIndexes(replicas.getLast(), "other", 0, 0);
            assertThatThrownBy(new BackupCreator(CLUSTER.getCluster().getClient(), request)::createBackup)
                    .hasMessageContaining("did not confirm the data of " + source);
        });

        assertThat(isSourceDamaged).isTrue();
        assertThat(verifyBackup().assertExitCode(1).stderr()).contains("not a complete backup");
        Directories.deleteRecursively(obstacle);
        table.assertCompleteOnEveryMember();
    }

    @Test
    void doesNotConfirmCopyWhoseSecondCheckIsIncomplete() throws Exception {
        List<String> replicas = CLUSTER.listReplicas(GROUP);
        String source = replicas.getFirst();
        List<String> killedNodes = replicas.subList(1, 4);
        AtomicBoolean isMajorityKilled = new AtomicBoolean();
        // The warning about another node follows the first check, and precedes the copy.
        BackupRequest request = new BackupRequest(
                Credentials.read(CLUSTER.getConfig()).clusterId(),
                CLUSTER.getConfig().getGroup(GROUP),
                backup,
                source,
                false,
                Deadline.after(Polling.TIMEOUT.multipliedBy(2)),
                message -> {
                    if (message.contains("differs from the majority") && !isMajorityKilled.getAndSet(true)) {
                        killedNodes.forEach(node -> CLUSTER.getProcess(node).kill());
                    }
                });

        damage.runWithoutBackgroundCheck(() -> {
            damage.truncateIndexes(replicas.getLast(), "items", 0, 0, 1);
            try {
                assertThatThrownBy(new BackupCreator(CLUSTER.getCluster().getClient(), request)::createBackup)
                        .hasMessageContaining("after the copy did not confirm the data of " + source);
            } finally {
                killedNodes.parallelStream().forEach(CLUSTER::startProcess);
            }
        });

        assertThat(verifyBackup().assertExitCode(0).stdout()).contains("confirmed=false");
        table.assertCompleteOnEveryMember();
        createBackup().assertExitCode(0);
        assertThat(verifyBackup().assertExitCode(0).stdout()).contains("rows=5000 confirmed=true");
    }

    @Test
    void quarantinesSourceWhoseCachedBlockIsCorruptOnDisk() throws SQLException {
        String node = CLUSTER.listReplicas(GROUP).getLast();
        damage.runWithoutBackgroundCheck(() -> {
            damage.restartNode(node);
            CLUSTER.runJsonCommand("switchover", GROUP, "--to", node, "--yes");
            CLUSTER.executeSql(
                    GROUP,
                    "SELECT MAX(CONCAT(label)) FROM shop.items FORCE INDEX (PRIMARY)",
                    "SELECT COUNT(*) FROM shop.items FORCE INDEX (by_label) WHERE label > ''");
            damage.corruptLargestFile(node);

            CommandResult result = createBackup("--from", node);

            assertThat(result.exitCode()).isIn(1, 3);
            assertThat(result.stderr()).contains("a table file is corrupt").doesNotContain("\tat ");
            waitUntil(
                    node + " is quarantined",
                    () -> CLUSTER.runCommand("events", GROUP).stdout().contains("a table file is corrupt"));
        });
        assertThat(CLUSTER.waitForPrimary(GROUP)).isNotEqualTo(node);
        table.assertCompleteOnEveryMember();
    }

    @Test
    void verificationFailsIfIndexDisagreesWithRowsOnEveryNode() throws SQLException {
        damage.runWithoutBackgroundCheck(
                () -> table.listVoterIds().forEach(node -> damage.truncateIndexes(node, "items", 4999, 1)));

        assertThat(createBackup().assertExitCode(3).stderr()).contains("rows and index entries disagree");
        createBackup("--allow-unconfirmed").assertExitCode(0);

        assertThat(verifyBackup().assertExitCode(1).stderr()).contains("shop.items", "by_label");
        assertThat(CLUSTER.runCommand("group", "check", GROUP).assertExitCode(1).stdout())
                .contains("rows and index entries disagree");
        assertThat(CLUSTER.readGroup(GROUP).isHealthy()).isTrue();
        CLUSTER.executeSql(GROUP, "DROP INDEX by_label ON shop.items", "CREATE INDEX by_label ON shop.items (label)");
        CLUSTER.runJsonCommand("group", "check", GROUP);
        assertThat(CLUSTER.runCommand("status", "--problems").stdout()).doesNotContain("disagree");
    }

    @Test
    void keepsCopiedFilesAcrossRestartsOfCommandAndSource() throws Exception {
        String node = CLUSTER.listReplicas(GROUP).getFirst();
        insertIncompressibleTables();
        Process command = new ProcessBuilder(
                        "../bin/quorate",
                        "backup",
                        "create",
                        GROUP,
                        backup.toString(),
                        "--from",
                        node,
                        "--cluster",
                        CLUSTER.getConfig().file().toString())
                .start();
        try {
            assertThat(Deadline.after(Polling.TIMEOUT)
                            .waitUntil(() -> !listCopiedFiles(node).isEmpty(), Duration.ofMillis(1)))
                    .isTrue();
        } finally {
            command.destroyForcibly().waitFor();
        }
        File copiedFile = listCopiedFiles(node).getFirst();
        long modificationTime = copiedFile.lastModified();
        int copiedCount = listCopiedFiles(node).size();
        assertThat(verifyBackup().assertExitCode(1).stderr()).contains("not a complete backup");

        CompletableFuture<CommandResult> resumed =
                CompletableFuture.supplyAsync(() -> createBackup("--from", node), Thread::startVirtualThread);
        Deadline.after(Polling.TIMEOUT)
                .waitUntil(() -> listCopiedFiles(node).size() > copiedCount, Duration.ofMillis(1));
        CLUSTER.getProcess(node).kill();
        CLUSTER.startProcess(node);

        assertThat(resumed.join().assertExitCode(0).stderr()).contains(node + " is unreachable");
        assertThat(backup.resolve("tables")
                        .resolve(copiedFile.getName())
                        .toFile()
                        .lastModified())
                .isEqualTo(modificationTime);
        assertThat(verifyBackup().assertExitCode(0).stdout()).contains("rows=5024 confirmed=true");
    }

    private static void insertIncompressibleTables() throws SQLException {
        byte[] content = new byte[2 << 20];
        new Random(1).nextBytes(content);
        try (Connection connection = CLUSTER.connectToPrimary(GROUP)) {
            for (int number = 0; number < 24; number++) {
                CLUSTER.executeSql(
                        GROUP, "CREATE TABLE shop.t%d (id INT PRIMARY KEY, content LONGBLOB)".formatted(number));
                try (PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO shop.t%d VALUES (1, ?)".formatted(number))) {
                    insert.setBytes(1, content);
                    insert.execute();
                }
            }
        }
    }

    private List<File> listCopiedFiles(String node) {
        return Stream.ofNullable(
                        backup.resolve("incomplete").resolve(node).toFile().listFiles())
                .flatMap(Stream::of)
                .flatMap(directory -> Stream.ofNullable(directory.listFiles()))
                .flatMap(Stream::of)
                .filter(file -> file.length() > 2 << 20)
                .toList();
    }
}
