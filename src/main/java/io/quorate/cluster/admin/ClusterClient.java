package io.quorate.cluster.admin;

import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.Deadline;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.OperationException.Kind;
import io.quorate.cluster.Parallel;
import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.admin.GroupView.NodeView;
import io.quorate.cluster.security.Credentials;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Addresses the groups of a cluster without a coordinator. The cluster file only provides the first addresses to ask:
 * the replicated membership that nodes report overrides it. Thread-safe.
 */
public final class ClusterClient implements AutoCloseable {
    /** The time after which a node that has not reported its status counts as unreachable. */
    public static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    /** Covers the restart of a process, so that a request is not refused for a momentary loss of the majority. */
    private static final Duration NO_MAJORITY_TIMEOUT = Duration.ofSeconds(3);

    private final AdminClient adminClient;
    private final Supplier<List<GroupConfig>> clusterGroups;
    private final Map<String, List<GroupMember>> knownMembers = new ConcurrentHashMap<>();
    private final Map<String, Address> knownPrimaries = new ConcurrentHashMap<>();

    /** For a caller that knows one group. */
    public ClusterClient(Credentials credentials) {
        this(credentials, List::of);
    }

    /** @param clusterGroups supplies all groups of the cluster file, to recognize a node that reports another one */
    public ClusterClient(Credentials credentials, Supplier<List<GroupConfig>> clusterGroups) {
        adminClient = new AdminClient(credentials);
        this.clusterGroups = clusterGroups;
    }

    public AdminClient getAdminClient() {
        return adminClient;
    }

    /** Reads {@code groups}, and checks the routers and coordinators of {@code cluster} meanwhile. */
    public ClusterView readCluster(ClusterConfig cluster, List<GroupConfig> groups, Duration timeout) {
        BatchDeadline deadline = startStatusDeadline(timeout);
        List<ProcessConfig> processes = Stream.<ProcessConfig>concat(
                        cluster.routers().stream(), cluster.coordinators().stream())
                .toList();
        var failures = CompletableFuture.supplyAsync(
                () -> Parallel.mapAll(processes, process -> checkProcess(process, deadline)),
                Thread::startVirtualThread);
        return new ClusterView(
                Parallel.mapAll(groups, group -> readGroup(group, deadline)),
                failures.join().stream().flatMap(Optional::stream).toList());
    }

    public List<GroupView> readGroups(List<GroupConfig> groups) {
        BatchDeadline deadline = startStatusDeadline(STATUS_TIMEOUT);
        return Parallel.mapAll(groups, group -> readGroup(group, deadline));
    }

    /** Returns the statuses of those {@code nodes} that answer and are not empty, whatever their group identity. */
    public List<NodeStatus> readStatuses(List<GroupMember> nodes) {
        Map<String, NodeView> replies = new HashMap<>();
        readMissingNodes(nodes, replies, startStatusDeadline(STATUS_TIMEOUT));
        return listMemberStatuses(replies);
    }

    /** Asks every member of {@code group} for its status, in parallel. */
    public GroupView readGroup(GroupConfig group) {
        return readGroup(group, startStatusDeadline(STATUS_TIMEOUT));
    }

    private GroupView readGroup(GroupConfig group, BatchDeadline deadline) {
        List<GroupMember> configured =
                group.nodes().stream().map(GroupMember::fromConfig).toList();
        List<GroupMember> previous = knownMembers.getOrDefault(group.name(), configured);
        Map<String, NodeView> replies = new HashMap<>();
        readMissingNodes(Stream.concat(previous.stream(), configured.stream()).toList(), replies, deadline);
        discardOtherGroups(group, previous, replies);
        List<NodeStatus> statuses = listMemberStatuses(replies);
        Optional<NodeStatus> newest = statuses.stream()
                .filter(status -> !ReportedIdentity.isSuperseded(status, statuses))
                .max(Comparator.comparingLong(NodeStatus::epoch)
                        .thenComparingLong(NodeStatus::commitIndex)
                        .thenComparing(NodeStatus::isWritable));
        List<GroupMember> members = newest.map(NodeStatus::members).orElse(previous);
        knownMembers.put(group.name(), members);
        readMissingNodes(members, replies, startStatusDeadline(STATUS_TIMEOUT));
        discardOtherGroups(group, members, replies);
        GroupView view = new GroupView(
                group.name(),
                members.stream()
                        .map(member -> {
                            NodeView reply = Objects.requireNonNull(replies.get(toReplyKey(member)));
                            return new NodeView(member, reply.status(), reply.error());
                        })
                        .toList(),
                findMissingMembers(configured, members),
                newest.map(status -> findForeignNodeIds(statuses, status)).orElse(List.of()));
        // The primary of a replaced group may stay writable, so locatePrimary would keep it.
        view.findPrimary().ifPresent(primary -> knownPrimaries.replace(group.name(), primary.httpAddress()));
        return view;
    }

    private void discardOtherGroups(GroupConfig group, List<GroupMember> known, Map<String, NodeView> replies) {
        replies.replaceAll((_, reply) -> Optional.ofNullable(reply.status())
                .flatMap(status -> findOtherGroup(group, known, status))
                .map(name -> new NodeView(reply.member(), null, "it or most of its members belong to group " + name))
                .orElse(reply));
    }

    private Optional<String> findOtherGroup(GroupConfig group, List<GroupMember> known, NodeStatus status) {
        return status.group().equals(group.name())
                ? GroupConfig.findOtherGroup(group.name(), listIds(status.members()), listIds(known), clusterGroups)
                : Optional.of(status.group());
    }

