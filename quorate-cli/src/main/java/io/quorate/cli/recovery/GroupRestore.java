package io.quorate.cli.recovery;

import io.quorate.base.OperationException;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.backup.BackupManifest;
import io.quorate.node.backup.Backups;
import io.quorate.node.backup.RestoreRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Rebuilds a group in one stopped, empty node, from a backup or from the state that an archive has restored. */
public final class GroupRestore {
    /** {@code nextSteps} starts with a line break. */
    public record Outcome(BackupManifest manifest, String nextSteps) {}

    private final ClusterConfig cluster;
    private final ClusterClient client;
    private final NodeConfig node;
    private final GroupConfig group;
    private final SuccessorOptions successor;
    private final boolean allowOtherGroup;

    public GroupRestore(
            ClusterConfig cluster,
            ClusterClient client,
            String nodeId,
            SuccessorOptions successor,
            boolean allowOtherGroup) {
        this.cluster = cluster;
        this.client = client;
        node = cluster.getNode(nodeId);
        group = cluster.getGroup(node.group());
        this.successor = successor;
        this.allowOtherGroup = allowOtherGroup;
    }

    /** Refuses early what {@link #restoreBackup} would refuse for any backup of {@code sourceGroup}. */
    public void checkTarget(String sourceGroup) {
        readStoppedGroup();
        Backups.requireEmptyNode(node);
        if (!allowOtherGroup) {
            Backups.requireSameGroup(
                    sourceGroup, null, group.name(), Credentials.read(cluster).clusterId());
        }
    }

    private GroupView readStoppedGroup() {
        GroupView view = client.readGroup(group);
        List<String> activeIds = view.listStatuses().stream()
                .filter(status -> status.state() != NodeStatus.State.EMPTY)
                .map(NodeStatus::id)
                .toList();
        if (!activeIds.isEmpty()) {
            throw OperationException.ofRefusal(
                    "cannot restore into group %s: nodes %s run with its present data; stop them first"
                            .formatted(node.group(), activeIds));
        }
        return view;
    }

    public Outcome restoreBackup(Path directory, Consumer<String> diagnostics) throws IOException {
        GroupView view = readStoppedGroup();
        Backups.RestoreResult restored = Backups.restoreBackup(new RestoreRequest(
                directory,
                node,
                Credentials.read(cluster).clusterId(),
                cluster.memoryProfile(),
                successor.listOtherMembers(group, node.id()),
                allowOtherGroup));
        String fileStep =
                GenerationRecorder.recordGeneration(cluster.file(), group, view, restored.groupId(), diagnostics);
        return new Outcome(
                restored.manifest(),
                fileStep + "\nStart " + node.id() + ". " + successor.describeNextSteps(group, node.id()));
    }
}
