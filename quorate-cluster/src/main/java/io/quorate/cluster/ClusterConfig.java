package io.quorate.cluster;

import io.quorate.base.ByteSize;
import io.quorate.base.OperationException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The validated content of a cluster file. All paths are absolute.
 *
 * @param nodeMemory the memory budget of each node, or null to derive it from the machine
 * @param logRetention the most log that a node keeps for absent members and the binary log, or null for the default
 * @param binlogRetentionHours for how long a node keeps the binary log, as far as it fits
 * @param slowQueryMillis the duration from which a node logs a statement
 * @param coordinatorGroup the group whose tables hold the coordinators' state
 */
public record ClusterConfig(
        Path file,
        Path credentialsDirectory,
        MemoryProfile memoryProfile,
        @Nullable ByteSize nodeMemory,
        @Nullable ByteSize logRetention,
        int binlogRetentionHours,
        int slowQueryMillis,
        String coordinatorGroup,
        List<GroupConfig> groups,
        List<RouterConfig> routers,
        List<CoordinatorConfig> coordinators) {
    public static final int DEFAULT_BINLOG_RETENTION_HOURS = 24;
    public static final int DEFAULT_SLOW_QUERY_MILLIS = 1000;

    public ClusterConfig {
        groups = List.copyOf(groups);
        routers = List.copyOf(routers);
        coordinators = List.copyOf(coordinators);
    }

    public ClusterConfig withGroups(List<GroupConfig> newGroups) {
        return new ClusterConfig(
                file,
                credentialsDirectory,
                memoryProfile,
                nodeMemory,
                logRetention,
                binlogRetentionHours,
                slowQueryMillis,
                coordinatorGroup,
                newGroups,
                routers,
                coordinators);
    }

    public ClusterConfig withNodeMemory(@Nullable ByteSize newNodeMemory) {
        return new ClusterConfig(
                file,
                credentialsDirectory,
                memoryProfile,
                newNodeMemory,
                logRetention,
                binlogRetentionHours,
                slowQueryMillis,
                coordinatorGroup,
                groups,
                routers,
                coordinators);
    }

    public List<NodeConfig> listNodes() {
        return groups.stream().flatMap(group -> group.nodes().stream()).toList();
    }

    /** Includes {@code node} itself, if the file lists it. */
    public long countNodesOnHostOf(NodeConfig node) {
        return listNodes().stream()
                .map(NodeConfig::peerAddress)
                .filter(node.peerAddress()::hasSameHost)
                .count();
    }

    public List<ProcessConfig> listProcesses() {
        return Stream.of(listNodes(), routers, coordinators)
                .<ProcessConfig>flatMap(List::stream)
                .toList();
    }

    public GroupConfig getGroup(String name) {
        return getByName("group", name, groups, GroupConfig::name);
    }

    public NodeConfig getNode(String id) {
        return getByName("node", id, listNodes(), NodeConfig::id);
    }

    public ProcessConfig getProcess(String id) {
        return getByName("process", id, listProcesses(), ProcessConfig::id);
    }

    /** Returns the router {@code id}, or the only router if {@code id} is null. */
    public RouterConfig getRouter(@Nullable String id) {
        return getByName("router", id, routers, RouterConfig::id);
    }

    /** Returns the coordinator {@code id}, or the only coordinator if {@code id} is null. */
    public CoordinatorConfig getCoordinator(@Nullable String id) {
        return getByName("coordinator", id, coordinators, CoordinatorConfig::id);
    }

    private <T> T getByName(String kind, @Nullable String name, List<T> candidates, Function<T, String> getName) {
        for (T candidate : candidates) {
            if (name == null ? candidates.size() == 1 : getName.apply(candidate).equals(name)) {
                return candidate;
            }
        }
        if (candidates.isEmpty()) {
            throw OperationException.ofInvalidInput("%s lists no %s".formatted(file, kind));
        }
        int listedCount = 8;
        String names = candidates.stream()
                .limit(listedCount)
                .map(getName)
                .collect(Collectors.joining(", ", "", candidates.size() > listedCount ? ", ..." : ""));
        String cause = name == null ? "the " + kind + " id is required" : "unknown " + kind + " '" + name + "'";
        throw OperationException.ofInvalidInput("%s: %s lists %s".formatted(cause, file, names));
    }
}
