package io.quorate.coordinator;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.PeriodicTask;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFileWatcher;
import io.quorate.cluster.CoordinatorConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.migration.LossClassifier;
import io.quorate.cluster.admin.migration.RolloutApi;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.cluster.http.HttpServer;
import io.quorate.cluster.security.Credentials;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.cluster.status.CoordinatorStatus;
import io.quorate.coordinator.dashboard.Dashboard;
import io.quorate.coordinator.monitor.FleetMonitor;
import io.quorate.coordinator.monitor.RolloutMonitor;
import io.quorate.coordinator.rollout.RolloutService;
import io.quorate.coordinator.rollout.SqlRolloutStore;
import io.quorate.coordinator.rollout.TableResolver;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;

/** Wires one coordinator. It keeps no durable state of its own, and any number of coordinators may run at once. */
public final class Coordinator implements AutoCloseable {

    private static final Duration MONITOR_INTERVAL = Duration.ofSeconds(1);
    private static final Duration ROLLOUT_INTERVAL = Duration.ofMillis(500);
    private static final Duration BALANCE_INTERVAL = Duration.ofSeconds(2);

    private final ClusterClient client;
    private final TlsContexts tls;
    private final SqlRolloutStore store;
    private final HttpServer server;
    private final List<PeriodicTask> tasks;

    /** Starts the coordinator {@code config}. */
    public Coordinator(
            ClusterConfig cluster,
            Credentials credentials,
            CoordinatorConfig config,
            TableResolver tableResolver,
            LossClassifier lossClassifier) {
        ClusterFileWatcher clusterFile = new ClusterFileWatcher(cluster);
        client = new ClusterClient(credentials);
        tls = TlsContexts.open(credentials, config);
        FleetMonitor monitor = new FleetMonitor(clusterFile, client);
        store = new SqlRolloutStore(clusterFile, client, credentials);
        RolloutService rollouts = new RolloutService(
                store,
                new PrimaryGateway(monitor, client.getAdminClient()),
                tableResolver,
                lossClassifier,
                InstantSource.system());
        RolloutMonitor rolloutMonitor = new RolloutMonitor(monitor, rollouts);
        PrimaryBalancer balancer = new PrimaryBalancer(config.id(), monitor, client.getAdminClient());

        PrometheusRegistry registry = new PrometheusRegistry();
        FleetMetrics.registerGauges(registry, monitor, rollouts);
        HttpRoutes routes = new HttpRoutes(credentials, registry);
        routes.addEndpoint(
                CoordinatorStatus.READ,
                request ->
                        monitor.readCurrentReport(request.groups()).addRolloutProblems(rolloutMonitor.listProblems()));
        routes.addEndpoint(
                CoordinatorStatus.LIST_ROLLOUT_PROBLEMS,
                _ -> new CoordinatorStatus.ProblemList(rolloutMonitor.listProblems()));
        routes.addEndpoint(RolloutApi.START, request -> {
            request.groups().forEach(clusterFile.readConfig()::getGroup);
            return rollouts.startRollout(request);
        });
        routes.addEndpoint(RolloutApi.SHOW, request -> rollouts.showRollout(request.id()));
        routes.addEndpoint(RolloutApi.LIST, _ -> new RolloutApi.RolloutList(rollouts.listRollouts()));
        routes.addEndpoint(RolloutApi.CONTROL, rollouts::controlRollout);
        routes.addEndpoint(RolloutApi.DISMISS, request -> rollouts.dismissRollout(request.id()));
        new Dashboard(monitor, rolloutMonitor, client.getAdminClient())
                .registerRoutes(routes, credentials.readDashboardPassword());

        server = HttpServer.start(config.httpAddress(), tls, routes);
        tasks = List.of(
                PeriodicTask.start("monitor groups", MONITOR_INTERVAL, monitor::refreshGroups),
                PeriodicTask.start("advance rollouts", ROLLOUT_INTERVAL, rollouts::advanceRollouts),
                PeriodicTask.start("review rollouts", MONITOR_INTERVAL, rolloutMonitor::reviewAfterRestore),
                PeriodicTask.start("balance primaries", BALANCE_INTERVAL, balancer::balancePrimaries));
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
        server.close();
        store.close();
        tls.close();
        client.close();
    }
}
