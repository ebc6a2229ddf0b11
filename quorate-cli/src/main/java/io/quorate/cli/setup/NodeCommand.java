package io.quorate.cli.setup;

import io.quorate.cli.common.ClusterCommand;
import io.quorate.cli.common.ServerCommand;
import io.quorate.cli.recovery.AddNodeCommand;
import io.quorate.cli.recovery.RemoveNodeCommand;
import io.quorate.cli.recovery.ReplaceNodeCommand;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.NodeMemory;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.Node;
import io.quorate.node.NodeOptions;
import io.quorate.platform.AddressSpaceHolder;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate node}. */
@Command(
        name = "node",
        description = "Run, add, remove or replace a node.",
        subcommands = {
            NodeCommand.Run.class,
            ReplaceNodeCommand.class,
            AddNodeCommand.class,
            RemoveNodeCommand.class,
            NodeCommand.TrustDisk.class
        })
public final class NodeCommand {
    @Command(name = "run", description = "Run a node in the foreground.")
    static final class Run extends ServerCommand<NodeConfig> {
        @Parameters(paramLabel = "NODE", description = "A node id of the cluster file.")
        private String id = "";

        @Option(
                names = "--enable-fault-injection",
                description = "Accept 'quorate fault' commands. Not for production.")
        private boolean faultInjectionEnabled;

        @Override
        protected NodeConfig selectProcess(ClusterConfig cluster) {
            return cluster.getNode(id);
        }

        @Override
        protected AutoCloseable startServer(ClusterConfig cluster, Credentials credentials, NodeConfig node) {
            if (cluster.memoryProfile() == MemoryProfile.STANDARD) {
                var _ = AddressSpaceHolder.startProcess();
            }
            return Node.start(new NodeOptions(
                    node,
                    cluster,
                    credentials,
                    cluster.memoryProfile(),
                    NodeMemory.forNode(node, cluster),
                    cluster.logRetention(),
                    faultInjectionEnabled));
        }
    }

    @Command(
            name = "trust-disk",
            description =
                    "Assert that a rebooted node's disk was not restored from an older copy. If it was, acknowledged writes can be lost.")
    static final class TrustDisk extends ClusterCommand {
        @Parameters(paramLabel = "NODE", description = "The rebooted node.")
        private String id = "";

        @Override
        protected void runCommand() {
            callProcess(getCluster().getNode(id).httpAddress(), NodeApi.TRUST_DISK, Empty.INSTANCE);
            printResult(Map.of("id", id), "the disk of " + id + " is trusted");
        }
    }
}
