package io.quorate.node.migration;

import io.quorate.cluster.Names;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.commit.CommitService;
import io.quorate.importer.ImportHost;
import io.quorate.migration.BuildReport;
import io.quorate.migration.CrashGuard;
import io.quorate.migration.DiskSpace;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.Migration;
import io.quorate.migration.Migrations;
import io.quorate.migration.Stage;
import io.quorate.migration.StoredMigrations;
import io.quorate.migration.cutover.BuildOrder;
import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.worker.BuildWorker;
import io.quorate.node.peer.PeerMessenger;
import io.quorate.node.replica.Replica;
import io.quorate.sql.api.DdlService;
import io.quorate.sql.session.SqlEngine;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wires the migration components of a node. Its thread makes a step after every event (an applied entry, a change of a
 * local build, a message, a change of role) and periodically: it reports to the primary and, there, drives migrations.
 */
public final class MigrationService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MigrationService.class);

    /** The node's access to its group. {@code isRewriteDelayed} tests whether a consistency check needs a table id's layout. */
    public record GroupAccess(
            String name,
            Replica replica,
            CommitService commitService,
            PeerMessenger messenger,
            Consumer<GroupEvent> eventRecorder,
            LongPredicate isRewriteDelayed) {}

    /** The node's resources for builds; {@code directory} is on the file system of the store. */
    public record LocalResources(
            Store store,
            ApplyExecutor applyExecutor,
            Pacer pacer,
            @Nullable BuildWorker worker,
            CrashGuard crashGuard,
            Path directory,
            DiskSpace diskSpace,
            double processorCount) {}

    private final GroupAccess group;
    private final LocalResources local;
    private final StepScheduler scheduler = new StepScheduler("migration-control", this::runStep);

    /** Has its own thread, because its estimates read table files, and a node whose reports are late counts as unreachable. */
    private final StepScheduler diskScheduler = new StepScheduler("migration-disk", this::adaptBuildsToDisk);

    private final MigrationWaiters waiters;
    private final PhaseLog phaseLog = new PhaseLog();
    private final LeftOutRecovery leftOutRecovery = new LeftOutRecovery();
    private final Queue<Migration> changes = new ConcurrentLinkedQueue<>();
    private final LocalBuilds builds;
    private final StoredMigrations storedMigrations;
    private final ReportExchange reports;
    private final MigrationDrivers drivers;
    private final MigrationEndpoints endpoints;
    private final ImportMigrations importMigrations;
    private final DryRunner dryRunner;
    private final DdlService ddlService;
    private final MigrationAlerts alerts;
    private final MigrationDescriber describer;
    private double publishedFraction;

    /** Loads the migrations of the store and resumes their builds. Apply must not have started. */
    public MigrationService(GroupAccess group, LocalResources local, Supplier<SqlEngine> engine) {
        this.group = group;
        this.local = local;
        waiters = new MigrationWaiters(local.store(), local.pacer());
        builds = new LocalBuilds(
                local.store(),
                local.applyExecutor(),
                local.pacer(),
                local.worker(),
                local.crashGuard(),
                local.directory(),
                scheduler::requestStep);
        storedMigrations = StoredMigrations.register(local.store(), builds, this::queueChange);
        reports = new ReportExchange(group.replica(), group.messenger(), builds, local.pacer());
        Supplier<Migrations> migrations = storedMigrations::getMigrations;
        EntryCommitter committer = new EntryCommitter(group.commitService(), engine);
        MigrationPlanner planner = new MigrationPlanner(local.store(), migrations, reports, builds);
        MigrationSubmitter submitter = new MigrationSubmitter(migrations, planner, committer);
        BuildOrder buildOrder = BuildOrder.parseName(System.getProperty(BuildOrder.PROPERTY, "all_nodes"));
        drivers = new MigrationDrivers(new MigrationDriver.Services(
                group.replica(),
                storedMigrations,
                planner,
                committer,
                reports,
                builds,
                engine,
                scheduler::requestStep,
                local.store(),
                group.isRewriteDelayed(),
                () -> local.store().getGroupVersion().isAtLeast(GroupVersion.V4) ? buildOrder : BuildOrder.ALL_NODES));
        RolloutFences fences = new RolloutFences(storedMigrations, committer, group.replica());
        describer = new MigrationDescriber(
                group.name(), migrations, local.store()::getCatalog, reports, drivers, planner, fences);
        endpoints = new MigrationEndpoints(
                group.commitService(), migrations, planner, committer, submitter, describer, fences);
        importMigrations = new ImportMigrations(migrations, planner, submitter, endpoints);
        alerts = new MigrationAlerts(group.name(), migrations, builds, drivers, this::isPrimary);
        dryRunner = new DryRunner(group.name(), local, planner, builds.getSpeed(), scheduler::requestStep);
        ddlService = new ReplicatedDdlService(
                committer, new AlterStatements(migrations, committer, submitter, waiters), describer);
    }

    public LocalBuilds getBuilds() {
        return builds;
    }

    public ImportHost.MigrationAccess getImportMigrations() {
        return importMigrations;
    }

    public DdlService getDdlService() {
        return ddlService;
    }

    public List<NodeStatus.Alert> listAlerts() {
        return alerts.listAlerts();
    }

    /** Returns the oldest unfinished migration of a table. */
    public Optional<Migration> findQueueHead(long tableId) {
        return storedMigrations.getMigrations().findQueueHead(tableId);
    }

    public boolean hasUnfinishedMigration() {
        return !storedMigrations.getMigrations().listUnfinished().isEmpty();
    }

    /** Returns whether a migration is neither paused nor waiting for its cut-over. */
    public boolean isBuildRunning() {
        return storedMigrations.getMigrations().listUnfinished().stream()
                        .anyMatch(migration -> !migration.controls().paused())
                && builds.listReports().stream().anyMatch(report -> !report.isReady() && !report.isFailed());
    }

    private boolean isPrimary() {
        return group.commitService().getWritableEpoch() != CommitService.NO_EPOCH;
    }

    public void registerEndpoints(HttpRoutes routes) {
        endpoints.registerEndpoints(routes, dryRunner);
        MigrationMetrics.registerGauges(
                routes.getRegistry(), () -> isPrimary() ? describer.describeUnfinished() : List.of());
    }

    public void start() {
        group.messenger().setMessageHandler((sender, message) -> {
            reports.receiveMessage(sender, message);
            scheduler.requestStep();
        });
        group.replica().addStateListener(scheduler::requestStep);
        scheduler.start();
        diskScheduler.start();
    }

    private Duration adaptBuildsToDisk() {
        local.diskSpace().adaptBuilds(builds);
        return ReportExchange.IDLE_INTERVAL;
    }

    private Duration runStep() {
        long availableDiskBytes = local.diskSpace().getAvailableBytes();
        builds.measureSpeed();
        builds.endExpiredDelays();
        reports.sendReport(
                availableDiskBytes, dryRunner.isScanning(), local.store().getGroupVersion());
        long epoch = group.commitService().getUnrestrictedEpoch();
        Migrations migrations = storedMigrations.getMigrations();
        drivers.advanceMigrations(epoch, migrations);
        builds.setDeferredBuilds(drivers.listDeferredBuildIds(migrations));
        if (migrations.listUnfinished().stream()
                .anyMatch(migration -> migration.controls().maxRowsPerSecond() > 0)) {
            reports.followLeaders();
        }
        for (Migration changed = changes.poll(); changed != null; changed = changes.poll()) {
            handleChange(changed);
        }
        waiters.failEndedEpochs(group.commitService()::getWritableEpoch);
        List<BuildReport> buildReports = builds.listReports();
        phaseLog.logEndedPhases(buildReports);
        publishRemainingFraction(buildReports);
        diskScheduler.requestStep();
        leftOutRecovery.recordSnapshotState(group.replica().isSnapshotPending(), System.nanoTime());
        builds.findBlockedCutOver().ifPresent(this::requestSnapshotIfFaster);
        return migrations.listUnfinished().isEmpty() && !local.store().hasStagedWrites() && !dryRunner.isScanning()
                ? ReportExchange.IDLE_INTERVAL
                : ReportExchange.ACTIVE_INTERVAL;
    }

    private void publishRemainingFraction(List<BuildReport> buildReports) {
        double fraction = buildReports.stream()
                .mapToDouble(BuildReport::getRemainingFraction)
                .max()
                .orElse(0);
        if (fraction != publishedFraction && local.store().getGroupVersion().isAtLeast(GroupVersion.V4)) {
            publishedFraction = fraction;
            group.replica().setRemainingBuildFraction(fraction);
        }
    }

    private void requestSnapshotIfFaster(LocalBuilds.BlockedCutOver blocked) {
        Replica replica = group.replica();
        OptionalLong snapshotIndex = leftOutRecovery.chooseSnapshotIndex(
                blocked, replica.getCommitIndex(), local.store().estimateTableBytes(), System.nanoTime());
        // A quarantined node gets no snapshot to catch up, and remains a possible source of a repair only by building.
        boolean mustBuild = local.store().isDamaged() && !blocked.report().isFailed();
        if ((snapshotIndex.isPresent() && !mustBuild) || replica.isSnapshotPending()) {
            var _ = builds.stopApplyForSnapshot()
                    .thenAccept(
                            appliedIndex -> replica.requestSnapshot(Math.max(appliedIndex, snapshotIndex.orElse(0))));
        }
    }

    /** Runs on the apply thread, at a cut-over while writes are held, and so leaves other work to the next step. */
    private void queueChange(Migration migration) {
        waiters.startNoteScans(migration);
        if (migration.isFinished()) {
            changes.add(migration.summarize());
        }
        scheduler.requestStep();
    }

    private void handleChange(Migration migration) {
        waiters.reportChange(migration);
        if (migration.stage() instanceof Stage.Finished finished) {
            GroupEvent event = createEvent(migration, finished);
            LOG.info(
                    "migration {}: {} at log index {}: {}",
                    migration.getId(),
                    Names.formatConstant(event.type()),
                    event.logIndex(),
                    event.cause());
            group.eventRecorder().accept(event);
        }
    }

    /** The cause of a rollback has only the error number, because the message can contain values of rows. */
    private GroupEvent createEvent(Migration migration, Stage.Finished finished) {
        String table =
                "table " + migration.spec().database() + "." + migration.spec().table();
        String cause = switch (finished) {
            case Stage.RolledBack rolledBack ->
                "%s, error %d (%s)"
                        .formatted(table, rolledBack.code().getNumber(), Names.formatConstant(rolledBack.code()));
            case Stage.Completed completed when completed.leftOutNodes().isEmpty() -> table;
            case Stage.Completed completed -> table + ", left out: " + String.join(", ", completed.leftOutNodes());
        };
        GroupEvent.Type type =
                finished instanceof Stage.Completed ? GroupEvent.Type.CUT_OVER : GroupEvent.Type.ROLLBACK;
        long durationMillis = migration.getElapsedTime(finished.time()).toMillis();
        return new GroupEvent(
                finished.time(),
                group.name(),
                finished.logIndex(),
                type,
                migration.getId(),
                cause,
                durationMillis,
                null);
    }

    /** Call it after apply has stopped and before the store closes. */
    @Override
    public void close() {
        scheduler.close();
        diskScheduler.close();
        waiters.failEndedEpochs(() -> CommitService.NO_EPOCH);
        builds.close();
    }
}
