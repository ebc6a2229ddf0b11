package io.quorate.cli.setup;

import io.quorate.cli.ClusterCommand;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.NodeApi;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code quorate node}. */
@Command(
        name = "node",
        description = "Run or repair one node.",
        subcommands = {NodeCommand.TrustDisk.class})
public final class NodeCommand {
    @Command(
            name = "trust-disk",
            description =
                    "Assert that a rebooted node's disk was not restored from an older copy. If it was, acknowledged writes can be lost.")
    static final class TrustDisk extends ClusterCommand {
        @Parameters(paramLabel = "NODE")
        private String id = "";

        @Override
        protected void runCommand() {
            getClient()
                    .getAdminClient()
                    .call(getCluster().getNode(id).httpAddress(), NodeApi.TRUST_DISK, Empty.INSTANCE, getTimeout());
            printResult(Map.of("id", id), "the disk of " + id + " is trusted");
        }
    }
}
