package io.quorate.cli.importer;

import io.quorate.base.OperationException;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.importer.ImportApi;
import io.quorate.cluster.admin.importer.ImportStatus;
import io.quorate.cluster.admin.importer.ImportStatus.State;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code quorate import}. */
@Command(
        name = "import",
        description = "Move a database in from a running MySQL server.",
        subcommands = {
            ImportCommand.Start.class,
            ImportCommand.ListImports.class,
            ImportCommand.Show.class,
            ImportCommand.Throttle.class,
            ImportCommand.Verify.class,
            ImportCommand.Complete.class,
            ImportCommand.Cancel.class
        })
public final class ImportCommand {
    private static final String RATE_DESCRIPTION = "Limit the rows that are copied or verified; 0 means no limit.";

    @Command(
            name = "start",
            description =
                    "Copy a database and follow its binary log. Repeat it to resume a failed import, to add new tables or to change its source.")
    static final class Start extends ImportSubcommand {
        private static final int MAX_ID_LENGTH = 63;

        @Option(
                names = "--source-options-file",
                required = true,
                paramLabel = "FILE",
                description = "A MySQL option file with host, port, user, password and ssl-ca.")
        private Path optionsFile = Path.of("");

        @Option(names = "--database", required = true, paramLabel = "NAME", description = "The database to import.")
        private String database = "";

        @Option(names = "--group", required = true, paramLabel = "GROUP", description = "The group that receives it.")
        private String groupName = "";

        @Option(names = "--id", paramLabel = "ID", description = "The id of the import (default: GROUP-NAME).")
        private @Nullable String id;

        @Option(names = "--max-rows-per-second", paramLabel = "N", description = RATE_DESCRIPTION)
        private long maxRowsPerSecond;

        @Option(names = "--tables-only", description = "Proceed without the views, triggers, routines and events.")
        private boolean tablesOnly;

        @Option(
                names = "--json-as-text",
                description = "Keep only the text of decimals, dates, times and binary strings in JSON documents.")
        private boolean jsonAsText;

        @Option(names = "--wait", description = "Return once the verified copy follows the source.")
        private boolean waitRequested;

        @Override
        protected void runCommand() {
            GroupConfig group = getCluster().getGroup(groupName);
            String defaultId = (groupName + "-" + database).replaceAll("[^\\w.-]", "_");
            String importId =
                    Objects.requireNonNullElse(id, defaultId.substring(0, Math.min(defaultId.length(), MAX_ID_LENGTH)));
            ImportApi.StartRequest request = new ImportApi.StartRequest(
                    importId,
                    database,
                    SourceOptionFile.readOptions(optionsFile),
                    tablesOnly,
                    jsonAsText,
                    maxRowsPerSecond);
            ImportStatus status =
                    getClient().callPrimary(group, ImportApi.START, request, getTimeout(Duration.ofMinutes(2)));
            if (waitRequested) {
                status.warnings().forEach(warning -> printDiagnostic("warning: " + warning));
                status = waitForState(State.FOLLOWING, () -> readStatus(group, importId));
            }
            printOutcome(status);
        }
    }

    @Command(name = "list", description = "List the imports of all groups.")
    static final class ListImports extends ImportSubcommand {
        @Override
        protected void runCommand() {
            List<ImportStatus> imports = listImports(getCluster().groups());
            printResult(new ImportApi.ImportList(imports), ImportText.formatList(imports));
        }
    }

    @Command(name = "show", description = "Print the state, progress and lag of an import.")
    static final class Show extends ImportSubcommand.ById {
        @Override
        protected void runCommand() {
            printStatus(readStatus(findGroup(), id));
        }
    }

    @Command(name = "throttle", description = "Change the rate limit of an import.")
    static final class Throttle extends ImportSubcommand.ById {
        @Option(names = "--max-rows-per-second", required = true, paramLabel = "N", description = RATE_DESCRIPTION)
        private long maxRowsPerSecond;

        @Override
        protected void runCommand() {
            printStatus(getClient()
                    .callPrimary(
                            findGroup(),
                            ImportApi.THROTTLE,
                            new ImportApi.ThrottleRequest(id, maxRowsPerSecond),
                            getTimeout()));
        }
    }

    @Command(name = "verify", description = "Compare every row with the source again. Exits with 1 if one differs.")
    static final class Verify extends ImportSubcommand.ById {
        @Override
        protected void runCommand() {
            GroupConfig group = findGroup();
            getClient().callPrimary(group, ImportApi.VERIFY, new ImportApi.ImportId(id), getTimeout());
            printOutcome(waitForState(State.FOLLOWING, () -> readStatus(group, id)));
        }
    }

    @Command(
            name = "complete",
            description = "Compare every row with the read-only source, and open the tables for writes.")
    static final class Complete extends ImportSubcommand.ById {
        @Option(
                names = "--trust-binlog",
                description =
                        "Compare only the rows that the binary log has changed since the verification. This shortens the downtime, and loses later writes under sql_log_bin=0.")
        private boolean trustBinlog;

        @Option(
                names = "--allow-unpersisted-read-only",
                description = "Accept a source whose super_read_only ends at its next restart.")
        private boolean allowUnpersistedReadOnly;

        @Option(names = "--wait", description = "Wait for the source to become read-only instead of refusing.")
        private boolean waitRequested;

        @Override
        protected void runCommand() {
            GroupConfig group = findGroup();
            printOutcome(waitForState(
                    State.COMPLETED,
                    () -> getClient()
                            .callPrimary(
                                    group,
                                    ImportApi.COMPLETE,
                                    new ImportApi.CompleteRequest(id, trustBinlog, allowUnpersistedReadOnly),
                                    getTimeout())));
        }

        @Override
        boolean isRetryable(OperationException.Kind kind) {
            return super.isRetryable(kind) || (waitRequested && kind == OperationException.Kind.REFUSED);
        }
    }

    @Command(name = "cancel", description = "Stop an unfinished import and drop its tables.")
    static final class Cancel extends ImportSubcommand.ById {
        @Override
        protected void runCommand() {
            printStatus(
                    getClient().callPrimary(findGroup(), ImportApi.CANCEL, new ImportApi.ImportId(id), getTimeout()));
        }
    }
}
