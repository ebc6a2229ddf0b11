package io.quorate.node.check;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.quorate.base.PeriodicTask;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.http.GaugeSet;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.commit.CommitService;
import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.node.eligibility.NodeEligibility;
import io.quorate.node.replica.TableRepair;
import io.quorate.node.snapshot.SnapshotInstaller;
import io.quorate.replication.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Starts a node's part in the consistency check, and exposes its endpoints, alerts and metrics. */
public final class CheckService implements SnapshotInstaller.Guard, AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration VERIFICATION_INTERVAL = Duration.ofSeconds(2);
    private static final Duration NOTIFICATION_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_ALERT_COUNT = 10;

    private final CheckContext context;
    private final DamageMonitor damageMonitor;
    private final ComparisonRecord comparisonRecord;
    private final DigestServer digestServer;
    private final CheckRunner runner;
    private final RepairStarter repairStarter;
    private final CheckPacing pacing = new CheckPacing();
    private final SnapshotGuard snapshotGuard;
    private final List<PeriodicTask> tasks = new ArrayList<>();

    /** Must precede the start of apply, whose check entries it observes. */
    public CheckService(CheckContext context, TableRepair repair, Path dataDirectory) {
        this.context = context;
        SnapshotMarker snapshotMarker =
                new SnapshotMarker(dataDirectory, context.store().getAppliedIndex());
        comparisonRecord = new ComparisonRecord(
                context.store()::getTableDirectory,
                context.store().getAppliedIndex(),
                CheckState.findState(context.store()).map(CheckState::progress).orElse(PassProgress.INITIAL));
        damageMonitor = new DamageMonitor(
                context, repair, new QuarantineFiles(dataDirectory), snapshotMarker, comparisonRecord);
        digestServer = new DigestServer(context, damageMonitor, comparisonRecord);
        runner = new CheckRunner(
                context, digestServer, damageMonitor.getArbiter(), damageMonitor.getExternalOpenGuard());
        repairStarter = new RepairStarter(context, runner, damageMonitor);
        snapshotGuard = new SnapshotGuard(
                context,
                runner,
                snapshotMarker,
                damageMonitor.getExternalOpenGuard(),
                () -> pacing.requestEarlyPass(context.store().getAppliedIndex()));
    }

    /** The background check pauses for a limited time while {@code isBuildRunning}. */
    public void startTasks(BooleanSupplier isBuildRunning, BooleanSupplier hasUnfinishedMigration) {
        tasks.add(PeriodicTask.start("repair the tables", POLL_INTERVAL, damageMonitor::pollDamage));
        tasks.add(PeriodicTask.start("compare a snapshot", POLL_INTERVAL, snapshotGuard::pollComparison));
        tasks.add(PeriodicTask.start("verify the tables", VERIFICATION_INTERVAL, damageMonitor::pollReadErrors));
        tasks.add(PeriodicTask.start(
                "notify uncompared nodes", NOTIFICATION_INTERVAL, repairStarter::notifyUncomparedNodes));
        tasks.add(PeriodicTask.start(
                "check consistency",
                POLL_INTERVAL,
                new BackgroundCheck(
                                context,
                                runner,
                                damageMonitor.getArbiter(),
                                pacing,
                                isBuildRunning,
                                hasUnfinishedMigration)::runDueSteps));
    }

    public void registerRoutes(HttpRoutes routes, PrometheusRegistry registry) {
        routes.addEndpoint(CheckApi.PLAN, _ -> runner.planPass());
        routes.addAction(CheckApi.VERIFY_FILES, _ -> context.store().verifyFiles());
        routes.addAction(CheckApi.VERIFY_SOURCE, _ -> repairStarter.verifySource());
        routes.addEndpoint(CheckApi.STEP, runner::runPacedStep);
        routes.addAction(CheckApi.REPAIR, request -> repairStarter.chooseCopy(request.source()));
        registry.register(new GaugeSet<CheckState>(
                        () -> List.of(CheckState.readState(context.store())),
                        _ -> Labels.of("group", context.group(), "node", context.getNodeName()))
                .addFlag(
                        "quorate_node_quarantined",
                        "Whether the node serves nothing because its tables are damaged",
                        _ -> damageMonitor.isQuarantined())
                .addGauge(
                        "quorate_check_open_findings",
                        "Inconsistencies that need an operator",
                        state -> state.openFindings().findings().size())
                .addGauge(
                        "quorate_check_completed_passes",
                        "Completed passes of the background consistency check",
                        state -> state.progress().completedPassCount())
                .addGauge(
                        "quorate_check_unfinished_indexes",
                        "Indexes that the current background pass has yet to finish",
                        state -> state.progress().pass().positions().size()));
    }

    /** Runs {@code recovery}, which makes this node the only member. Blocks. */
    public void runRecovery(Runnable recovery) {
        damageMonitor.runRecovery(recovery);
    }

    /** A new voter would copy one side of a dispute, and could so decide it. */
    public @Nullable String findAdmissionObstacle() {
        if (context.listMembers(Member::voter).size() == 1) {
            return null;
        }
        return CheckState.readState(context.store())
                .openFindings()
                .findNoMajority()
                .map(finding ->
                        "%s; start the missing nodes and run 'quorate group check %s', or choose the right copy with 'quorate group repair %2$s --from NODE'"
                                .formatted(finding.formatDescription(), context.group()))
                .orElse(null);
    }

    /** Returns the value of {@link ConditionFlag#LISTED_AS_UNCOMPARED}. Blocks. */
    public boolean isListedAsUncompared() {
        return damageMonitor.isListedAsUncompared();
    }

    @Override
    public boolean isCatchUpPermitted() {
        return damageMonitor.isCatchUpPermitted();
    }

    @Override
    public void recordSnapshot(long appliedIndex) {
        snapshotGuard.recordSnapshot(appliedIndex);
        comparisonRecord.recordComparison(appliedIndex);
    }

    /** Returns this node's damage and, on the primary, the findings that need an operator. */
    public List<NodeStatus.Alert> listAlerts() {
        List<NodeStatus.Alert> alerts = new ArrayList<>();
        String checkCommand = "quorate group check " + context.group();
        damageMonitor.describeDamage().ifPresent(damage -> alerts.add(new NodeStatus.Alert(damage, checkCommand)));
        String repairCommand = "quorate group repair " + context.group() + " --from NODE";
        if (damageMonitor.isSnapshotWithheld()) {
            alerts.add(new NodeStatus.Alert(
                    "needs a snapshot to catch up, but may hold the only copy of some rows", repairCommand));
        }
        if (damageMonitor.isSuspendedAfterExternalOpen()) {
            alerts.add(new NodeStatus.Alert(
                    "does not serve: " + NodeEligibility.EXTERNAL_OPEN_REASON,
                    context.replica().getRoleState().primary() == null ? repairCommand : null));
        }
        if (damageMonitor.isComparisonRequired()
                && context.replica().getRoleState().primary() == null) {
            alerts.add(new NodeStatus.Alert(
                    "cannot be promoted until it is compared with the copy that a group repair chose; start a node with that copy, or choose another",
                    repairCommand));
        }
        if (context.commits().getWritableEpoch() == CommitService.NO_EPOCH) {
            return alerts;
        }
        CheckState state = CheckState.readState(context.store());
        if (state.getReferenceNode() != null) {
            alerts.add(new NodeStatus.Alert(
                    "repairing the nodes that differ from " + state.getReferenceNode(),
                    context.store().isDamaged() ? repairCommand : null));
        }
        List<String> awaitedNodes =
                context.listMembers(_ -> true).stream().filter(state::isAwaited).toList();
        if (!awaitedNodes.isEmpty()) {
            alerts.add(
                    new NodeStatus.Alert("the group repair waits for nodes=" + String.join(",", awaitedNodes), null));
        }
        state.openFindings().findings().stream()
                .limit(MAX_ALERT_COUNT)
                .forEach(finding -> alerts.add(new NodeStatus.Alert(
                        finding.formatDescription(),
                        OpenFindings.isProtecting(finding) ? repairCommand : checkCommand)));
        return alerts;
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
        context.store().getApplier().setCheckListener(_ -> {});
        digestServer.close();
    }
}
