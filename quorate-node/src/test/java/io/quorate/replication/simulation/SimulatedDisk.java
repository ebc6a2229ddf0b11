package io.quorate.replication.simulation;

import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.budget.DiskDecision;
import io.quorate.replication.budget.DiskPolicy;
import io.quorate.replication.budget.DiskUsage;
import io.quorate.replication.budget.FileSystemSpace;
import io.quorate.replication.budget.RetainedLog;
import io.quorate.replication.budget.StorageReport;
import io.quorate.replication.budget.UnitEntryLog;

/** Runs the production {@link DiskPolicy} for one process, on a disk that has space. Each entry takes one byte. */
final class SimulatedDisk {
    private static final int DECISION_INTERVAL_MILLIS = 500;
    private static final FileSystemSpace SPACE = new FileSystemSpace(1L << 40, 1);

    private final SimulatedGroup group;
    private final NodeProcess process;
    private final DiskPolicy policy;

    SimulatedDisk(SimulatedGroup group, NodeProcess process) {
        this.group = group;
        this.process = process;
        policy = new DiskPolicy(process.machine.id);
        group.scheduler.scheduleMillis(0, this::sendReports);
    }

    DiskDecision makeDecision() {
        ReplicationStatus status = process.protocol.getStatus();
        RetainedLog log =
                new UnitEntryLog(status.baseIndex(), status.lastPosition().index());
        DiskUsage usage = new DiskUsage(SPACE, null, log, group.minRetainedEntryCount, group.retainedEntryCount);
        return policy.makeDecision(status, usage, group.scheduler.getNowMillis());
    }

    private void sendReports() {
        Machine machine = process.machine;
        if (machine.process != process) {
            return;
        }
        StorageReport report = makeDecision().report();
        for (Machine peer : group.machines) {
            if (machine.isRunning() && peer.isRunning() && group.network.isConnected(machine, peer)) {
                peer.process.disk.policy.onReport(machine.id, report, group.scheduler.getNowMillis());
            }
        }
        group.scheduler.scheduleMillis(DECISION_INTERVAL_MILLIS, this::sendReports);
    }
}
