package io.quorate.node.admin;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.OperationException;
import io.quorate.cluster.Names;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.cluster.http.WebResponse;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.migration.DiskSpace;
import io.quorate.node.disk.DiskMeter;
import io.quorate.node.health.HealthMetrics;
import io.quorate.node.health.HealthMonitor;
import io.quorate.node.identity.IdentityMonitor;
import io.quorate.node.metrics.TrafficMonitor;
import io.quorate.node.replica.DrainMarker;
import io.quorate.node.replica.FaultInjection;
import io.quorate.node.replica.Replica;
import io.quorate.replication.NodeId;
import io.quorate.sql.session.SqlEngine;
import io.quorate.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Adds a node's status, promotion, drain and fault endpoints to its HTTP routes, and its gauges to its metrics. */
public final class AdminService {
    /** {@code faultInjection} is null unless the node was started with {@code --enable-fault-injection}. */
    public record Dependencies(
            NodeConfig config,
            Replica replica,
            SqlEngine engine,
            Store store,
            TlsContexts tls,
            TrafficMonitor traffic,
            DrainMarker drainMarker,
            HealthMonitor health,
            IdentityMonitor identity,
            Supplier<List<GroupEvent>> events,
            Supplier<List<NodeStatus.Alert>> alerts,
            DiskSpace diskSpace,
            DiskMeter diskMeter,
            @Nullable FaultInjection faultInjection) {}

    private AdminService() {}

    public static void registerRoutes(HttpRoutes routes, PrometheusRegistry registry, Dependencies node) {
        StatusReader statusReader = new StatusReader(node);
        NodeMetrics.registerGauges(registry, statusReader::readStatus);
        OverloadReporter.registerMetrics(registry, node.engine().getAdmissionControl());
        HealthMetrics.registerGauges(registry, node.config(), node.health());
        NodeMetrics.registerCompactionGauges(registry, node.config(), node.store());
        routes.addPublicPage("/primary", _ -> answerCheck(statusReader.readStatus(), NodeStatus::isWritable));
        routes.addPublicPage("/replica", _ -> answerCheck(statusReader.readStatus(), NodeStatus::acceptsRoutedReads));
        routes.addEndpoint(NodeApi.STATUS, _ -> statusReader.readStatus());
        routes.addEndpoint(
                NodeApi.EVENTS, _ -> new NodeApi.EventList(node.events().get()));
        routes.addAction(NodeApi.DRAIN, request -> node.drainMarker().setDrained(request.drained()));

        GroupOperations operations = new GroupOperations(node.config(), node.replica(), node.engine());
        routes.addAction(NodeApi.CREATE_GROUP, operations::createGroup);
        routes.addEndpoint(NodeApi.FAILOVER, operations::runFailover);
        routes.addEndpoint(NodeApi.SWITCHOVER, operations::runSwitchover);
        routes.addAction(NodeApi.TRUST_DISK, _ -> operations.trustDisk());
        registerFaultRoutes(routes, node);
    }

    private static void registerFaultRoutes(HttpRoutes routes, Dependencies node) {
        routes.addAction(
                NodeApi.DELAY_APPLY,
                request -> requireFaultInjection(node).setApplyDelay(Duration.ofMillis(request.delayMillis())));
        routes.addAction(NodeApi.STALL_TABLE_FILES, request -> {
            requireFaultInjection(node);
            node.store().stallTableFiles(Duration.ofMillis(request.durationMillis()), request.intermittent());
        });
        routes.addAction(
                NodeApi.BLOCK_PEERS,
                request -> requireFaultInjection(node)
                        .setBlockedPeers(
                                request.peers().stream().map(NodeId::new).collect(Collectors.toSet()),
                                request.minMessageBytes()));
        routes.addAction(NodeApi.LIMIT_RETENTION, request -> {
            requireFaultInjection(node);
            node.diskMeter().injectRetentionLimit(request.bytes());
        });
        routes.addAction(NodeApi.LIMIT_DISK, request -> {
            requireFaultInjection(node);
            node.diskSpace().injectLimit(request.availableBytes());
        });
    }

    private static WebResponse answerCheck(NodeStatus status, Predicate<NodeStatus> check) {
        return WebResponse.ofText(check.test(status) ? 200 : 503, Names.formatConstant(status.state()));
    }

    private static FaultInjection requireFaultInjection(Dependencies node) {
        FaultInjection faultInjection = node.faultInjection();
        if (faultInjection == null) {
            throw OperationException.ofRefusal(
                    "node " + node.config().id() + " was started without --enable-fault-injection");
        }
        return faultInjection;
    }
}
