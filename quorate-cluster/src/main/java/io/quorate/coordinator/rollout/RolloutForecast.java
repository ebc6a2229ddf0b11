package io.quorate.coordinator.rollout;

import static java.util.Objects.requireNonNull;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** Predicts the end of a rollout by scheduling its queued groups behind the running ones. {@code report} has one group for each task. */
record RolloutForecast(AdmissionPolicy policy, MigrationReport report) {
    /** The fixed cost of a migration, which also keeps the size of an empty table above 0. */
    private static final double BASE_SECONDS = 0.5;

    private static final double SIMILAR_SIZE_RATIO = 2;
    private static final double RELIABLE_PROGRESS = 0.25;
    private static final double RELIABLE_SECONDS = 15;

    private record Finish(String group, double seconds) {}

    /** A group's estimated seconds, and the ratio of its actual time to them. */
    private record Sample(double size, double ratio) {
        double computeDistance(double otherSize) {
            return Math.max(size / otherSize, otherSize / size);
        }
    }

    /** Returns the report with its progress, its ETA, and the group that ends last. */
    MigrationReport addForecast() {
        Map<String, Double> estimates = estimateSizes();
        Optional<Map<String, Double>> durations = predictDurations(estimates);
        long concurrency =
                Math.max(policy.estimateConcurrency(), policy.rollout().admitsByLoad() ? countPeakConcurrency() : 0);
        double progress = policy.observations()
                .raiseProgress(policy.rollout(), computeProgress(durations.orElse(estimates), concurrency));
        Optional<Finish> last =
                hasAdvancingGroup() && policy.rollout().findHaltingGroup().isEmpty()
                        ? durations.map(this::predictLastFinish)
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

    /** Returns the finished share of the whole schedule, or of the groups' sizes if no group can make progress. */
    private double computeProgress(Map<String, Double> sizes, long concurrency) {
        ToDoubleFunction<GroupMigration> size = group -> getSize(sizes, group);
        ToDoubleFunction<GroupMigration> remainder = group -> getSize(sizes, group) * (1 - group.getMinProgress());
        List<GroupMigration> groups = listGroupsInStartOrder();
        if ((!hasAdvancingGroup() && report.state() != State.PAUSED) || report.error() != null) {
            return 1
                    - groups.stream().mapToDouble(remainder).sum()
                            / groups.stream().mapToDouble(size).sum();
        }
        double remainingSeconds = scheduleGroups(
                        List.of(),
                        groups,
                        remainder,
                        concurrency,
                        policy.rollout().canaryCount())
                .seconds();
        return Math.max(
                0,
                1
                        - remainingSeconds
                                / scheduleGroups(
                                                List.of(),
                                                groups,
                                                size,
                                                concurrency,
                                                policy.rollout().canaryCount())
                                        .seconds());
    }

    /** Returns the most groups that have been migrating at one time. */
    private long countPeakConcurrency() {
        List<GroupMigration> started = report.groups().stream()
                .filter(group -> group.elapsedSeconds() > 0)
                .toList();
        return started.stream()
                .mapToLong(group -> started.stream()
                        .filter(other -> {
                            long offsetMillis = Duration.between(other.startedAt(), group.startedAt())
                                    .toMillis();
                            return offsetMillis >= 0 && offsetMillis < 1000 * other.elapsedSeconds();
                        })
                        .count())
                .max()
                .orElse(0);
    }

    /** Scales each estimate by the actual times of the groups of the most similar size. Empty until a group has such a time. */
    private Optional<Map<String, Double>> predictDurations(Map<String, Double> estimates) {
        List<Sample> samples = new ArrayList<>();
        for (GroupMigration group : report.groups()) {
            double size = getSize(estimates, group);
            findDuration(group)
                    .ifPresent(seconds -> samples.add(new Sample(size, Math.max(BASE_SECONDS, seconds) / size)));
        }
        if (samples.isEmpty()) {
            return Optional.empty();
        }
        samples.sort(Comparator.comparingDouble(Sample::ratio));
        Map<String, Double> durations = new HashMap<>();
        estimates.forEach((group, size) -> {
            double minDistance = samples.stream()
                    .mapToDouble(sample -> sample.computeDistance(size))
                    .min()
                    .orElseThrow();
            List<Sample> similar = samples.stream()
                    .filter(sample -> sample.computeDistance(size) <= SIMILAR_SIZE_RATIO * minDistance)
                    .toList();
            // The median ignores a completed group whose duration includes a pause or an outage.
            durations.put(group, size * similar.get(similar.size() / 2).ratio());
        });
        return Optional.of(durations);
    }

    private Finish predictLastFinish(Map<String, Double> durations) {
        return scheduleGroups(
                listGroups(RolloutForecast::isAdvancing),
                listGroups(group -> group.state() == State.QUEUED),
                group -> findReliableEta(group).orElse(getSize(durations, group) * (1 - group.getMinProgress())),
                policy.estimateConcurrency(),
                policy.countMissingCanaries());
    }

    /** The first ETAs of a build extrapolate its start-up time, and can be 50 times too long. */
    private static OptionalDouble findReliableEta(GroupMigration group) {
        return group.etaSeconds() != null
                        && (group.getMinProgress() >= RELIABLE_PROGRESS
                                || group.elapsedSeconds() >= RELIABLE_SECONDS
                                || group.maxRowsPerSecond() > 0)
                ? OptionalDouble.of(group.etaSeconds())
                : OptionalDouble.empty();
    }

    private static OptionalDouble findDuration(GroupMigration group) {
        OptionalDouble eta = findReliableEta(group);
        if (isAdvancing(group) && eta.isPresent()) {
            // The second term excludes the time in which the group was paused.
            return OptionalDouble.of(Math.min(
                    group.elapsedSeconds() + eta.getAsDouble(),
                    group.getMinProgress() < 1 ? eta.getAsDouble() / (1 - group.getMinProgress()) : Double.MAX_VALUE));
        }
        return group.state() == State.COMPLETED ? OptionalDouble.of(group.elapsedSeconds()) : OptionalDouble.empty();
    }

    /** Starts each {@code queued} group as soon as the limits allow, and returns the last finish. */
    private static Finish scheduleGroups(
            List<GroupMigration> started,
            List<GroupMigration> queued,
            ToDoubleFunction<GroupMigration> duration,
            long concurrency,
            long canaryCount) {
        PriorityQueue<Finish> running = new PriorityQueue<>(Comparator.comparingDouble(Finish::seconds));
        started.forEach(group -> running.add(new Finish(group.group(), duration.applyAsDouble(group))));
        long missingCanaryCount = canaryCount;
        double startSeconds = 0;
        for (GroupMigration group : queued) {
            while (running.size()
                    >= (missingCanaryCount > 0 ? Math.min(missingCanaryCount, concurrency) : concurrency)) {
                startSeconds = running.remove().seconds();
                missingCanaryCount--;
            }
            running.add(new Finish(group.group(), startSeconds + duration.applyAsDouble(group)));
        }
        return Collections.max(running, running.comparator());
    }

    private boolean hasAdvancingGroup() {
        return report.groups().stream().anyMatch(RolloutForecast::isAdvancing);
    }

    /** A group is ready once a majority is, and may then still wait for the build of its primary. */
    private static boolean isAdvancing(GroupMigration group) {
        return group.state() == State.RUNNING || (group.state() == State.READY && !group.isAwaitingCompletion());
    }

    private List<GroupMigration> listGroups(Predicate<GroupMigration> condition) {
        return listGroupsInStartOrder().stream().filter(condition).toList();
    }

    private List<GroupMigration> listGroupsInStartOrder() {
        Map<String, GroupMigration> groups = new HashMap<>();
        report.groups().forEach(group -> groups.put(group.group(), group));
        return policy.listTasksInStartOrder(policy.rollout().canaryCount()).stream()
                .map(task -> requireNonNull(groups.get(task.group())))
                .toList();
    }

    private static double getSize(Map<String, Double> sizes, GroupMigration group) {
        return requireNonNull(sizes.get(group.group()));
    }
}
