package io.quorate.cli.setup;

import io.quorate.base.SqlException;
import io.quorate.cli.common.ServerCommand;
import io.quorate.cli.common.SqlLossClassifier;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.CoordinatorConfig;
import io.quorate.cluster.security.Credentials;
import io.quorate.coordinator.Coordinator;
import io.quorate.sql.ddl.AlterTable;
import io.quorate.sql.ddl.DdlParser;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code quorate coordinator}. */
@Command(
        name = "coordinator",
        description = "Run a coordinator: rollouts, primary balancing and the dashboard.",
        subcommands = CoordinatorCommand.Run.class)
public final class CoordinatorCommand {
    @Command(name = "run", description = "Run a coordinator in the foreground.")
    static final class Run extends ServerCommand<CoordinatorConfig> {
        @Parameters(
                arity = "0..1",
                paramLabel = "ID",
                description = "Optional if the cluster file lists one coordinator.")
        private @Nullable String id;

        @Override
        protected CoordinatorConfig selectProcess(ClusterConfig cluster) {
            return cluster.getCoordinator(id);
        }

        @Override
        protected AutoCloseable startServer(ClusterConfig cluster, Credentials credentials, CoordinatorConfig process) {
            return new Coordinator(
                    cluster, credentials, process, CoordinatorCommand::resolveTables, new SqlLossClassifier());
        }
    }

    private static Set<String> resolveTables(String database, String statement) {
        try {
            AlterTable alter = DdlParser.parseAlterTable(statement.strip(), database);
            return Stream.of(alter.table(), alter.getTargetName())
                    .map(table -> table.database() + "." + table.name())
                    .collect(Collectors.toSet());
        } catch (SqlException _) {
            // Each group refuses the statement, with the same error.
            return Set.of();
        }
    }
}
