package io.quorate.cli.operation;

import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupView.NodeView;
import io.quorate.cluster.admin.NodeApi;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * A command that changes the drain markers of the nodes that {@code --zone}, {@code --host} or {@code --node} selects.
 */
abstract class NodeSelectionCommand extends ClusterCommand {
    record Result(List<String> nodes, List<String> unreachableNodes) {}

    @Option(names = "--zone", paramLabel = "ZONE", description = "Select the nodes in this zone.")
    private @Nullable String zone;

    @Option(names = "--host", paramLabel = "HOST", description = "Select the nodes whose peer address has this host.")
    private @Nullable String host;

    @Option(names = "--node", paramLabel = "NODE", description = "Select one node.")
    private @Nullable String nodeId;

    final boolean isSelected(GroupMember member) {
        return member.zone().equals(zone)
                || member.peerAddress().host().equalsIgnoreCase(host)
                || member.id().equals(nodeId);
    }

    final List<GroupView> readAllGroups() {
        if (Stream.of(zone, host, nodeId).filter(Objects::nonNull).count() != 1) {
            throw OperationException.ofInvalidInput("expected exactly one of --zone, --host and --node");
        }
        return getClient().readGroups(getCluster().groups());
    }

    final List<NodeView> listSelectedNodes(List<GroupView> groups) {
        List<NodeView> selected = groups.stream()
                .flatMap(group -> group.nodes().stream())
                .filter(node -> isSelected(node.member()))
                .toList();
        if (selected.isEmpty()) {
            throw OperationException.ofInvalidInput("no node in %s matches '%s'"
                    .formatted(
                            getCluster().file(),
                            Stream.of(zone, host, nodeId)
                                    .filter(Objects::nonNull)
                                    .collect(Collectors.joining())));
        }
        return selected;
    }

    final void setDrained(List<NodeView> nodes, boolean drained) {
        try {
            Parallel.mapAll(
                    nodes,
                    node -> callProcess(node.member().httpAddress(), NodeApi.DRAIN, new NodeApi.DrainRequest(drained)));
        } catch (OperationException e) {
            throw new OperationException(
                    OperationException.Kind.OUTCOME_UNKNOWN,
                    "not every node was updated; repeat the command: " + e.getMessage(),
                    e);
        }
    }

    final void printNodes(String verb, List<NodeView> nodes) {
        List<String> reachable = nodes.stream()
                .filter(node -> node.status() != null)
                .map(NodeView::id)
                .toList();
        List<String> unreachable = nodes.stream()
                .filter(node -> node.status() == null)
                .map(NodeView::id)
                .toList();
        if (!unreachable.isEmpty()) {
            printDiagnostic("warning: unreachable and so not %s: %s".formatted(verb, String.join(", ", unreachable)));
        }
        printResult(new Result(reachable, unreachable), verb + ": " + String.join(", ", reachable));
    }
}
