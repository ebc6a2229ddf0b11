package io.quorate.cluster.admin.migration;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One migration across its groups: the output of {@code quorate migration start|show --format json}.
 *
 * @param waitReason why a rollout starts no more groups
 */
public record MigrationReport(
        String id,
        State state,
        @Nullable String error,
        @Nullable String waitReason,
        String database,
        String statement,
        Instant startedAt,
        double elapsedSeconds,
        double progress,
        @Nullable Double etaSeconds,
        List<GroupMigration> groups) {
    /** The overall state is the first of these that any group has. */
    private static final List<State> STATE_PRECEDENCE = List.of(
            State.RUNNING, State.BLOCKED, State.PAUSED, State.QUEUED, State.READY, State.ROLLED_BACK, State.COMPLETED);

    /** Summarizes one or more groups that have a migration with the same id. */
    public static MigrationReport fromGroups(List<GroupMigration> groups) {
        GroupMigration first = Collections.min(groups, Comparator.comparing(GroupMigration::startedAt));
        double elapsedSeconds = groups.stream()
                .mapToDouble(group ->
                        Duration.between(first.startedAt(), group.startedAt()).toMillis() / 1000.0
                                + group.elapsedSeconds())
                .max()
                .orElseThrow();
        double progress =
                groups.stream().mapToDouble(GroupMigration::progress).average().orElseThrow();
        State state = combineStates(groups.stream().map(GroupMigration::state).toList());
        if (groups.size() == 1) {
            return new MigrationReport(
                    first.id(),
                    state,
                    first.error(),
                    first.waitReason(),
                    first.database(),
                    first.statement(),
                    first.startedAt(),
                    elapsedSeconds,
                    progress,
                    first.etaSeconds(),
                    groups);
        }

        return new MigrationReport(
                        first.id(),
                        state,
                        describeRollback(groups).orElse(null),
                        null,
                        first.database(),
                        first.statement(),
                        first.startedAt(),
                        elapsedSeconds,
                        progress,
                        null,
                        groups)
                .withEstimate(groups.size());
    }

    /** Returns {@code rollouts} and one report for each of the other {@code migrations}, oldest first. */
    public static List<MigrationReport> mergeReports(List<MigrationReport> rollouts, List<GroupMigration> migrations) {
        Set<String> rolloutIds = rollouts.stream().map(MigrationReport::id).collect(Collectors.toSet());
        Stream<MigrationReport> others = migrations.stream()
                .filter(migration -> !rolloutIds.contains(migration.id()))
                .collect(Collectors.groupingBy(migration -> List.of(migration.id(), migration.statement())))
                .values()
                .stream()
                .map(MigrationReport::fromGroups);
        return Stream.concat(rollouts.stream(), others)
                .sorted(Comparator.comparing(MigrationReport::startedAt))
                .toList();
    }

    private static State combineStates(List<State> states) {
        return Collections.min(states, Comparator.comparingInt(STATE_PRECEDENCE::indexOf));
    }

    /** Returns this report for a rollout that starts no more groups, and so has no estimated end. */
    public MigrationReport withHalt(State haltedState, String reason) {
        return new MigrationReport(
                id, haltedState, error, reason, database, statement, startedAt, elapsedSeconds, progress, null, groups);
    }

    public long countGroups(State groupState) {
        return groups.stream().filter(group -> group.state() == groupState).count();
    }

    /**
     * Returns this report with an ETA that assumes every group takes the median duration, {@code concurrency} at a
     * time. The median ignores the estimate of a single group, which can be far too high just after a restart or
     * failover.
     */
    public MigrationReport withEstimate(int concurrency) {
        double[] durations = groups.stream()
                .filter(group -> group.state() == State.COMPLETED || group.etaSeconds() != null)
                .mapToDouble(group -> group.elapsedSeconds() + Objects.requireNonNullElse(group.etaSeconds(), 0.0))
                .sorted()
                .toArray();
        if (state != State.RUNNING || durations.length == 0) {
            return this;
        }
        DoubleSummaryStatistics remainingFractions = groups.stream()
                .filter(group -> group.state() == State.RUNNING || group.state() == State.QUEUED)
                .collect(Collectors.summarizingDouble(group -> 1 - group.progress()));
        double estimate = durations[durations.length / 2]
                * Math.max(remainingFractions.getMax(), remainingFractions.getSum() / concurrency);
        return new MigrationReport(
                id,
                state,
                error,
                waitReason,
                database,
                statement,
                startedAt,
                elapsedSeconds,
                progress,
                estimate,
                groups);
    }

    private static Optional<String> describeRollback(List<GroupMigration> groups) {
        Map<Boolean, String> names = groups.stream()
                .collect(Collectors.partitioningBy(
                        group -> group.state() == State.COMPLETED,
                        Collectors.mapping(GroupMigration::group, Collectors.joining(",", "[", "]"))));
        return groups.stream()
                .filter(group -> group.state() == State.ROLLED_BACK)
                .findFirst()
                .map(failed ->
                        """
                group %s rolled back: %s; new_layout=%s, old_layout=%s; run 'quorate migration retry %s' to continue, \
                or 'quorate migration revert %5$s' to restore the old layout""".formatted(failed.group(), failed.error(), names.get(true), names.get(false), failed.id()));
    }
}
