package io.quorate.cluster.admin.migration;

import io.quorate.cluster.admin.migration.GroupMigration.Layout;
import io.quorate.cluster.admin.migration.GroupMigration.RevertState;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Explains the state of migration {@code id} in several groups, and names only commands that this state permits. */
public record RolloutAdvice(String id, List<GroupMigration> groups) {
    private static final int MAX_LISTED_GROUP_COUNT = 8;

    /** Lists the groups of each layout. */
    public String describeLayouts() {
        String known = "new_layout=%s, old_layout=%s".formatted(formatGroups(Layout.NEW), formatGroups(Layout.OLD));
        return hasGroup(group -> group.layout() == Layout.UNKNOWN)
                ? known + ", unknown_layout=" + formatGroups(Layout.UNKNOWN)
                : known;
    }

    /** Returns the command that gives every group the same layout after the migration has ended. */
    public Optional<String> findRepairCommand() {
        if (canRetry()) {
            return Optional.of(formatCommand("retry"));
        }
        return canRevert() ? Optional.of(formatCommand("revert")) : Optional.empty();
    }

    public String formatCommand(String subcommand) {
        return "quorate migration " + subcommand + " " + id;
    }

    @Nullable
    String describeRollback() {
        // The error of a group that has run the migration is the cause of the others.
        Optional<GroupMigration> failed = groups.stream()
                .filter(group -> group.state() == State.ROLLED_BACK)
                .min(Comparator.comparing(group -> group.elapsedSeconds() == 0));
        if (failed.isEmpty()) {
            return null;
        }
        StringJoiner commands = new StringJoiner(", or ", "; run ", "").setEmptyValue("");
        if (canRetry()) {
            commands.add("'%s' to continue".formatted(formatCommand("retry")));
        }
        if (canRevert()) {
            commands.add("'%s' to undo it".formatted(formatCommand("revert")));
        }
        return "group %s rolled back: %s; %s%s"
                .formatted(failed.get().group(), failed.get().error(), describeLayouts(), commands);
    }

    @Nullable
    String describeWait() {
        if (hasGroup(group -> group.state() == State.PAUSED)) {
            return "paused; run '%s'".formatted(formatCommand("resume"));
        }
        return hasGroup(group -> group.postponeCutOver() && !group.state().isFinished())
                ? "cut-over postponed; run '%s'".formatted(formatCommand("complete"))
                : null;
    }

    private boolean canRetry() {
        return hasGroup(group -> group.state() == State.ROLLED_BACK) && !hasGroup(GroupMigration::hasRevert);
    }

    private boolean canRevert() {
        return hasGroup(group -> group.revertState() == RevertState.POSSIBLE)
                && !hasGroup(group -> group.state() == State.COMPLETED && group.revertState() == RevertState.IMPOSSIBLE)
                && !hasGroup(group -> !group.state().isFinished() && group.state() != State.QUEUED);
    }

    private boolean hasGroup(Predicate<GroupMigration> condition) {
        return groups.stream().anyMatch(condition);
    }

    private String formatGroups(Layout layout) {
        List<String> names = groups.stream()
                .filter(group -> group.layout() == layout)
                .map(GroupMigration::group)
                .toList();
        int omittedCount = names.size() - MAX_LISTED_GROUP_COUNT;
        return names.stream()
                .limit(MAX_LISTED_GROUP_COUNT)
                .collect(Collectors.joining(",", "[", omittedCount > 0 ? " and " + omittedCount + " more]" : "]"));
    }
}
