package io.quorate.replication.simulation;

import io.quorate.replication.DiskCondition;
import io.quorate.replication.LogPosition;
import io.quorate.replication.NodeId;
import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.TrustState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The host of one node: its disk, its clock, and the process that currently runs on it. */
final class Machine {
    enum DiskFault {
        NONE,
        STALLED,
        FULL,
        FAILING_SYNC
    }

    record DiskImage(LogImage log, Tables tables, SimulatedBuild build) {}

    final int index;
    final NodeId id;
    LogImage durableLog = new LogImage();
    Tables durableTables = Tables.EMPTY;
    LogPosition commitPosition = LogPosition.ORIGIN;
    SimulatedBuild build = SimulatedBuild.NONE;
    final Map<NodeId, SimulatedTransfer.Checkpoint> checkpoints = new HashMap<>();
    SimulatedTransfer.Download download;
    long syncMicros = 300;
    long syncCount;
    long clockOffsetMillis;
    boolean applyPaused;
    boolean applyQueueOverflowing;
    boolean warmingUp;
    boolean refusesSwitchover;

    /** The duration of each build on this machine, or 0 for a random one. */
    long buildMillis;

    /** Null while the node is down. */
    NodeProcess process;

    private final SimulatedGroup group;
    private DiskFault diskFault = DiskFault.NONE;

    Machine(SimulatedGroup group, int index) {
        this.group = group;
        this.index = index;
        id = new NodeId("n" + (index + 1));
    }

    boolean isRunning() {
        return process != null && !process.isPaused();
    }

    TrustState getTrust() {
        return durableLog.state.trust();
    }

    ReplicationStatus getStatus() {
        return process.protocol.getStatus();
    }

    void execute(Consumer<NodeProcess> input) {
        NodeProcess current = process;
        if (current != null) {
            current.execute(() -> input.accept(current));
        }
    }

    void start() {
        if (process == null) {
            group.scheduler.trace(id, "starts", durableLog.state);
            process = new NodeProcess(group, this);
            process.execute(() -> {});
            group.notifyPeers(this);
        }
    }

    void crash() {
        if (process != null) {
            group.scheduler.trace(id, "crashes", "");
            process.storage.keepUnsyncedPrefix();
            process = null;
            group.notifyPeers(this);
        }
    }

    /** Stops the machine, which loses its disk witness. */
    void losePower() {
        crash();
        lowerTrust(DiskCondition.NO_WITNESS);
    }

    DiskImage copyDisk() {
        return new DiskImage(durableLog.copy(), durableTables, build);
    }

    /** Stops the node and replaces its disk. {@code condition} is what its next start finds. */
    void restoreDisk(DiskImage image, DiskCondition condition) {
        crash();
        checkpoints.clear();
        download = null;
        durableLog = image.log().copy();
        durableTables = image.tables();
        build = image.build();
        lowerTrust(condition);
    }

    void eraseDisk() {
        restoreDisk(new DiskImage(new LogImage(), Tables.EMPTY, SimulatedBuild.NONE), DiskCondition.EMPTY);
    }

    /** Stops the node and replaces its tables only. As on real files, only the saved state can reveal that. */
    void restoreTables(DiskImage image) {
        crash();
        durableTables = image.tables();
        build = image.build();
        if (durableTables.appliedIndex() < durableLog.state.flushedIndex()) {
            lowerTrust(DiskCondition.DAMAGED);
        }
    }

    /** Stops the node and deletes its tables, as a start does with damaged ones. Its trust is unchanged. */
    void loseTables() {
        crash();
        checkpoints.clear();
        durableTables = Tables.EMPTY;
        build = SimulatedBuild.NONE;
    }

    /** Stops the node and flips a bit in a random fsynced entry, so that recovery drops the log from there. */
    void damageLog() {
        crash();
        durableLog.truncateAfter(
                group.scheduler.random.nextLong(durableLog.getBaseIndex(), durableLog.getLastIndex() + 1));
        lowerTrust(DiskCondition.DAMAGED);
    }

    private void lowerTrust(DiskCondition condition) {
        group.scheduler.trace(id, "has disk condition", condition);
        durableLog.state = durableLog.state.withTrust(getTrust().lowerFor(condition));
    }

    DiskFault getDiskFault() {
        return diskFault;
    }

    void setDiskFault(DiskFault fault) {
        group.scheduler.trace(id, "has disk fault", fault);
        diskFault = fault;
    }

    @Override
    public String toString() {
        return id.name();
    }
}
