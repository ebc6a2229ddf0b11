package io.quorate.cluster.local;

import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.CoordinatorConfig;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.RouterConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of a local cluster: groups {@code g1...} of five nodes in three zones, routers {@code r1...} and
 * coordinators {@code c1...}.
 */
public record LocalTopology(
        int groupCount, int routerCount, int coordinatorCount, MemoryProfile memoryProfile, PortLayout ports) {
    private static final List<String> ZONES = List.of("a", "b", "c");
    public static final int NODES_PER_GROUP = 5;

    /** Returns the cluster file of this topology in {@code directory}, without writing it. */
    public ClusterConfig createConfig(Path directory) {
        Path file = LocalCluster.getClusterFile(directory);
        List<GroupConfig> groups = IntStream.range(0, groupCount)
                .mapToObj(index -> createGroup(file, index))
                .toList();
        return new ClusterConfig(
                file,
                ClusterFile.getDefaultCredentialsDirectory(file),
                memoryProfile,
                null,
                null,
                ClusterConfig.DEFAULT_BINLOG_RETENTION_HOURS,
                ClusterConfig.DEFAULT_SLOW_QUERY_MILLIS,
                groups.getFirst().name(),
                groups,
                IntStream.range(0, routerCount).mapToObj(this::createRouter).toList(),
                IntStream.range(0, coordinatorCount)
                        .mapToObj(index -> new CoordinatorConfig("c" + (index + 1), ports.getCoordinatorAddress(index)))
                        .toList());
    }

    private GroupConfig createGroup(Path file, int groupIndex) {
        String name = "g" + (groupIndex + 1);
        List<NodeConfig> nodes = new ArrayList<>();
        for (int memberIndex = 0; memberIndex < NODES_PER_GROUP; memberIndex++) {
            String id = name + "-n" + (memberIndex + 1);
            int nodeIndex = groupIndex * NODES_PER_GROUP + memberIndex;
            // 2 + 2 + 1 nodes, with the single node's zone rotating from group to group.
            String zone = ZONES.get((memberIndex / 2 + groupIndex) % ZONES.size());
            nodes.add(new NodeConfig(
                    id,
                    name,
                    zone,
                    ports.getNodeAddress(nodeIndex, 0),
                    ports.getNodeAddress(nodeIndex, 1),
                    ports.getNodeAddress(nodeIndex, 2),
                    ClusterFile.getDefaultDataDirectory(file, id)));
        }
        return new GroupConfig(name, nodes);
    }

    private RouterConfig createRouter(int index) {
        return new RouterConfig(
                "r" + (index + 1),
                null,
                ports.getRouterAddress(index, 0),
                ports.getRouterAddress(index, 1),
                ports.getRouterAddress(index, 2));
    }
}
