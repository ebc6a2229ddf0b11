package io.quorate.cluster.admin.migration;

import io.quorate.cluster.admin.migration.GroupMigration.State;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One migration across its groups: the output of {@code quorate migration start|show --format json}.
 *
 * @param waitReason what the migration waits for
 * @param progress null if it is unknown; a group without a report counts as 0 beside groups with one
 * @param slowestGroup the group that is expected to finish last, if there are several
 * @param partial whether the rollout may have more groups than {@code groups}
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
        @Nullable Double progress,
        @Nullable Double etaSeconds,
        @Nullable String slowestGroup,
        boolean partial,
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
        Double progress = groups.stream().allMatch(group -> group.progress() == null)
                ? null
                : groups.stream()
                        .mapToDouble(GroupMigration::getMinProgress)
                        .average()
                        .orElseThrow();
        State state = combineStates(groups);
        Optional<GroupMigration> slowest = groups.stream()
                .filter(group -> group.state() == State.RUNNING)
                .max(Comparator.comparingDouble(
                        group -> Objects.requireNonNullElse(group.etaSeconds(), Double.MAX_VALUE)));
        boolean single = groups.size() == 1;
        RolloutAdvice advice = new RolloutAdvice(first.id(), groups);
        return new MigrationReport(
                first.id(),
                state,
                single ? first.error() : advice.describeRollback(),
                single ? first.waitReason() : advice.describeWait(),
                first.database(),
                first.statement(),
                first.startedAt(),
                elapsedSeconds,
                progress,
                single
                        ? first.etaSeconds()
                        : slowest.map(GroupMigration::etaSeconds).orElse(null),
                single ? null : slowest.map(GroupMigration::group).orElse(null),
                false,
                groups);
    }

    /** Returns {@code rollouts} and one report for each of the other {@code migrations}, oldest first. */
    public static List<MigrationReport> mergeReports(List<MigrationReport> rollouts, List<GroupMigration> migrations) {
        Map<String, MigrationReport> rolloutsById = rollouts.stream()
                .collect(Collectors.toMap(MigrationReport::id, rollout -> rollout, (first, _) -> first));
        Stream<MigrationReport> others = migrations.stream()
                .filter(migration -> Optional.ofNullable(rolloutsById.get(migration.id()))
                        .filter(rollout -> rollout.includesMigration(migration))
                        .isEmpty())
                .collect(Collectors.groupingBy(migration -> List.of(migration.id(), migration.statement())))
                .values()
                .stream()
                .map(MigrationReport::fromGroups);
        return Stream.concat(rollouts.stream(), others)
                .sorted(Comparator.comparing(MigrationReport::startedAt))
                .toList();
    }

    /** Returns whether {@code migration}, which has this rollout's id, is part of it. */
    public boolean includesMigration(GroupMigration migration) {
        return groups.stream()
                .anyMatch(group -> group.group().equals(migration.group())
                        && migration.hasChange(group.kind(), group.statement()));
    }

    /** Returns this report for a rollout that may have more groups, so that its end and its progress are unknown. */
    public MigrationReport markPartial() {
        return new MigrationReport(
                id,
                state.isFinished() || state == State.READY ? State.UNKNOWN : state,
                error,
                "the state of this rollout is unavailable, so groups that have not started it or do not answer are missing",
                database,
                statement,
                startedAt,
                elapsedSeconds,
                null,
                null,
                null,
                true,
                groups);
    }

    /** Returns whether the migration has ended, or only a command of the operator can advance it. */
    public boolean isFinishedOrAwaitingOperator() {
        return state.isFinished()
                || ((state == State.READY || hasRollback())
                        && groups.stream()
                                .allMatch(group ->
                                        group.state().isFinished() || group.isAwaitingCompletion() || group.halted()));
    }

    /** Returns the migration that this one reverts. */
    public Optional<String> findRevertedId() {
        return groups.stream().flatMap(group -> group.findRevertedId().stream()).findFirst();
    }

    public boolean hasRollback() {
        return groups.stream().anyMatch(group -> group.state() == State.ROLLED_BACK || group.halted());
    }

    private static State combineStates(List<GroupMigration> groups) {
        List<State> states = groups.stream().map(GroupMigration::state).toList();
        State state = Collections.min(states, Comparator.comparingInt(STATE_PRECEDENCE::indexOf));
        // Queued groups follow a ready one, unless a rollback holds them back.
        return state == State.QUEUED
                        && states.contains(State.READY)
                        && groups.stream().noneMatch(GroupMigration::halted)
                ? State.RUNNING
                : state;
    }

    /** Returns the time of the end, or of this report if the migration is unfinished. */
    public Instant computeEndTime() {
        return startedAt.plusMillis(Math.round(1000 * elapsedSeconds));
    }

    public MigrationReport withWaitReason(State newState, String reason) {
        return new MigrationReport(
                id,
                newState,
                error,
                reason,
                database,
                statement,
                startedAt,
                elapsedSeconds,
                progress,
                etaSeconds,
                slowestGroup,
                partial,
                groups);
    }

    public MigrationReport withForecast(
            double newProgress, @Nullable Double newEtaSeconds, @Nullable String newSlowestGroup) {
        return new MigrationReport(
                id,
                state,
                error,
                waitReason,
                database,
                statement,
                startedAt,
                elapsedSeconds,
                progress == null ? null : newProgress,
                newEtaSeconds,
                newSlowestGroup,
                partial,
                groups);
    }

    public long countGroups(State groupState) {
        return groups.stream().filter(group -> group.state() == groupState).count();
    }
}
