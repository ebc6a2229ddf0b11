package io.quorate.node;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.log.LogSettings;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.SqlAssertions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Every node that has current tables fails to read one of their files. */
class SharedReadErrorIT {
    private static final String GROUP = "g1";
    private static final String CONTENT_PREFIX = "unreadable-content-";
    private static final int CONTENT_BYTES = 1 << 20;

    /** Several polls of the damage monitors. */
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(3);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @Test
    void servesWhileTheIntactNodeAwaitsASnapshotAndSendsItOnceTheErrorsStop(@TempDir Path directory) throws Exception {
        String absentNode = CLUSTER.listReplicas(GROUP).getFirst();
        List<String> faultyNodes = CLUSTER.getConfig().listNodes().stream()
                .map(NodeConfig::id)
                .filter(id -> !id.equals(absentNode))
                .toList();
        CLUSTER.getProcess(absentNode).kill();
        writeBeyondLogRetention();
        List<DiskFaultInjector> injectors = new ArrayList<>();
        for (String id : faultyNodes) {
            waitUntil(id + " has flushed the row", () -> findContentFile(id).isPresent());
            waitUntil(
                    id + " has trimmed its log",
                    () -> measureLogBytes(id) < LogSettings.SMALL.retentionBytes() * 5 / 4);
        }
        for (String id : faultyNodes) {
            injectors.add(new DiskFaultInjector(
                    CLUSTER.getProcess(id), getDataDirectory(id), Files.createDirectory(directory.resolve(id))));
            injectors.getLast().addUnreadableSector(findContentFile(id).orElseThrow());
        }
        waitUntil("the faulty nodes have found the damage", () -> {
            faultyNodes.forEach(id -> canQuery(id, "SELECT MAX(LENGTH(content)) FROM shop.items"));
            return listAlerts().stream()
                            .filter(alert -> alert.contains("no peer with intact tables"))
                            .count()
                    == faultyNodes.size();
        });
        CLUSTER.waitForPrimary(GROUP);

        CLUSTER.getProcess(absentNode).start();
        waitUntil(
                absentNode + " is refused a snapshot or its peers are quarantined",
                () -> Files.readString(CLUSTER.getProcess(absentNode).getLogFile())
                                .contains("cannot install a snapshot")
                        || listAlerts().toString().contains("quarantined"));
        Thread.sleep(OBSERVATION_PERIOD);
        waitUntil(
                "the faulty nodes serve the intact table",
                () -> faultyNodes.stream().allMatch(id -> canQuery(id, "SELECT COUNT(*) FROM shop.updates")));
        assertThat(listAlerts()).noneMatch(alert -> alert.contains("quarantined"));

        for (DiskFaultInjector injector : injectors) {
            injector.removeUnreadableSector();
        }
        for (NodeConfig node : CLUSTER.getConfig().listNodes()) {
            waitUntil(
                    node.id() + " reads the row",
                    () -> canQuery(node.id(), "SELECT MAX(LENGTH(content)) FROM shop.items"));
        }
        waitUntil("no damage is reported", () -> !listAlerts().toString().contains("corrupt"));
        CLUSTER.waitUntilHealthy(GROUP);
    }

    private static void writeBeyondLogRetention() throws SQLException {
        byte[] content = new byte[CONTENT_BYTES];
        new Random(1).nextBytes(content);
        CLUSTER.executeSql(
                GROUP,
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, content LONGBLOB)",
                "CREATE TABLE shop.updates (id INT PRIMARY KEY, content LONGBLOB)",
                "INSERT INTO shop.items VALUES (1, CONCAT('%s', X'%s'))"
                        .formatted(CONTENT_PREFIX, HexFormat.of().formatHex(content)));
        CLUSTER.executeSql(
                GROUP,
                LongStream.range(0, LogSettings.SMALL.retentionBytes() * 3 / 2 / CONTENT_BYTES)
                        .mapToObj(round -> "REPLACE INTO shop.updates VALUES (1, REPEAT('%d', %d))"
                                .formatted(round % 10, CONTENT_BYTES))
                        .toArray(String[]::new));
    }

    private static Optional<Path> findContentFile(String id) throws IOException {
        return DiskFaultInjector.findTableFile(getDataDirectory(id), CONTENT_PREFIX);
    }

    private static long measureLogBytes(String id) {
        return AbsenceIT.listFiles(getDataDirectory(id).resolve("log").toFile())
                .mapToLong(File::length)
                .sum();
    }

    private static List<String> listAlerts() {
        return CLUSTER.readGroup(GROUP).listStatuses().stream()
                .flatMap(status -> status.alerts().stream())
                .map(NodeStatus.Alert::toString)
                .toList();
    }

    private static boolean canQuery(String id, String query) {
        try (Connection connection = CLUSTER.connectToNode(id)) {
            return SqlAssertions.queryLong(connection, query) > 0;
        } catch (SQLException _) {
            return false;
        }
    }

    private static Path getDataDirectory(String id) {
        return CLUSTER.getConfig().getNode(id).dataDirectory();
    }
}
