package io.quorate.coordinator.dashboard;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.GroupViewBuilder;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.cluster.http.HttpServer;
import io.quorate.cluster.security.Credentials;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.coordinator.rollout.FakeGroups;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The admin listeners of many nodes in one process. Their migrations are those of {@link FakeGroups}. */
final class MockFleet implements AutoCloseable {
    final FakeGroups migrations = new FakeGroups();

    private final ClusterConfig cluster;
    private final TlsContexts tls;
    private final Map<NodeConfig, HttpServer> servers = new ConcurrentHashMap<>();

    /** Every listener has the certificate of {@code processId}, which is valid for the loopback address. */
    MockFleet(ClusterConfig cluster, Credentials credentials, String processId) {
        this.cluster = cluster;
        tls = TlsContexts.open(credentials, processId);
        for (NodeConfig node : cluster.listNodes()) {
            HttpRoutes routes = new HttpRoutes(credentials, new PrometheusRegistry());
            routes.addEndpoint(NodeApi.STATUS, _ -> createStatus(node));
            routes.addEndpoint(
                    NodeApi.EVENTS,
                    _ -> new NodeApi.EventList(List.of(new GroupEvent(
                            Instant.EPOCH,
                            node.group(),
                            1,
                            GroupEvent.Type.PROMOTION,
                            node.group() + "-n1",
                            "group created",
                            null,
                            1L))));
            Stream.of(
                            MigrationApi.START,
                            MigrationApi.SHOW,
                            MigrationApi.CONTROL,
                            MigrationApi.LIST,
                            MigrationApi.FENCE,
                            MigrationApi.ESTIMATE)
                    .forEach(endpoint -> addMigrationRoute(routes, node.group(), endpoint));
            servers.put(node, HttpServer.start(node.httpAddress(), tls, routes));
        }
    }

    void stopNodes(Predicate<NodeConfig> selection) {
        servers.keySet().stream()
                .filter(selection)
                .toList()
                .forEach(node -> servers.remove(node).close());
    }

    @Override
    public void close() {
        stopNodes(_ -> true);
        tls.close();
    }

    private <Q, R> void addMigrationRoute(HttpRoutes routes, String group, Endpoint<Q, R> endpoint) {
        routes.addEndpoint(endpoint, request -> migrations.callPrimary(group, endpoint, request));
    }

    private NodeStatus createStatus(NodeConfig node) {
        GroupConfig group = cluster.getGroup(node.group());
        List<NodeConfig> running =
                group.nodes().stream().filter(servers::containsKey).toList();
        GroupViewBuilder view = new GroupViewBuilder(group.name())
                .setIdPrefix(group.name() + "-n")
                .setVersions(4, 4, 1, 2, 3, 4, 5);
        if (running.size() < 3) {
            view.setState(NodeStatus.State.NO_PRIMARY, 1, 2, 3, 4, 5);
        } else {
            NodeConfig primary = running.get(cluster.groups().indexOf(group) % running.size());
            view.setState(NodeStatus.State.STREAMING, 1)
                    .setState(NodeStatus.State.RUNNING, group.nodes().indexOf(primary) + 1);
        }
        return view.build().findNode(node.id()).orElseThrow().status();
    }
}
