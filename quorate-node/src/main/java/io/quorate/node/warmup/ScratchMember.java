package io.quorate.node.warmup;

import io.quorate.replication.DurableState;
import io.quorate.replication.LogEntry;
import io.quorate.replication.LogPosition;
import io.quorate.replication.LogStorage;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.RecoveredState;
import io.quorate.replication.ReplicationListener;
import io.quorate.replication.ReplicationSettings;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.message.Transport;
import io.quorate.replication.protocol.ReplicationEngine;
import io.quorate.replication.protocol.ReplicationProtocol;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One member of a {@link ScratchGroup}, whose log is in memory and is never trimmed. */
final class ScratchMember implements LogStorage, ReplicationListener {
    private final List<LogEntry> entries = new ArrayList<>();
    private final ReplicationProtocol protocol;
    private RoleState roleState = new RoleState(Role.REPLICA, 0, null);
    private long commitIndex;
    private long syncSequence;

    ScratchMember(NodeId id, Transport transport, RandomGenerator random) {
        protocol = new ReplicationEngine(
                id,
                ReplicationSettings.DEFAULT,
                new RecoveredState(DurableState.EMPTY, 0, List.of(), 0, 0, LogPosition.ORIGIN),
                this,
                transport,
                this,
                random);
    }

    ReplicationProtocol getProtocol() {
        return protocol;
    }

    RoleState getRoleState() {
        return roleState;
    }

    void poll(long nowMillis) {
        protocol.onSynced(syncSequence);
        protocol.onApplied(commitIndex);
        protocol.poll(nowMillis);
    }

    @Override
    public void appendEntry(LogEntry entry) {
        entries.add(entry);
    }

    @Override
    public List<LogEntry> readEntries(long fromIndex, int maxBytes) {
        return List.copyOf(entries.subList((int) fromIndex - 1, entries.size()));
    }

    @Override
    public void truncateAfter(long index) {
        entries.subList((int) index, entries.size()).clear();
    }

    @Override
    public void trimThrough(long index) {}

    @Override
    public void resetLog(long baseIndex) {
        entries.clear();
    }

    @Override
    public void saveState(DurableState state) {}

    @Override
    public void requestSync(long sequence) {
        syncSequence = sequence;
    }

    @Override
    public void onCommitIndexAdvanced(long index) {
        commitIndex = index;
    }

    @Override
    public void onRoleChanged(RoleState state, String cause) {
        roleState = state;
    }

    @Override
    public void onReadsConfirmed(long ticket, long readIndex) {}

    @Override
    public void onReadBarrier(long barrierIndex) {}

    @Override
    public void onSwitchoverReadsConfirmed(long readIndex) {}

    @Override
    public void onExclusionChanged(@Nullable String reason) {}

    @Override
    public void onSnapshotRequired(long minimumIndex, List<NodeId> sources) {}

    @Override
    public void onMembershipChanged(Membership membership) {}
}
