package io.quorate.node.admin;

import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.NodeStatus.State;
import io.quorate.platform.HostLoadSampler;
import io.quorate.replication.DurableState;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.replication.ReplicationStatus;
import io.quorate.store.GroupVersion;
import java.io.File;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Assembles the status of this node. Thread-safe. */
final class StatusReader {
    private static final Duration LAG_THRESHOLD = Duration.ofSeconds(1);
    private static final long FETCH_TIMEOUT_SECONDS = 5;

    private final AdminService.Dependencies node;
    private final HostLoadSampler hostLoad = new HostLoadSampler();

    StatusReader(AdminService.Dependencies node) {
        this.node = node;
    }

    NodeStatus readStatus() {
        ReplicationStatus replication = node.replica()
                .fetchStatus()
                .orTimeout(FETCH_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        Duration applyLag = node.replica().getApplyLag();
        State state = classifyState(replication, applyLag);
        NodeId primary = replication.roleState().primary();
        return new NodeStatus(
                node.config().id(),
                node.identity().getGroupName(),
                state == State.EMPTY ? null : NodeStatus.formatGroupId(replication.groupId()),
                state == State.RUNNING || state == State.PROMOTING ? NodeStatus.Role.PRIMARY : NodeStatus.Role.REPLICA,
                state,
                NodeStatus.Trust.valueOf(replication.trust().name()),
                node.drainMarker().isDrained(),
                replication.roleState().epoch(),
                primary == null ? null : primary.name(),
                replication.lastPosition().index(),
                replication.commitIndex(),
                Math.min(replication.appliedIndex(), node.replica().getAppliedIndex()),
                node.store().getCatalog().getSchemaVersion(),
                new NodeStatus.Versions(node.store().getGroupVersion().getNumber(), GroupVersion.LATEST.getNumber()),
                applyLag.toMillis() / 1000.0,
                replication.membership().members().stream()
                        .map(StatusReader::describeMember)
                        .toList(),
                replication.membership().listPendingIds().stream()
                        .map(NodeId::name)
                        .toList(),
                Stream.concat(
                                node.alerts().get().stream(),
                                OverloadReporter.listAlerts(node.engine().getAdmissionControl()).stream())
                        .toList(),
                measureResources(replication),
                node.traffic().sampleTraffic(),
                node.identity().findNamedGeneration(),
                node.health().getStatus(),
                new NodeStatus.DataState(
                        replication.lastPosition().epoch(),
                        replication.appliedEpoch(),
                        replication.appliedIndex() < replication.baseIndex()));
    }

    private NodeStatus.Resources measureResources(ReplicationStatus replication) {
        File disk = node.diskMeter().selectFullerDirectory();
        // As in df, blocks that are reserved for other users do not count toward the size.
        long usableBytes = disk.getUsableSpace();
        long usedBytes = disk.getTotalSpace() - disk.getFreeSpace();
        return new NodeStatus.Resources(
                usableBytes,
                usedBytes + usableBytes,
                node.diskMeter().isAlmostFull(),
                replication.logStalled(),
                node.replica().isDiskStalled(),
                node.tls().getCertificateExpiry(),
                hostLoad.sampleLoad());
    }

    private State classifyState(ReplicationStatus replication, Duration applyLag) {
        if (replication.groupId() == DurableState.NO_GROUP) {
            return State.EMPTY;
        }
        return switch (replication.roleState().role()) {
            case PRIMARY -> State.RUNNING;
            case STARTING, DRAINING -> State.PROMOTING;
            case CANDIDATE -> State.NO_PRIMARY;
            case REPLICA ->
                replication.roleState().primary() == null ? State.NO_PRIMARY : classifyFollowingReplica(applyLag);
        };
    }

    private State classifyFollowingReplica(Duration applyLag) {
        if (!node.replica().isServingReads()) {
            return State.RECOVERING;
        }
        return applyLag.compareTo(LAG_THRESHOLD) > 0 ? State.LAGGING : State.STREAMING;
    }

    private static GroupMember describeMember(Member member) {
        return GroupMember.decodeDescriptor(member.id().name(), member.descriptor(), member.voter());
    }
}
