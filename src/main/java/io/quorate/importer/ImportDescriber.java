package io.quorate.importer;

import io.quorate.cluster.admin.importer.ImportStatus;
import io.quorate.cluster.admin.importer.ImportStatus.State;
import io.quorate.cluster.admin.migration.GroupMigration;
import java.util.Optional;

/** Combines the replicated state of an import with the measurements of its run. Thread-safe. */
record ImportDescriber(String group, ImportRunner runner) {
    /** The row count is an estimate, so a pass that has reached it is not finished. */
    private static final double MAX_UNFINISHED_FRACTION = 0.99;

    ImportStatus describeImport(StoredImport stored) {
        ImportProgress progress = stored.getProgress();
        State state = progress.state();
        Optional<ImportRun> run = runner.findActiveRun(stored.id());
        Optional<GroupMigration> migration =
                run.filter(_ -> state == State.INDEXING).flatMap(ImportRun::findIndexMigration);
        long copiedRows = progress.copy().rowCount();
        long totalRows =
                state == State.COPYING ? Math.max(copiedRows, stored.schema().estimateRowCount()) : copiedRows;
        Optional<Double> fraction = switch (state) {
            case COPYING, VERIFYING ->
                Optional.of(Math.min(
                        MAX_UNFINISHED_FRACTION, progress.getScan().rowCount() / Math.max(1.0, (double) totalRows)));
            case FOLLOWING, COMPLETED -> Optional.of(1.0);
            case INDEXING, CANCELLED, FAILED -> migration.map(GroupMigration::progress);
        };
        return new ImportStatus(
                stored.id(),
                group,
                stored.schema().database(),
                stored.settings().sourceName(),
                stored.isRunnable() || stored.isFinished() ? state : State.FAILED,
                progress.error(),
                runner.findRetryReason(stored.id())
                        .filter(_ -> stored.isRunnable())
                        .orElse(null),
                stored.schema().tables().size(),
                totalRows,
                copiedRows,
                progress.verification().scan().rowCount(),
                fraction.orElse(null),
                migration
                        .map(GroupMigration::etaSeconds)
                        .or(() -> run.flatMap(active -> active.estimateScanSeconds(progress, totalRows)))
                        .orElse(null),
                run.flatMap(ImportRun::findLagSeconds).orElse(null),
                stored.settings().maxRowsPerSecond(),
                progress.position().gtids(),
                stored.schema().warnings());
    }
}
