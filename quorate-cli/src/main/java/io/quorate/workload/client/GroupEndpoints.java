package io.quorate.workload.client;

import io.quorate.base.OperationException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The SQL addresses of one group.
 *
 * @param router the addresses that carry the load, or null if clients connect to the nodes directly
 */
public record GroupEndpoints(
        String name, List<SqlEndpoint> nodes, @Nullable Router router) {
    /** A router's write and read addresses. */
    public record Router(SqlEndpoint writeEndpoint, SqlEndpoint readEndpoint) {}

    public SqlEndpoint getNode(String nodeId) {
        return nodes.stream()
                .filter(node -> node.getName().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> OperationException.ofFailure("group %s has no node %s".formatted(name, nodeId)));
    }

    public GroupEndpoints withTextProtocol() {
        return new GroupEndpoints(
                name,
                nodes.stream().map(SqlEndpoint::withTextProtocol).toList(),
                router == null
                        ? null
                        : new Router(
                                router.writeEndpoint().withTextProtocol(),
                                router.readEndpoint().withTextProtocol()));
    }
}
