package io.quorate.cli.setup;

import io.quorate.cli.common.ServerCommand;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.security.Credentials;
import io.quorate.router.Router;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code quorate router}. */
@Command(name = "router", description = "Run a router.", subcommands = RouterCommand.Run.class)
public final class RouterCommand {
    @Command(name = "run", description = "Serve the write and read addresses of all groups, in the foreground.")
    static final class Run extends ServerCommand<RouterConfig> {
        @Parameters(paramLabel = "ROUTER", arity = "0..1", description = "The router's id, if there are several.")
        private @Nullable String id;

        @Override
        protected RouterConfig selectProcess(ClusterConfig cluster) {
            return cluster.getRouter(id);
        }

        @Override
        protected AutoCloseable startServer(ClusterConfig cluster, Credentials credentials, RouterConfig router) {
            return Router.start(cluster, credentials, router);
        }
    }
}
