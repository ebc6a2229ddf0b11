package io.quorate.cli;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A group's history outlives the nodes that recorded it. */
class EventsIT {
    private static final List<String> NODES = List.of("g1-n1", "g1-n3", "g1-n5");

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(NODES.size());

    @Test
    void keepsEventsThroughLostDiskAndRestore(@TempDir Path directory) throws SQLException {
        String source = CLUSTER.waitForPrimary("g1");
        String target = CLUSTER.listReplicas("g1").getFirst();
        CLUSTER.runJsonCommand("switchover", "g1", "--to", target, "--yes");
        CLUSTER.executeSql(
                "g1", "CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY)", "ALTER TABLE shop.t FORCE");
        waitUntil(
                "every node has the cut-over, and the observations of the switchover",
                () -> NODES.stream().map(EventsIT::readEvents).distinct().count() == 1
                        && readEvents(target).stream().anyMatch(event -> event.type() == GroupEvent.Type.CUT_OVER)
                        && findSwitchover(target, source).observations().size() == NODES.size());
        List<GroupEvent> expected = readEvents(target);
        assertThat(findSwitchover(target, source).durationMillis()).isNotNull();

        eraseNode(target);
        assertThat(CLUSTER.runCommand("events").stdout()).contains("switchover from " + source);
        CLUSTER.startProcess(target);
        CLUSTER.waitUntilHealthy("g1");
        waitUntil("the empty node has the events", () -> readEvents(target).containsAll(expected));
        CLUSTER.runJsonCommand("group", "check", "g1");

        String backup = directory.resolve("backup").toString();
        CLUSTER.runJsonCommand("backup", "create", "g1", backup);
        NODES.forEach(EventsIT::eraseNode);
        CLUSTER.runJsonCommand("backup", "restore", backup, "--to", source);
        NODES.forEach(CLUSTER::startProcess);
        CLUSTER.waitUntilHealthy("g1");
        for (String node : NODES) {
            assertThat(readEvents(node)).containsAll(expected);
        }
    }

    private static GroupEvent findSwitchover(String node, String source) {
        return readEvents(node).stream()
                .filter(event -> event.cause().contains("switchover from " + source))
                .findFirst()
                .orElseThrow();
    }

    private static List<GroupEvent> readEvents(String node) {
        return CLUSTER.getCluster()
                .getClient()
                .getAdminClient()
                .call(CLUSTER.getConfig().getNode(node).httpAddress(), NodeApi.EVENTS, Empty.INSTANCE, Polling.TIMEOUT)
                .events();
    }

    private static void eraseNode(String node) {
        CLUSTER.getProcess(node).kill();
        Directories.deleteRecursively(CLUSTER.getConfig().getNode(node).dataDirectory());
    }
}
