package io.quorate.node.migration;

import static io.quorate.node.migration.MigratingTable.GROUP;
import static io.quorate.testing.Polling.TIMEOUT;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteSize;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.testing.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each test rewrites a table that is large enough for a worker process, and disturbs that process. */
class BuildWorkerIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1)
            .withNodesPerGroup(1)
            .withNodeMemory(ByteSize.parse("1GiB"))
            .withJvmOptions("-Dquorate.worker.min.table.mib=64");

    private static final int ROW_COUNT = 80_000;
    private static final int ROWS_PER_INSERT = 1000;
    private static final int RANDOM_BYTES_PER_ROW = 500;

    /** The build lasts longer than any wait, until a test removes the limit. */
    private static final int SLOW_ROWS_PER_SECOND = 200;

    private static int migrationCount;

    private final String id = "m" + ++migrationCount;
    private final String checksumQuery =
            "SELECT COUNT(*), SUM(id * (quantity % 1000)), SUM(CRC32(content)) FROM shop.items";
    private List<List<String>> expectedChecksum;
    private ProcessHandle worker;

    @BeforeAll
    static void loadTable() throws SQLException {
        CLUSTER.executeSql(
                GROUP,
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, quantity INT NOT NULL, content TEXT, KEY by_quantity (quantity))");
        SplittableRandom random = new SplittableRandom(1);
        byte[] content = new byte[RANDOM_BYTES_PER_ROW];
        for (int firstId = 0; firstId < ROW_COUNT; firstId += ROWS_PER_INSERT) {
            CLUSTER.executeSql(
                    GROUP,
                    IntStream.range(firstId, firstId + ROWS_PER_INSERT)
                            .mapToObj(rowId -> {
                                random.nextBytes(content);
                                return "(%d, %d, '%s')"
                                        .formatted(
                                                rowId,
                                                random.nextInt(1000),
                                                HexFormat.of().formatHex(content));
                            })
                            .collect(Collectors.joining(",", "INSERT INTO shop.items VALUES ", "")));
        }
    }

    /** A new node has no failures of earlier tests. */
    @BeforeEach
    void startMigration() throws SQLException {
        CLUSTER.getProcess(getNode().id()).stop();
        CLUSTER.startProcess(getNode().id());
        CLUSTER.runCommand(
                        "migration",
                        "start",
                        "ALTER TABLE items MODIFY quantity %s NOT NULL, ALGORITHM=COPY"
                                .formatted(migrationCount % 2 == 1 ? "BIGINT" : "INT"),
                        "--database=shop",
                        "--id=" + id,
                        "--max-rows-per-second=" + SLOW_ROWS_PER_SECOND)
                .assertExitCode(0);
        waitUntil("the worker has completed a task", () -> readMetric("tasks_total") > 0);
        worker = findWorker().orElseThrow();
        CLUSTER.executeSql(
                GROUP,
                "UPDATE shop.items SET quantity = quantity + 1 WHERE id % 97 = 0",
                "DELETE FROM shop.items WHERE id % 1009 = " + migrationCount);
        expectedChecksum = queryRows(checksumQuery);
    }

    @AfterEach
    void killWorker() {
        Optional.ofNullable(worker).ifPresent(ProcessHandle::destroyForcibly);
    }

    @Test
    void continuesWithAnotherWorkerAfterOneIsKilled() throws Exception {
        worker.destroyForcibly();
        waitUntil("the node has noticed", () -> readMetric("failures_total") == 1);
        double taskCount = readMetric("tasks_total");
        waitUntil("another worker has completed a task", () -> readMetric("tasks_total") > taskCount);

        finishMigration();
    }

    @Test
    void takesOverTheTasksOfAStoppedWorker() throws Exception {
        stopWorker();

        finishMigration();
        assertThat(readMetric("returned_tasks_total")).isPositive();
    }

    @Test
    void takesOverTheTasksOfAStarvedWorker() throws Exception {
        String processor =
                Files.readString(Path.of("/proc/self/status")).replaceAll("(?s).*Cpus_allowed_list:\\s+(\\d+).*", "$1");
        Process busyLoop = new ProcessBuilder(
                        "taskset", "-c", processor, "timeout", "300", "sh", "-c", "while :; do :; done")
                .start();
        try {
            runShellCommand("taskset --all-tasks -pc " + processor + " " + worker.pid());

            finishMigration();
            assertThat(readMetric("returned_tasks_total")).isPositive();
            assertThat(readMetric("failures_total")).isZero();
        } finally {
            busyLoop.destroy();
        }
    }

    @Test
    void endsAStoppedWorkerWithItsNodeAndResumesTheBuild() throws Exception {
        stopWorker();
        CLUSTER.getProcess(getNode().id()).kill();
        waitUntil("the worker has died", this::isWorkerDead);
        CLUSTER.startProcess(getNode().id());

        finishMigration();
    }

    private void finishMigration() throws SQLException, IOException {
        CLUSTER.waitForPrimary(GROUP);
        CLUSTER.runCommand("migration", "throttle", id, "--max-rows-per-second=0")
                .assertExitCode(0);
        waitUntil("the migration has ended", () -> readState().isFinished());

        assertThat(readState()).isEqualTo(GroupMigration.State.COMPLETED);
        assertThat(queryRows(checksumQuery)).isEqualTo(expectedChecksum);
        assertThat(queryRows(checksumQuery + " FORCE INDEX (by_quantity) WHERE quantity >= 0"))
                .isEqualTo(expectedChecksum);
        assertThat(Files.readString(CLUSTER.getProcess(getNode().id()).getLogFile()))
                .doesNotContain("the build is invalid", "a build task failed");
    }

    private GroupMigration.State readState() {
        return CLUSTER.getCluster()
                .getClient()
                .callPrimary(
                        CLUSTER.getConfig().getGroup(GROUP),
                        MigrationApi.SHOW,
                        new MigrationApi.ShowRequest(id),
                        TIMEOUT)
                .state();
    }

    private void stopWorker() throws IOException, InterruptedException {
        runShellCommand("kill -STOP " + worker.pid());
    }

    /** An orphan stays a zombie in a container whose first process reaps none. */
    private boolean isWorkerDead() throws IOException {
        try {
            return Files.readString(Path.of("/proc/" + worker.pid() + "/stat")).contains(") Z ");
        } catch (NoSuchFileException _) {
            return true;
        }
    }

    private static void runShellCommand(String command) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor())
                .as(command)
                .isZero();
    }

    private static NodeConfig getNode() {
        return CLUSTER.getConfig().listNodes().getFirst();
    }

    private static Optional<ProcessHandle> findWorker() {
        return CLUSTER.getProcess(getNode().id())
                .findHandle()
                .flatMap(node -> node.children().findFirst());
    }

    private static double readMetric(String nameSuffix) {
        return CLUSTER.readMetric(getNode().id(), "quorate_build_worker_" + nameSuffix);
    }

    private static List<List<String>> queryRows(String sql) throws SQLException {
        try (Connection connection = CLUSTER.connectToPrimary(GROUP)) {
            return MigratingTable.queryRows(connection, sql);
        }
    }
}
