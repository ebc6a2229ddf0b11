package io.quorate.node.migration;

import static io.quorate.node.migration.MigratingTable.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Checks on real processes how migrations take, give up and reclaim disk space. */
class MigrationDiskSpaceIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String REWRITE = "MODIFY price DECIMAL(14,4) NOT NULL, ALGORITHM=COPY";
    private static final String SLOW_RATE = "--max-rows-per-second=1";
    private static final int REFUSED = 3;

    @AfterEach
    void removeDiskLimits() {
        limitDisks(listNodes(), Long.MAX_VALUE);
    }

    @Test
    void refusesMigrationThatDoesNotFitOnAMajorityBesideARunningOne() throws SQLException {
        MigratingTable first = new MigratingTable(CLUSTER);
        MigratingTable second = new MigratingTable(CLUSTER, REWRITE);
        first.startMigration(REWRITE, SLOW_RATE);
        first.runControl("pause").assertExitCode(0);
        long requiredBytes = runDryRun(second).findValue("required_disk_bytes").asLong();

        limitDisks(listNodes().subList(0, 3), requiredBytes * 3 / 2);
        waitUntil(
                "the dry run reports the shortage",
                () -> runDryRun(second).findValue("refusal").isString());
        assertThat(second.runStart(REWRITE).assertExitCode(REFUSED).stderr()).contains("1021", "running migrations");

        first.runControl("cancel").assertExitCode(0);
        second.startMigration(REWRITE, "--wait");
        second.assertEqualsExpected();
    }

    @Test
    void waitsForTheSpaceOfARecentDropBeforeRefusingAMigration() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER, REWRITE);
        CLUSTER.executeSql(GROUP, "CREATE DATABASE dropped", "CREATE TABLE dropped.items (id INT PRIMARY KEY)");
        limitDisks(listNodes(), 0);
        waitUntil(
                "the dry run reports the shortage",
                () -> runDryRun(table).findValue("refusal").isString());
        CLUSTER.executeSql(GROUP, "TRUNCATE dropped.items");

        CompletableFuture<CommandResult> start = CompletableFuture.supplyAsync(() -> table.runStart(REWRITE, "--wait"));
        // The injected limit stands for files that are deleted late.
        Thread.sleep(1000);
        removeDiskLimits();

        waitUntil("the migration has ended", () -> {
            CLUSTER.executeSql(GROUP, "TRUNCATE dropped.items");
            Thread.sleep(500);
            return start.isDone();
        });
        start.join().assertExitCode(0);
    }

    @Test
    void deletesUnfinishedBuildOnLowSpaceAndBuildsItAgainLater() throws SQLException {
        MigratingTable table = new MigratingTable(CLUSTER, REWRITE);
        String replica = CLUSTER.listReplicas(GROUP).getFirst();
        table.startMigration(REWRITE, SLOW_RATE, "--postpone-cut-over");
        waitUntil("the replica has build files", () -> table.hasBuildFiles(replica));

        limitDisks(List.of(replica), -1);
        waitUntil("the replica has no build files", () -> !table.hasBuildFiles(replica));
        table.writeRandomRows();
        table.runControl("throttle", "--max-rows-per-second=0").assertExitCode(0);
        table.waitForState(State.READY);
        waitUntil(
                "show names the state and the cause",
                () -> table.runControl("show")
                        .stdout()
                        .lines()
                        .anyMatch(line -> line.matches(".* " + replica + " +suspended .*low disk space.*")));

        removeDiskLimits();
        table.waitUntilAllNodesAreReady();
        table.runControl("complete", "--wait").assertExitCode(0);
        table.assertEqualsExpected();
    }

    @ParameterizedTest
    @ValueSource(strings = {"cancel", "complete"})
    void reclaimsTheSecondCopyOnEveryNodeIncludingOneThatWasDown(String control) throws SQLException {
        String database = "reclaim_" + control;
        long tableBytes = createIncompressibleTable(database);
        CLUSTER.runCommand(
                        "migration",
                        "start",
                        "ALTER TABLE blobs FORCE",
                        "--database=" + database,
                        "--id=" + database,
                        "--postpone-cut-over",
                        "--wait")
                .assertExitCode(0);
        String replica = CLUSTER.listReplicas(GROUP).getFirst();
        waitUntil("the replica has two copies", () -> measureTableFiles(replica) >= 2 * tableBytes);
        CLUSTER.getProcess(replica).kill();

        CLUSTER.runCommand("migration", control, database).assertExitCode(0);
        CLUSTER.startProcess(replica);

        waitUntil(
                "every node has one copy",
                () -> listNodes().stream().allMatch(node -> measureTableFiles(node) < tableBytes * 3 / 2));
        CLUSTER.executeSql(GROUP, "DROP DATABASE " + database);
        waitUntil(
                "no node has a copy",
                () -> listNodes().stream().allMatch(node -> measureTableFiles(node) < tableBytes / 2));
    }

    /** Creates the table {@code blobs}, and returns the size of its values. */
    private static long createIncompressibleTable(String database) throws SQLException {
        int rowCount = 100;
        byte[] content = new byte[50_000];
        Random random = new Random(1);
        List<String> statements = new ArrayList<>(List.of(
                "CREATE DATABASE " + database,
                "USE " + database,
                "CREATE TABLE blobs (id INT PRIMARY KEY, content BLOB)"));
        for (int id = 0; id < rowCount; id++) {
            random.nextBytes(content);
            statements.add("INSERT INTO blobs VALUES (%d, x'%s')"
                    .formatted(id, HexFormat.of().formatHex(content)));
        }
        CLUSTER.executeSql(GROUP, statements.toArray(String[]::new));
        return (long) rowCount * content.length;
    }

    /** Counts hard links once: a node that is killed during an ingest links the same files again. */
    private static long measureTableFiles(String node) {
        Map<Object, Long> sizesByInode = new HashMap<>();
        collectTableFiles(
                CLUSTER.getCluster()
                        .getDirectory()
                        .resolve("nodes", node, "data")
                        .toFile(),
                sizesByInode);
        return sizesByInode.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Uses {@link File}, whose methods tolerate the concurrent deletion of a directory. */
    private static void collectTableFiles(File file, Map<Object, Long> sizesByInode) {
        File[] children = file.listFiles();
        if (children != null) {
            Arrays.stream(children).forEach(child -> collectTableFiles(child, sizesByInode));
        } else if (file.getName().endsWith(".sst")) {
            try {
                BasicFileAttributes attributes = Files.readAttributes(file.toPath(), BasicFileAttributes.class);
                sizesByInode.put(attributes.fileKey(), attributes.size());
            } catch (NoSuchFileException _) {
                // A deleted file takes no space.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static JsonNode runDryRun(MigratingTable table) {
        return table.runStart(REWRITE, "--dry-run").parseJson();
    }

    private static List<String> listNodes() {
        return CLUSTER.getConfig().getGroup(GROUP).nodes().stream()
                .map(NodeConfig::id)
                .toList();
    }

    private static void limitDisks(List<String> nodes, long availableBytes) {
        for (String node : nodes) {
            CLUSTER.createAdmin(GROUP).limitDisk(node, availableBytes);
        }
    }
}
