package io.quorate.router;

import static io.quorate.router.RouterClient.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.node.DiskFaultInjector;
import io.quorate.node.DiskFaultInjector.Fault;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.testing.SeededDefect;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** One node's disk takes 200 ms for each read. */
class SlowNodeIT {
    /** Makes the verdict independent of the test's host, which may be saturated and have a slow disk itself. */
    private static final SeededDefect IGNORE_HOST = new SeededDefect(
            "io.quorate.replication.health.Resource",
            "return getDelay(sample) >= slowDelay;",
            "return this == DISK_READS && getDelay(sample) >= 190_000;");

    private static final SeededDefect ASSUME_IDLE_HOST = new SeededDefect(
            "io.quorate.platform.ProcessLoadSampler", "Math.min(capacity, used + idle)", "used + capacity");

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withRouters(1).withDefects(IGNORE_HOST, ASSUME_IDLE_HOST);

    private final RouterClient router = new RouterClient(cluster);
    private String slowNode;
    private DiskFaultInjector injector;
    private long lastReadValue;

    @BeforeEach
    void prepareSlowNode(@TempDir Path faultDirectory) throws Exception {
        router.resetDatabase();
        slowNode = cluster.listReplicas(GROUP).getFirst();
        Path tablesDirectory =
                cluster.getConfig().getNode(slowNode).dataDirectory().resolve("tables");
        injector = new DiskFaultInjector(cluster.getProcess(slowNode), tablesDirectory, faultDirectory);
        cluster.waitUntilHealthy(GROUP);
    }

    @Test
    void movesReadsOffSlowReplicaAndBackWithoutGoingBackInTime() throws Exception {
        try (Connection direct = cluster.connectToNode(slowNode);
                Connection writer = router.connectForWrites();
                Connection reader = connectReaderTo(direct)) {
            // The other replicas then lack what the session has seen when it moves.
            cluster.listReplicas(GROUP).stream()
                    .filter(node -> !node.equals(slowNode))
                    .forEach(node -> cluster.runCommand("fault", "delay-apply", node, "200ms")
                            .assertExitCode(0));

            injector.startFault(Fault.SLOW_READ);
            waitUntil("the session has left the slow node", () -> !writeAndRead(writer, reader, direct));
            waitUntil(
                    "the status names the cause",
                    () -> cluster.runCommand("status", "--problems")
                            .stdout()
                            .contains("has slow disk reads: read_latency="));

            injector.endFault(Fault.SLOW_READ);
            waitUntil("the session has returned", () -> writeAndRead(writer, reader, direct));
            assertThat(cluster.readGroup(GROUP)
                            .findNode(slowNode)
                            .orElseThrow()
                            .status()
                            .wasRecentlySlow())
                    .isTrue();
        }
    }

    @Test
    void replacesSlowPrimaryWithoutLosingOrRepeatingWrites() throws Exception {
        waitUntil(slowNode + " is the primary", () -> {
            cluster.runCommand("switchover", GROUP, "--to", slowNode, "--yes");
            return cluster.waitForPrimary(GROUP).equals(slowNode);
        });

        injector.startFault(Fault.SLOW_READ);
        CounterLoad.assertExactlyOnceDuring(
                router::connectForWrites,
                () -> waitUntil(
                        "another node is the primary",
                        () -> !cluster.waitForPrimary(GROUP).equals(slowNode)));

        waitUntil(
                "the event names the cause",
                () -> cluster.runCommand("events", GROUP)
                        .stdout()
                        .contains("switchover from %1$s; %1$s had slow disk reads".formatted(slowNode)));
        waitUntil(
                "a metric names the cause",
                () -> cluster.getCluster()
                        .getClient()
                        .getAdminClient()
                        .scrapeMetrics(cluster.getConfig().getNode(slowNode).httpAddress(), Polling.TIMEOUT)
                        .lines()
                        .anyMatch(line -> line.matches("quorate_node_slow\\{.*resource=\"disk_reads\".*} 1.0")));
    }

    private Connection connectReaderTo(Connection direct) {
        AtomicReference<Connection> found = new AtomicReference<>();
        waitUntil(slowNode + " gets a session", () -> {
            Connection reader = router.connectForReads();
            if (isAttached(reader, direct)) {
                found.set(reader);
            } else {
                reader.close();
            }
            return found.get() != null;
        });
        return found.get();
    }

    /** Returns whether the session of {@code reader} is on the node of {@code direct}. */
    private boolean writeAndRead(Connection writer, Connection reader, Connection direct) throws SQLException {
        executeSql(writer, "UPDATE counters SET value = value + 1 WHERE id = 1");
        boolean isAttached = isAttached(reader, direct);
        long value = queryLong(reader, "SELECT value FROM counters WHERE id = 1");
        assertThat(value).isGreaterThanOrEqualTo(lastReadValue);
        lastReadValue = value;
        return isAttached;
    }

    private static boolean isAttached(Connection reader, Connection direct) throws SQLException {
        long id = queryLong(reader, "SELECT CONNECTION_ID()");
        return queryLong(direct, "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE ID = " + id) == 1;
    }
}
