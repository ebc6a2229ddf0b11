package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationOrigin;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.admin.migration.MigrationTexts;
import io.quorate.cluster.admin.migration.RolloutApi;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one rollout.
 *
 * @param revision increases with each update; an update succeeds only on the revision that it was computed from
 * @param revertedId the migration that this rollout reverts, if it is an inverse rollout
 * @param createdAt the position in the {@link RolloutOrder}, unless {@code unordered}
 * @param storeRestoreId the restore id of the coordinator group when this revision was stored
 * @param dismissed whether the operator has accepted the current layouts
 * @param retriedGroups the groups that were retried after the last rollback, and start although the rollout is halted
 */
public record Rollout(
        long revision,
        MigrationRequest migration,
        @Nullable String revertedId,
        MigrationOrigin origin,
        int canaryCount,
        int maxConcurrentGroups,
        boolean admitsByLoad,
        Instant createdAt,
        boolean unordered,
        @Nullable String storeRestoreId,
        boolean dismissed,
        List<String> retriedGroups,
        List<GroupTask> tasks) {
    /** Supplies the values that a coordinator of an earlier release does not store. */
    public Rollout {
        retriedGroups = Objects.requireNonNullElse(retriedGroups, List.of());
        origin = origin != null ? origin : MigrationTexts.decodeOrigin(migration.statement(), revertedId != null);
    }

    /** {@code restoreIds} lacks the groups that have no known restore. */
    static Rollout create(RolloutApi.StartRequest request, Map<String, String> restoreIds, Instant now) {
        MigrationRequest migration = request.migration();
        GroupTask.Controls controls = GroupTask.Controls.create(
                migration.maxRowsPerSecond(), migration.postponeCutOver(), migration.acceptDataLoss());
        List<GroupTask> tasks = request.groups().stream()
                .distinct()
                .map(group -> GroupTask.createPending(group, controls).withRestoreId(restoreIds.get(group)))
                .toList();
        return new Rollout(
                1,
                migration,
                null,
                new MigrationOrigin(migration.statement(), 0),
                request.canaryCount(),
                request.maxConcurrentGroups(),
                request.admitsByLoad(),
                now,
                true,
                null,
                false,
                List.of(),
                tasks);
    }

    /** Returns the rollout that reverts this one in the groups of {@code selection}. */
    Rollout createInverse(Predicate<GroupTask> selection, MigrationApi.ControlRequest revert, Instant now) {
        MigrationApi.RevertOptions options = revert.getRevertOptions();
        boolean postponed = options.selectPostponement(migration.postponeCutOver());
        MigrationRequest inverse = new MigrationRequest(
                        MigrationApi.getRevertId(getId()),
                        migration.database(),
                        MigrationTexts.describeRevert(migration.statement()),
                        postponed,
                        options.selectRate(migration.maxRowsPerSecond()),
                        migration.onConflict())
                .withAcceptDataLoss(revert.acceptDataLoss());
        List<GroupTask> inverseTasks = tasks.stream()
                .filter(selection)
                .map(task -> GroupTask.createPending(
                                task.group(),
                                GroupTask.Controls.create(
                                        options.selectRate(task.controls().maxRowsPerSecond()),
                                        postponed,
                                        revert.acceptDataLoss()))
                        .withRestoreId(task.restoreId()))
                .toList();
        return new Rollout(
                1,
                inverse,
                getId(),
                new MigrationOrigin(origin.statement(), origin.revertCount() + 1),
                canaryCount,
                maxConcurrentGroups,
                admitsByLoad,
                now,
                true,
                null,
                false,
                List.of(),
                inverseTasks);
    }

    String getId() {
        return migration.id();
    }

    GroupMigration.Kind getKind() {
        return revertedId == null ? GroupMigration.Kind.CHANGE : GroupMigration.Kind.REVERT;
    }

    /** Returns the next revision. */
    Rollout withTasks(List<GroupTask> newTasks) {
        boolean unchanged = newTasks.stream().noneMatch(GroupTask::isInProgress)
                && newTasks.stream()
                        .filter(GroupTask::isInEffect)
                        .map(GroupTask::group)
                        .toList()
                        .equals(listGroups(GroupTask::isInEffect));
        Rollout next = copyWith(revision + 1, storeRestoreId, dismissed && unchanged, newTasks);
        return listGroups(GroupTask::isHalting).containsAll(next.listGroups(GroupTask::isHalting))
                ? next
                : next.withSchedule(createdAt, unordered, List.of());
    }

    /** Like {@link #withTasks}, but pauses the pending tasks if a restore has undone a rollback that held them back. */
    Rollout withVerifiedTasks(List<GroupTask> verifiedTasks) {
        boolean hasLostHalt = tasks.stream()
                .filter(GroupTask::isHalting)
                .anyMatch(halting -> verifiedTasks.stream()
                        .anyMatch(task -> task.group().equals(halting.group())
                                && !task.isHalting()
                                && !Objects.equals(task.restoreId(), halting.restoreId())));
        return withTasks(verifiedTasks.stream()
                .map(task -> hasLostHalt && task.isPending() ? task.pauseAfterRestore() : task)
                .toList());
    }

    /** Returns the next revision, in which {@code control} is applied to the tasks of {@code selection}. */
    Rollout applyControl(MigrationApi.ControlRequest control, Predicate<GroupTask> selection, Instant now) {
        boolean pausesRetries = control.action() == MigrationApi.Action.RETRY && isPausedInAllGroups();
        MigrationApi.ControlRequest pause = new MigrationApi.ControlRequest(getId(), MigrationApi.Action.PAUSE, 0);
        Rollout next = withTasks(tasks.stream()
                .map(task -> selection.test(task) ? task.applyControl(control, now) : task)
                .map(task -> pausesRetries && task.isPending() ? task.applyControl(pause, now) : task)
                .toList());
        if (control.action() != MigrationApi.Action.RETRY) {
            return next;
        }
        List<String> retried = listGroups(task ->
                retriedGroups.contains(task.group()) || (selection.test(task) && task.hasEnded(State.ROLLED_BACK)));
        return next.withSchedule(createdAt, unordered || isRetryNewSubmission(), retried);
    }

    /** Considers the tasks that have neither ended nor been cancelled, and returns false if there are none. */
    private boolean isPausedInAllGroups() {
        List<GroupTask> unfinished = tasks.stream()
                .filter(task -> task.outcome() == null && !task.controls().cancelled())
                .toList();
        return !unfinished.isEmpty()
                && unfinished.stream().allMatch(task -> task.controls().paused());
    }

    /** Returns whether a retry may follow the later rollouts of the table, because this one has changed no group. */
    boolean isRetryNewSubmission() {
        return !isActive() && !hasCompletedGroup();
    }

    /** Returns the next revision, which is created after each of the other rollouts in {@code newest}. */
    Rollout orderAfter(List<Rollout> newest) {
        Instant time = newest.stream()
                .filter(other -> !other.getId().equals(getId()))
                .map(other -> other.createdAt().plusMillis(1))
                .reduce(createdAt, BinaryOperator.maxBy(Comparator.naturalOrder()));
        return withTasks(tasks).withSchedule(time, false, retriedGroups);
    }

    private Rollout withSchedule(Instant newCreatedAt, boolean newUnordered, List<String> newRetriedGroups) {
        return new Rollout(
                revision,
                migration,
                revertedId,
                origin,
                canaryCount,
                maxConcurrentGroups,
                admitsByLoad,
                newCreatedAt,
                newUnordered,
                storeRestoreId,
                dismissed,
                newRetriedGroups,
                tasks);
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
                origin,
                canaryCount,
                maxConcurrentGroups,
                admitsByLoad,
                createdAt,
                unordered,
                restoreId,
                newDismissed,
                retriedGroups,
                newTasks);
    }

    List<String> listGroups(Predicate<GroupTask> condition) {
        return tasks.stream().filter(condition).map(GroupTask::group).toList();
    }

    /** Returns an admitted group that rolled back. While there is one, only {@link #retriedGroups} are admitted. */
    Optional<String> findHaltingGroup() {
        return listGroups(GroupTask::isHalting).stream().findFirst();
    }

    /** Returns the pending groups that no rollback holds back. */
    Set<String> listStartableGroups() {
        boolean halted = findHaltingGroup().isPresent();
        return Set.copyOf(listGroups(task -> task.isPending() && (!halted || retriedGroups.contains(task.group()))));
    }

    /** Returns whether coordinators have work to do. */
    boolean isActive() {
        return tasks.stream().anyMatch(GroupTask::isInProgress)
                || !listStartableGroups().isEmpty();
    }

    boolean hasCompletedGroup() {
        return tasks.stream().anyMatch(task -> task.hasEnded(State.COMPLETED));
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
