package io.quorate.replication.simulation;

import io.quorate.base.ErrorCode;
import io.quorate.migration.BuildReport;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.Stage;
import io.quorate.migration.cutover.Decision;
import io.quorate.migration.cutover.MigrationController;
import io.quorate.migration.cutover.VoterState;
import io.quorate.migration.shadow.Conflict;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Replaces the threads of {@code node.migration} in one process: advances the build, reports it and, on the primary,
 * executes the decisions of the production {@link MigrationController}.
 */
final class SimulatedMigrationDriver {
    private static final int STEP_INTERVAL_MILLIS = 50;
    private static final int REPORT_TIMEOUT_MILLIS = 500;

    /** A committed cut-over repeats a failed build, after two seconds on average. */
    private static final double REBUILD_PROBABILITY = STEP_INTERVAL_MILLIS / 2000.0;

    private static final Conflict CONFLICT = new Conflict(ErrorCode.OUT_OF_RANGE, "1", "a row does not fit");

    private record Round(long epoch, long number) {}

    private record Report(long incarnation, Round round, BuildReport build, long receiveMillis) {}

    private record ControllerKey(long epoch, long attemptIndex) {}

    private final SimulatedGroup group;
    private final NodeProcess process;
    private final Machine machine;
    private final Map<NodeId, Report> reports = new HashMap<>();
    private final Map<ControllerKey, MigrationController> controllers = new HashMap<>();
    private Round lastRound = new Round(0, 0);
    private long roundCount;
    private boolean stepScheduled;

    /** The decided cut-over, while writes are held and the pending ones are applied. */
    private MigrationEntry.CutOver heldCutOver;

    SimulatedMigrationDriver(SimulatedGroup group, NodeProcess process) {
        this.group = group;
        this.process = process;
        machine = process.machine;
    }

    boolean isHoldingWrites() {
        return heldCutOver != null;
    }

    double getRemainingFraction() {
        return process.store.getTables().layout().getBuildId() == 0
                ? 0
                : machine.build.createReport(false).getRemainingFraction();
    }

    void onRoleChanged() {
        heldCutOver = null;
    }

    void poll() {
        TableLayout layout = process.store.getTables().layout();
        if (heldCutOver != null && process.clients.countPendingWrites() == 0) {
            if (machine.build.isComplete(heldCutOver.buildId()) && !layout.hasConflict()) {
                process.clients.submitWrite(heldCutOver.encode());
            }
            heldCutOver = null;
        }
        if (!stepScheduled && layout.findQueueHead() != null) {
            stepScheduled = true;
            process.scheduleMicros(1000L * STEP_INTERVAL_MILLIS, this::runStep);
        }
    }

    private void runStep() {
        stepScheduled = false;
        TableLayout layout = process.store.getTables().layout();
        Migration migration = layout.findQueueHead();
        boolean deciding = process.roleState.role() == Role.PRIMARY && heldCutOver == null;
        if (migration != null && migration.stage() instanceof Stage.Running) {
            advanceBuild(migration);
            if (!process.applier.isSnapshotPending() || !machine.build.isComplete(layout.getBuildId())) {
                sendReport(layout);
            }
        }
        if (migration != null && deciding) {
            decideNextStep(migration, layout);
        }
    }

    private void advanceBuild(Migration migration) {
        if (machine.build.failed() && process.store.isBlocked() && group.scheduler.drawChance(REBUILD_PROBABILITY)) {
            process.store.restartBuild();
        }
        if (machine.getDiskFault() == Machine.DiskFault.NONE
                && (!(migration.controls().paused() || isBuildDeferred(migration)) || process.store.isBlocked())) {
            process.store.flush();
            machine.build = machine.build.advance(STEP_INTERVAL_MILLIS);
        }
        if (machine.build.isComplete(machine.build.buildId())) {
            group.migrationChecker.recordCompleteBuild(machine.build.buildId(), machine.id);
        }
    }

    private boolean isBuildDeferred(Migration migration) {
        MigrationController controller =
                controllers.get(new ControllerKey(process.roleState.epoch(), migration.attemptIndex()));
        return process.roleState.role() == Role.PRIMARY && controller != null && controller.isPrimaryBuildDeferred();
    }

