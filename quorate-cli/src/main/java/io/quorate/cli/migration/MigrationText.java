package io.quorate.cli.migration;

import static io.quorate.cli.common.TextFormat.formatPercent;
import static io.quorate.cli.common.TextFormat.formatProgressBar;
import static io.quorate.cli.common.TextFormat.formatSeconds;
import static io.quorate.cli.common.TextFormat.formatValue;

import io.quorate.base.Majority;
import io.quorate.cli.common.TextTable;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.NodeProgress;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.cluster.admin.migration.RolloutAdvice;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The text forms of a migration. */
public final class MigrationText {
    private MigrationText() {}

    /** Returns one self-contained line with a progress bar, the ETA and the reason for any wait. */
    public static String formatProgressLine(MigrationReport report) {
        StringJoiner line = new StringJoiner(" ").add(report.id());
        line.add(hasOneGroup(report) ? describePhase(report.groups().getFirst()) : describeGroupCounts(report));
        line.add("%s (%s) elapsed=%s eta=%s"
                .formatted(
                        formatProgressBar(Objects.requireNonNullElse(report.progress(), 0.0)),
                        formatPercent(report.progress()),
                        formatSeconds(report.elapsedSeconds()),
                        formatSeconds(report.etaSeconds())));
        if (report.slowestGroup() != null) {
            line.add("slowest=" + report.slowestGroup());
        }
        if (report.waitReason() != null) {
            line.add("waiting=" + report.waitReason());
        }
        if (hasOneGroup(report)) {
            GroupMigration group = report.groups().getFirst();
            findMedianNode(group).map(NodeProgress::waitReason).ifPresent(reason -> line.add("throttled=" + reason));
            describeLeftOutNodes(group).ifPresent(line::add);
        }
        return line.toString();
    }

    static String formatOutdatedLine(MigrationReport report, Duration age) {
        return "%s progress=unknown eta=unknown (%s in the last report, %s ago)"
                .formatted(report.id(), formatPercent(report.progress()), formatSeconds(age.toMillis() / 1000.0));
    }

    static String formatReport(MigrationReport report) {
        StringBuilder text = new StringBuilder("id=%s state=%s database=%s progress=%s elapsed=%s"
                .formatted(
                        report.id(),
                        formatValue(report.state()),
                        report.database(),
                        formatPercent(report.progress()),
                        formatSeconds(report.elapsedSeconds())));
        text.append(report.state().isFinished() ? "\n" : " eta=" + formatSeconds(report.etaSeconds()) + "\n");
        appendField(text, "statement", report.statement());
        appendField(text, "layout", describeLayouts(report));
        if (report.groups().stream().anyMatch(GroupMigration::hasRevert)) {
            appendField(text, "reverted by", MigrationApi.getRevertId(report.id()));
        }
        appendField(text, "slowest group", report.slowestGroup());
        appendField(text, "error", report.error());
        appendField(text, "waiting", report.waitReason());
        if (report.groups().stream().anyMatch(GroupMigration::isAwaitingCompletion)) {
            appendField(text, "to cut over", "quorate migration complete " + report.id());
        }
        for (GroupMigration group : report.groups()) {
            group.conflicts().forEach(conflict -> appendField(text, "conflict in " + group.group(), conflict));
        }
        return text.append('\n')
                .append(hasOneGroup(report) ? formatNodeTable(report.groups().getFirst()) : formatGroupTable(report))
                .toString();
    }

    private static boolean hasOneGroup(MigrationReport report) {
        return report.groups().size() == 1 && !report.partial();
    }

    /** Returns the name of the only group, or the numbers of completed and of all groups. */
    static String describeGroups(MigrationReport report) {
        return hasOneGroup(report)
                ? report.groups().getFirst().group()
                : report.countGroups(State.COMPLETED) + "/" + formatGroupCount(report);
    }

    private static String formatGroupCount(MigrationReport report) {
        return formatValue(report.partial() ? null : report.groups().size());
    }

    private static String describeLayouts(MigrationReport report) {
        if (hasOneGroup(report)) {
            return formatValue(report.groups().getFirst().layout());
        }
        String layouts = new RolloutAdvice(report.id(), report.groups()).describeLayouts();
        return report.partial() ? "unknown; in the groups that report it, " + layouts : layouts;
    }

    private static void appendField(StringBuilder text, String label, @Nullable String value) {
        if (value != null) {
            text.append(label).append(": ").append(value).append('\n');
        }
    }

    private static String formatNodeTable(GroupMigration group) {
        TextTable table = new TextTable("GROUP", "NODE", "PHASE", "ROWS", "PROGRESS", "ETA", "LEFT_OUT", "WAITING");
        for (NodeProgress node : group.nodes()) {
            boolean completed = node.phase().equals("completed");
            table.addRow(
                    group.group(),
                    node.id(),
                    node.phase(),
                    completed && node.rows() == null ? "-" : node.rows(),
                    formatPercent(node.progress()),
                    completed ? "-" : formatSeconds(node.etaSeconds()),
                    node.leftOut() ? "yes" : "no",
                    Objects.requireNonNullElse(node.waitReason(), ""));
        }
        return group.nodes().isEmpty() ? "" : table.toString();
    }

    private static String formatGroupTable(MigrationReport report) {
        TextTable table = new TextTable("GROUP", "STATE", "LAYOUT", "PROGRESS", "ETA", "READY_NODES", "DETAIL");
        for (GroupMigration group : report.groups()) {
            boolean active = !group.state().isFinished() && !group.nodes().isEmpty();
            long readyCount = group.nodes().stream()
                    .filter(node -> node.phase().equals("ready"))
                    .count();
            String detail = Stream.of(
                            group.error(),
                            group.waitReason(),
                            describeLeftOutNodes(group).orElse(null))
                    .filter(Objects::nonNull)
                    .collect(Collectors.joining(" "));
            table.addRow(
                    group.group(),
                    group.state(),
                    group.layout(),
                    formatPercent(group.progress()),
                    active ? formatSeconds(group.etaSeconds()) : "-",
                    active ? readyCount + "/" + group.nodes().size() : "-",
                    detail);
        }
        return table.toString();
    }

    private static String describePhase(GroupMigration group) {
        return group.group() + " "
                + findMedianNode(group)
                        .filter(_ -> group.state() == State.RUNNING)
                        .map(node -> "%s rows=%s/%s"
                                .formatted(node.phase(), formatValue(node.rows()), formatValue(node.estimatedRows())))
                        .orElse(formatValue(group.state()));
    }

    private static String describeGroupCounts(MigrationReport report) {
        return Arrays.stream(State.values())
                .filter(state -> report.countGroups(state) > 0)
                .map(state -> formatValue(state) + "=" + report.countGroups(state))
                .collect(Collectors.joining(" ", "groups=" + formatGroupCount(report) + " ", ""));
    }

    /** Returns the slowest node of the fastest majority, which determines when the group can cut over. */
    private static Optional<NodeProgress> findMedianNode(GroupMigration group) {
        return group.nodes().stream()
                .sorted(Comparator.comparingDouble(node -> -Objects.requireNonNullElse(node.progress(), -1.0)))
                .skip(Majority.computeSize(group.nodes().size()) - 1)
                .findFirst();
    }

    private static Optional<String> describeLeftOutNodes(GroupMigration group) {
        return group.leftOutNodes().isEmpty()
                ? Optional.empty()
                : Optional.of("left_out=" + String.join(",", group.leftOutNodes()));
    }
}
