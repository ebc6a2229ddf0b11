package io.quorate.coordinator.rollout;

import io.quorate.base.OperationException;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.migration.GroupMigration.RevertState;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationApi.Action;
import io.quorate.cluster.admin.migration.RevertChain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** Refuses a control that does not apply to the tasks of {@code selection}. */
record ControlValidator(
        RolloutStore store, GroupGateway gateway, RolloutOrder order, Rollout rollout, Predicate<GroupTask> selection) {
    void validateControl(Action action) {
        findRefusal(action).ifPresent(refusal -> {
            throw OperationException.ofRefusal(
                    "cannot %s rollout %s: %s".formatted(Names.formatConstant(action), rollout.getId(), refusal));
        });
    }

    private Optional<String> findRefusal(Action action) {
        return switch (action) {
            case PAUSE, RESUME, THROTTLE ->
                refuseIfAll(task -> task.outcome() != null, "it has ended in every selected group");
            case CANCEL ->
                refuseIfAll(task -> task.hasEnded(State.COMPLETED), "every selected group has cut over; use revert");
            case COMPLETE ->
                refuseIfAll(
                        task -> task.hasEnded(State.ROLLED_BACK), "every selected group has rolled back; use retry");
            case RETRY ->
                refuseIfAll(task -> !task.hasEnded(State.ROLLED_BACK), "no selected group has rolled back")
                        .or(this::findStartedRevert)
                        .or(this::findOvertakeReason);
            case REVERT -> findRevertRefusal();
        };
    }

    /** The reverted groups count as completed, so a retry would complete the rollout with two layouts. */
    private Optional<String> findStartedRevert() {
        return store.findRollout(MigrationApi.getRevertId(rollout.getId()))
                .filter(inverse -> rollout.getId().equals(inverse.revertedId()))
                .filter(inverse -> inverse.isActive() || inverse.hasCompletedGroup())
                .map(inverse -> "it was reverted in groups=%s; start the change again with a new id"
                        .formatted(inverse.listGroups(task -> !task.hasEnded(State.ROLLED_BACK))));
    }

    private Optional<String> findOvertakeReason() {
        return rollout.isRetryNewSubmission()
                ? Optional.empty()
                : findFirst(State.ROLLED_BACK, task -> order.findOvertakeReason(task.group()));
    }

    private Optional<String> findRevertRefusal() {
        List<String> inProgress = rollout.listGroups(selection.and(GroupTask::isInProgress));
        if (!inProgress.isEmpty()) {
            return Optional.of("it is still in progress in groups " + inProgress + "; cancel it first");
        }
        return refuseIfAll(task -> !task.hasEnded(State.COMPLETED), "no selected group has the new layout")
                .or(() -> findFirst(State.COMPLETED, this::findMissingRevert))
                .or(this::findReappliedChange)
                .or(() -> findFirst(State.COMPLETED, this::findGroupRevertRefusal))
                .or(() -> findFirst(
                        State.COMPLETED,
                        task -> order.findUnfinishedSuccessor(task.group())
                                .map(id ->
                                        "the later rollout %s of the table is unfinished in group %s; cancel it first"
                                                .formatted(id, task.group()))));
    }

    /** A revert stays completed in a group that was restored to before the change, which has no record to invert. */
    private Optional<String> findMissingRevert(GroupTask task) {
        if (rollout.revertedId() == null) {
            return Optional.empty();
        }
        try {
            return gateway.findMigration(task.group(), rollout.getId()).isEmpty()
                    ? Optional.of("group %s has no record of it; start the change again with a new id"
                            .formatted(task.group()))
                    : Optional.empty();
        } catch (OperationException _) {
            return Optional.empty();
        }
    }

    /** A group runs the inverse rollout only once, so that would skip a group in which it was itself reverted. */
    private Optional<String> findReappliedChange() {
        Map<String, StringJoiner> groupsByReapplyingId = new TreeMap<>();
        List<String> otherGroups = new ArrayList<>();
        for (String group : rollout.listGroups(selection.and(GroupTask::isInEffect))) {
            findReapplyingId(group)
                    .ifPresentOrElse(
                            id -> groupsByReapplyingId
                                    .computeIfAbsent(id, _ -> new StringJoiner(","))
                                    .add(group),
                            () -> otherGroups.add(group));
        }
        if (groupsByReapplyingId.isEmpty()) {
            return Optional.empty();
        }
        StringJoiner refusal = new StringJoiner("; ");
        groupsByReapplyingId.forEach((id, groups) -> refusal.add(RevertChain.describeRefusal(id, groups.toString())));
        if (!otherGroups.isEmpty()) {
            refusal.add("for the other groups, run 'quorate migration revert %s --groups %s'"
                    .formatted(rollout.getId(), String.join(",", otherGroups)));
        }
        return Optional.of(refusal.toString());
    }

    /** For a group that has the change of this rollout. The stored inverse rollout answers for one that is unavailable. */
    private Optional<String> findReapplyingId(String group) {
        if (rollout.listGroups(GroupTask::isCompletedWithoutRevert).contains(group)) {
            return Optional.empty();
        }
        try {
            return RevertChain.findReapplyingId(rollout.getId(), id -> gateway.findMigration(group, id));
        } catch (OperationException _) {
            String revertId = MigrationApi.getRevertId(rollout.getId());
            return store.findRollout(revertId)
                    .filter(inverse -> inverse.listGroups(task -> task.hasEnded(State.COMPLETED))
                            .contains(group))
                    .map(_ -> MigrationApi.getRevertId(revertId));
        }
    }

    /** The estimate of an impossible revert fails with the reason. */
    private Optional<String> findGroupRevertRefusal(GroupTask task) {
        if (task.outcome() == null || task.outcome().revertState() != RevertState.IMPOSSIBLE) {
            return Optional.empty();
        }
        try {
            gateway.callPrimary(
                    task.group(),
                    MigrationApi.ESTIMATE,
                    new MigrationApi.EstimateRequest(rollout.migration(), rollout.getId()));
            return Optional.empty();
        } catch (OperationException e) {
            return Optional.of("it cannot be reverted in group %s: %s".formatted(task.group(), e.getMessage()));
        }
    }

    private Optional<String> refuseIfAll(Predicate<GroupTask> condition, String refusal) {
        return rollout.tasks().stream().filter(selection).allMatch(condition) ? Optional.of(refusal) : Optional.empty();
    }

    private Optional<String> findFirst(State outcome, Function<GroupTask, Optional<String>> check) {
        return rollout.tasks().stream()
                .filter(selection.and(task -> task.hasEnded(outcome)))
                .flatMap(task -> check.apply(task).stream())
                .findFirst();
    }
}
