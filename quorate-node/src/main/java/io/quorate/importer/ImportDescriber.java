package io.quorate.importer;

import io.quorate.cluster.admin.importer.ImportStatus;
import io.quorate.cluster.admin.importer.ImportStatus.State;
import io.quorate.importer.source.SourceSchema;
import io.quorate.schema.value.GtidSet;
import io.quorate.sql.api.BinaryLog;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Collectors;

/** Combines the replicated state of an import with the measurements of its run. Thread-safe. */
record ImportDescriber(String group, ImportRunner runner, ImportRegistry registry, BinaryLog binaryLog) {

    ImportStatus describeImport(StoredImport stored) {
        ImportProgress progress = stored.getProgress();
        SourceSchema schema = stored.schema();
        Optional<ImportRun> run = runner.findActiveRun(stored.id());
        Optional<Double> fraction = switch (progress.state()) {
            case COPYING, VERIFYING -> Optional.of(progress.computeScanFraction(schema));
            case FOLLOWING, COMPLETED -> Optional.of(1.0);
            case INDEXING -> run.map(active -> active.computeFraction(progress));
            case CANCELLED, FAILED -> Optional.empty();
        };
        Optional<String> waitReason =
                runner.findRetryReason(stored.id()).or(() -> run.flatMap(ImportRun::findWaitReason));
        return new ImportStatus(
                stored.id(),
                group,
                schema.database(),
                stored.settings().sourceName(),
                stored.isRunnable() || stored.isFinished() ? progress.state() : State.FAILED,
                progress.error(),
                waitReason.filter(_ -> stored.isRunnable()).orElse(null),
                schema.tables().size(),
                progress.estimateRowCount(schema),
                progress.copy().rowCount(),
                progress.verification().scan().rowCount(),
                fraction.orElse(null),
                run.flatMap(active -> active.estimateRemainingSeconds(progress)).orElse(null),
                run.flatMap(ImportRun::findLagSeconds).orElse(null),
                stored.settings().maxRowsPerSecond(),
                progress.position().gtids(),
                progress.state() == State.COMPLETED
                        ? findCompletionGtids(stored).orElse(null)
                        : null,
                schema.warnings());
    }

    private Optional<String> findCompletionGtids(StoredImport stored) {
        return registry.findEndIndex(stored.id())
                .flatMap(index -> binaryLog.findContents().map(log -> log.listExecutedGtids(index)))
                .map(gtids -> subtractSourceGtids(
                        gtids, stored.getProgress().position().gtids()));
    }

    /** MySQL refuses to add a GTID to {@code gtid_purged} that it has, as it does after replicating from the group. */
    private static String subtractSourceGtids(GtidSet groupGtids, String sourceGtids) {
        // The other elements can have tags, which GtidSet does not parse.
        String sharedGtids = Arrays.stream(sourceGtids.split(",", -1))
                .filter(element -> groupGtids.listSources().stream()
                        .anyMatch(source -> element.strip().startsWith(source.toString())))
                .collect(Collectors.joining(","));
        return groupGtids.subtract(GtidSet.parse(sharedGtids)).toString();
    }
}
