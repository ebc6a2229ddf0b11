package io.quorate.cli.setup;

import io.quorate.cli.ServerCommand;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.CoordinatorConfig;
import io.quorate.cluster.security.Credentials;
import io.quorate.coordinator.Coordinator;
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
            return new Coordinator(cluster, credentials, process);
        }
    }
}
