package io.quorate.cli.common;

import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.LibraryPreloader;
import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.local.JvmOptions;
import io.quorate.cluster.security.Credentials;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/**
 * The {@code run} subcommand of a node, router or coordinator, which serves in the foreground until SIGTERM or SIGINT.
 */
public abstract class ServerCommand<P extends ProcessConfig> extends ClusterCommand {
    @Option(
            names = "--print-jvm-options",
            description =
                    "Print the JVM options and environment variables of this process, one on each line, and exit.")
    private boolean printJvmOptions;

    protected abstract P selectProcess(ClusterConfig cluster);

    /** Starts the server and returns it once it is listening. */
    protected abstract AutoCloseable startServer(ClusterConfig cluster, Credentials credentials, P process)
            throws Exception;

    @Override
    protected final void runCommand() throws Exception {
        P process = selectProcess(getCluster());
        if (printJvmOptions) {
            JvmOptions.listOptions(process, getCluster()).forEach(getOut()::println);
            JvmOptions.listEnvironment(process, getCluster()).entrySet().forEach(getOut()::println);
            return;
        }
        LibraryPreloader.waitForLogging();
        Logger log = LoggerFactory.getLogger(ServerCommand.class);
        AutoCloseable server = startServer(getCluster(), Credentials.read(getCluster()), process);
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            try (server) {
                                log.info("stopping {} {}", process.getKind(), process.id());
                            } catch (Exception e) {
                                log.error("cannot stop {} cleanly", process.id(), e);
                            }
                        },
                        "shutdown"));
        log.info("started {} {}: addresses={}", process.getKind(), process.id(), process.listAddresses());
        new CountDownLatch(1).await();
    }
}
