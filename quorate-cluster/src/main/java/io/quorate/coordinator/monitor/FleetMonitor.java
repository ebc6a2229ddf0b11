package io.quorate.coordinator.monitor;

import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFileWatcher;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.ClusterView;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.status.ClusterReport;
import io.quorate.cluster.status.CoordinatorStatus;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The most recent view of every group, and a short history of its traffic. One thread refreshes it; any thread may read
 * it.
 */
public final class FleetMonitor {
    private static final int HISTORY_LENGTH = 300;

    private final ClusterFileWatcher clusterFile;
    private final ClusterClient client;
    private final Map<String, Deque<TrafficSample>> groupHistories = new HashMap<>();
    private final Deque<TrafficSample> fleetHistory = new ArrayDeque<>();
    private volatile ClusterView view = new ClusterView(List.of(), List.of());

    public FleetMonitor(ClusterFileWatcher clusterFile, ClusterClient client) {
        this.clusterFile = clusterFile;
        this.client = client;
    }

    public ClusterConfig readConfig() {
        return clusterFile.readConfig();
    }

    public ClusterView getView() {
        return view;
    }

    public List<GroupView> listGroups() {
        return view.groups();
    }

    public Optional<GroupView> findGroup(String name) {
        return listGroups().stream().filter(group -> group.name().equals(name)).findFirst();
    }

    public Optional<GroupMember> findPrimary(String group) {
        return findGroup(group).flatMap(GroupView::findPrimary);
    }

    /** Returns the samples of {@code group}, or of the whole cluster if it is null, oldest first. */
    public synchronized List<TrafficSample> listTraffic(@Nullable String group) {
        return List.copyOf(group == null ? fleetHistory : groupHistories.getOrDefault(group, new ArrayDeque<>()));
    }

    /** Returns whether every coordinator that precedes {@code id} in the cluster file is unreachable. */
    public boolean isFirstReachableCoordinator(String id) {
        return clusterFile.readConfig().coordinators().stream()
                .takeWhile(coordinator -> !coordinator.id().equals(id))
                .noneMatch(view::isReachable);
    }

    /** Asks the nodes of {@code groupNames} now, on the calling thread. */
    public ClusterReport readCurrentReport(List<String> groupNames) {
        ClusterConfig cluster = clusterFile.readConfig();
        return ClusterReport.fromView(client.readCluster(
                cluster, groupNames.stream().map(cluster::getGroup).toList(), CoordinatorStatus.NODE_TIMEOUT));
    }

    /** Asks the nodes of {@code group} now, on the calling thread. */
    public GroupView readCurrentGroup(String group) {
        return client.readGroup(clusterFile.readConfig().getGroup(group));
    }

    public void refreshGroups() {
        ClusterConfig cluster = clusterFile.readConfig();
        view = client.readCluster(cluster, cluster.groups(), ClusterClient.STATUS_TIMEOUT);
        recordTraffic(view.groups());
    }

    private synchronized void recordTraffic(List<GroupView> groups) {
        Instant now = Instant.now();
        appendSample(fleetHistory, TrafficSample.summarizeGroups(now, groups));
        for (GroupView group : groups) {
            appendSample(
                    groupHistories.computeIfAbsent(group.name(), _ -> new ArrayDeque<>()),
                    TrafficSample.summarizeGroups(now, List.of(group)));
        }
    }

    private static void appendSample(Deque<TrafficSample> history, TrafficSample sample) {
        if (history.size() == HISTORY_LENGTH) {
            history.removeFirst();
        }
        history.addLast(sample);
    }
}
