package io.quorate.cli.operation;

import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.admin.NodeApi;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code quorate fault}. */
@Command(
        name = "fault",
        description = "Inject a fault into a node that was started with --enable-fault-injection.",
        subcommands = {FaultCommand.DelayApply.class, FaultCommand.BlockPeers.class})
public final class FaultCommand {
    @Command(name = "delay-apply", description = "Make a replica apply each entry late.")
    static final class DelayApply extends ClusterCommand {
        @Parameters(index = "0", paramLabel = "NODE", description = "The node that gets the fault.")
        private String id = "";

        @Parameters(index = "1", paramLabel = "DURATION", description = "The delay; 0s clears the fault.")
        private Duration delay = Duration.ZERO;

        @Override
        protected void runCommand() {
            NodeApi.DelayApplyRequest request = new NodeApi.DelayApplyRequest(delay.toMillis());
            callProcess(getCluster().getNode(id).httpAddress(), NodeApi.DELAY_APPLY, request);
            printResult(request, "%s: apply_delay=%dms".formatted(id, delay.toMillis()));
        }
    }

    @Command(name = "block-peers", description = "Make a node discard the messages that it receives from some peers.")
    static final class BlockPeers extends ClusterCommand {
        @Parameters(index = "0", paramLabel = "NODE", description = "The node that gets the fault.")
        private String id = "";

        @Parameters(index = "1..*", paramLabel = "PEER", description = "The blocked peers; none clears the fault.")
        private List<String> peers = new ArrayList<>();

        @Override
        protected void runCommand() {
            NodeApi.BlockPeersRequest request = new NodeApi.BlockPeersRequest(
                    peers.stream().map(peer -> getCluster().getNode(peer).id()).toList(), 0);
            callProcess(getCluster().getNode(id).httpAddress(), NodeApi.BLOCK_PEERS, request);
            printResult(request, "%s: blocked_peers=%s".formatted(id, peers));
        }
    }
}
