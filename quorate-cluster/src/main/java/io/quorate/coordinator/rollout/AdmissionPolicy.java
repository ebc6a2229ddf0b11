package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.GroupMigration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides which pending groups of a rollout may start. */
record AdmissionPolicy(Rollout rollout, RolloutObservations observations, GroupGateway gateway, Instant now) {
    /** Returns the rollout's tasks with as many groups admitted as the limits allow, except for {@code queuedGroups}. */
    List<GroupTask> admitGroups(HostBudget budget, Set<String> queuedGroups, RolloutOrder order) {
        long freeSlotCount = countFreeSlots();
        boolean needsCanary = countMissingCanaries() > 0;
        Set<String> startableGroups = rollout.listStartableGroups();
        Map<String, GroupTask> admitted = new HashMap<>();
        for (GroupTask task : listTasksInStartOrder(needsCanary ? Long.MAX_VALUE : 0)) {
            if (admitted.size() >= freeSlotCount
                    || !startableGroups.contains(task.group())
                    || task.controls().paused()) {
                continue;
            }
            NodeStatus primary = gateway.findPrimaryStatus(task.group()).orElse(null);
            if (primary == null) {
                continue;
            }
            boolean isQueued = queuedGroups.contains(task.group());
            // A later round handles a restore that this one has missed.
            if (!isQueued && Objects.equals(task.restoreId(), primary.getRestoreId()) && reserveHosts(task, budget)) {
                isQueued = order.mayLackEarlierRollout(task.group(), primary);
                if (!isQueued) {
                    admitted.put(task.group(), task.admit(primary));
                }
            }
            if (isQueued && needsCanary) {
                // No other group replaces a canary that only waits for its turn.
                freeSlotCount--;
            }
        }
        return rollout.tasks().stream()
                .map(task -> admitted.getOrDefault(task.group(), task))
                .toList();
    }

    /**
     * Admission by load starts the largest groups first, because one that starts last would run alone. The first
     * {@code canaryCount} tasks, and those of similar size, keep the rollout's order.
     */
    List<GroupTask> listTasksInStartOrder(long canaryCount) {
        List<GroupTask> tasks = rollout.tasks();
        // Another thread may add an estimate during the sort.
        Map<String, Integer> sizeClasses = new HashMap<>();
        Comparator<GroupTask> bySize = Comparator.comparingInt(
                task -> sizeClasses.computeIfAbsent(task.group(), _ -> observations.computeSizeClass(task)));
        return rollout.admitsByLoad()
                ? Stream.concat(
                                tasks.stream().limit(canaryCount),
                                tasks.stream().skip(canaryCount).sorted(bySize.reversed()))
                        .toList()
                : tasks;
    }

    /** Adds the builds that this rollout is running to {@code budget}. */
    void addRunningGroups(HostBudget budget) {
        for (GroupTask task : rollout.tasks()) {
            if (isHoldingSlot(task) && !task.controls().paused() && !isObserved(task, Observation::isIdle)) {
                double elapsedSeconds = Optional.ofNullable(observations.migrations.get(task.group()))
                        .map(Observation::migration)
                        .map(GroupMigration::elapsedSeconds)
                        .orElse(0.0);
                gateway.findGroup(task.group())
                        .ifPresent(group ->
                                budget.addRunningGroup(group, observations.computeBuildLoad(task), elapsedSeconds));
            }
        }
    }

    /** Returns how many groups are expected to run at once after the canaries. */
    long estimateConcurrency() {
        if (!rollout.admitsByLoad()) {
            return rollout.maxConcurrentGroups();
        }
        HostBudget budget = new HostBudget();
        addRunningGroups(budget);
        long count = 0;
        for (GroupTask task : listTasksInStartOrder(0)) {
            if (isHoldingSlot(task) || (task.isPending() && reserveHosts(task, budget))) {
                count++;
            }
        }
        return Math.max(1, count);
    }

    /** Explains why pending groups that have a primary are not admitted. */
    String describeLimit() {
        String limit = rollout.admitsByLoad()
                ? "waits for spare processors and disks on its hosts"
                : "max_concurrent_groups=" + rollout.maxConcurrentGroups();
        return countMissingCanaries() > 0 ? "canary=" + rollout.canaryCount() : limit;
    }

    private boolean reserveHosts(GroupTask task, HostBudget budget) {
        return !rollout.admitsByLoad()
                || gateway.findGroup(task.group())
                        .filter(group -> budget.tryAdmitGroup(group, observations.computeBuildLoad(task)))
                        .isPresent();
    }

    private long countFreeSlots() {
        long limit = rollout.admitsByLoad() ? rollout.tasks().size() : rollout.maxConcurrentGroups();
        long missingCanaryCount = countMissingCanaries();
        return (missingCanaryCount > 0 ? Math.min(missingCanaryCount, limit) : limit)
                - rollout.tasks().stream().filter(this::isHoldingSlot).count();
    }

    /** A canary has succeeded once it has cut over without a revert, or is ready with its cut-over postponed. */
    long countMissingCanaries() {
        return rollout.canaryCount()
                - rollout.tasks().stream()
                        .filter(task ->
                                task.isCompletedWithoutRevert() || isObserved(task, Observation::isAwaitingCompletion))
                        .count();
    }

    private boolean isHoldingSlot(GroupTask task) {
        return task.isInProgress()
                && !isObserved(
                        task, observation -> observation.isAwaitingCompletion() || observation.isUnavailable(now));
    }

    private boolean isObserved(GroupTask task, Predicate<Observation> condition) {
        Observation observation = observations.migrations.get(task.group());
        return task.isInProgress() && observation != null && condition.test(observation);
    }
}
