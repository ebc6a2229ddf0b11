package io.quorate.cli.operation;

import io.quorate.cli.common.TextFormat;
import io.quorate.cli.common.TextTable;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.status.GroupReport;
import io.quorate.cluster.status.GroupReport.NodeReport;
import io.quorate.cluster.status.Problem;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** The text form of a group's status. */
public final class GroupTable {
    private GroupTable() {}

    public static String formatGroup(GroupReport group) {
        TextTable table =
                new TextTable("NODE", "ZONE", "ROLE", "STATE", "LOG_INDEX", "APPLIED_INDEX", "SCHEMA_VERSION", "LAG");
        for (NodeReport node : group.nodes()) {
            table.addRow(
                    node.id(),
                    node.zone(),
                    node.role(),
                    describeState(node),
                    node.logIndex(),
                    node.appliedIndex(),
                    node.schemaVersion(),
                    TextFormat.formatSeconds(node.lagSeconds()));
        }
        return "group=%s epoch=%s commit_index=%s reachable=%d/%d failures_tolerated=%d\n%s"
                .formatted(
                        group.name(),
                        TextFormat.formatValue(group.epoch()),
                        TextFormat.formatValue(group.commitIndex()),
                        group.reachableCount(),
                        group.nodes().size(),
                        group.failuresTolerated(),
                        table);
    }

    static String formatProblems(List<Problem> problems) {
        return problems.stream()
                .map(problem -> "%s: %s: %s\n%s"
                        .formatted(
                                Names.formatConstant(problem.severity()),
                                problem.subject(),
                                problem.description(),
                                problem.command() == null ? "" : "  run: " + problem.command() + "\n"))
                .collect(Collectors.joining());
    }

    private static String describeState(NodeReport node) {
        StringJoiner state = new StringJoiner(",").add(node.state());
        boolean empty = node.state().equals(Names.formatConstant(NodeStatus.State.EMPTY));
        if (!empty && node.trust() != null && node.trust() != NodeStatus.Trust.VERIFIED) {
            state.add(Names.formatConstant(node.trust()));
        }
        if (!node.voter()) {
            state.add("non_voter");
        }
        if (Objects.equals(node.drained(), true)) {
            state.add("drained");
        }
        return state.toString();
    }
}
