package io.quorate.workload.group;

import io.quorate.base.OperationException;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.security.Credentials;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.client.SqlAccount;
import io.quorate.workload.client.SqlEndpoint;
import java.util.List;
import java.util.Optional;

/** A group of a cluster that was started elsewhere. The caller owns {@code client}. */
public final class RunningGroup implements TargetGroup {
    private final GroupEndpoints endpoints;
    private final GroupAdmin admin;
    private final SqlAccount account;

    /** With {@code throughRouter}, the load goes through one of the cluster's routers. */
    public RunningGroup(ClusterConfig cluster, GroupConfig group, ClusterClient client, boolean throughRouter) {
        this(cluster, group, client, throughRouter, true);
    }

    /** Only a temporary cluster, whose credentials end with its run, may have {@code verifiesServers} false. */
    RunningGroup(
            ClusterConfig cluster,
            GroupConfig group,
            ClusterClient client,
            boolean throughRouter,
            boolean verifiesServers) {
        Credentials credentials = Credentials.read(cluster);
        account = new SqlAccount(
                Credentials.ADMIN_USER,
                credentials.adminPassword(),
                verifiesServers ? credentials.getAuthorityFile() : null);
        List<SqlEndpoint> nodes = group.nodes().stream()
                .map(node -> new SqlEndpoint(node.id(), node.sqlAddress(), account))
                .toList();
        this.endpoints = new GroupEndpoints(
                group.name(),
                nodes,
                throughRouter ? createRouter(selectRouter(cluster, group), group.name(), account) : null);
        this.admin = new GroupAdmin(client, group);
    }

    @Override
    public GroupEndpoints getEndpoints() {
        return endpoints;
    }

    /** Returns the endpoints for a client that has a router of its own. */
    public GroupEndpoints getEndpoints(RouterConfig router) {
        return new GroupEndpoints(endpoints.name(), endpoints.nodes(), createRouter(router, endpoints.name(), account));
    }

    @Override
    public Optional<GroupAdmin> findAdmin() {
        return Optional.of(admin);
    }

    private static RouterConfig selectRouter(ClusterConfig cluster, GroupConfig group) {
        if (cluster.routers().isEmpty()) {
            throw OperationException.ofInvalidInput(cluster.file() + " lists no router");
        }
        return cluster.routers()
                .get(cluster.groups().indexOf(group) % cluster.routers().size());
    }

    private static GroupEndpoints.Router createRouter(RouterConfig router, String groupName, SqlAccount nodeAccount) {
        SqlAccount account = new SqlAccount(
                nodeAccount.user() + "@" + groupName, nodeAccount.password(), nodeAccount.certificateAuthorityFile());
        return new GroupEndpoints.Router(
                new SqlEndpoint(router.id() + "-write", router.writeAddress(), account),
                new SqlEndpoint(router.id() + "-read", router.readAddress(), account));
    }
}
