package io.quorate.node.identity;

import io.quorate.base.PeriodicTask;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFileWatcher;
import io.quorate.cluster.GenerationId;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.GenerationReport;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.security.Credentials;
import io.quorate.commit.CommitService;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.node.replica.Replica;
import io.quorate.replication.DurableState;
import io.quorate.replication.GroupSelection;
import io.quorate.replication.Member;
import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.Role;
import io.quorate.replication.Succession;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports this node's identity, and keeps the node out of service while {@link ServingPolicy} refuses its data. It only
 * reads the other nodes' statuses, so it cannot affect them.
 */
public final class IdentityMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(IdentityMonitor.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** The parts of the node that the monitor uses. {@code groupId} reads the id in the state file. */
    public record Dependencies(
            Credentials credentials, Store store, Replica replica, CommitService commits, LongSupplier groupId) {}

    private final NodeConfig config;
    private final Dependencies node;
    private final ClusterFileWatcher clusterFile;
    private final GroupNameRecord nameRecord;
    private final GroupNameMarker nameMarker;
    private final RecoveredGenerationMarker generationMarker;
    private final LocalIdentity identity;
    private final ServingPolicy policy;
    private volatile GroupSelection selection = GroupSelection.NONE;
    private @Nullable ClusterClient client;
    private @Nullable PeriodicTask task;

    /** Call it before the store applies any entry. */
    public IdentityMonitor(ClusterConfig cluster, NodeConfig config, Dependencies node) {
        this.config = config;
        this.node = node;
        clusterFile = new ClusterFileWatcher(cluster);
        nameRecord = GroupNameRecord.open(node.store());
        nameMarker = new GroupNameMarker(config.dataDirectory());
        GroupConfig group = cluster.getGroup(config.group());
        generationMarker = new RecoveredGenerationMarker(config.dataDirectory());
        identity = new LocalIdentity(group, node.groupId(), this::findStoredName, generationMarker.getGeneration());
        policy = new ServingPolicy(group.nodes().size() > 1
                && isRestartedSoleMember(node.replica().fetchStatus().join()));
    }

    /** Returns after the first decision. Call it before the protocol starts, so that a refused node never has a role. */
    public void start() {
        updateSelection();
        PeriodicTask started = PeriodicTask.start("check the group identity", POLL_INTERVAL, this::runCheck);
        node.replica().addStateListener(started::requestRun);
        task = started;
    }

    /** Returns the name of the group whose data the node holds. */
    public String getGroupName() {
        return identity.getSnapshot().name();
    }

    /** See {@link GenerationReport#namedGeneration}. */
    public @Nullable String findNamedGeneration() {
        return identity.getSnapshot().formatGeneration();
    }

    public RelayMessage.NodeIdentity getRelayIdentity() {
        LocalIdentity.Snapshot snapshot = identity.getSnapshot();
        return new RelayMessage.NodeIdentity(
                new RelayMessage.GroupIdentity(snapshot.name(), snapshot.formatGroupId()),
                node.replica().getRoleState().epoch(),
                snapshot.formatGeneration());
    }

    public List<NodeStatus.Alert> listAlerts() {
        return Stream.ofNullable(selection.findRefusal(node.groupId().getAsLong()))
                .map(refusal -> new NodeStatus.Alert(refusal, null))
                .toList();
    }

    @Override
    public void close() {
        if (task != null) {
            task.close();
        }
        if (client != null) {
            client.close();
        }
    }

    /** The first start after a restore is no restart: its epoch has had no primary. */
    private boolean isRestartedSoleMember(ReplicationStatus status) {
        List<Member> members = status.membership().members();
        return !Succession.isFirstEpoch(status.roleState().epoch())
                && members.stream().noneMatch(Member::pending)
                && members.stream()
                        .filter(Member::voter)
                        .map(member -> member.id().name())
                        .toList()
                        .equals(List.of(config.id()));
    }

    private void runCheck() {
        clusterFile.readConfig().groups().stream()
                .filter(group -> group.name().equals(config.group()))
                .forEach(identity::setGroup);
        updateSelection();
        generationMarker.saveGeneration(identity.findUnrecordedGeneration());
        saveGroupName();
    }

    private void updateSelection() {
        ReplicationStatus status = node.replica().fetchStatus().join();
        LocalIdentity.Snapshot snapshot = identity.getSnapshot();
        if (snapshot.groupId() != status.groupId()) {
            // A recovery or a join is being saved.
            return;
        }
        GenerationReport own = new GenerationReport(
                config.id(),
                snapshot.formatGroupId(),
                status.roleState().epoch(),
                status.membership().members().stream()
                        .map(member -> member.id().name())
                        .collect(Collectors.toSet()),
                snapshot.group().generation());
        ServingPolicy.Decision decision = policy.decide(snapshot, own);
        // The other nodes can take a second to answer, so a refusal that needs no answer takes effect first.
        if (decision.refusal() != null) {
            publishDecision(snapshot, decision);
        }
        // A replica relies on its primary's checks.
        boolean isFollowing =
                status.roleState().role() == Role.REPLICA && status.roleState().primary() != null;
        if (!isFollowing && (status.hasGenerationNotice() || policy.needsStatuses(snapshot.group(), own))) {
            List<NodeStatus> statuses = readStatuses(snapshot.group(), status);
            policy.recordAnswers(
                    snapshot.group(),
                    statuses.stream().map(GenerationReport::fromStatus).toList());
            statuses.stream()
                    .filter(other -> other.role() == NodeStatus.Role.PRIMARY)
                    .map(GenerationReport::fromStatus)
                    .forEach(policy::recordPrimary);
        }
        publishDecision(snapshot, policy.decide(snapshot, own));
    }

    private List<NodeStatus> readStatuses(GroupConfig group, ReplicationStatus status) {
        List<GroupMember> others = Stream.concat(
                        group.nodes().stream().map(GroupMember::fromConfig),
                        status.membership().members().stream()
                                .map(member ->
                                        GroupMember.decodeDescriptor(member.id().name(), member.descriptor(), true)))
                .filter(other -> !other.id().equals(config.id()))
                .toList();
        if (others.isEmpty()) {
            return List.of();
        }
        if (client == null) {
            client = new ClusterClient(node.credentials());
        }
        return client.readStatuses(group.name(), others);
    }

    private void publishDecision(LocalIdentity.Snapshot snapshot, ServingPolicy.Decision decision) {
        GenerationId named = decision.namedGeneration();
        identity.setReportedGeneration(named);
        GenerationId listed = snapshot.findGeneration();
        GroupSelection next = new GroupSelection(
                parseGroupId(named),
                named == null ? 0 : named.number(),
                parseGroupId(listed),
                listed == null ? 0 : listed.number(),
                snapshot.groupId(),
                decision.refusal());
        if (!Objects.equals(next.refusal(), selection.refusal())) {
            LOG.warn(
                    "node {} {}",
                    config.id(),
                    next.refusal() == null ? "may serve its data" : "is out of service: " + next.refusal());
        }
        if (!next.equals(selection)) {
            node.replica().setGroupSelection(next).join();
            selection = next;
        }
    }

    private static long parseGroupId(@Nullable GenerationId generation) {
        return generation == null ? DurableState.NO_GROUP : HexFormat.fromHexDigitsToLong(generation.groupId());
    }

    private @Nullable String findStoredName(long groupId) {
        String name = nameRecord.findName(groupId);
        return name == null ? nameMarker.findName(groupId) : name;
    }

    /** Logs the name on the primary. Peers connect only under one name, so any node with a primary may save it. */
    private void saveGroupName() {
        LocalIdentity.Snapshot snapshot = identity.getSnapshot();
        String storedName = nameRecord.findName(snapshot.groupId());
        long epoch = node.commits().getWritableEpoch();
        if (epoch != CommitService.NO_EPOCH
                && !snapshot.name().equals(storedName)
                && node.store().getGroupVersion().isAtLeast(GroupVersion.V4)) {
            // After a failure, the next check repeats it.
            node.commits().submit(epoch, GroupNameRecord.encodeEntry(snapshot.groupId(), snapshot.name()), _ -> {});
        }
        if (node.replica().getRoleState().primary() != null) {
            nameMarker.saveName(snapshot.groupId(), snapshot.name());
        }
    }
}
