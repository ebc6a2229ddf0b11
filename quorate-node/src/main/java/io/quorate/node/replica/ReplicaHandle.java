package io.quorate.node.replica;

import io.quorate.cluster.Address;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.log.CommittedLogReader;
import io.quorate.node.peer.PeerTransport;
import io.quorate.replication.GroupSelection;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.MembershipChange;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.RecoveryRequest;
import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.RoleState;
import io.quorate.replication.protocol.ReplicationProtocol;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The thread-safe view of a {@link ReplicationDriver}. */
final class ReplicaHandle implements Replica, FaultInjection {
    private final ReplicationProtocol protocol;
    private final ReplicationExecutor executor;
    private final ReplicaState state;
    private final ApplyFeeder feeder;
    private final PeerTransport transport;
    private final ReplicationDriver.Dependencies dependencies;
    private final LongFunction<CommittedLogReader> logReaders;
    private volatile long applyDelayNanos;

    ReplicaHandle(
            ReplicationProtocol protocol,
            ReplicationExecutor executor,
            ReplicaState state,
            ApplyFeeder feeder,
            PeerTransport transport,
            LongFunction<CommittedLogReader> logReaders,
            ReplicationDriver.Dependencies dependencies) {
        this.protocol = protocol;
        this.executor = executor;
        this.state = state;
        this.feeder = feeder;
        this.transport = transport;
        this.logReaders = logReaders;
        this.dependencies = dependencies;
    }

    @Override
    public CommittedLogReader createCommittedReader(long firstIndex) {
        return logReaders.apply(firstIndex);
    }

    @Override
    public NodeId getNodeId() {
        return state.getNodeId();
    }

    @Override
    public RoleState getRoleState() {
        return state.getRoleState();
    }

    @Override
    public Membership getMembership() {
        return state.getMembership();
    }

    @Override
    public boolean isServingReads() {
        return state.isServingReads();
    }

    @Override
    public boolean isDiskStalled() {
        return dependencies.isDiskStalled().getAsBoolean();
    }

    @Override
    public long getCommitIndex() {
        return feeder.getCommitIndex();
    }

    @Override
    public long getAppliedIndex() {
        return dependencies.store().getServedIndex();
    }

    @Override
    public Duration getApplyLag() {
        return dependencies.store().hasStagedWrites()
                ? dependencies.applyLoop().measureServedLag()
                : feeder.measureApplyLag();
    }

    @Override
    public void addStateListener(Runnable listener) {
        state.addListener(listener);
    }

    @Override
    public CompletableFuture<ReplicationStatus> fetchStatus() {
        return callProtocol(callback -> callback.accept(protocol.getStatus()));
    }

    @Override
    public CompletableFuture<OperationResult> createGroup(Map<NodeId, String> descriptors) {
        Map<NodeId, Address> addresses = findPeerAddresses(descriptors);
        return callProtocol(callback -> {
            if (state.getMembership().members().isEmpty()) {
                transport.setPeers(addresses);
            }
            protocol.createGroup(descriptors, callback);
        });
    }

    @Override
    public CompletableFuture<OperationResult> requestFailover() {
        return callProtocol(protocol::requestFailover);
    }

    @Override
    public CompletableFuture<OperationResult> requestSwitchover(long epoch, @Nullable NodeId target) {
        return callProtocol(callback -> protocol.requestSwitchover(epoch, target, callback));
    }

    @Override
    public CompletableFuture<OperationResult> changeMembership(MembershipChange change) {
        boolean isAdmission = switch (change) {
            case MembershipChange.AddNonVoter _, MembershipChange.GrantVote _ ->
                !getMembership().isVoter(change.id());
            case MembershipChange.Remove _ -> false;
        };
        String obstacle = isAdmission ? dependencies.admissionCheck().get() : null;
        return obstacle == null
                ? callProtocol(callback -> protocol.changeMembership(change, callback))
                : CompletableFuture.completedFuture(
                        OperationResult.ofRefusal("cannot add node %s: %s".formatted(change.id(), obstacle)));
    }

    @Override
    public CompletableFuture<OperationResult> recoverGroup(RecoveryRequest request) {
        return callProtocol(callback -> protocol.recoverGroup(request, callback));
    }

    @Override
    public CompletableFuture<ReplicationStatus> setGroupSelection(GroupSelection selection) {
        return callProtocol(callback -> {
            protocol.setGroupSelection(selection);
            callback.accept(protocol.getStatus());
        });
    }

    @Override
    public CompletableFuture<OperationResult> recordRemoval() {
        return callProtocol(callback -> callback.accept(protocol.recordRemoval()));
    }

    @Override
    public CompletableFuture<OperationResult> trustDisk() {
        return callProtocol(callback -> callback.accept(protocol.trustDisk()));
    }

    @Override
    public void setRemainingBuildFraction(double fraction) {
        executor.execute(() -> protocol.setRemainingBuildFraction(fraction));
    }

    @Override
    public void requestSnapshot(long minimumIndex) {
        requestSnapshot(minimumIndex, List.of());
    }

    @Override
    public boolean isSnapshotPending() {
        return dependencies.snapshots().isSnapshotPending();
    }

    void requestSnapshot(long minimumIndex, List<NodeId> preferredSources) {
        dependencies.snapshots().requestSnapshot(minimumIndex, () -> listSnapshotSources(preferredSources));
    }

    /** Lists {@code preferredSources} first, then the other replicas, and the primary last. */
    List<NodeId> listSnapshotSources(List<NodeId> preferredSources) {
        NodeId primary = getRoleState().primary();
        Stream<NodeId> peers = getMembership().withoutMember(getNodeId()).members().stream()
                .map(Member::id)
                .sorted(Comparator.comparing(peer -> peer.equals(primary)));
        return Stream.concat(preferredSources.stream(), peers).distinct().toList();
    }

    @Override
    public void setApplyDelay(Duration delay) {
        applyDelayNanos = delay.toNanos();
        executor.execute(executor::requestPoll);
    }

    @Override
    public void setBlockedPeers(Set<NodeId> peers, int minMessageBytes) {
        dependencies.network().setBlockedPeers(peers, minMessageBytes);
    }

    long getApplyDelayNanos() {
        return applyDelayNanos;
    }

    Map<NodeId, Address> findPeerAddresses(Map<NodeId, String> descriptors) {
        return descriptors.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(getNodeId()))
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        entry -> GroupMember.decodeDescriptor(entry.getKey().name(), entry.getValue(), true)
                                .peerAddress()));
    }

    private <T> CompletableFuture<T> callProtocol(Consumer<Consumer<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        executor.execute(() -> operation.accept(result::complete));
        return result;
    }
}
