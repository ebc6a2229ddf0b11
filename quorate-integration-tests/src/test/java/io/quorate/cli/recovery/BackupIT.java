package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.security.Credentials;
import io.quorate.platform.Directories;
import io.quorate.replication.Succession;
import io.quorate.store.ReadView;
import io.quorate.store.StoreCheckpoint;
import io.quorate.testing.BillingSample;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class BackupIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1);

    @TempDir
    Path backup;

    private CommandResult verifyBackup() {
        return CommandResult.runCommand("backup", "verify", backup.toString());
    }

    private CommandResult restoreBackup(String... options) {
        return cluster.runCommand(
                Stream.concat(Stream.of("backup", "restore", backup.toString(), "--to=g1-n1"), Stream.of(options))
                        .toArray(String[]::new));
    }

    private String readGroupId() {
        return cluster.readGroup(GROUP).listStatuses().getFirst().groupId();
    }

    @Test
    void restoresRowsAndRunningMigrationUnderNewIdentityAndRefusesDamagedBackup() throws Exception {
        RecoveryFixture table = new RecoveryFixture(cluster);
        cluster.runCommand(
                        "migration",
                        "start",
                        "ALTER TABLE items MODIFY id BIGINT, ALGORITHM=COPY",
                        "--database=shop",
                        "--id=widen",
                        "--postpone-cut-over")
                .assertExitCode(0);
        List<String> expectedRows = table.readRows(cluster.waitForPrimary(GROUP));
        List<String> ids = table.listVoterIds();
        String oldGroupId = readGroupId();

        JsonNode created = cluster.runJsonCommand("backup", "create", GROUP, backup.toString());

        assertThat(cluster.listReplicas(GROUP)).contains(created.get("node").asString());
        assertThat(created.get("group_id").asString()).isEqualTo(oldGroupId);
        assertThat(Instant.parse(created.get("created_at").asString()))
                .isEqualTo(new StoreCheckpoint(backup.resolve("tables")).readTables(ReadView::findCommitTime));
        assertThat(verifyBackup().assertExitCode(0).stdout())
                .contains("log_index=" + created.get("log_index").asLong());
        cluster.runCommand("backup", "create", GROUP, backup.toString()).assertExitCode(3);
        table.insertRows(10);
        assertThat(restoreBackup().assertExitCode(3).stderr()).contains("stop them first");
        ids.forEach(id -> cluster.getProcess(id).kill());
        assertThat(restoreBackup().assertExitCode(3).stderr()).contains("not an empty directory");
        ids.forEach(table::eraseNode);
        assertDamageIsRefused();
        assertOtherGroupIsRefused();

        restoreBackup().assertExitCode(0);

        cluster.startProcess(ids.getFirst());
        table.assertWritesAreRefused();
        ids.subList(1, 3).forEach(cluster::startProcess);
        table.waitUntilWritable();
        ids.subList(3, 5).forEach(cluster::startProcess);
        assertThat(readGroupId()).isNotEqualTo(oldGroupId);
        assertThat(cluster.runJsonCommand("migration", "show", "widen")
                        .get("state")
                        .asString())
                .isEqualTo("paused");
        cluster.runCommand("migration", "resume", "widen").assertExitCode(0);
        cluster.runCommand("migration", "complete", "widen").assertExitCode(0);
        Polling.waitUntil(
                "the migration has completed",
                () -> cluster.runJsonCommand("migration", "show", "widen")
                        .get("state")
                        .asString()
                        .equals("completed"));
        assertThat(table.listVoterIds()).isEqualTo(ids);
        table.waitForRowsOnEveryMember(expectedRows);
        verifyBackup().assertExitCode(0);
    }

    @ParameterizedTest
    @CsvSource({"0.1.0, 3, false", "6b45cd6, 3, true", "0.2.0, 3, true", "0.3.0, 8, true"})
    void verifiesAndRestoresBackupOfEachRelease(String release, int rowCount, boolean isConfirmed) throws Exception {
        try (FileSystem archive =
                FileSystems.newFileSystem(Path.of("src/test/resources/released-backups", release + ".zip"))) {
            Files.delete(backup);
            Directories.copyRecursively(archive.getPath("/backup"), backup);
        }
        assertThat(verifyBackup().assertExitCode(0).stdout())
                .contains("rows=" + rowCount + " confirmed=" + isConfirmed);
        RecoveryFixture table = new RecoveryFixture(cluster);
        table.listVoterIds().forEach(table::eraseNode);

        // Since 0.3.0 a manifest names its cluster. The sample's check writes, while only one node runs.
        boolean hasSample = BillingSample.isInArchive(release);
        (hasSample ? restoreBackup("--allow-other-group", "--single-copy") : restoreBackup()).assertExitCode(0);

        cluster.startProcess("g1-n1");
        assertThat(table.readRows(cluster.waitForPrimary(GROUP))).containsExactly("1 oak", "2 elm", "3 null");
        if (hasSample) {
            try (Connection connection = cluster.connectToPrimary(GROUP)) {
                BillingSample.verifyTables(connection);
            }
        }
    }

    @Test
    void restoresIntoLinkedLogDirectoryWithoutTheNodesWitnessDirectory(@TempDir Path logDirectory) throws Exception {
        RecoveryFixture table = new RecoveryFixture(cluster);
        List<String> expectedRows = table.readRows(cluster.waitForPrimary(GROUP));
        cluster.runJsonCommand("backup", "create", GROUP, backup.toString());
        Path witness = cluster.getCluster().getWitnessDirectory("g1-n1").resolve("witness");
        byte[] previousWitness = Files.readAllBytes(witness);
        table.listVoterIds().forEach(table::eraseNode);
        Path dataDirectory = cluster.getConfig().getNode("g1-n1").dataDirectory();
        Files.createSymbolicLink(Files.createDirectories(dataDirectory).resolve("log"), logDirectory);

        replaceInManifest("\"g1\"", "\"g2\"");
        restoreBackup("--single-copy", "--allow-other-group").assertExitCode(0);
        Files.write(witness, previousWitness);

        cluster.startProcess("g1-n1");
        assertThat(table.readRows(cluster.waitForPrimary(GROUP))).isEqualTo(expectedRows);
        table.insertRows(1);
        assertThat(logDirectory.resolve("restored")).doesNotExist();
        cluster.getProcess("g1-n1").kill();
    }

    @Test
    void succeedsEarlierRestoreOfSameBackup() throws Exception {
        RecoveryFixture table = new RecoveryFixture(cluster);
        cluster.runJsonCommand("backup", "create", GROUP, backup.toString());
        List<Long> epochs = new ArrayList<>();

        for (int count = 0; count < 2; count++) {
            table.listVoterIds().forEach(table::eraseNode);
            restoreBackup().assertExitCode(0);
            Instant restoreTime = Instant.now();
            cluster.startProcess("g1-n1");
            cluster.waitForPrimary(GROUP);
            epochs.add(cluster.readGroup(GROUP).findEpoch().orElseThrow());
            Polling.waitUntil("a second has passed", () -> Instant.now().isAfter(restoreTime.plusSeconds(1)));
        }

        assertThat(Succession.isSuccessor(epochs.getLast(), epochs.getFirst())).isTrue();
    }

    private void replaceInManifest(String text, String replacement) throws IOException {
        Path file = backup.resolve("backup.json");
        Files.writeString(file, Files.readString(file).replace(text, replacement));
    }

    private void assertOtherGroupIsRefused() throws IOException {
        replaceInManifest("\"g1\"", "\"g2\"");
        assertThat(restoreBackup().assertExitCode(3).stderr())
                .contains("of group g2 into group g1", "--allow-other-group");
        replaceInManifest("\"g2\"", "\"g1\"");

        String clusterId = Credentials.read(cluster.getConfig()).clusterId().toString();
        String otherClusterId = UUID.randomUUID().toString();
        replaceInManifest(clusterId, otherClusterId);
        assertThat(restoreBackup().assertExitCode(3).stderr()).contains("another cluster");
        replaceInManifest(otherClusterId, clusterId);
    }

    private void assertDamageIsRefused() throws IOException {
        Path file = backup.resolve("tables")
                .toFile()
                .listFiles((_, name) -> name.endsWith(".sst"))[0]
                .toPath();
        byte[] original = Files.readAllBytes(file);
        byte[] damaged = original.clone();
        damaged[damaged.length / 2] ^= 1;
        Files.write(file, damaged);
        assertThat(verifyBackup().assertExitCode(1).stderr())
                .contains(file.getFileName().toString());
        restoreBackup().assertExitCode(1);
        Files.write(file, original);

        Path manifestFile = backup.resolve("backup.json");
        String manifest = Files.readString(manifestFile);
        Files.writeString(manifestFile, "{\"format_version\": 3}");
        assertThat(verifyBackup().assertExitCode(1).stderr()).contains("format version=3");
        Files.writeString(manifestFile, manifest.replace(": 5000,", ": 5001,"));
        assertThat(verifyBackup().assertExitCode(1).stderr()).contains("differ from the manifest: [shop.items]");
        Files.writeString(manifestFile, manifest);
    }
}
