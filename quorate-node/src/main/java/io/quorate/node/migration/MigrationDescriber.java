package io.quorate.node.migration;

import io.quorate.base.ErrorCode;
import io.quorate.base.Majority;
import io.quorate.base.SqlException;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.Layout;
import io.quorate.cluster.admin.migration.GroupMigration.NodeProgress;
import io.quorate.cluster.admin.migration.GroupMigration.RevertState;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.migration.BuildReport;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Migrations;
import io.quorate.migration.Stage;
import io.quorate.migration.cutover.GroupProgress;
import io.quorate.migration.cutover.HighestProgress;
import io.quorate.migration.cutover.MigrationController;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.node.migration.MigrationMessage.Report;
import io.quorate.replication.Member;
import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.Catalog;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines a migration's replicated state with the reports of the nodes. Only the primary has those. Thread-safe. */
final class MigrationDescriber {
    static final String UNREACHABLE_PHASE = "unreachable";

    private static final long MAX_LISTED_STATEMENTS_LENGTH = 2 << 20;

    private record Status(State state, @Nullable String waitReason) {}

    private final String group;
    private final Supplier<Migrations> migrations;
    private final Supplier<Catalog> catalog;
    private final ReportExchange reports;
    private final MigrationDrivers drivers;
    private final MigrationPlanner planner;
    private final RolloutFences fences;
    private final HighestProgress highestProgress = new HighestProgress();

    MigrationDescriber(
            String group,
            Supplier<Migrations> migrations,
            Supplier<Catalog> catalog,
            ReportExchange reports,
            MigrationDrivers drivers,
            MigrationPlanner planner,
            RolloutFences fences) {
        this.fences = fences;
        this.planner = planner;
        this.group = group;
        this.migrations = migrations;
        this.catalog = catalog;
        this.reports = reports;
        this.drivers = drivers;
    }

    /** Once the long statements of newer migrations exceed a limit, those of finished ones are abbreviated. */
    List<GroupMigration> describeAll() {
        Migrations current = migrations.get();
        List<GroupMigration> descriptions = new ArrayList<>();
        long loadedLength = 0;
        for (Migration summary : current.listAll().reversed()) {
            Migration migration = summary;
            if (summary.hasLongStatement() && loadedLength < MAX_LISTED_STATEMENTS_LENGTH) {
                migration = current.findById(summary.getId()).orElse(summary);
                loadedLength += migration.spec().statement().length();
            }
            descriptions.add(describeMigration(migration));
        }
        return descriptions.reversed();
    }

    List<GroupMigration> describeUnfinished() {
        return migrations.get().listUnfinished().stream()
                .map(this::describeMigration)
                .toList();
    }

    GroupMigration describeMigration(Migration migration) {
        MigrationSpec spec = migration.spec();
        Stage stage = migration.stage();
        List<NodeProgress> nodes = describeNodes(stage);
        List<String> conflicts = drivers.findDriver(migration).stream()
                .filter(_ -> !migration.isFinished())
                .flatMap(driver -> driver.getConflicts().stream())
                .map(MigrationController::describeConflict)
                .toList();
        Status status = determineStatus(migration, nodes, !conflicts.isEmpty());
        RevertState revertState = determineRevertState(migration);
        GroupProgress progress = stage instanceof Stage.Running running
                ? combineProgress(running, migration)
                : new GroupProgress(stage instanceof Stage.Completed ? 1 : 0, null);
        Duration remainingTime =
                status.state() == State.PAUSED || status.state() == State.BLOCKED ? null : progress.remainingTime();
        return new GroupMigration(
                spec.id(),
                group,
                spec.database(),
                spec.table(),
                spec.statement(),
                spec.revertedId() == null ? GroupMigration.Kind.CHANGE : GroupMigration.Kind.REVERT,
                status.state(),
                migration.attempt(),
                stage instanceof Stage.RolledBack rolledBack
                        ? describeError(rolledBack.code(), rolledBack.reason())
                        : null,
                status.waitReason(),
                false,
                migration.submittedAt(),
                toSeconds(migration.getElapsedTime(Instant.now())),
                progress.fraction(),
                remainingTime == null ? null : toSeconds(remainingTime),
                migration.controls().postponeCutOver(),
                migration.controls().maxRowsPerSecond(),
                stage instanceof Stage.Completed completed ? completed.schemaVersion() : null,
                conflicts,
                nodes,
                stage instanceof Stage.Completed completed ? completed.leftOutNodes() : List.of(),
                revertState,
                Layout.determineLayout(
                        spec.id(),
                        spec.revertedId() != null,
                        stage instanceof Stage.Completed && revertState != RevertState.COMPLETED),
                fences.findRevision(spec.id()));
    }

