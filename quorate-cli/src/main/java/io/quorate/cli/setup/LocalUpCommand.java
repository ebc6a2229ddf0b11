package io.quorate.cli.setup;

import static io.quorate.cli.common.OptionChecks.requireAtLeast;

import io.quorate.base.OperationException;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.CoordinatorConfig;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.Names;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.local.LocalCluster;
import io.quorate.cluster.local.LocalProcess;
import io.quorate.cluster.local.LocalTopology;
import io.quorate.cluster.local.MemoryBudget;
import io.quorate.cluster.local.PortLayout;
import io.quorate.cluster.security.ClientOptionFile;
import io.quorate.cluster.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code quorate local up}. */
@Command(name = "up", description = "Create or restart a local cluster, and return when all groups are writable.")
final class LocalUpCommand extends LocalCommand.DirectoryCommand {
    record Result(
            String clusterFile,
            String clientOptionFile,
            int groupCount,
            MemoryProfile memoryProfile,
            List<RouterConfig> routers,
            List<String> dashboardUrls) {}

    @Option(
            names = "--groups",
            paramLabel = "N",
            description =
                    "The number of five-node groups (default: 1). A larger number adds groups to an existing cluster.")
    private @Nullable Integer groupCount;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description =
                    "The first port of a new cluster (default: 14000). The router and coordinator use ports from PORT+900.")
    private @Nullable Integer basePort;

    @Option(names = "--enable-fault-injection", description = "Let the nodes accept 'quorate fault'.")
    private boolean faultInjection;

    @Override
    public void run() {
        int newGroupCount = requireAtLeast("--groups", Objects.requireNonNullElse(groupCount, 1), 1);
        MemoryBudget memory = MemoryBudget.measureMachine();
        Path file = LocalCluster.getClusterFile(directory);
        if (Files.exists(file)) {
            extendClusterFile(ClusterFile.read(file), memory);
        } else {
            createClusterFile(newGroupCount, memory);
        }
        updateFaultInjection();
        try (LocalCluster cluster = openCluster()) {
            List<ProcessConfig> stopped = cluster.listProcesses().stream()
                    .filter(process -> !process.isRunning())
                    .map(LocalProcess::getConfig)
                    .toList();
            memory.requireCapacity(
                    stopped.stream().filter(NodeConfig.class::isInstance).count());
            LocalCluster.requireFreePorts(stopped);
            cluster.startAll(getTimeout(Duration.ofMinutes(2).plusSeconds(2L * stopped.size())));
            printSummary(cluster.getConfig(), cluster.getCredentials());
        }
    }

    private void createClusterFile(int newGroupCount, MemoryBudget memory) {
        memory.requireCapacity((long) newGroupCount * LocalTopology.NODES_PER_GROUP);
        ClusterConfig config =
                createConfig(newGroupCount, Objects.requireNonNullElse(basePort, PortLayout.DEFAULT_BASE_PORT), memory);
        LocalCluster.requireFreePorts(config.listProcesses());
        ClusterFile.write(config);
    }

    private void extendClusterFile(ClusterConfig existing, MemoryBudget memory) {
        int existingBasePort = existing.listNodes().stream()
                .mapToInt(node -> node.peerAddress().port())
                .min()
                .orElseThrow();
        if (basePort != null && basePort != existingBasePort) {
            throw OperationException.ofRefusal("--base-port=%d, but the cluster in %s has base port %d"
                    .formatted(basePort, directory, existingBasePort));
        }
        int existingCount = existing.groups().size();
        if (groupCount == null || groupCount == existingCount) {
            return;
        }
        if (groupCount < existingCount) {
            throw OperationException.ofRefusal(
                    "--groups=%d, but the cluster in %s has %d groups, and groups are never removed"
                            .formatted(groupCount, directory, existingCount));
        }
        memory.requireCapacity((long) (groupCount - existingCount) * LocalTopology.NODES_PER_GROUP);
        ClusterConfig generated = createConfig(groupCount, existingBasePort, memory);
        if (generated.memoryProfile() == MemoryProfile.SMALL && existing.memoryProfile() != MemoryProfile.SMALL) {
            throw OperationException.ofRefusal("%d groups fit only with 'memory_profile: small'; set it in %s"
                    .formatted(groupCount, existing.file()));
        }
        List<GroupConfig> added = generated.groups().subList(existingCount, groupCount);
        LocalCluster.requireFreePorts(generated.withGroups(added).listNodes());
        ClusterConfig extended = existing.withGroups(
                Stream.concat(existing.groups().stream(), added.stream()).toList());
        ClusterFile.write(extended);
        ClientOptionFile.write(extended, Credentials.initialize(extended));
    }

    private ClusterConfig createConfig(int totalGroupCount, int firstPort, MemoryBudget memory) {
        return new LocalTopology(
                        totalGroupCount,
                        1,
                        1,
                        memory.selectProfile(totalGroupCount),
                        PortLayout.fromBasePort(firstPort))
                .createConfig(directory);
    }

    /** Stops running processes if the option has changed, because a node reads it only at its start. */
    private void updateFaultInjection() {
        Path marker = getFaultInjectionMarker();
        if (Files.exists(marker) == faultInjection) {
            return;
        }
        try (LocalCluster cluster = openCluster()) {
            if (cluster.listProcesses().stream().anyMatch(LocalProcess::isRunning)) {
                printDiagnostic("restarting every process, because --enable-fault-injection has changed");
                cluster.stopAll();
            }
            if (faultInjection) {
                Files.createFile(marker);
            } else {
                Files.delete(marker);
            }
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot update " + marker, e);
        }
    }

    private void printSummary(ClusterConfig config, Credentials credentials) {
        String optionFile = ClientOptionFile.getPath(config).toString();
        StringBuilder text = new StringBuilder("all groups are writable: groups=%d nodes=%d memory_profile=%s\n"
                .formatted(
                        config.groups().size(),
                        config.listNodes().size(),
                        Names.formatConstant(config.memoryProfile())));
        for (CoordinatorConfig coordinator : config.coordinators()) {
            text.append("dashboard: %s\n".formatted(credentials.describeDashboard(coordinator)));
        }
        for (RouterConfig router : config.routers()) {
            text.append("router: write_address=%s read_address=%s\n"
                    .formatted(router.writeAddress(), router.readAddress()));
            String location = "//%s/?user=%s".formatted(router.writeAddress(), ClientOptionFile.getRouterUser(config));
            text.append("url: jdbc:mysql:%s&sslMode=VERIFY_IDENTITY&trustCertificateKeyStoreUrl=%s (password in %s)\n"
                    .formatted(location, credentials.getTrustStoreFile().toUri(), optionFile));
            text.append("url: jdbc:mariadb:%s&sslMode=verify-full&serverSslCert=%s (password in %s)\n"
                    .formatted(location, credentials.getAuthorityFile(), optionFile));
        }
        text.append("""

                export QUORATE_CLUSTER=%s
                mysql --defaults-file=%s    # or mariadb
                """.formatted(quoteForShell(config.file().toString()), quoteForShell(optionFile)));
        printResult(
                new Result(
                        config.file().toString(),
                        optionFile,
                        config.groups().size(),
                        config.memoryProfile(),
                        config.routers(),
                        config.coordinators().stream()
                                .map(CoordinatorConfig::getDashboardUrl)
                                .toList()),
                text.toString());
    }

    private static String quoteForShell(String word) {
        return word.matches("[\\w./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
