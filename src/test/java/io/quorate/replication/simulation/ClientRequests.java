package io.quorate.replication.simulation;

import io.quorate.replication.ReplicationProtocol;
import io.quorate.replication.Role;
import java.util.ArrayDeque;
import java.util.Deque;

/** The writes and reads of one process's clients. Every answer goes to the {@link SafetyChecker}. */
final class ClientRequests {
    private record PendingWrite(long index, byte[] payload) {}

    /** {@code visibleIndex} is the highest index that any client had observed when the read arrived. */
    private record PendingRead(long ticket, long visibleIndex) {}

    private final SafetyChecker checker;
    private final NodeProcess process;
    private final Deque<PendingWrite> writes = new ArrayDeque<>();
    private final Deque<PendingRead> reads = new ArrayDeque<>();
    private final Deque<PendingRead> switchoverReads = new ArrayDeque<>();
    private long barrierIndex = Long.MAX_VALUE;

    ClientRequests(SafetyChecker checker, NodeProcess process) {
        this.checker = checker;
        this.process = process;
    }

    /** Returns false if the write is refused. */
    boolean submitWrite(byte[] payload) {
        long index = process.protocol.submit(process.roleState.epoch(), payload);
        return index != ReplicationProtocol.REFUSED && writes.add(new PendingWrite(index, payload));
    }

    void submitRead() {
        long ticket = process.protocol.requestReadConfirmation(process.roleState.epoch());
        if (ticket != ReplicationProtocol.REFUSED) {
            reads.addLast(new PendingRead(ticket, checker.getVisibleIndex()));
        }
    }

    int countPendingWrites() {
        return writes.size();
    }

    boolean isServingReads() {
        return process.store.getTables().appliedIndex() >= barrierIndex;
    }

    void completeRequests() {
        Tables tables = process.store.getTables();
        while (!writes.isEmpty() && writes.getFirst().index() <= Math.min(process.commitIndex, tables.appliedIndex())) {
            PendingWrite write = writes.removeFirst();
            checker.checkAcknowledgement(write.index(), write.payload());
        }
        if (isServingReads()) {
            checker.checkReplicaRead(process.machine.id, tables);
        }
    }

    void abandonUncommitted() {
        writes.removeIf(write -> write.index() > process.commitIndex);
        if (process.roleState.role() == Role.DRAINING) {
            switchoverReads.addAll(reads);
        }
        reads.clear();
    }

    void onReadsConfirmed(long ticket, long readIndex) {
        while (!reads.isEmpty() && reads.getFirst().ticket() <= ticket) {
            checker.checkPrimaryRead(reads.removeFirst().visibleIndex(), readIndex);
        }
    }

    void onSwitchoverReadsConfirmed(long readIndex) {
        switchoverReads.forEach(read -> checker.checkPrimaryRead(read.visibleIndex(), readIndex));
        switchoverReads.clear();
    }

    void onReadBarrier(long index) {
        barrierIndex = index;
    }
}
