package io.quorate.node.migration;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.quorate.base.OperationException;
import io.quorate.base.SqlException;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.migration.DryRunReport;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.migration.BuildEstimate;
import io.quorate.migration.BuildSpeed;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.ValueChangeCounter;
import io.quorate.migration.cutover.MigrationController;
import io.quorate.migration.shadow.Conflict;
import io.quorate.migration.shadow.ConflictScan;
import io.quorate.migration.shadow.ShadowPlan;
import io.quorate.schema.Column;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.RowValidation;
import io.quorate.schema.TableChange;
import io.quorate.schema.codec.ValueCheck;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.Numbers;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.sql.metadata.DefinitionFormatter;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports what a migration would do, from the primary's data, and changes nothing. Thread-safe. */
final class DryRunner {

    /** How long the scan of a client that has disconnected can be continued. Its findings grow stale meanwhile. */
    private static final Duration SCAN_RETENTION = Duration.ofMinutes(10);

    /** Covers the time in which the scan of a client that has just disconnected ends its open tasks. */
    private static final Duration SCAN_PERMIT_TIMEOUT = Duration.ofSeconds(10);

    private record ScanId(
            long tableId,
            long layoutVersion,
            String statement,
            @Nullable String revertedId,
            ValueCheck valueCheck) {}

    private record Scan(ScanId id, ConflictScan conflicts, ValueChangeCounter changes) {}

    private record Findings(long rowCount, List<Conflict> conflicts, List<ValueChangeCounter.ColumnCount> changes) {}

    private final String group;
    private final MigrationService.LocalResources local;
    private final MigrationPlanner planner;
    private final BuildSpeed speed;
    private final Runnable scanListener;
    private final Semaphore scanPermit = new Semaphore(1);

    // Only the holder of the permit uses these.
    private @Nullable Scan unfinishedScan;
    private CompletableFuture<?> expiry = new CompletableFuture<>();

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

    /** Blocks for a scan of the table, unless the change is metadata-only or would be refused. If the client
     * disconnects, the scan stops, and the same request continues it. */
    DryRunReport createReport(MigrationSpec spec, long maxRowsPerSecond, BooleanSupplier isClientConnected) {
        MigrationPlan plan = planner.planChange(spec, Instant.now());
        MigrationPlan.Method method = plan.getMethod();
        BuildEstimate estimate = planner.estimateBuild(plan, spec, maxRowsPerSecond);
        // The limit can be raised at any time, so only a build that does not fit at full speed is refused.
        Optional<String> refusal = planner.findDiskShortage(planner.estimateBuild(plan, spec, 0));
        boolean builds = method != MigrationPlan.Method.METADATA;
        Findings findings = builds && refusal.isEmpty()
                ? scanTable(spec, plan, isClientConnected)
                : new Findings(0, List.of(), List.of());
        return new DryRunReport(
                group,
                plan.source().getQualifiedName(),
                Names.formatConstant(
                        method != MigrationPlan.Method.REWRITE
                                        && !spec.listValidatedKeys(plan).isEmpty()
                                ? MigrationPlan.Method.VALIDATE
                                : method),
                method == MigrationPlan.Method.REWRITE,
                method == MigrationPlan.Method.REWRITE ? describeCopyReason(spec, plan) : null,
                estimate.rowCount(),
                estimate.getRequiredBytes(),
                estimateTime(plan, estimate).computeSeconds(maxRowsPerSecond),
                Stream.concat(
                                findings.conflicts().stream().map(MigrationController::describeConflict),
                                findNumberingConflict(plan, findings.rowCount()).stream())
                        .toList(),
                findings.changes().stream()
                        .map(column ->
                                new DryRunReport.ChangedValues(column.column(), column.count(), column.example()))
                        .toList(),
                refusal.orElse(null),
                DefinitionFormatter.formatTable(plan.source(), 1, ZoneOffset.UTC));
    }

    private static String describeCopyReason(MigrationSpec spec, MigrationPlan plan) {
        if (plan.usesRowNumbers()) {
            return RowNumberColumn.isForRowIds(plan.source())
                    ? "the hidden key: it holds values of a dropped column, so the rows get numbers"
                    : "AUTO_INCREMENT: the existing rows get numbers";
        }
        boolean isForced = spec.revertedId() == null
                && DdlParser.parseAlterTable(spec.statement(), spec.defaultDatabase())
                        .forcesRewrite();
        return isForced
                ? "ALGORITHM=COPY, FORCE or ENGINE"
                : new RowValidation(new TableChange(plan.source(), plan.target()))
                        .findCopyReason()
                        .orElse("the check of its rows: the method validate needs group version 4");
    }

