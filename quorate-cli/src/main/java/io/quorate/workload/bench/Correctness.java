package io.quorate.workload.bench;

import io.quorate.workload.Check;
import io.quorate.workload.load.LoadFindings;
import io.quorate.workload.load.TableWorkload;
import io.quorate.workload.table.TableVerifier;
import java.util.List;
import java.util.stream.Stream;

/** What the clients saw during a run, and the comparison of the table with their records afterwards. */
public record Correctness(LoadFindings.Summary clients, TableVerifier.Result table) {
    public static Correctness verifyWorkload(TableWorkload workload, boolean migrated) {
        TableVerifier.Result table = workload.verifyTable(migrated);
        return new Correctness(workload.summarizeFindings(), table);
    }

    static Correctness skipVerification(TableWorkload workload) {
        return new Correctness(workload.summarizeFindings(), TableVerifier.Result.SKIPPED);
    }

    /** Returns the checks that must pass under any fault. */
    public List<Check> listSafetyChecks() {
        return Stream.concat(
                        Stream.of(Check.requireAtLeast(
                                "nodes_verified", table.nodes().size(), 1)),
                        listViolationChecks().stream())
                .toList();
    }

    /** Returns the safety checks that also apply if the table was not verified. */
    List<Check> listViolationChecks() {
        return List.of(
                Check.requireNone("writes_lost_or_repeated", table.lostOrRepeatedWrites(), clients.lostRows()),
                Check.requireNone("tables_or_indexes_that_differ", table.differences()),
                Check.requireNone("reads_with_mixed_or_older_layout", clients.wrongLayouts()),
                Check.requireNone("reads_with_wrong_values", clients.wrongRows()));
    }

    /** Returns the safety checks, the check for failed reads, and {@code additional}. */
    List<Check> listChecks(List<Check> additional) {
        return Stream.of(
                        listSafetyChecks(),
                        List.of(Check.requireNone("reads_failed_on_healthy_nodes", clients.failedReads())),
                        additional)
                .flatMap(List::stream)
                .toList();
    }

    String formatText() {
        return "verified %d rows on %s; writes with unknown outcome: %d, refused and sent again: %d, failed: %d %s%n"
                .formatted(
                        table.rowCount(),
                        String.join(", ", table.nodes()),
                        clients.unknownWrites().count(),
                        clients.retriedWrites().count(),
                        clients.failedWrites().count(),
                        String.join("; ", clients.failedWrites().examples()));
    }
}
