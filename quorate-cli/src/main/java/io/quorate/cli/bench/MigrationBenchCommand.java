package io.quorate.cli.bench;

import io.quorate.cluster.Address;
import io.quorate.workload.bench.BenchSettings;
import io.quorate.workload.load.RemoteReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A benchmark of one migration under load, whose reads other machines can share. */
abstract class MigrationBenchCommand extends ColdBenchCommand {
    @Mixin
    private TableLoadOptions options;

    @Option(
            names = "--cool-down",
            paramLabel = "DURATION",
            description = "Time after the cut-over for which the load continues and the limits hold (default: 60s).")
    private Duration coolDown = Duration.ofSeconds(60);

    @Option(
            names = "--readers",
            paramLabel = "ROUTER",
            split = ",",
            description = "Share the reads with the 'quorate bench reader' processes of these routers of --cluster.")
    private List<String> readerIds = new ArrayList<>();

    MigrationBenchCommand(TableLoadOptions options) {
        this.options = options;
    }

    @Override
    final boolean reportsAtTimeout() {
        return true;
    }

    final BenchSettings createSettings() {
        List<Address> addresses = readerIds.stream()
                .map(id -> AgentCommand.getAgentAddress(getCluster().getRouter(id)))
                .toList();
        return options.createSettings(
                this,
                coolDown,
                table -> addresses.stream()
                        .map(address -> new RemoteReader(
                                getClient().getAdminClient(),
                                address,
                                selectGroup().name(),
                                table))
                        .toList());
    }
}
