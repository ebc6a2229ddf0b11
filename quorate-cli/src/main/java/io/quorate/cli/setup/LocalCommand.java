package io.quorate.cli.setup;

import io.quorate.base.OperationException;
import io.quorate.cli.common.BaseCommand;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.cluster.local.LocalCluster;
import io.quorate.cluster.local.LocalProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate local}. */
@Command(
        name = "local",
        description = "Run a cluster on this machine.",
        subcommands = {LocalUpCommand.class, LocalCommand.StartNode.class, LocalCommand.Down.class})
public final class LocalCommand {
    /** A subcommand that works on the cluster in {@code --dir}. */
    abstract static class DirectoryCommand extends BaseCommand implements Runnable {
        @Option(
                names = "--dir",
                required = true,
                paramLabel = "DIR",
                description = "The directory of the local cluster.")
        Path directory = Path.of("");

        /** Returns the file that exists while the last {@code local up} had {@code --enable-fault-injection}. */
        final Path getFaultInjectionMarker() {
            return directory.resolve("fault-injection-enabled");
        }

        final LocalCluster openCluster() {
            return LocalCluster.open(
                    directory, LaunchOptions.forDetachedCluster(Files.exists(getFaultInjectionMarker())));
        }
    }

    @Command(name = "start-node", description = "Start one stopped node, router or coordinator.")
    static final class StartNode extends DirectoryCommand {
        record StartResult(String id, long pid) {}

        @Parameters(paramLabel = "NODE", description = "A node id, such as g1-n1.")
        private String id = "";

        @Override
        public void run() {
            try (LocalCluster cluster = openCluster()) {
                cluster.startProcess(id, getTimeout(Duration.ofMinutes(2)));
                long pid = cluster.getProcess(id)
                        .findHandle()
                        .orElseThrow(() -> OperationException.ofFailure(id + " exited after its start"))
                        .pid();
                printResult(new StartResult(id, pid), "%s is running: pid=%d".formatted(id, pid));
            }
        }
    }

    @Command(name = "down", description = "Stop every process and keep the data.")
    static final class Down extends DirectoryCommand {
        record StopResult(long stoppedProcessCount) {}

        @Override
        public void run() {
            try (LocalCluster cluster = openCluster()) {
                long runningCount = cluster.listProcesses().stream()
                        .filter(LocalProcess::isRunning)
                        .count();
                cluster.stopAll();
                printResult(
                        new StopResult(runningCount),
                        "stopped %d processes; the data remains in %s".formatted(runningCount, cluster.getDirectory()));
            }
        }
    }
}