    private static List<String> listIds(List<GroupMember> members) {
        return members.stream().map(GroupMember::id).toList();
    }

    private static List<NodeStatus> listMemberStatuses(Map<String, NodeView> replies) {
        return replies.values().stream()
                .map(NodeView::status)
                .filter(Objects::nonNull)
                .filter(status -> !status.members().isEmpty())
                .toList();
    }

    private static List<String> findForeignNodeIds(List<NodeStatus> statuses, NodeStatus newest) {
        return statuses.stream()
                .filter(status -> !Objects.equals(status.groupId(), newest.groupId()))
                .filter(status -> status.isServing() || ReportedIdentity.isOtherSuccessor(status, newest, statuses))
                .map(NodeStatus::id)
                .sorted()
                .toList();
    }

    private static List<String> findMissingMembers(List<GroupMember> configured, List<GroupMember> members) {
        List<String> memberIds = listIds(members);
        return members.size() >= configured.size()
                ? List.of()
                : configured.stream()
                        .map(GroupMember::id)
                        .filter(id -> !memberIds.contains(id))
                        .toList();
    }

    /**
     * Returns the primary of {@code group}, or refuses if there is none by {@code deadline} or no majority is
     * reachable.
     */
    public GroupMember waitForPrimary(GroupConfig group, Deadline deadline) {
        Deadline majorityDeadline = Deadline.after(NO_MAJORITY_TIMEOUT);
        while (true) {
            GroupView view = readGroup(group);
            Optional<GroupMember> primary = view.findPrimary();
            if (primary.isPresent()) {
                return primary.get();
            }
            if (deadline.isExpired() || (!view.hasReachableMajority() && majorityDeadline.isExpired())) {
                throw new OperationException(
                        Kind.UNREACHABLE,
                        "group %s has no %s: %s; run 'quorate status %1$s --problems'"
                                .formatted(
                                        group.name(),
                                        view.hasReachableMajority() ? "primary" : "reachable majority",
                                        view.describeNodes()));
            }
            deadline.sleepAtMost(RETRY_INTERVAL);
        }
    }

    /**
     * Calls the primary of {@code group}, following failovers for as long as the request has certainly had no effect.
     */
    public <Q, R> R callPrimary(GroupConfig group, Endpoint<Q, R> endpoint, Q request, Duration timeout) {
        Deadline deadline = Deadline.after(timeout);
        while (true) {
            Address address = locatePrimary(group, deadline);
            try {
                return adminClient.call(address, endpoint, request, deadline.getRemaining());
            } catch (OperationException e) {
                if (deadline.isExpired() || (e.getKind() != Kind.NOT_PRIMARY && e.getKind() != Kind.UNREACHABLE)) {
                    throw e;
                }
                deadline.sleepAtMost(RETRY_INTERVAL);
            }
        }
    }

    @Override
    public void close() {
        adminClient.close();
    }

    /** Tries the previous primary first, so that a frozen replica does not delay every call. */
    private Address locatePrimary(GroupConfig group, Deadline deadline) {
        Address address = knownPrimaries.get(group.name());
        List<GroupMember> known = knownMembers.getOrDefault(group.name(), List.of());
        if (address == null
                || adminClient
                        .findStatus(address, STATUS_TIMEOUT)
                        .filter(NodeStatus::isWritable)
                        .filter(status -> findOtherGroup(group, known, status).isEmpty())
                        .isEmpty()) {
            knownPrimaries.remove(group.name());
            address = waitForPrimary(group, deadline).httpAddress();
            knownPrimaries.put(group.name(), address);
        }
        return address;
    }

    private BatchDeadline startStatusDeadline(Duration timeout) {
        return new BatchDeadline(timeout, adminClient::isInitializing);
    }

    private void readMissingNodes(List<GroupMember> members, Map<String, NodeView> replies, BatchDeadline deadline) {
        Map<String, GroupMember> missing = new HashMap<>();
        members.forEach(member -> missing.put(toReplyKey(member), member));
        missing.keySet().removeAll(replies.keySet());
        Parallel.mapAll(missing.values(), member -> readNode(member, deadline))
                .forEach(node -> replies.put(toReplyKey(node.member()), node));
    }

    private NodeView readNode(GroupMember member, BatchDeadline deadline) {
        try {
            NodeStatus status = adminClient.call(member.httpAddress(), NodeApi.STATUS, Empty.INSTANCE, deadline);
            return status.id().equals(member.id())
                    ? new NodeView(member, status, null)
                    : new NodeView(
                            member,
                            null,
                            "%s is node %s, expected %s".formatted(member.httpAddress(), status.id(), member.id()));
        } catch (OperationException e) {
            return new NodeView(member, null, describeFailure(e));
        }
    }

    private Optional<ClusterView.UnreachableProcess> checkProcess(ProcessConfig process, BatchDeadline deadline) {
        try {
            adminClient.call(process.httpAddress(), ProcessApi.IDENTIFY, Empty.INSTANCE, deadline);
            return Optional.empty();
        } catch (OperationException e) {
            return Optional.of(new ClusterView.UnreachableProcess(process, describeFailure(e)));
        }
    }

    private static String describeFailure(OperationException failure) {
        return String.valueOf(
                Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
    }

    private static String toReplyKey(GroupMember member) {
        return member.id() + "@" + member.httpAddress();
    }
}
