package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.cluster.admin.migration.MigrationRequest;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Combines the replicated state of a rollout with a coordinator's observations into its report. */
final class RolloutDescriber {
    private final AdmissionPolicy policy;
    private final Rollout rollout;
    private final String limitDescription;

    private RolloutDescriber(AdmissionPolicy policy) {
        this.policy = policy;
        rollout = policy.rollout();
        limitDescription = policy.describeLimit();
    }

    static MigrationReport describeRollout(AdmissionPolicy policy) {
        Rollout rollout = policy.rollout();
        List<GroupMigration> groups = rollout.tasks().stream()
                .map(new RolloutDescriber(policy)::describeGroup)
                .toList();
        MigrationReport report = MigrationReport.fromGroups(groups).withEstimate(rollout.maxConcurrentGroups());
        return rollout.findHaltingGroup()
                .map(group -> {
                    State activeState = report.state() == State.RUNNING ? State.RUNNING : State.BLOCKED;
                    return report.withHalt(
                            rollout.isActive() ? activeState : State.ROLLED_BACK,
                            "no more groups start, because group " + group + " rolled back");
                })
                .orElse(report);
    }

    private GroupMigration describeGroup(GroupTask task) {
        if (task.outcome() != null) {
            return createReport(task, task.outcome().state(), null);
        }
        if (task.isPending()) {
            if (!policy.hasPrimary().test(task.group())) {
                return createReport(task, State.BLOCKED, "the group has no primary");
            }
            return task.controls().paused()
                    ? createReport(task, State.PAUSED, null)
                    : createReport(task, State.QUEUED, limitDescription);
        }
        Observation observation = policy.observations().get(task.group());
        if (observation != null && observation.isUnavailable(policy.now())) {
            return createReport(task, State.BLOCKED, "layout unknown: " + observation.failure());
        }
        // An end is reported only once it is replicated, so that every coordinator accepts a retry or revert after it.
        return observation == null
                        || observation.migration() == null
                        || observation.migration().state().isFinished()
                ? createReport(task, State.RUNNING, null)
                : observation.migration();
    }

    private GroupMigration createReport(GroupTask task, State state, @Nullable String waitReason) {
        MigrationRequest request = rollout.migration();
        GroupTask.Outcome outcome = Objects.requireNonNullElse(
                task.outcome(), new GroupTask.Outcome(state, 0, null, rollout.createdAt(), 0, null));
        return new GroupMigration(
                request.id(),
                task.group(),
                request.database(),
                null,
                request.statement(),
                state,
                task.attempt(),
                outcome.error(),
                waitReason,
                outcome.startedAt(),
                outcome.elapsedSeconds(),
                state == State.COMPLETED ? 1 : 0,
                null,
                task.controls().postponeCutOver(),
                task.controls().maxRowsPerSecond(),
                outcome.schemaVersion(),
                List.of(),
                List.of());
    }
}
