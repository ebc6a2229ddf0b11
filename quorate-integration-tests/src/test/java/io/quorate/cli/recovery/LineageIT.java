package io.quorate.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.NodeStatus;
import io.quorate.platform.Directories;
import io.quorate.store.StoreCheckpoint;
import io.quorate.store.payload.Ancestor;
import io.quorate.testing.ClusterFixture;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class LineageIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(2).withNodesPerGroup(2);

    @TempDir
    Path backups;

    private JsonNode createBackup(String group) {
        cluster.waitUntilHealthy(group);
        return cluster.runJsonCommand(
                "backup", "create", group, backups.resolve(group).toString());
    }

    private List<Ancestor> readLineage(String group) {
        return new StoreCheckpoint(backups.resolve(group).resolve("tables"))
                .readTables(view -> view.getHistory().listAncestors());
    }

    private void eraseNode(String id) {
        cluster.getProcess(id).kill();
        Directories.deleteRecursively(cluster.getConfig().getNode(id).dataDirectory());
    }

    @Test
    void extendsLineageByRecoveryAndByRestoreIntoAnotherGroup() throws Exception {
        cluster.waitUntilHealthy("g1");
        cluster.executeSql("g1", "CREATE DATABASE shop");
        NodeStatus original = cluster.readGroup("g1").findPrimaryStatus().orElseThrow();
        String lostId = cluster.listReplicas("g1").getFirst();
        eraseNode(lostId);
        cluster.runJsonCommand("group", "recover", "g1", "--from", original.id(), "--accept-data-loss");
        cluster.startProcess(lostId);
        JsonNode backup = createBackup("g1");

        List<String> targetIds = List.of("g2-n1", "g2-n2");
        targetIds.forEach(this::eraseNode);
        cluster.runJsonCommand(
                "backup", "restore", backups.resolve("g1").toString(), "--to=g2-n1", "--allow-other-group");
        targetIds.forEach(cluster::startProcess);
        createBackup("g2");
        cluster.executeSql("g2", "DROP DATABASE shop");

        assertThat(readLineage("g1")).hasSize(1);
        Ancestor first = readLineage("g1").getFirst();
        assertThat(NodeStatus.formatGroupId(first.groupId())).isEqualTo(original.groupId());
        assertThat(first.lastIndex())
                .isBetween(original.logIndex(), backup.get("log_index").asLong() - 1);
        assertThat(readLineage("g2"))
                .containsExactly(
                        first,
                        new Ancestor(
                                HexFormat.fromHexDigitsToLong(
                                        backup.get("group_id").asString()),
                                backup.get("log_index").asLong()));
    }
}
