package io.quorate.cluster.admin;

import io.quorate.cluster.Address;
import io.quorate.cluster.admin.NodeStatus.State;
import io.quorate.cluster.admin.NodeStatus.Trust;
import io.quorate.platform.HostLoad;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Builds the view of a group whose nodes 1 to 5 are in zones a, a, b, b and c. Node 1 is the primary unless changed.
 */
public final class GroupViewBuilder {
    private final String name;
    private final Map<Integer, State> states = new HashMap<>(Map.of(1, State.RUNNING));
    private final Map<Integer, Trust> trusts = new HashMap<>();
    private final Set<Integer> unreachable = new HashSet<>();
    private final Set<Integer> pending = new TreeSet<>();
    private final Set<Integer> withFormerData = new HashSet<>();
    private final Set<Integer> drained = new HashSet<>();
    private final Map<Integer, Long> appliedIndexes = new HashMap<>();
    private final Set<Integer> withStalledLog = new HashSet<>();
    private final Set<Integer> withStalledTables = new HashSet<>();
    private final Set<Integer> recentlySlow = new HashSet<>();
    private final Map<Integer, HostLoad> hostLoads = new HashMap<>();
    private final Map<Integer, NodeStatus.Versions> versions = new HashMap<>();
    private final Map<Integer, List<NodeStatus.Alert>> alerts = new HashMap<>();
    private final Map<Integer, Long> logIndexes = new HashMap<>();
    private final Map<Integer, NodeStatus.DataState> dataStates = new HashMap<>();
    private final Map<Integer, Long> epochs = new HashMap<>();
    private double writesPerSecond;
    private long diskFreeBytes = 1L << 30;
    private long epoch = 1;
    private String idPrefix = "n";

    public GroupViewBuilder(String name) {
        this.name = name;
    }

    public GroupViewBuilder setState(State state, Integer... nodeNumbers) {
        List.of(nodeNumbers).forEach(number -> states.put(number, state));
        return this;
    }

    public GroupViewBuilder setTrust(Trust trust, Integer... nodeNumbers) {
        List.of(nodeNumbers).forEach(number -> trusts.put(number, trust));
        return this;
    }

    public GroupViewBuilder setUnreachable(Integer... nodeNumbers) {
        unreachable.addAll(List.of(nodeNumbers));
        return this;
    }

    public GroupViewBuilder setPending(Integer... nodeNumbers) {
        pending.addAll(List.of(nodeNumbers));
        return this;
    }

    public GroupViewBuilder setFormerData(Integer... nodeNumbers) {
        withFormerData.addAll(List.of(nodeNumbers));
        return this;
    }

    public GroupViewBuilder setAlert(String description, int nodeNumber) {
        alerts.put(nodeNumber, List.of(new NodeStatus.Alert(description, null)));
        return this;
    }

    public GroupViewBuilder setDrained(Integer... nodeNumbers) {
        drained.addAll(List.of(nodeNumbers));
        return this;
    }

    public GroupViewBuilder setTablesLost(Integer... nodeNumbers) {
        return setAppliedIndex(0, nodeNumbers);
    }

    public GroupViewBuilder setLog(
            long promisedEpoch, long logIndex, NodeStatus.DataState dataState, Integer... nodeNumbers) {
        for (int number : nodeNumbers) {
            epochs.put(number, promisedEpoch);
            logIndexes.put(number, logIndex);
            dataStates.put(number, dataState);
        }
        return this;
    }

    /** A log ends at index 10 unless changed. */
    public GroupViewBuilder setAppliedIndex(long index, Integer... nodeNumbers) {
        List.of(nodeNumbers).forEach(number -> appliedIndexes.put(number, index));
        return this;
    }

    public GroupViewBuilder setLogStalled(Integer... nodeNumbers) {
        withStalledLog.addAll(List.of(nodeNumbers));
        return this;
    }

    public GroupViewBuilder setTablesStalled(Integer... nodeNumbers) {
        withStalledTables.addAll(List.of(nodeNumbers));
        return this;
    }

    public GroupViewBuilder setRecentlySlow(Integer... nodeNumbers) {
        recentlySlow.addAll(List.of(nodeNumbers));
        return this;
    }

    public GroupViewBuilder setVersions(int applied, int supported, Integer... nodeNumbers) {
        List.of(nodeNumbers).forEach(number -> versions.put(number, new NodeStatus.Versions(applied, supported)));
        return this;
    }

    public GroupViewBuilder setWritesPerSecond(double rate) {
        writesPerSecond = rate;
        return this;
    }

    public GroupViewBuilder setHostLoad(HostLoad load, Integer... nodeNumbers) {
        List.of(nodeNumbers).forEach(number -> hostLoads.put(number, load));
        return this;
    }

    public GroupViewBuilder setDiskFreeBytes(long bytes) {
        diskFreeBytes = bytes;
        return this;
    }

    public GroupViewBuilder setEpoch(long newEpoch) {
        epoch = newEpoch;
        return this;
    }

    public GroupViewBuilder setIdPrefix(String prefix) {
        idPrefix = prefix;
        return this;
    }

    public GroupView build() {
        return new GroupView(
                name, IntStream.rangeClosed(1, 5).mapToObj(this::buildNode).toList());
    }

    private GroupView.NodeView buildNode(int number) {
        Address address = new Address("host" + number, 1);
        GroupMember member = new GroupMember(
                idPrefix + number,
                "aabbc".substring(number - 1, number),
                address,
                address,
                address,
                !pending.contains(number));
        if (unreachable.contains(number)) {
            return new GroupView.NodeView(member, null, "connection refused");
        }
        if (withFormerData.contains(number)) {
            return new GroupView.NodeView(member, null, "group_id=0, log_index=10", true);
        }
        State state = states.getOrDefault(number, State.STREAMING);
        NodeStatus status = new NodeStatus(
                member.id(),
                name,
                "1",
                state == State.RUNNING ? NodeStatus.Role.PRIMARY : NodeStatus.Role.REPLICA,
                state,
                trusts.getOrDefault(number, Trust.VERIFIED),
                drained.contains(number),
                epochs.getOrDefault(number, epoch),
                state == State.NO_PRIMARY ? null : "n1",
                logIndexes.getOrDefault(number, 10L),
                10,
                appliedIndexes.getOrDefault(number, 10L),
                1,
                versions.get(number),
                state == State.LAGGING ? 2.5 : 0,
                List.of(),
                pending.stream().map(pendingNumber -> idPrefix + pendingNumber).toList(),
                alerts.getOrDefault(number, List.of()),
                new NodeStatus.Resources(
                        diskFreeBytes,
                        1L << 30,
                        false,
                        withStalledLog.contains(number),
                        withStalledTables.contains(number),
                        Instant.MAX,
                        hostLoads.get(number)),
                new NodeStatus.Traffic(state == State.RUNNING ? writesPerSecond : 0, 0, null, null),
                null,
                new NodeStatus.Health(null, recentlySlow.contains(number), false),
                dataStates.get(number));
        return new GroupView.NodeView(member, status, null);
    }
}
