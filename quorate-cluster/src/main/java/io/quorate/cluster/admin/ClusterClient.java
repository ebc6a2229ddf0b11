package io.quorate.cluster.admin;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.base.Parallel;
import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.GroupConfig;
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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** The address of a primary, which is valid while it serves {@code groupId} and the cluster file has {@code group}. */
    private record KnownPrimary(Address address, @Nullable String groupId, GroupConfig group) {}

    private final AdminClient adminClient;
    private final Map<String, List<GroupMember>> knownMembers = new ConcurrentHashMap<>();
    private final Map<String, KnownPrimary> knownPrimaries = new ConcurrentHashMap<>();

    public ClusterClient(Credentials credentials) {
        adminClient = new AdminClient(credentials);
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

    /** Returns the statuses of those {@code nodes} that answer as nodes of group {@code name}, in any generation. */
    public List<NodeStatus> readStatuses(String name, List<GroupMember> nodes) {
        Map<String, NodeView> replies = new HashMap<>();
        readMissingNodes(name, nodes, replies, startStatusDeadline(STATUS_TIMEOUT));
        return listStatuses(replies);
    }

    /** Asks every member of the current generation of {@code group} for its status, in parallel. */
    public GroupView readGroup(GroupConfig group) {
        return readGroup(group, startStatusDeadline(STATUS_TIMEOUT));
    }

    private GroupView readGroup(GroupConfig group, BatchDeadline deadline) {
        List<GroupMember> configured =
                group.nodes().stream().map(GroupMember::fromConfig).toList();
        List<GroupMember> previous = knownMembers.getOrDefault(group.name(), configured);
        Map<String, NodeView> replies = new HashMap<>();
        readMissingNodes(
                group.name(),
                Stream.concat(previous.stream(), configured.stream()).toList(),
                replies,
                deadline);
        List<NodeStatus> statuses = listStatuses(replies);
        List<GenerationReport> reports =
                statuses.stream().map(GenerationReport::fromStatus).toList();
        GenerationChoice choice = GenerationChoice.select(group, reports);
        List<GroupMember> members = statuses.stream()
                .filter(status -> !status.members().isEmpty() && !choice.excludesGroupId(status.groupId()))
                .max(Comparator.comparingLong(NodeStatus::getLogEpoch)
                        .thenComparingLong(NodeStatus::commitIndex)
                        .thenComparing(NodeStatus::isWritable))
                .map(NodeStatus::members)
                .orElse(choice.problem() == null ? previous : configured);
        knownMembers.put(group.name(), members);
        readMissingNodes(group.name(), members, replies, startStatusDeadline(STATUS_TIMEOUT));
        boolean hasPrimary = listStatuses(replies).stream()
                .anyMatch(status -> status.primary() != null && !choice.excludesGroupId(status.groupId()));
        GroupView view = new GroupView(
                group.name(),
                members.stream()
                        .map(member -> hasPrimary ? member : locateSurvivor(member, configured, replies))
                        .map(member ->
                                describeMember(member, Objects.requireNonNull(replies.get(toReplyKey(member))), choice))
                        .toList(),
                findMissingMembers(configured, members),
                findForeignNodeIds(statuses, choice),
                choice.problem(),
                GenerationChoice.listNamedGenerations(group, reports));
        // The primary of a replaced generation may stay writable, so locatePrimary would keep it.
        knownPrimaries.computeIfPresent(
                group.name(), (_, primary) -> choice.excludesGroupId(primary.groupId()) ? null : primary);
        view.findPrimary().ifPresent(_ -> knownPrimaries.replace(group.name(), toKnownPrimary(group, view)));
        return view;
    }

    /** Returns {@code member}, with the addresses of the cluster file if its data has moved there. */
    private static GroupMember locateSurvivor(
            GroupMember member, List<GroupMember> configured, Map<String, NodeView> replies) {
        Predicate<GroupMember> hasData = node -> Optional.ofNullable(replies.get(toReplyKey(node)))
                .map(NodeView::status)
                .filter(status -> status.groupId() != null)
                .isPresent();
        return configured.stream()
                .filter(listed -> listed.id().equals(member.id()) && hasData.test(listed) && !hasData.test(member))
                .map(listed -> GroupMember.decodeDescriptor(listed.id(), listed.encodeDescriptor(), member.voter()))
                .findAny()
                .orElse(member);
    }

    /** Withholds the status of another generation, so that no caller takes its data or role for the group's. */
    private static NodeView describeMember(GroupMember member, NodeView reply, GenerationChoice choice) {
        NodeStatus status = reply.status();
        if (status == null || !choice.excludesGroupId(status.groupId())) {
            return new NodeView(member, status, reply.error());
        }
        return new NodeView(
                member, null, "group_id=%s, log_index=%d".formatted(status.groupId(), status.logIndex()), true);
    }

    private static KnownPrimary toKnownPrimary(GroupConfig group, GroupView view) {
        return new KnownPrimary(
                view.findPrimary().orElseThrow().httpAddress(),
                view.findPrimaryStatus().orElseThrow().groupId(),
                group);
    }

    private static List<String> listIds(List<GroupMember> members) {
        return members.stream().map(GroupMember::id).toList();
    }

    private static List<NodeStatus> listStatuses(Map<String, NodeView> replies) {
        return replies.values().stream()
                .map(NodeView::status)
                .filter(Objects::nonNull)
                .toList();
    }

    private static List<String> findForeignNodeIds(List<NodeStatus> statuses, GenerationChoice choice) {
        return statuses.stream()
                .filter(status -> choice.excludesGroupId(status.groupId()))
                .filter(status -> status.isServing() || status.getRestoreId() != null)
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
        return waitForViewWithPrimary(group, deadline).findPrimary().orElseThrow();
    }

    private GroupView waitForViewWithPrimary(GroupConfig group, Deadline deadline) {
        Deadline majorityDeadline = Deadline.after(NO_MAJORITY_TIMEOUT);
        while (true) {
            GroupView view = readGroup(group);
            if (view.findPrimary().isPresent()) {
                return view;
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
        KnownPrimary primary = knownPrimaries.get(group.name());
        if (primary == null || !isStillPrimary(primary, group)) {
            knownPrimaries.remove(group.name());
            primary = toKnownPrimary(group, waitForViewWithPrimary(group, deadline));
            knownPrimaries.put(group.name(), primary);
        }
        return primary.address();
    }

    private boolean isStillPrimary(KnownPrimary primary, GroupConfig group) {
        return primary.group().equals(group)
                && adminClient
                        .findStatus(primary.address(), STATUS_TIMEOUT)
                        .filter(status -> status.isWritable() && Objects.equals(status.groupId(), primary.groupId()))
                        .isPresent();
    }

    private BatchDeadline startStatusDeadline(Duration timeout) {
        return new BatchDeadline(timeout, adminClient::isInitializing);
    }

    private void readMissingNodes(
            String groupName, List<GroupMember> members, Map<String, NodeView> replies, BatchDeadline deadline) {
        Map<String, GroupMember> missing = new HashMap<>();
        members.forEach(member -> missing.put(toReplyKey(member), member));
        missing.keySet().removeAll(replies.keySet());
        Parallel.mapAll(missing.values(), member -> readNode(groupName, member, deadline))
                .forEach(node -> replies.put(toReplyKey(node.member()), node));
    }

    private NodeView readNode(String groupName, GroupMember member, BatchDeadline deadline) {
        try {
            NodeStatus status = adminClient.call(member.httpAddress(), NodeApi.STATUS, Empty.INSTANCE, deadline);
            if (!status.group().equals(groupName)) {
                return new NodeView(member, null, "it belongs to group " + status.group());
            }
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
