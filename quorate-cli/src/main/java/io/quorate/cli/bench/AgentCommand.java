package io.quorate.cli.bench;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.PeriodicTask;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.Address;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.cluster.http.HttpServer;
import io.quorate.cluster.security.Credentials;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.platform.BackgroundScheduler;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.group.NodeSupervisor;
import io.quorate.workload.group.RunningGroup;
import io.quorate.workload.load.ReaderService;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A process that serves a benchmark on another machine, with the certificate of a process of the cluster file. */
abstract class AgentCommand extends ClusterCommand {
    private static final int PORT_OFFSET = 1000;

    private static final AtomicBoolean SCHEDULER_STARTED = new AtomicBoolean();

    /** On a client machine, keeps compilations and handshakes from delaying requests until the process ends. */
    static void startThreadScheduler() {
        if (!SCHEDULER_STARTED.getAndSet(true)) {
            PeriodicTask.start(
                    "schedule threads",
                    BackgroundScheduler.ADJUSTMENT_INTERVAL,
                    new BackgroundScheduler(false)::adjustThreads);
        }
    }

    static Address getAgentAddress(ProcessConfig process) {
        return new Address(process.httpAddress().host(), process.httpAddress().port() + PORT_OFFSET);
    }

    /** Serves the routes that {@code agentFactory} adds until the process is terminated. */
    final <A> void serveAgent(ProcessConfig process, Function<HttpRoutes, A> agentFactory, Consumer<A> startAction)
            throws InterruptedException {
        Credentials credentials = Credentials.read(getCluster());
        HttpRoutes routes = new HttpRoutes(credentials, new PrometheusRegistry());
        A agent = agentFactory.apply(routes);
        HttpServer.start(getAgentAddress(process), TlsContexts.open(credentials, process.id()), routes);
        startAction.accept(agent);
        printDiagnostic("listening on " + getAgentAddress(process));
        new CountDownLatch(1).await();
    }

    @Command(
            name = "supervise",
            description =
                    "Run a node that benchmarks with --supervised may kill, start and ERASE. Listens 1000 above the node's HTTP port.")
    static final class Supervise extends AgentCommand {
        @Parameters(paramLabel = "NODE", description = "A node of the cluster file on this machine.")
        private String nodeId = "";

        @Option(
                names = "--launcher",
                paramLabel = "FILE",
                description =
                        "The quorate command that runs the node, which may be of another release (default: ${DEFAULT-VALUE}).")
        private String launcher = "quorate";

        @Override
        protected void runCommand() throws InterruptedException {
            NodeConfig node = getCluster().getNode(nodeId);
            ProcessBuilder command = new ProcessBuilder(
                            launcher,
                            "node",
                            "run",
                            nodeId,
                            "--cluster",
                            getCluster().file().toString(),
                            "--enable-fault-injection")
                    .inheritIO();
            serveAgent(node, routes -> new NodeSupervisor(node.dataDirectory(), command, routes), supervisor -> {
                Runtime.getRuntime().addShutdownHook(new Thread(supervisor::close));
                supervisor.startNode();
            });
        }
    }

    @Command(
            name = "reader",
            description =
                    "Send a share of the reads of benchmarks with --readers. Listens 1000 above the router's HTTP port.")
    static final class Reader extends AgentCommand {
        @Parameters(
                paramLabel = "ROUTER",
                description =
                        "A router of the cluster file on this machine. It carries the reads of a benchmark with --router, and otherwise need not run.")
        private String routerId = "";

        @Override
        protected void runCommand() throws InterruptedException {
            startThreadScheduler();
            serveAgent(
                    getCluster().getRouter(routerId),
                    routes -> new ReaderService(this::resolveEndpoints, routes),
                    _ -> {});
        }

        private GroupEndpoints resolveEndpoints(String group, boolean throughRouter) {
            RunningGroup running = new RunningGroup(getCluster(), getCluster().getGroup(group), getClient(), false);
            return throughRouter ? running.getEndpoints(getCluster().getRouter(routerId)) : running.getEndpoints();
        }
    }
}
