package io.quorate.workload.faults;

import io.quorate.workload.Check;
import io.quorate.workload.Report;
import io.quorate.workload.client.WriteOutcome;
import io.quorate.workload.history.History;
import io.quorate.workload.history.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The verdict on a recorded history.
 *
 * @param medianWritesPerSecond acknowledged writes, over the seconds that had any
 * @param migrationAudits the number of audits of each subject
 * @param epochs the number of epochs that acknowledged a write
 */
public record FaultReport(
        boolean valid,
        long seed,
        Map<WriteOutcome, Long> writes,
        long medianWritesPerSecond,
        long primaryReads,
        long replicaReads,
        long unavailableReads,
        long indexAudits,
        long completedMigrations,
        long rolledBackMigrations,
        Map<String, Long> migrationAudits,
        long epochs,
        List<Check> checks,
        List<InjectedFault> faults)
        implements Report {
    /**
     * One fault.
     *
     * @param offsetMs from the request to cut over if {@code aroundCutOver}, and otherwise from the migration's start
     * @param afterNewLayout whether a client had read the new layout when a fault {@code aroundCutOver} began
     */
    public record InjectedFault(
            Fault fault, MigrationScenario scenario, boolean aroundCutOver, double offsetMs, boolean afterNewLayout) {}

    static FaultReport checkHistory(History history, List<Check> groupChecks, long seed, List<InjectedFault> faults) {
        List<Check> checks = new ArrayList<>(Promise.checkAll(history));
        checks.addAll(groupChecks);
        long primaryReads =
                history.reads().stream().filter(History.Read::onPrimary).count();
        long completedMigrations = history.migrations().stream()
                .filter(History.Migration::completed)
                .count();
        return new FaultReport(
                Check.areAllPassed(checks),
                seed,
                history.writes().stream()
                        .collect(Collectors.groupingBy(History.Write::outcome, TreeMap::new, Collectors.counting())),
                computeMedianWriteRate(history),
                primaryReads,
                history.reads().size() - primaryReads,
                history.failedReads().stream()
                        .filter(History.FailedRead::unavailable)
                        .count(),
                history.indexAudits().size(),
                completedMigrations,
                history.migrations().size() - completedMigrations,
                history.migrationAudits().stream()
                        .collect(Collectors.groupingBy(
                                History.MigrationAudit::subject, TreeMap::new, Collectors.counting())),
                history.writes().stream()
                        .filter(History.Write::isAcknowledged)
                        .map(History.Write::epoch)
                        .filter(Objects::nonNull)
                        .distinct()
                        .count(),
                checks,
                faults);
    }

    private static long computeMedianWriteRate(History history) {
        List<Long> counts = history.writes().stream()
                .filter(History.Write::isAcknowledged)
                .collect(Collectors.groupingBy(
                        write -> TimeUnit.NANOSECONDS.toSeconds(write.time().endNanos()), Collectors.counting()))
                .values()
                .stream()
                .sorted()
                .toList();
        return counts.get(counts.size() / 2);
    }

    @Override
    public String formatText() {
        List<InjectedFault> aroundCutOver =
                faults.stream().filter(InjectedFault::aroundCutOver).toList();
        return """
                faults: %d, of which %d around a cut-over (%d of those after a client had read the new layout)
                migrations: %d completed, %d rolled back; epochs with writes: %d
                migration audits: %s
                writes: %s; median %d acknowledged per second
                reads: %d on a primary, %d on replicas, %d on unavailable nodes; index audits: %d
                %sseed %d: %s
                """.formatted(
                faults.size(),
                aroundCutOver.size(),
                aroundCutOver.stream().filter(InjectedFault::afterNewLayout).count(),
                completedMigrations,
                rolledBackMigrations,
                epochs,
                migrationAudits,
                writes,
                medianWritesPerSecond,
                primaryReads,
                replicaReads,
                unavailableReads,
                indexAudits,
                Check.formatTable(checks),
                seed,
                valid ? "valid" : "NOT VALID");
    }
}