    private void sendReport(TableLayout layout) {
        RoleState role = process.roleState;
        Member self = process.membership.findMember(machine.id);
        if (self != null && role.primary() != null) {
            Round round = lastRound.epoch() == role.epoch() ? lastRound : new Round(role.epoch(), 0);
            BuildReport build = machine.build.createReport(layout.hasConflict());
            sendMessage(
                    role.primary(),
                    driver -> driver.reports.put(
                            machine.id, new Report(self.incarnation(), round, build, group.scheduler.getNowMillis())));
        }
    }

    private void sendMessage(NodeId recipient, Consumer<SimulatedMigrationDriver> delivery) {
        if (recipient.equals(machine.id)) {
            delivery.accept(this);
        } else {
            group.network.send(
                    machine, group.getMachine(recipient), false, peer -> delivery.accept(peer.migrationDriver));
        }
    }

    private void decideNextStep(Migration migration, TableLayout layout) {
        long buildId = layout.getBuildId();
        long epoch = process.roleState.epoch();
        List<Member> voters =
                process.membership.members().stream().filter(Member::voter).toList();
        List<VoterState> states =
                voters.stream().map(voter -> getVoterState(voter, buildId)).toList();
        long nowNanos = 1000 * group.scheduler.getNowMicros();
        MigrationController controller = controllers.computeIfAbsent(
                new ControllerKey(epoch, migration.attemptIndex()),
                _ -> new MigrationController(machine.id.name(), group.buildOrder, () -> ++roundCount, nowNanos));
        Duration elapsedTime = group.migrationChecker.measureElapsedTime(migration, nowNanos);
        Decision decision = controller
                .decideNextStep(new MigrationController.Observation(migration, states, false, elapsedTime), nowNanos)
                .orElse(null);
        if (decision == null) {
            return;
        }
        switch (decision) {
            case Decision.Start() ->
                process.clients.submitWrite(new MigrationEntry.Start(
                                migration.getId(), MigrationOperator.createPlan(migration.getId(), layout))
                        .encode());
            case Decision.NumberRows _ -> throw new AssertionError("the simulated table has no rows to number");
            case Decision.Requeue _ -> throw new AssertionError("the simulated change has one conversion version");
            case Decision.CheckConflicts _ ->
                controller.onConflictsFound(layout.hasConflict() ? List.of(CONFLICT) : List.of());
            // A simulated build that has failed fails again.
            case Decision.Wait _, Decision.RetryBuilds _ -> {}
            case Decision.Reconfirm(long number) ->
                voters.forEach(voter -> sendMessage(voter.id(), driver -> driver.lastRound = new Round(epoch, number)));
            case Decision.Rollback(ErrorCode _, String reason) -> rollBack(migration, reason);
            case Decision.Switchover(String target) when group.getMachine(new NodeId(target)).refusesSwitchover -> {}
            case Decision.Switchover(String target) ->
                process.protocol.requestSwitchover(epoch, new NodeId(target), _ -> {});
            case Decision.CutOver(List<String> leftOutNodes) -> {
                group.migrationChecker.checkCutOverDecision(buildId, voters);
                heldCutOver = new MigrationEntry.CutOver(migration.getId(), buildId, Instant.EPOCH, leftOutNodes);
            }
        }
        controller.onStepEnded(true, nowNanos);
    }

    private VoterState getVoterState(Member voter, long buildId) {
        Report report = reports.get(voter.id());
        boolean current = report != null
                && report.incarnation() == voter.incarnation()
                && report.round().epoch() == process.roleState.epoch()
                && report.build().buildId() == buildId
                && group.scheduler.getNowMillis() - report.receiveMillis() < REPORT_TIMEOUT_MILLIS;
        return new VoterState(
                voter.id().name(),
                current ? report.build() : null,
                current ? report.round().number() : 0,
                Duration.ZERO);
    }

    void rollBack(Migration migration, String reason) {
        process.clients.submitWrite(new MigrationEntry.Rollback(
                        migration.getId(), migration.attempt(), Instant.EPOCH, ErrorCode.STORAGE_ERROR, reason)
                .encode());
    }
}
