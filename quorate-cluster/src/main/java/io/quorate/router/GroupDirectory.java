package io.quorate.router;

import io.netty.channel.EventLoopGroup;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFileWatcher;
import io.quorate.cluster.GroupConfig;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The groups of the cluster file. A group is monitored from the first login that selects it. Thread-safe. */
final class GroupDirectory {
    private final RouterContext router;
    private final EventLoopGroup monitorLoops;
    private final Map<String, GroupMonitor> monitors = new ConcurrentHashMap<>();
    private final ClusterFileWatcher clusterFile;
    private volatile ClusterConfig cluster;

    GroupDirectory(ClusterConfig cluster, RouterContext router, EventLoopGroup monitorLoops) {
        this.cluster = cluster;
        this.router = router;
        clusterFile = new ClusterFileWatcher(cluster);
        this.monitorLoops = monitorLoops;
    }

    /** Returns the monitor of group {@code name}, or of the only group if that is null; or throws error 1045. */
    GroupMonitor getMonitor(@Nullable String name) {
        List<GroupConfig> groups = cluster.groups();
        for (GroupConfig group : groups) {
            if (name == null ? groups.size() == 1 : group.name().equals(name)) {
                return monitors.computeIfAbsent(group.name(), _ -> startMonitor(group));
            }
        }
        String cause = name == null ? "the cluster has several groups" : "unknown group '" + name + "'";
        throw new SqlException(
                ErrorCode.ACCESS_DENIED, "Access denied: " + cause + "; connect with the user name USER@GROUP");
    }

    /** Reads the cluster file again if it has changed, so that an added group or a new generation needs no restart. */
    void reloadClusterFile() {
        ClusterConfig current = clusterFile.readConfig();
        if (!current.equals(cluster)) {
            cluster = current;
            for (GroupConfig group : cluster.groups()) {
                GroupMonitor monitor = monitors.get(group.name());
                if (monitor != null) {
                    monitor.resetMembers(group);
                }
            }
        }
    }

    private GroupMonitor startMonitor(GroupConfig group) {
        GroupMonitor monitor = new GroupMonitor(group, router, monitorLoops.next());
        monitor.start();
        return monitor;
    }
}
