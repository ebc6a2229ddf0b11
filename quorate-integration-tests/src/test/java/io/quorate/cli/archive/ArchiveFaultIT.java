package io.quorate.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cli.Main;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.archive.ArchiveAccess;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.archive.format.BaseManifest;
import io.quorate.node.archive.format.SegmentCodec;
import io.quorate.node.archive.format.Timeline;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import io.quorate.testing.SqlAssertions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Outages, gaps, damage and pruning of an archive in a directory. */
class ArchiveFaultIT {
    private static final String GROUP = ArchiveFixture.GROUP;

    @RegisterExtension
    static final ClusterFixture cluster =
            new ClusterFixture(1).withNodesPerGroup(3).withBinlogRetentionHours(0);

    private final ArchiveFixture archive = new ArchiveFixture(cluster);

    private Path directory;

    @BeforeEach
    void enableArchive() throws IOException, SQLException {
        // An upload can outlast 'archive disable', and the fixture deletes its directory after the nodes have ended.
        directory = Files.createTempDirectory(cluster.getCluster().getDirectory(), "archive-");
        cluster.executeSql(
                GROUP,
                "DROP DATABASE IF EXISTS shop",
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT AUTO_INCREMENT PRIMARY KEY, content LONGTEXT, CONSTRAINT positive CHECK (LENGTH(content) > 0))",
                "INSERT INTO shop.items (content) VALUES ('first')");
        archive.runCommand("enable", "--to=" + directory, "--wait").assertExitCode(0);
    }

    @AfterEach
    void disableArchive() {
        cluster.runJsonCommand("archive", "disable", "all");
    }

    private List<Path> listObjects(String kind) throws IOException {
        String groupId = cluster.readGroup(GROUP).listStatuses().getFirst().groupId();
        return Directories.listChildren(directory.resolve(GROUP, groupId, kind)).stream()
                .filter(path -> !path.getFileName().toString().startsWith("."))
                .toList();
    }

    private Archive openArchive() throws IOException {
        String key = Files.readString(cluster.getConfig().credentialsDirectory().resolve("archive-key"))
                .strip();
        return new Archive(new ArchiveAccess(directory.toString(), key, null), GROUP, () -> {});
    }

    private String failRestore(String point, int expectedExitCode) throws SQLException {
        String error = archive.runCommand("restore", point, "--table=shop.items", "--as=shop.failed")
                .assertExitCode(expectedExitCode)
                .stderr();
        assertThat(archive.readTable("information_schema.tables"))
                .noneMatch(row -> row.matches(".*\\|(failed|_restore_\\w+)\\|.*"));
        return error;
    }

    @Test
    void restoresLargeRowsKeylessTablesAndConstraints() throws SQLException {
        cluster.executeSql(
                GROUP,
                "INSERT INTO shop.items (content) VALUES (REPEAT('x', 5 << 20)), ('deleted')",
                "DELETE FROM shop.items WHERE content = 'deleted'",
                "CREATE TABLE shop.notes (text VARCHAR(8), item_id INT, FOREIGN KEY (item_id) REFERENCES shop.items (id))",
                "INSERT INTO shop.notes VALUES ('a', 1), ('a', 1), ('b', NULL)");

        CommandResult result = archive.runCommand("restore", "--until=latest", "--table=shop.items", "--as=shop.copy")
                .assertExitCode(0);
        CommandResult notes = archive.runCommand(
                        "restore", "--until=" + Instant.now(), "--table=shop.notes", "--as=shop.notes_copy")
                .assertExitCode(0);

        assertThat(result.stderr()).contains("CHECK constraint positive is named copy_chk_1");
        for (String table : List.of("shop.items", "shop.copy")) {
            cluster.executeSql(GROUP, "INSERT INTO " + table + " (content) VALUES ('next')");
            SqlAssertions.assertSqlError(
                    3819, () -> cluster.executeSql(GROUP, "INSERT INTO " + table + " (content) VALUES ('')"));
        }
        assertThat(notes.parseJson().path("warnings").toString())
                .contains("the restored table omits CONSTRAINT", "REFERENCES `shop`.`items`");
        cluster.executeSql(
                GROUP, "INSERT INTO shop.notes VALUES ('c', 1)", "INSERT INTO shop.notes_copy VALUES ('c', 1)");
        assertThat(archive.readTable("shop.copy").equals(archive.readTable("shop.items")))
                .isTrue();
        assertThat(archive.readTable("shop.notes_copy")).isEqualTo(archive.readTable("shop.notes"));
        cluster.executeSql(
                GROUP,
                "DELETE FROM shop.notes",
                "DELETE FROM shop.items",
                "SET foreign_key_checks = 0",
                "DROP TABLE shop.items");
        assertThat(archive.runCommand("restore", "--until=latest", "--table=shop.copy", "--as=shop.items")
                        .assertExitCode(3)
                        .stderr())
                .contains("a foreign key of shop.notes refers to shop.items");
        assertThat(archive.runCommand("restore", "--until=latest", "--table=shop.items", "--as=shop.copy")
                        .assertExitCode(3)
                        .stderr())
                .contains("table shop.copy exists");
    }

    @Test
    void refusesDamagedAndMissingObjects() throws Exception {
        cluster.executeSql(GROUP, "INSERT INTO shop.items (content) VALUES ('second')");
        String point = "--until=" + Instant.now();
        archive.restoreTable("shop.items", point);
        Path segment;
        try (Archive objects = openArchive()) {
            Timeline timeline = objects.listTimelines().getLast();
            segment = directory.resolve(
                    GROUP,
                    timeline.listWindows().getLast().segments().getFirst().formatName());
        }

        for (Path object : List.of(
                segment, listObjects("files").getFirst(), listObjects("base").getFirst())) {
            byte[] content = Files.readAllBytes(object);
            byte[] damaged = content.clone();
            damaged[damaged.length / 2] ^= 1;
            Files.write(object, damaged);
            assertThat(failRestore(point, 1)).contains(object + " fails its authentication");
            Files.write(object, content);
        }
        Files.delete(segment);
        assertThat(failRestore("--until=latest", 3)).contains("the log has a gap at indexes");
    }

    @Test
    void keepsWritingThroughAnOutageAndClosesItsGap() throws Exception {
        Path descriptor = directory.resolve(GROUP, "descriptor");
        Path movedDescriptor = Files.move(descriptor, directory.resolve("moved"));
        cluster.executeSql(GROUP, "INSERT INTO shop.items (content) VALUES ('during the outage')");
        Instant outageTime = Instant.now();
        List<String> outageRows = archive.readTable("shop.items");
        Polling.waitUntil(
                "the outage is a problem",
                () -> cluster.runCommand("status", "--problems").stdout().contains("cannot archive the log"));
        // The next primary continues from the retention hold.
        cluster.createAdmin(GROUP).switchOver(null);
        Files.move(movedDescriptor, descriptor);
        assertThat(archive.readTable(archive.restoreTable("shop.items", "--until=" + outageTime)))
                .isEqualTo(outageRows);

        // The replicas upload the entries that only the primary has trimmed.
        Files.move(descriptor, movedDescriptor);
        Instant trimmedTime = trimUnarchivedEntries(List.of(cluster.waitForPrimary(GROUP)), "log no longer has");
        Files.move(movedDescriptor, descriptor);
        Polling.waitUntil("the outage has ended", () -> {
            JsonNode status = archive.readStatus();
            return status.path("lag_seconds").asDouble(1) == 0
                    && status.path("errors").isEmpty();
        });
        assertThat(archive.readTable(archive.restoreTable("shop.items", "--until=" + trimmedTime))
                        .contains("100|" + "01".repeat(1 << 19)))
                .isTrue();

        Files.move(descriptor, movedDescriptor);
        Instant gapTime = trimUnarchivedEntries(
                cluster.getConfig().listNodes().stream().map(NodeConfig::id).toList(), "the archive may lack indexes");
        Files.move(movedDescriptor, descriptor);
        Polling.waitUntil("a base backup follows the gap", () -> {
            JsonNode status = archive.readStatus();
            return status.path("windows").size() > 1 && status.path("errors").isEmpty();
        });

        assertThat(failRestore("--until=" + gapTime, 3)).contains("the archive covers");
        assertThat(archive.readTable(archive.restoreTable("shop.items", "--until=latest")))
                .isEqualTo(outageRows);
    }

    /** Writes until the primary logs {@code expectedMessage}, and returns the time after the second write. */
    private Instant trimUnarchivedEntries(List<String> nodeIds, String expectedMessage) throws SQLException {
        nodeIds.forEach(id -> cluster.createAdmin(GROUP).limitRetention(id, 1));
        Instant time = null;
        for (int count = 0; count < 24; count++) {
            cluster.executeSql(GROUP, "REPLACE INTO shop.items VALUES (100, REPEAT('%02d', 1 << 19))".formatted(count));
            time = count == 1 ? Instant.now() : time;
        }
        cluster.executeSql(GROUP, "DELETE FROM shop.items WHERE id = 100");
        Polling.waitUntil(
                "the primary logs: " + expectedMessage,
                () -> Files.readString(cluster.getProcess(cluster.waitForPrimary(GROUP))
                                .getLogFile())
                        .contains(expectedMessage));
        nodeIds.forEach(id -> cluster.createAdmin(GROUP).limitRetention(id, 0));
        return time;
    }

    @Test
    void createsNoSecondArchiveInAnEmptyMountPoint() throws IOException {
        Path descriptor = directory.resolve(GROUP, "descriptor");
        Files.delete(descriptor);

        assertThat(archive.runCommand("enable", "--to=" + directory, "--retention=14d")
                        .assertExitCode(3)
                        .stderr())
                .contains("mount it there");
        assertThat(descriptor).doesNotExist();

        disableArchive();
        archive.runCommand("enable", "--to=" + directory, "--wait").assertExitCode(0);
    }

    @Test
    void archivesEveryEntryOfABacklogWhoseSummariesFillSeveralSegments() throws Exception {
        String name = "shop." + "x".repeat(60);
        int tableCount = 50;
        int transactionCount = 150;
        List<String> transaction = new ArrayList<>(List.of("BEGIN"));
        for (int number = 0; number < tableCount; number++) {
            cluster.executeSql(GROUP, "CREATE TABLE " + name + number + " (id INT AUTO_INCREMENT PRIMARY KEY)");
            transaction.add("INSERT INTO " + name + number + " VALUES ()");
        }
        transaction.add("COMMIT");
        Path descriptor = directory.resolve(GROUP, "descriptor");
        Path movedDescriptor = Files.move(descriptor, directory.resolve("moved"));
        cluster.executeSql(
                GROUP,
                Collections.nCopies(transactionCount, transaction).stream()
                        .flatMap(List::stream)
                        .toArray(String[]::new));
        Files.move(movedDescriptor, descriptor);

        assertThat(archive.readTable(archive.restoreTable(name + 0, "--until=latest")))
                .hasSize(1 + transactionCount);
        try (Archive objects = openArchive()) {
            assertThat(objects.listTimelines().getLast().listSegments())
                    .allMatch(segment ->
                            SegmentCodec.readChanges(objects, segment).size() < tableCount * transactionCount);
        }
    }

    @Test
    void restoresATableOnlyAfterTheGlobalReadLockHasEnded() throws Exception {
        try (Connection holder = cluster.connectToPrimary(GROUP);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            SqlAssertions.executeSql(holder, "FLUSH TABLES WITH READ LOCK");
            StringWriter progress = new StringWriter();
            Future<Integer> exitCode = executor.submit(() -> Main.createCommandLine()
                    .setErr(new PrintWriter(progress, true))
                    .execute(
                            "archive",
                            "restore",
                            GROUP,
                            "--until=latest",
                            "--table=shop.items",
                            "--as=shop.copy",
                            "--cluster=" + cluster.getConfig().file()));
            Polling.waitUntil("the replay has ended", () -> progress.toString().contains("replay entries="));

            assertThatThrownBy(() -> exitCode.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            assertThat(SqlAssertions.queryColumn(holder, "SHOW TABLES FROM shop"))
                    .containsExactly("items");
            SqlAssertions.executeSql(holder, "UNLOCK TABLES");
            assertThat(exitCode.get()).as("%s", progress).isZero();
        }
        assertThat(archive.readTable("shop.copy")).isEqualTo(archive.readTable("shop.items"));
    }

    @Test
    void createsNoKeyForAnArchiveThatHasOne(@TempDir Path otherDirectory) throws IOException {
        Path keyFile = cluster.getConfig().credentialsDirectory().resolve("archive-key");
        Path savedKey = Files.move(keyFile, otherDirectory.resolve("saved-key"));
        try {
            String error = archive.runCommand("enable", "--to=" + directory)
                    .assertExitCode(3)
                    .stderr();

            assertThat(keyFile).doesNotExist();
            assertThat(error).contains("--key-file");
        } finally {
            Files.move(savedKey, keyFile, StandardCopyOption.REPLACE_EXISTING);
        }
    }

    @Test
    void takesIncrementalBackupsOnAReplicaAndPrunesThem() throws Exception {
        archive.runCommand("enable", "--to=" + directory, "--backup-interval=1s")
                .assertExitCode(0);
        Polling.waitUntil("two backups share a file", () -> {
            try (Archive objects = openArchive()) {
                List<BaseManifest> manifests = objects.listTimelines().getLast().listBases().stream()
                        .map(base -> objects.readJson(base, BaseManifest.class))
                        .toList();
                cluster.readGroup(GROUP)
                        .findPrimaryStatus()
                        .ifPresent(primary -> assertThat(manifests)
                                .noneMatch(manifest -> manifest.epoch() == primary.epoch()
                                        && manifest.node().equals(primary.id())));
                List<BaseManifest.StoredFile> files = manifests.stream()
                        .flatMap(manifest -> manifest.files().stream())
                        .toList();
                return Set.copyOf(files).size() < files.size();
            }
        });
        Polling.waitUntil(
                "a segment is archived",
                () -> Files.exists(listObjects("base").getFirst().getParent().resolveSibling("log")));
        List<Path> expired = Stream.concat(listObjects("base").stream(), listObjects("log").stream())
                .toList();

        archive.runCommand("enable", "--to=" + directory, "--backup-interval=1s", "--retention=1s")
                .assertExitCode(0);
        Polling.waitUntil(
                "the expired objects are deleted", () -> expired.stream().noneMatch(Files::exists));
        archive.runCommand("enable", "--to=" + directory, "--wait").assertExitCode(0);

        assertThat(archive.readTable(archive.restoreTable("shop.items", "--until=latest")))
                .isEqualTo(archive.readTable("shop.items"));
    }
}
