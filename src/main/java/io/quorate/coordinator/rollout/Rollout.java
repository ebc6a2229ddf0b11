package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.admin.migration.RolloutApi;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one rollout.
 *
 * @param revision increases with each update; an update succeeds only on the revision that it was computed from
 * @param revertedId the migration that this rollout reverts, if it is an inverse rollout
 */
public record Rollout(
        long revision,
        MigrationRequest migration,
        @Nullable String revertedId,
        int canaryCount,
        int maxConcurrentGroups,
        Instant createdAt,
        List<GroupTask> tasks) {
    static Rollout create(RolloutApi.StartRequest request, @Nullable String revertedId, Instant now) {
        List<GroupTask> tasks = request.groups().stream()
                .distinct()
                .map(group -> GroupTask.createPending(group, request.migration()))
                .toList();
        return new Rollout(
                1, request.migration(), revertedId, request.canaryCount(), request.maxConcurrentGroups(), now, tasks);
    }

    String getId() {
        return migration.id();
    }

    /** Returns the next revision. */
    Rollout withTasks(List<GroupTask> newTasks) {
        return new Rollout(revision + 1, migration, revertedId, canaryCount, maxConcurrentGroups, createdAt, newTasks);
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
}
