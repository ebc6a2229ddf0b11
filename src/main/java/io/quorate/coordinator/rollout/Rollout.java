package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.admin.migration.RolloutApi;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one rollout.
 *
 * @param revision increases with each update; an update succeeds only on the revision that it was computed from
 * @param revertedId the migration that this rollout reverts, if it is an inverse rollout
 * @param storeRestoreId the restore id of the coordinator group when this revision was stored
 * @param dismissed whether the operator has accepted the current layouts
 */
public record Rollout(
        long revision,
        MigrationRequest migration,
        @Nullable String revertedId,
        int canaryCount,
        int maxConcurrentGroups,
        boolean admitsByLoad,
        Instant createdAt,
        @Nullable String storeRestoreId,
        boolean dismissed,
        List<GroupTask> tasks) {
    static Rollout create(RolloutApi.StartRequest request, Instant now) {
        MigrationRequest migration = request.migration();
        GroupTask.Controls controls =
                GroupTask.Controls.create(migration.maxRowsPerSecond(), migration.postponeCutOver());
        List<GroupTask> tasks = request.groups().stream()
                .distinct()
                .map(group -> GroupTask.createPending(group, controls))
                .toList();
        return new Rollout(
                1,
                migration,
                null,
                request.canaryCount(),
                request.maxConcurrentGroups(),
                request.admitsByLoad(),
                now,
                null,
                false,
                tasks);
    }

    /** Returns the rollout that reverts this one in the groups of {@code selection}. */
    Rollout createInverse(Predicate<GroupTask> selection, MigrationApi.RevertOptions options, Instant now) {
        boolean postponed = options.selectPostponement(migration.postponeCutOver());
        MigrationRequest inverse = new MigrationRequest(
                MigrationApi.getRevertId(getId()),
                migration.database(),
                "revert of: " + migration.statement(),
                postponed,
                options.selectRate(migration.maxRowsPerSecond()),
                migration.onConflict());
        List<GroupTask> inverseTasks = tasks.stream()
                .filter(selection)
                .map(task -> GroupTask.createPending(
                        task.group(),
                        GroupTask.Controls.create(
                                options.selectRate(task.controls().maxRowsPerSecond()), postponed)))
                .toList();
        return new Rollout(
                1, inverse, getId(), canaryCount, maxConcurrentGroups, admitsByLoad, now, null, false, inverseTasks);
    }

    String getId() {
        return migration.id();
    }

    /** Returns the next revision. */
    Rollout withTasks(List<GroupTask> newTasks) {
        boolean unchanged = newTasks.stream().noneMatch(GroupTask::isInProgress)
                && newTasks.stream()
                        .filter(GroupTask::isInEffect)
                        .map(GroupTask::group)
                        .toList()
                        .equals(listGroups(GroupTask::isInEffect));
        return copyWith(revision + 1, storeRestoreId, dismissed && unchanged, newTasks);
    }

    /** Returns the next revision. */
    Rollout dismiss() {
        return copyWith(revision + 1, storeRestoreId, true, tasks);
    }

    /** Returns the form in which a coordinator group with {@code restoreId} stores this revision. */
    Rollout withStoreRestoreId(@Nullable String restoreId) {
        return copyWith(revision, restoreId, dismissed, tasks);
    }

    /** Returns this rollout paused if it was stored before the restore {@code restoreId}. The next update stores the pause. */
    Rollout handleStoreRestore(@Nullable String restoreId) {
        return Objects.equals(restoreId, storeRestoreId)
                ? this
                : copyWith(
                        revision,
                        restoreId,
                        dismissed,
                        tasks.stream().map(GroupTask::pauseAfterRestore).toList());
    }

    private Rollout copyWith(
            long newRevision, @Nullable String restoreId, boolean newDismissed, List<GroupTask> newTasks) {
        return new Rollout(
                newRevision,
                migration,
                revertedId,
                canaryCount,
                maxConcurrentGroups,
                admitsByLoad,
                createdAt,
                restoreId,
                newDismissed,
                newTasks);
    }

    List<String> listGroups(Predicate<GroupTask> condition) {
        return tasks.stream().filter(condition).map(GroupTask::group).toList();
    }

    /** Returns an admitted group that rolled back. While there is one, no other group is admitted. */
    Optional<String> findHaltingGroup() {
        return listGroups(task -> task.admitted() && task.hasEnded(State.ROLLED_BACK)).stream()
                .findFirst();
    }

    /** Returns whether coordinators have work to do. */
    boolean isActive() {
        return tasks.stream().anyMatch(GroupTask::isInProgress)
                || (findHaltingGroup().isEmpty() && tasks.stream().anyMatch(GroupTask::isPending));
    }

    boolean hasMixedLayouts() {
        return tasks.stream().map(GroupTask::isInEffect).distinct().count() > 1;
    }

    /** Returns whether neither coordinators nor the operator have work to do. */
    boolean isSettled() {
        return !isActive()
                && (dismissed || (!hasMixedLayouts() && tasks.stream().noneMatch(GroupTask::isPending)));
    }
}
