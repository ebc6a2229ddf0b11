package io.quorate.node.migration;

import io.quorate.cluster.admin.NodeStatus.Alert;
import io.quorate.migration.BuildReport;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.Migration;
import io.quorate.migration.Migrations;
import io.quorate.migration.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The conditions of this node's migrations that {@code quorate status} lists as problems. Thread-safe. */
record MigrationAlerts(
        String group,
        Supplier<Migrations> migrations,
        LocalBuilds builds,
        MigrationDrivers drivers,
        BooleanSupplier isPrimary) {
    List<Alert> listAlerts() {
        List<Alert> alerts = new ArrayList<>();
        builds.findBlockedCutOver().map(MigrationAlerts::describeBlockedCutOver).ifPresent(alerts::add);
        for (Migration migration : migrations.get().listUnfinished()) {
            if (migration.controls().paused() && isPrimary.getAsBoolean()) {
                // A restore may have caused the pause, which a script that runs every problem's command must not end.
                alerts.add(createAlert(
                        migration,
                        "paused; to continue it, run 'quorate migration resume %s --groups %s'"
                                .formatted(migration.getId(), group)));
            }
            if (migration.stage() instanceof Stage.Running running) {
                builds.listReports().stream()
                        .filter(report -> report.buildId() == running.buildId()
                                && report.progress().failure() != null)
                        .forEach(report -> alerts.add(createAlert(migration, describeFailure(report))));
                drivers.findDriver(migration)
                        .filter(driver -> !driver.getConflicts().isEmpty())
                        .ifPresent(_ -> alerts.add(createAlert(
                                migration, "blocked by rows that do not fit the new layout; update or delete them")));
            }
        }
        return alerts;
    }

    private static Alert describeBlockedCutOver(LocalBuilds.BlockedCutOver blocked) {
        return new Alert(
                "has the old layout until its build finishes: cut_over_index=%d, progress=%d%%"
                        .formatted(blocked.logIndex(), (int)
                                (100 * blocked.report().progress().fraction())),
                null);
    }

    private static String describeFailure(BuildReport report) {
        return (report.isFailed() ? "the build failed: " : "the build restarted after a failure: ")
                + report.progress().failure();
    }

    private Alert createAlert(Migration migration, String description) {
        return new Alert(
                "migration %s: %s".formatted(migration.getId(), description),
                "quorate migration show %s --groups %s".formatted(migration.getId(), group));
    }
}
