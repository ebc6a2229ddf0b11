package io.quorate.cli.operation;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.GroupView.NodeView;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code quorate undrain}. */
@Command(
        name = "undrain",
        description = "Return a drained zone, host or node to service. A coordinator then rebalances the primaries.")
public final class UndrainCommand extends NodeSelectionCommand {
    @Option(names = "--wait", description = "First wait until the nodes are running and have caught up.")
    private boolean wait;

    @Override
    protected void runCommand() {
        if (wait
                && !Deadline.after(getTimeout(Duration.ofMinutes(10)))
                        .waitUntil(this::haveNodesCaughtUp, Duration.ofMillis(200))) {
            throw OperationException.ofRefusal(
                    "cannot undrain: the nodes have not caught up within --timeout; run 'quorate status --problems'");
        }
        List<NodeView> selected = listSelectedNodes(readAllGroups());
        List<NodeView> reachable =
                selected.stream().filter(node -> node.status() != null).toList();
        setDrained(reachable, false);
        printNodes("undrained", selected);
        if (reachable.size() < selected.size()) {
            setFailure(OperationException.Kind.FAILED);
        }
    }

    private boolean haveNodesCaughtUp() {
        return listSelectedNodes(readAllGroups()).stream()
                .map(NodeView::status)
                .allMatch(status -> status != null && status.hasCaughtUp());
    }
}
