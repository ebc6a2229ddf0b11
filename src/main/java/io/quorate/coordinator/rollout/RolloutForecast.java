package io.quorate.coordinator.rollout;

import static java.util.Objects.requireNonNull;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.ToDoubleFunction;

/** Predicts the end of a rollout by scheduling its queued groups behind the running ones. {@code report} has one group for each task. */
record RolloutForecast(AdmissionPolicy policy, MigrationReport report) {
    /** The fixed cost of a migration, which also keeps the size of an empty table above 0. */
    private static final double BASE_SECONDS = 0.5;

    private record Finish(String group, double seconds) {}

    /** Returns the report with a progress that weights each group by its size, the ETA, and the group that ends last. */
    MigrationReport addForecast() {
        Map<String, Double> sizes = estimateSizes();
        double progress = report.groups().stream()
                        .mapToDouble(group -> getSize(sizes, group) * group.progress())
                        .sum()
                / report.groups().stream()
                        .mapToDouble(group -> getSize(sizes, group))
                        .sum();
        Optional<Finish> last = report.state() == State.RUNNING
                        && policy.rollout().findHaltingGroup().isEmpty()
                ? predictLastFinish(sizes)
                : Optional.empty();
        return report.withForecast(
                progress,
                last.map(Finish::seconds).orElse(null),
                last.map(Finish::group).orElse(null));
    }

    /** Returns each group's estimated seconds. A group without an estimate has the mean. */
    private Map<String, Double> estimateSizes() {
        Map<String, Double> sizes = new HashMap<>();
        for (GroupTask task : policy.rollout().tasks()) {
            policy.observations()
                    .findEstimate(task.group())
                    .map(estimate -> BASE_SECONDS
                            + estimate.computeSeconds(task.controls().maxRowsPerSecond()))
                    .or(() -> Optional.ofNullable(task.outcome())
                            .filter(outcome -> outcome.state() == State.COMPLETED)
                            .map(outcome -> Math.max(BASE_SECONDS, outcome.elapsedSeconds())))
                    .ifPresent(seconds -> sizes.put(task.group(), seconds));
        }
        double mean = sizes.values().stream()
                .mapToDouble(Double::doubleValue)
                .average()
                .orElse(1);
        policy.rollout().tasks().forEach(task -> sizes.putIfAbsent(task.group(), mean));
        return sizes;
    }

    private Optional<Finish> predictLastFinish(Map<String, Double> sizes) {
        // The median ignores a group whose duration includes a pause or an outage.
        double[] ratios = report.groups().stream()
                .filter(group -> group.state() == State.COMPLETED
                        || (group.state() == State.RUNNING && group.etaSeconds() != null))
                .mapToDouble(group -> (group.elapsedSeconds() + Objects.requireNonNullElse(group.etaSeconds(), 0.0))
                        / getSize(sizes, group))
                .sorted()
                .toArray();
        if (ratios.length == 0) {
            return Optional.empty();
        }
        ToDoubleFunction<GroupMigration> remainingSeconds = group -> Objects.requireNonNullElse(
                group.etaSeconds(), ratios[ratios.length / 2] * getSize(sizes, group) * (1 - group.progress()));

        PriorityQueue<Finish> running = new PriorityQueue<>(Comparator.comparingDouble(Finish::seconds));
        listGroups(State.RUNNING)
                .forEach(group -> running.add(new Finish(group.group(), remainingSeconds.applyAsDouble(group))));
        long concurrency = policy.estimateConcurrency();
        long missingCanaryCount = policy.countMissingCanaries();
        double startSeconds = 0;
        for (GroupMigration group : listGroups(State.QUEUED)) {
            while (running.size()
                    >= (missingCanaryCount > 0 ? Math.min(missingCanaryCount, concurrency) : concurrency)) {
                startSeconds = running.remove().seconds();
                missingCanaryCount--;
            }
            running.add(new Finish(group.group(), startSeconds + remainingSeconds.applyAsDouble(group)));
        }
        return running.stream().max(Comparator.comparingDouble(Finish::seconds));
    }

    private List<GroupMigration> listGroups(State state) {
        return report.groups().stream().filter(group -> group.state() == state).toList();
    }

    private static double getSize(Map<String, Double> sizes, GroupMigration group) {
        return requireNonNull(sizes.get(group.group()));
    }
}