    private RevertState determineRevertState(Migration migration) {
        if (!(migration.stage() instanceof Stage.Completed completed)) {
            return RevertState.IMPOSSIBLE;
        }
        String revertId = MigrationApi.getRevertId(migration.getId());
        Migration revert = migrations.get().findSummary(revertId).orElse(null);
        if (revert == null) {
            TableDefinition table = catalog.get().findTable(migration.spec().tableId());
            if (table == null || !completed.build().mayHaveTarget(table)) {
                return RevertState.IMPOSSIBLE;
            }
            try {
                planner.planChange(migration.spec().createInverse(revertId), Instant.now());
                return RevertState.POSSIBLE;
            } catch (SqlException e) {
                return RevertState.IMPOSSIBLE;
            }
        }
        if (!migration.getId().equals(revert.spec().revertedId())) {
            return RevertState.IMPOSSIBLE;
        }
        return revert.stage() instanceof Stage.Completed && determineRevertState(revert) != RevertState.COMPLETED
                ? RevertState.COMPLETED
                : RevertState.STARTED;
    }

    static String describeError(ErrorCode code, String message) {
        return "ERROR %d (%s): %s".formatted(code.getNumber(), code.getSqlState(), message);
    }

    private Status determineStatus(Migration migration, List<NodeProgress> nodes, boolean hasConflicts) {
        String id = migration.getId();
        return switch (migration.stage()) {
            case Stage.Completed _ -> new Status(State.COMPLETED, null);
            case Stage.RolledBack _ -> new Status(State.ROLLED_BACK, null);
            case Stage.Queued _, Stage.Running _
            when migration.controls().paused() ->
                new Status(State.PAUSED, "paused; run 'quorate migration resume " + id + "'");
            case Stage.Queued _ -> determineQueuedStatus(migration);
            case Stage.Running _
            when hasConflicts ->
                new Status(
                        State.BLOCKED,
                        "rows do not fit the new layout; update or delete them, and the migration continues");
            case Stage.Running _ -> determineRunningStatus(migration, nodes);
        };
    }

    private Status determineQueuedStatus(Migration migration) {
        Optional<String> numbering = drivers.findDriver(migration).flatMap(MigrationDriver::describeNumbering);
        if (numbering.isPresent()) {
            return new Status(State.RUNNING, numbering.get());
        }
        return new Status(
                State.QUEUED,
                migrations
                        .get()
                        .findQueueHead(migration.spec().tableId())
                        .filter(head -> !head.getId().equals(migration.getId()))
                        .map(head -> "queued behind migration " + head.getId())
                        .or(() -> drivers.findDriver(migration).map(MigrationDriver::getWaitReason))
                        .orElse(null));
    }

    private Status determineRunningStatus(Migration migration, List<NodeProgress> nodes) {
        String waitReason = drivers.findDriver(migration)
                .map(MigrationDriver::getWaitReason)
                .orElse(null);
        if (!Majority.isReached(countNodes(nodes, ShadowProgress.Phase.READY), nodes.size())) {
            return new Status(State.RUNNING, countNodes(nodes, ShadowProgress.Phase.FAILED) > 0 ? waitReason : null);
        }
        Optional<String> validation = drivers.findDriver(migration).flatMap(MigrationDriver::describeValidation);
        if (validation.isPresent()) {
            return new Status(State.RUNNING, validation.get());
        }
        if (migration.controls().postponeCutOver()) {
            return new Status(
                    State.READY, "cut-over postponed; run 'quorate migration complete " + migration.getId() + "'");
        }
        return new Status(State.READY, waitReason);
    }