    /** The scan converts each row with a placeholder for its number, so it cannot find that the last number does not fit. */
    private static Optional<String> findNumberingConflict(MigrationPlan plan, long rowCount) {
        if (!plan.usesRowNumbers() || RowNumberColumn.isForRowIds(plan.source()) || rowCount == 0) {
            return Optional.empty();
        }
        Column column = plan.target().columns().get(plan.target().findAutoIncrementPosition());
        BigInteger lastNumber = new BigInteger(Long.toUnsignedString(plan.autoIncrement()))
                .max(BigInteger.ONE)
                .add(BigInteger.valueOf(rowCount - 1));
        try {
            Coercion.coerce(Numbers.narrowInteger(lastNumber), column, ZoneOffset.UTC, 0);
            return Optional.empty();
        } catch (SqlException _) {
            return Optional.of("Out of range value for column '%s': the last of %d rows would get the number %s"
                    .formatted(column.name(), rowCount, lastNumber));
        }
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

    private Findings scanTable(MigrationSpec spec, MigrationPlan plan, BooleanSupplier isClientConnected) {
        acquireScanPermit();
        boolean isResumable = false;
        try {
            scanListener.run();
            Scan scan = openScan(spec, plan);
            Optional<List<Conflict>> conflicts = scan.conflicts()
                    .continueScan(() -> isClientConnected.getAsBoolean()
                            && local.diskSpace().getAvailableBytes() >= 0);
            isResumable = conflicts.isEmpty() && !isClientConnected.getAsBoolean();
            return new Findings(
                    scan.conflicts().getScannedRowCount(),
                    conflicts.orElseThrow(
                            () -> createRefusal("its client has disconnected, or the primary's disk is almost full")),
                    scan.changes().listCounts());
        } finally {
            try {
                if (isResumable) {
                    scheduleExpiry();
                } else {
                    deleteScan();
                }
            } finally {
                scanPermit.release();
            }
        }
    }

    private void acquireScanPermit() {
        try {
            if (scanPermit.tryAcquire(SCAN_PERMIT_TIMEOUT.toMillis(), MILLISECONDS)) {
                return;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        throw createRefusal("another one is still scanning");
    }

    private Scan openScan(MigrationSpec spec, MigrationPlan plan) {
        expiry.cancel(false);
        ScanId id = new ScanId(
                spec.tableId(), plan.layoutVersion(), spec.statement(), spec.revertedId(), plan.selectValueCheck());
        if (unfinishedScan != null && unfinishedScan.id().equals(id)) {
            return unfinishedScan;
        }
        deleteScan();
        ShadowPlan shadowPlan = new ShadowPlan(
                0,
                plan.usesRowNumbers() ? RowNumberColumn.addWithPlaceholder(plan.source()) : plan.source(),
                plan.target(),
                spec.zone(),
                plan.selectValueCheck(),
                plan.selectConversionVersion(local.store().getGroupVersion()),
                plan.hasRule(MigrationPlan.Rule.VALIDATE_ROWS));
        ValueChangeCounter changes = new ValueChangeCounter();
        unfinishedScan = new Scan(
                id,
                new ConflictScan(
                        local.store(),
                        local.pacer(),
                        local.directory().resolve("dry-run"),
                        shadowPlan,
                        MigrationController.MAX_LISTED_CONFLICTS,
                        changes),
                changes);
        return unfinishedScan;
    }

    private void scheduleExpiry() {
        expiry = CompletableFuture.runAsync(
                () -> {
                    if (scanPermit.tryAcquire()) {
                        try {
                            deleteScan();
                        } finally {
                            scanPermit.release();
                        }
                    }
                },
                CompletableFuture.delayedExecutor(SCAN_RETENTION.toMillis(), MILLISECONDS));
    }

    private void deleteScan() {
        Scan scan = unfinishedScan;
        unfinishedScan = null;
        if (scan != null) {
            scan.conflicts().close();
        }
    }

    private OperationException createRefusal(String reason) {
        return OperationException.ofRefusal("cannot complete a dry run in group " + group + ": " + reason);
    }
}
