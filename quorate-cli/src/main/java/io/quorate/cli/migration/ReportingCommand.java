package io.quorate.cli.migration;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.migration.DryRunReport;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationReport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that prints one migration, optionally after waiting for its end. */
abstract class ReportingCommand extends ClusterCommand {
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(500);

    @Option(
            names = "--wait",
            description =
                    "Show progress until the migration ends, or until a postponed one is ready. Exits with 1 if it rolls back or was reverted, and 4 after --timeout.")
    private boolean wait;

    final MigrationClient createMigrationClient() {
        return new MigrationClient(getCluster(), getClient(), getTimeout(), this::printDiagnostic);
    }

    final <Q> void reportDryRun(List<GroupConfig> groups, Endpoint<Q, DryRunReport> endpoint, Q request) {
        Duration timeout = getTimeout(Duration.ofDays(1));
        DryRunSummary summary = DryRunSummary.collectReports(
                groups, group -> getClient().callPrimary(group, endpoint, request, timeout));
        printResult(summary, summary.formatText());
        if (!summary.errors().isEmpty()
                || summary.groups().stream()
                        .anyMatch(group -> !group.conflicts().isEmpty())) {
            setFailure(Kind.FAILED);
        } else if (summary.groups().stream().anyMatch(group -> group.refusal() != null)) {
            setFailure(Kind.REFUSED);
        }
    }

    final void reportMigration(MigrationClient client, MigrationReport initial, List<GroupConfig> selection) {
        MigrationReport report = wait ? waitForMigration(client, initial, selection) : initial;
        printResult(report, MigrationText.formatReport(report));
        if (wait && report.isFinishedOrAwaitingOperator() && report.hasRollback()) {
            printDiagnostic("quorate: migration %s rolled back: %s".formatted(report.id(), describeRollback(report)));
            setFailure(Kind.FAILED);
        } else if (wait && !report.isFinishedOrAwaitingOperator()) {
            printDiagnostic(
                    "quorate: --timeout expired and migration %s continues; run 'quorate migration show %1$s --wait'"
                            .formatted(report.id()));
            setFailure(Kind.OUTCOME_UNKNOWN);
        } else if (wait) {
            failIfReverted(report);
        }
    }

    /** A reverted migration keeps the state completed, although its group no longer has the change. */
    private void failIfReverted(MigrationReport report) {
        List<String> revertedGroups = report.groups().stream()
                .filter(group -> group.revertState() == GroupMigration.RevertState.COMPLETED)
                .map(GroupMigration::group)
                .toList();
        if (!revertedGroups.isEmpty()) {
            printDiagnostic("quorate: migration %s was reverted in groups=%s; to apply it there, start it with a new id"
                    .formatted(report.id(), revertedGroups));
            setFailure(Kind.FAILED);
        }
    }

    private static @Nullable String describeRollback(MigrationReport report) {
        return Optional.ofNullable(report.error())
                .or(() -> report.groups().stream()
                        .filter(GroupMigration::halted)
                        .findFirst()
                        .map(GroupMigration::waitReason))
                .orElse(null);
    }

    private MigrationReport waitForMigration(
            MigrationClient client, MigrationReport initial, List<GroupConfig> selection) {
        List<GroupConfig> groups = client.narrowSelection(initial, selection);
        Deadline deadline = startOptionalDeadline();
        MigrationReport report = initial;
        long startNanos = System.nanoTime();
        long reportNanos = startNanos;
        boolean outdated = false;
        try (ProgressPrinter progress = new ProgressPrinter(getErr(), isTerminal())) {
            while (!report.isFinishedOrAwaitingOperator() && !deadline.isExpired()) {
                progress.printProgress(
                        outdated
                                ? MigrationText.formatOutdatedLine(
                                        report, Duration.ofNanos(System.nanoTime() - reportNanos))
                                : MigrationText.formatProgressLine(report));
                // Polling at 1% of the elapsed time bounds the delay in noticing the end to that fraction.
                deadline.sleepAtMost(Duration.ofNanos(Math.clamp(
                        (System.nanoTime() - startNanos) / 100 * groups.size(),
                        MIN_POLL_INTERVAL.toNanos(),
                        MAX_POLL_INTERVAL.toNanos())));
                try {
                    report = client.showMigration(report.id(), groups);
                    reportNanos = System.nanoTime();
                    outdated = false;
                } catch (OperationException e) {
                    if (e.getKind() == Kind.NOT_FOUND) {
                        throw e;
                    }
                    outdated = true;
                    client.printWarning("cannot read progress, still waiting: " + e.getMessage());
                }
            }
        }
        return report;
    }
}
