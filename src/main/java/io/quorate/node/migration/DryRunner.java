package io.quorate.node.migration;

import io.quorate.cluster.Names;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.admin.migration.DryRunReport;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.migration.BuildEstimate;
import io.quorate.migration.BuildSpeed;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.ValueChangeCounter;
import io.quorate.migration.shadow.ConflictScan;
import io.quorate.migration.shadow.ShadowPlan;
import io.quorate.schema.RowNumberColumn;
import io.quorate.sql.metadata.DefinitionFormatter;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** Reports what a migration would do, from the primary's data, and changes nothing. Thread-safe. */
final class DryRunner {

    private final String group;
    private final MigrationService.LocalResources local;
    private final MigrationPlanner planner;
    private final BuildSpeed speed;
    private final Runnable scanListener;
    // A scan outlives a client that times out, so repeated requests must not accumulate.
    private final Semaphore scanPermit = new Semaphore(1);

    DryRunner(
            String group,
            MigrationService.LocalResources local,
            MigrationPlanner planner,
            BuildSpeed speed,
            Runnable scanListener) {
        this.scanListener = scanListener;
        this.group = group;
        this.local = local;
        this.planner = planner;
        this.speed = speed;
    }

    boolean isScanning() {
        return scanPermit.availablePermits() == 0;
    }

    /** Blocks for a scan of the table, unless the change is metadata-only or would be refused. */
    DryRunReport createReport(MigrationSpec spec, long maxRowsPerSecond) {
        MigrationPlan plan = planner.planChange(spec, Instant.now());
        MigrationPlan.Method method = plan.getMethod();
        BuildEstimate estimate = planner.estimateBuild(plan, spec, maxRowsPerSecond);
        // The limit can be raised at any time, so only a build that does not fit at full speed is refused.
        Optional<String> refusal = planner.findDiskShortage(planner.estimateBuild(plan, spec, 0));
        boolean builds = method != MigrationPlan.Method.METADATA;
        ValueChangeCounter changes = new ValueChangeCounter();
        List<String> conflicts = builds && refusal.isEmpty() ? scanForConflicts(plan, spec.zone(), changes) : List.of();
        return new DryRunReport(
                group,
                plan.source().getQualifiedName(),
                Names.formatConstant(method),
                method == MigrationPlan.Method.REWRITE,
                estimate.rowCount(),
                estimate.getRequiredBytes(),
                estimateTime(plan, estimate).computeSeconds(maxRowsPerSecond),
                conflicts,
                changes.listCounts().stream()
                        .map(column -> new DryRunReport.ChangedValues(
                                column.example().target().name(),
                                column.count(),
                                column.example().describeValues()))
                        .toList(),
                refusal.orElse(null),
                DefinitionFormatter.formatTable(plan.source(), 1, ZoneOffset.UTC));
    }

    MigrationApi.Estimate estimateMigration(MigrationSpec spec) {
        MigrationPlan plan = planner.planChange(spec, Instant.now());
        return estimateTime(plan, BuildEstimate.estimateBuild(local.store(), plan, spec.zone()));
    }

    private MigrationApi.Estimate estimateTime(MigrationPlan plan, BuildEstimate estimate) {
        return plan.getMethod() == MigrationPlan.Method.METADATA
                ? new MigrationApi.Estimate(0, 0)
                : new MigrationApi.Estimate(
                        estimate.rowCount(),
                        speed.estimateTime(estimate, local.processorCount()).toMillis() / 1000.0);
    }

    private List<String> scanForConflicts(MigrationPlan plan, ZoneId zone, ValueChangeCounter changes) {
        if (!scanPermit.tryAcquire()) {
            throw OperationException.ofRefusal(
                    "cannot start a dry run in group " + group + ": another one is still scanning");
        }
        try {
            scanListener.run();
            ShadowPlan shadowPlan = new ShadowPlan(
                    0,
                    plan.usesRowNumbers() ? RowNumberColumn.addWithPlaceholder(plan.source()) : plan.source(),
                    plan.target(),
                    zone,
                    plan.hasRule(MigrationPlan.Rule.EXACT_VALUES));
            return ConflictScan.findConflicts(
                            local.store(),
                            local.pacer(),
                            local.directory().resolve("dry-run"),
                            shadowPlan,
                            MigrationDriver.MAX_LISTED_CONFLICTS,
                            changes)
                    .stream()
                    .map(MigrationDriver::describeConflict)
                    .toList();
        } finally {
            scanPermit.release();
        }
    }
}
