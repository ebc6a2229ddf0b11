package io.quorate.cli.importer;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.base.Parallel;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cli.migration.ProgressPrinter;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.importer.ImportApi;
import io.quorate.cluster.admin.importer.ImportStatus;
import io.quorate.cluster.admin.importer.ImportStatus.State;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Finds imports, calls their group, and follows and prints their state. */
abstract class ImportSubcommand extends ClusterCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A command for an existing import. */
    abstract static class ById extends ImportSubcommand {
        @Parameters(index = "0", paramLabel = "ID", description = "The import.")
        String id = "";

        @Option(names = "--group", paramLabel = "GROUP", description = "Its group (default: search all groups).")
        private @Nullable String groupName;

        final GroupConfig findGroup() {
            List<GroupConfig> groups = selectGroups(groupName);
            if (groups.size() == 1) {
                return groups.getFirst();
            }
            List<String> names = listImports(groups).stream()
                    .filter(status -> status.id().equals(id))
                    .map(ImportStatus::group)
                    .toList();
            if (names.size() > 1) {
                throw OperationException.ofInvalidInput(
                        "groups %s have an import %s; pass --group".formatted(String.join(", ", names), id));
            }
            return getCluster().getGroup(names.stream().findFirst().orElseThrow(() -> createNotFoundError(id)));
        }
    }

    final List<ImportStatus> listImports(List<GroupConfig> groups) {
        return Parallel.mapAll(
                        groups, group -> getClient().callPrimary(group, ImportApi.LIST, Empty.INSTANCE, getTimeout()))
                .stream()
                .flatMap(list -> list.imports().stream())
                .toList();
    }

    final ImportStatus readStatus(GroupConfig group, String id) {
        return listImports(List.of(group)).stream()
                .filter(status -> status.id().equals(id))
                .findFirst()
                .orElseThrow(() -> createNotFoundError(id));
    }

    private static OperationException createNotFoundError(String id) {
        return new OperationException(Kind.NOT_FOUND, "import " + id + " does not exist; run 'quorate import list'");
    }

    /** Repeats {@code request}, through failovers, until the import has reached {@code expected} or has ended. */
    final ImportStatus waitForState(State expected, Supplier<ImportStatus> request) {
        Deadline deadline = startOptionalDeadline();
        try (ProgressPrinter printer = new ProgressPrinter(getErr(), isTerminal())) {
            while (true) {
                String line;
                try {
                    ImportStatus status = request.get();
                    if (status.state().compareTo(expected) >= 0) {
                        return status;
                    }
                    line = ImportText.formatProgress(status);
                } catch (OperationException e) {
                    if (!isRetryable(e.getKind())) {
                        throw e;
                    }
                    line = e.getMessage();
                }
                if (deadline.isExpired()) {
                    throw new OperationException(Kind.OUTCOME_UNKNOWN, "timeout; the import continues: " + line);
                }
                printer.printProgress(line);
                deadline.sleepAtMost(POLL_INTERVAL);
            }
        }
    }

    boolean isRetryable(Kind kind) {
        return kind == Kind.NOT_PRIMARY || kind == Kind.UNREACHABLE || kind == Kind.OUTCOME_UNKNOWN;
    }

    final void printStatus(ImportStatus status) {
        printResult(status, ImportText.formatStatus(status));
    }

    /** Also sets exit code 1 if the import has failed or was cancelled. */
    final void printOutcome(ImportStatus status) {
        printStatus(status);
        if (status.state() == State.FAILED || status.state() == State.CANCELLED) {
            setFailure(Kind.FAILED);
        }
    }
}