    private static long countNodes(List<NodeProgress> nodes, ShadowProgress.Phase phase) {
        return nodes.stream()
                .filter(node -> node.phase().equals(Names.formatConstant(phase)))
                .count();
    }

    private List<NodeProgress> describeNodes(Stage stage) {
        Stream<Member> voters = reports.listVoters().stream();
        return switch (stage) {
            case Stage.Queued _, Stage.RolledBack _ -> List.of();
            case Stage.Running running ->
                voters.map(voter -> describeBuild(
                                voter, running.buildId(), running.plan().getMethod(), false))
                        .toList();
            case Stage.Completed completed ->
                voters.map(voter -> describeAfterCutOver(voter, completed)).toList();
        };
    }

    private NodeProgress describeAfterCutOver(Member voter, Stage.Completed completed) {
        String node = voter.id().name();
        boolean leftOut = completed.leftOutNodes().contains(node);
        return reports.findReport(voter)
                        .filter(report -> report.appliedIndex() >= completed.logIndex())
                        .isPresent()
                ? new NodeProgress(node, "completed", null, null, 1.0, 0.0, null, leftOut)
                : describeBuild(
                        voter, completed.build().buildId(), completed.build().method(), leftOut);
    }

    private NodeProgress describeBuild(Member voter, long buildId, MigrationPlan.Method method, boolean leftOut) {
        String node = voter.id().name();
        Report report = reports.findReport(voter).orElse(null);
        if (report == null) {
            return new NodeProgress(node, UNREACHABLE_PHASE, null, null, null, null, "no recent report", leftOut);
        }
        if (method == MigrationPlan.Method.METADATA) {
            return new NodeProgress(
                    node, Names.formatConstant(ShadowProgress.Phase.READY), null, null, 1.0, 0.0, null, leftOut);
        }
        BuildReport build = report.findBuild(buildId).orElse(null);
        if (build == null) {
            String reason = "has not applied the start: applied_index=%d, start_index=%d"
                    .formatted(report.appliedIndex(), buildId);
            return new NodeProgress(node, "pending", null, null, null, null, reason, leftOut);
        }
        ShadowProgress progress = build.progress();
        Double etaSeconds = build.remainingTime() == null ? null : toSeconds(build.remainingTime());
        return new NodeProgress(
                node,
                Names.formatConstant(progress.phase()),
                progress.copiedRowCount(),
                progress.estimatedRowCount(),
                progress.fraction(),
                etaSeconds,
                progress.waitReason(),
                leftOut);
    }

    private GroupProgress combineProgress(Stage.Running running, Migration migration) {
        if (running.plan().getMethod() == MigrationPlan.Method.METADATA) {
            return new GroupProgress(1, Duration.ZERO);
        }
        GroupProgress majority = GroupProgress.combineReports(
                reports.listLastReports(running.buildId()),
                reports.listVoters().size(),
                migration.controls().maxRowsPerSecond());
        GroupProgress current = reports.findLocalBuild(running.buildId())
                .map(primary -> majority.includePrimary(primary, migration.getElapsedTime(Instant.now())))
                .orElse(majority);
        Set<Long> runningBuildIds = migrations.get().listUnfinished().stream()
                .flatMap(other ->
                        other.stage() instanceof Stage.Running build ? Stream.of(build.buildId()) : Stream.empty())
                .collect(Collectors.toSet());
        return highestProgress.raiseProgress(running.buildId(), current, runningBuildIds);
    }

    private static double toSeconds(Duration duration) {
        return duration.toMillis() / 1000.0;
    }
}
