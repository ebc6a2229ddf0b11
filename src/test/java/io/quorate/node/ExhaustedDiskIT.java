package io.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.Deadline;
import io.quorate.cluster.NodeConfig;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.ExpectedFailure;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Another program takes all space on the disk of the tables, and whatever the node frees there. */
class ExhaustedDiskIT {
    private static final String GROUP = "g1";
    private static final int ROW_BYTES = 1_000_000;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    @Test
    void dropFreesSpaceOnADiskWithoutAFreeByte(@TempDir Path directory) throws Exception {
        NodeConfig node = CLUSTER.getConfig().listNodes().getFirst();
        Path tables = new DataDirectory(node.dataDirectory()).getTablesDirectory();
        CLUSTER.executeSql(
                GROUP,
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, content LONGBLOB)",
                "INSERT INTO shop.items VALUES (1, REPEAT('x', %d))".formatted(ROW_BYTES));
        // A stop flushes the tables.
        CLUSTER.getProcess(node.id()).stop();
        CLUSTER.startProcess(node.id());
        DiskFaultInjector injector = new DiskFaultInjector(CLUSTER.getProcess(node.id()), tables, directory);
        CLUSTER.waitUntilHealthy(GROUP);
        assertThat(hasFileOfRow(tables)).isTrue();
        injector.setCapacity(1);

        try {
            CLUSTER.executeSql(GROUP, "DROP TABLE shop.items");
        } catch (SQLException e) {
            // Apply may already wait for space.
            assertThat(e.getErrorCode()).isIn(0, 1180, 1290);
        }

        boolean isFreed =
                Deadline.after(Duration.ofSeconds(5)).waitUntil(() -> !hasFileOfRow(tables), Duration.ofMillis(100));
        ExpectedFailure.assertStillFails(
                "bug-drop-on-exhausted-disk", () -> assertThat(isFreed).isTrue());
    }

    private static boolean hasFileOfRow(Path tables) {
        return AbsenceIT.listFiles(tables.toFile())
                .anyMatch(file -> file.getName().endsWith(".sst") && file.length() > ROW_BYTES);
    }
}
