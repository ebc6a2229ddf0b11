package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Decides which pending groups of a rollout may start. {@code observations} is keyed by group. */
record AdmissionPolicy(
        Rollout rollout, Map<String, Observation> observations, Predicate<String> hasPrimary, Instant now) {
    /** Returns the rollout's tasks with as many groups admitted as the limits allow, in the rollout's order. */
    List<GroupTask> admitGroups() {
        Set<String> admitted = rollout
                .listGroups(task -> task.isPending() && !task.controls().paused() && hasPrimary.test(task.group()))
                .stream()
                .limit(Math.max(0, countFreeSlots()))
                .collect(Collectors.toSet());
        return rollout.tasks().stream()
                .map(task -> admitted.contains(task.group()) ? task.admit() : task)
                .toList();
    }

    /** Explains why pending groups that have a primary are not admitted. */
    String describeLimit() {
        return rollout.findHaltingGroup()
                .map(group -> "not started, because group " + group + " rolled back")
                .orElseGet(() -> countMissingCanaries() > 0
                        ? "canary=" + rollout.canaryCount()
                        : "max_concurrent_groups=" + rollout.maxConcurrentGroups());
    }

    private long countFreeSlots() {
        if (rollout.findHaltingGroup().isPresent()) {
            return 0;
        }
        long missingCanaryCount = countMissingCanaries();
        long limit = missingCanaryCount > 0
                ? Math.min(missingCanaryCount, rollout.maxConcurrentGroups())
                : rollout.maxConcurrentGroups();
        return limit - rollout.tasks().stream().filter(this::isHoldingSlot).count();
    }

    /** A canary has succeeded once it has cut over, or is ready with its cut-over postponed. */
    private long countMissingCanaries() {
        return rollout.canaryCount()
                - rollout.tasks().stream()
                        .filter(task ->
                                task.hasEnded(State.COMPLETED) || isObserved(task, Observation::isAwaitingCompletion))
                        .count();
    }

    private boolean isHoldingSlot(GroupTask task) {
        return task.isInProgress()
                && !isObserved(
                        task, observation -> observation.isAwaitingCompletion() || observation.isUnavailable(now));
    }

    private boolean isObserved(GroupTask task, Predicate<Observation> condition) {
        Observation observation = observations.get(task.group());
        return task.isInProgress() && observation != null && condition.test(observation);
    }
}
