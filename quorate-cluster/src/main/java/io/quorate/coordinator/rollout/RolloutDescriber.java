package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.Layout;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.admin.migration.MigrationTexts;
import io.quorate.cluster.admin.migration.RolloutAdvice;
import io.quorate.cluster.status.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Combines the replicated state of a rollout with a coordinator's observations into its report. */
final class RolloutDescriber {
    private static final String RESTORE_PAUSE = "paused after a restore from a backup";

    private final AdmissionPolicy policy;
    private final Rollout rollout;
    private final String limitDescription;
    private final Set<String> startableGroups;
    private final Optional<String> haltReason;

    private RolloutDescriber(AdmissionPolicy policy) {
        this.policy = policy;
        rollout = policy.rollout();
        limitDescription = policy.describeLimit();
        startableGroups = rollout.listStartableGroups();
        haltReason = rollout.findHaltingGroup().map(MigrationTexts::describeHalt);
    }

    static MigrationReport describeRollout(AdmissionPolicy policy) {
        Rollout rollout = policy.rollout();
        List<GroupMigration> groups = rollout.tasks().stream()
                .map(new RolloutDescriber(policy)::describeGroup)
                .toList();
        MigrationReport report = new RolloutForecast(policy, MigrationReport.fromGroups(groups)).addForecast();
        Optional<String> haltingGroup = rollout.findHaltingGroup();
        if (haltingGroup.isPresent() && rollout.tasks().stream().anyMatch(GroupTask::isPending)) {
            State activeState = report.state() == State.RUNNING ? State.RUNNING : State.BLOCKED;
            return report.withWaitReason(
                    rollout.isActive() ? activeState : State.ROLLED_BACK,
                    "no more groups start, because group " + haltingGroup.get() + " rolled back");
        }
        return rollout.tasks().stream()
                        .anyMatch(task ->
                                task.outcome() == null && task.controls().restored())
                ? report.withWaitReason(
                        report.state(),
                        "%s; run 'quorate migration resume %s' if the change is still required, or 'quorate migration cancel %2$s'"
                                .formatted(RESTORE_PAUSE, report.id()))
                : report;
    }

    /** Returns what {@code rollout} needs from the operator. */
    static Optional<Problem> findProblem(Rollout rollout, MigrationReport report) {
        RolloutAdvice advice = new RolloutAdvice(report.id(), report.groups());
        String description;
        String command;
        if (rollout.isSettled()) {
            return Optional.empty();
        } else if (!rollout.isActive() || rollout.findHaltingGroup().isPresent()) {
            description = rollout.findHaltingGroup()
                            .map(group -> "halted, because group " + group + " rolled back")
                            .orElse("its groups have different layouts")
                    + ": " + advice.describeLayouts()
                    + (rollout.isActive()
                            ? ""
                            : "; to accept that, run '%s'".formatted(advice.formatCommand("dismiss")));
            command = advice.findRepairCommand().orElse(advice.formatCommand("show"));
        } else if (report.countGroups(State.PAUSED) > 0) {
            description = "%s; %s".formatted(report.waitReason(), advice.describeLayouts());
            // A script that runs every problem's command must not resume a restored rollout.
            command = advice.formatCommand(
                    rollout.tasks().stream().anyMatch(task -> task.controls().restored()) ? "show" : "resume");
        } else {
            return Optional.empty();
        }
        return Optional.of(
                new Problem(Problem.Severity.WARNING, "rollout " + report.id(), null, null, description, command));
    }

    private GroupMigration describeGroup(GroupTask task) {
        boolean hasPrimary = policy.gateway().hasPrimary(task.group());
        if (task.outcome() != null) {
            GroupMigration stored = createReport(task, task.outcome().state(), null);
            return hasPrimary
                    ? stored
                    : stored.markOutdated(stored.state(), "last known state; the group has no primary");
        }
        String pauseReason = task.controls().restored() ? RESTORE_PAUSE : null;
        String orderReason = policy.observations().waitReasons.get(task.group());
        if (task.isPending()) {
            if (isHalted(task)) {
                return createReport(task, State.QUEUED, haltReason.orElseThrow());
            }
            if (!hasPrimary) {
                return createReport(task, State.BLOCKED, "the group has no primary");
            }
            return task.controls().paused()
                    ? createReport(task, State.PAUSED, pauseReason)
                    : createReport(task, State.QUEUED, Objects.requireNonNullElse(orderReason, limitDescription));
        }
        if (orderReason != null && !task.controls().paused()) {
            return createReport(task, State.QUEUED, orderReason);
        }
        Observation observation = policy.observations().migrations.get(task.group());
        GroupMigration observed = observation == null ? null : observation.migration();
        // An end is reported only once it is replicated, so that every coordinator accepts a retry or revert after it.
        GroupMigration latest = observed == null || observed.state().isFinished()
                ? createReport(
                        task,
                        task.controls().paused() ? State.PAUSED : State.RUNNING,
                        pauseReason,
                        observed == null ? null : observed.progress())
                : observed;
        if (observation == null || observation.failure() == null) {
            return latest;
        }
        return latest.markOutdated(
                observation.isUnavailable(policy.now()) ? State.BLOCKED : latest.state(),
                "no report for %d s: %s"
                        .formatted(
                                Duration.between(observation.lastContact(), policy.now())
                                        .toSeconds(),
                                observation.failure()));
    }

    private boolean isHalted(GroupTask task) {
        return task.isPending() && haltReason.isPresent() && !startableGroups.contains(task.group());
    }

    private GroupMigration createReport(GroupTask task, State state, @Nullable String waitReason) {
        return createReport(task, state, waitReason, state == State.COMPLETED ? 1.0 : 0.0);
    }

    private GroupMigration createReport(
            GroupTask task, State state, @Nullable String waitReason, @Nullable Double progress) {
        MigrationRequest request = rollout.migration();
        GroupTask.Outcome outcome = Objects.requireNonNullElse(
                task.outcome(), GroupTask.Outcome.createUnstarted(0, null, rollout.createdAt()));
        return new GroupMigration(
                request.id(),
                task.group(),
                request.database(),
                null,
                request.statement(),
                rollout.getKind(),
                state,
                task.attempt(),
                outcome.error(),
                waitReason,
                isHalted(task),
                outcome.startedAt(),
                outcome.elapsedSeconds(),
                progress,
                null,
                task.controls().postponeCutOver(),
                task.controls().maxRowsPerSecond(),
                outcome.schemaVersion(),
                List.of(),
                List.of(),
                outcome.leftOutNodes(),
                outcome.revertState(),
                // An admitted group without a report may have cut over.
                progress == null
                        ? Layout.UNKNOWN
                        : Layout.determineLayout(request.id(), rollout.revertedId() != null, task.isInEffect()),
                task.controls().revision());
    }
}
