package io.quorate.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.cluster.Address;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.cluster.http.HttpServer;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.cluster.security.Credentials;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.testing.ClusterFixture;
import io.quorate.workload.bench.BenchSettings;
import io.quorate.workload.bench.MainJob;
import io.quorate.workload.bench.MigrationResult;
import io.quorate.workload.group.NodeSupervisor;
import io.quorate.workload.group.RunningGroup;
import io.quorate.workload.group.SupervisedGroup;
import io.quorate.workload.load.LoadSettings;
import io.quorate.workload.load.ReaderService;
import io.quorate.workload.load.RemoteReader;
import io.quorate.workload.table.TableChange;
import io.quorate.workload.table.TableShape;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the main job's faults through supervisors, with cold tables and half of the reads sent by a reader service. */
class SeparateMachinesIT {
    private static final int READS_PER_SECOND = 600;

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withRouters(1).withoutAutomaticStart();

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Map<ProcessConfig, Address> agentAddresses = new HashMap<>();

    @AfterEach
    void closeAgents() throws Exception {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }

    @Test
    void injectsEveryFaultAndMergesRemoteReads(@TempDir Path logDirectory) {
        GroupConfig config = cluster.getConfig().getGroup("g1");
        ClusterClient client = cluster.getCluster().getClient();
        RunningGroup group = new RunningGroup(cluster.getConfig(), config, client, false);
        for (NodeConfig node : config.nodes()) {
            ProcessBuilder launcher = new ProcessBuilder(LaunchOptions.forTemporaryCluster()
                            .buildCommand(
                                    List.of("-Xmx512m"),
                                    List.of(
                                            "node",
                                            "run",
                                            node.id(),
                                            "--cluster=" + cluster.getConfig().file(),
                                            "--enable-fault-injection")))
                    .redirectErrorStream(true)
                    .redirectOutput(logDirectory.resolve(node.id()).toFile());
            startAgent(node, routes -> new NodeSupervisor(node.dataDirectory(), launcher, routes));
        }
        RouterConfig router = cluster.getConfig().getRouter(null);
        assertThat(group.getEndpoints(router).router().readEndpoint().getName()).isEqualTo(router.id() + "-read");
        startAgent(router, routes -> new ReaderService((_, _) -> group.getEndpoints(), routes));
        BenchSettings settings = new BenchSettings(
                TableShape.ORDERS,
                TableChange.MAIN_JOB,
                100_000,
                1,
                LoadSettings.PEAK.withRates(300, READS_PER_SECOND),
                Duration.ofSeconds(2),
                Duration.ofSeconds(5),
                true,
                true,
                BenchSettings.NO_DEADLINE,
                table -> List.of(new RemoteReader(client.getAdminClient(), agentAddresses.get(router), "g1", table)),
                _ -> {});

        MigrationResult result = (MigrationResult) MainJob.runHalf(
                        () -> SupervisedGroup.recreateGroup(group, agentAddresses::get, false),
                        settings,
                        Duration.ofMillis(300),
                        false)
                .result();

        assertThat(result.events().toString()).contains("kill replica", "kill lagging replica", "kill primary");
        assertThat(result.correctness().listSafetyChecks()).allMatch(Check::passed);
        assertThat(result.readsBefore().completed())
                .isEqualTo(result.readsBefore().offered())
                .isGreaterThan(READS_PER_SECOND);
        assertThat(result.nodes()).hasSize(5).allMatch(node -> node.peakResidentBytes() > 0);
        assertThat(result.eviction()).isNotNull().matches(eviction -> eviction.busyThreads() > 0);
        assertThat(result.nodes()).anyMatch(node -> node.diskReadsBefore().requestsPerSecond() > 0);
    }

    private void startAgent(ProcessConfig process, Function<HttpRoutes, AutoCloseable> agentFactory) {
        List<Address> freeAddresses = cluster.getSpareGroup().nodes().stream()
                .flatMap(node -> node.listAddresses().stream())
                .toList();
        Address address = freeAddresses.get(agentAddresses.size());
        agentAddresses.put(process, address);
        Credentials credentials = cluster.getCluster().getCredentials();
        HttpRoutes routes = new HttpRoutes(credentials, new PrometheusRegistry());
        resources.push(agentFactory.apply(routes));
        TlsContexts tls = TlsContexts.open(credentials, process.id());
        resources.push(tls);
        resources.push(HttpServer.start(address, tls, routes));
    }
}
