package io.quorate.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.local.LocalProcess;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Restores points of a recorded history with failovers and migrations from S3-compatible storage. */
class ArchiveHistoryIT {
    private static final String GROUP = ArchiveFixture.GROUP;
    private static final int ROW_COUNT = 2000;

    private record Point(Instant time, String table, List<String> rows) {}

    @RegisterExtension
    final S3Server server = new S3Server();

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withNodesPerGroup(3);

    private final Random random = new Random(Long.getLong("archive.seed", 1));

    /** The recorded points of each phase of the history. */
    private final List<List<Point>> phases = new ArrayList<>();

    private ArchiveFixture archive;
    private String table = "shop.items";

    @Test
    void restoresEveryPhaseOfAHistoryAndThenALostCluster(@TempDir Path directory) throws Exception {
        archive = new ArchiveFixture(cluster, "--s3-options-file=" + server.getOptionsFile());
        cluster.executeSql(
                GROUP,
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, amount INT NOT NULL, label VARCHAR(40), KEY (amount))",
                IntStream.range(0, ROW_COUNT)
                        .mapToObj(id -> "(%d, %1$d, 'confidential %1$d')".formatted(id))
                        .collect(Collectors.joining(", ", "INSERT INTO shop.items VALUES ", "")));
        archive.runCommand("enable", "--to=" + server.getLocation(), "--wait").assertExitCode(0);
        // The later commands find the options file themselves.
        archive = new ArchiveFixture(cluster);
        recordHistory();
        List<String> rowsBeforeDeletion = archive.readTable(table);
        cluster.executeSql(GROUP, "UPDATE " + table + " SET amount = -1", "DROP TABLE " + table);

        for (List<Point> points : phases) {
            Point point = points.get(random.nextInt(points.size()));
            assertThat(archive.readTable(archive.restoreTable(point.table(), "--until=" + point.time())))
                    .as("phase %d at %s", phases.indexOf(points), point.time())
                    .isEqualTo(point.rows());
        }
        JsonNode update = archive.findChange(table, "inserted=0 updated=");
        assertThat(update.path("account").asString()).isEqualTo("admin");
        assertThat(archive.findChange(table, "DROP TABLE").path("account").asString())
                .isEqualTo("admin");
        assertThat(archive.findChange(table, "start of migration")
                        .path("account")
                        .asString())
                .isEqualTo("admin");
        assertThat(archive.readTable(archive.restoreTable(table, "--before-index=" + update.path("index"))))
                .isEqualTo(rowsBeforeDeletion);
        assertThat(archive.runCommand("restore", "--until=latest", "--table=" + table, "--as=shop.other")
                        .assertExitCode(3)
                        .stderr())
                .contains("did not exist");
        cluster.runCommand("group", "check", GROUP).assertExitCode(0);
        assertSecretsAreAbsent();

        restoreLostCluster(phases.get(phases.size() - 2).getLast(), directory.resolve("saved-key"));
    }

    private void recordHistory() throws SQLException {
        recordPhase();
        replacePrimary();
        recordPhase();
        String statement = "ALTER TABLE items MODIFY amount BIGINT NOT NULL, ADD KEY by_label (label)";
        cluster.runJsonCommand("migration", "start", statement, "--database=shop", "--id=m1", "--postpone-cut-over");
        cluster.runJsonCommand("migration", "pause", "m1");
        recordPhase();
        cluster.runJsonCommand("migration", "resume", "m1");
        replacePrimary();
        recordPhase();
        cluster.runJsonCommand("migration", "complete", "m1");
        Polling.waitUntil(
                "m1 has completed",
                () -> cluster.runJsonCommand("migration", "show", "m1")
                        .path("state")
                        .asString()
                        .equals("completed"));
        // The entry of this statement is committed, and apply rejects it.
        cluster.runCommand("user", "remove", "absent");
        recordPhase();
        cluster.executeSql(
                GROUP,
                "RENAME TABLE shop.items TO shop.goods",
                "ALTER TABLE shop.goods ADD note VARCHAR(8) DEFAULT 'new', ALGORITHM=COPY");
        table = "shop.goods";
        recordPhase();
    }

    private void replacePrimary() {
        String primary = cluster.waitForPrimary(GROUP);
        cluster.getProcess(primary).kill();
        cluster.waitForPrimary(GROUP);
        cluster.startProcess(primary);
        cluster.waitUntilHealthy(GROUP);
    }

    private void recordPhase() throws SQLException {
        List<Point> points = new ArrayList<>();
        for (int count = 0; count < 5; count++) {
            cluster.executeSql(
                    GROUP, Stream.generate(this::generateWrite).limit(20).toArray(String[]::new));
            points.add(new Point(Instant.now(), table, archive.readTable(table)));
        }
        phases.add(points);
    }

    private String generateWrite() {
        int id = random.nextInt(2 * ROW_COUNT);
        return switch (random.nextInt(3)) {
            case 0 ->
                "REPLACE INTO %s (id, amount, label) VALUES (%d, %d, 'l%2$d')"
                        .formatted(table, id, random.nextInt(100));
            case 1 -> "UPDATE %s SET amount = amount + 1 WHERE id BETWEEN %d AND %d".formatted(table, id, id + 3);
            default -> "DELETE FROM %s WHERE id = %d".formatted(table, id);
        };
    }

    private void assertSecretsAreAbsent() throws IOException {
        List<String> secrets = new ArrayList<>(server.listCredentials());
        secrets.add(Files.readString(getKeyFile()).strip());
        assertThat(archive.readStatus().toString()).doesNotContain(secrets);
        for (LocalProcess process : cluster.getCluster().listProcesses()) {
            assertThat(Files.readString(process.getLogFile())).doesNotContain(secrets);
        }
    }

    private Path getKeyFile() {
        return cluster.getConfig().credentialsDirectory().resolve("archive-key");
    }

    /** Only the key and the bucket survive. */
    private void restoreLostCluster(Point point, Path savedKey) throws Exception {
        Files.copy(getKeyFile(), savedKey);
        cluster.getCluster().listProcesses().forEach(LocalProcess::kill);
        cluster.getConfig().listNodes().forEach(node -> Directories.deleteRecursively(node.dataDirectory()));
        Directories.deleteRecursively(cluster.getConfig().credentialsDirectory());
        cluster.replaceGroups(cluster.getConfig().groups());
        archive = new ArchiveFixture(cluster, "--s3-options-file=" + server.getOptionsFile(), "--key-file=" + savedKey);
        List<String> ids =
                cluster.getConfig().listNodes().stream().map(NodeConfig::id).toList();

        archive.runCommand(
                        "restore",
                        "--from=" + server.getLocation(),
                        "--until=" + point.time(),
                        "--to=" + ids.getFirst(),
                        "--allow-other-group")
                .assertExitCode(0);
        ids.parallelStream().forEach(cluster::startProcess);
        cluster.waitUntilHealthy(GROUP);

        assertThat(archive.readTable(point.table())).isEqualTo(point.rows());
        Polling.waitUntil(
                "the primary asks for the key",
                () -> archive.readStatus().path("errors").toString().contains("run 'quorate archive enable' again"));
        archive.runCommand("enable", "--to=" + server.getLocation(), "--wait").assertExitCode(0);
        assertThat(archive.readStatus().path("windows")).hasSize(2);
        Point laterPoint = phases.getLast().getLast();
        assertThat(archive.readTable(archive.restoreTable(laterPoint.table(), "--until=" + laterPoint.time())))
                .isEqualTo(laterPoint.rows());
    }
}
