package io.quorate.replication.simulation;

import io.quorate.replication.NodeId;
import io.quorate.replication.budget.PartialTransfer;
import java.util.List;
import java.util.Optional;

/**
 * Copies a snapshot to one process, a file at a time, from the sources that the production {@link PartialTransfer}
 * chooses. The checkpoint and the received files are on the machines, so they outlive the processes.
 */
final class SimulatedTransfer {
    static final int FILE_COUNT = 8;

    /** An immutable state of the source, with its build. */
    record Checkpoint(Machine source, Tables tables, SimulatedBuild build) {}

    record Download(Checkpoint checkpoint, int fileCount) {}

    private final SimulatedGroup group;
    private final Machine machine;
    private long lastProgressMillis;

    SimulatedTransfer(SimulatedGroup group, Machine machine) {
        this.group = group;
        this.machine = machine;
        lastProgressMillis = group.scheduler.getNowMillis();
    }

    /** Tries to copy one file, and returns the checkpoint once all of its files have arrived. */
    Optional<Checkpoint> copyFile(long minimumIndex) {
        Machine source = group.getMachine(group.scheduler.drawElement(listSources()));
        if (!source.isRunning()
                || !group.network.isConnected(machine, source)
                || !openCheckpoint(source, minimumIndex)) {
            return Optional.empty();
        }
        Download download = new Download(machine.download.checkpoint(), machine.download.fileCount() + 1);
        machine.download = download.fileCount() < FILE_COUNT ? download : null;
        lastProgressMillis = group.scheduler.getNowMillis();
        group.checker.countEvent("snapshot files");
        return machine.download == null ? Optional.of(source.checkpoints.remove(machine.id)) : Optional.empty();
    }

    private List<NodeId> listSources() {
        List<NodeId> peers = group.machines.stream()
                .filter(peer -> peer != machine)
                .map(peer -> peer.id)
                .toList();
        return machine.download == null
                ? peers
                : new PartialTransfer(machine.download.checkpoint().source().id, machine.download.fileCount())
                        .chooseSources(peers, group.scheduler.getNowMillis() - lastProgressMillis);
    }

    private boolean openCheckpoint(Machine source, long minimumIndex) {
        Checkpoint existing = source.checkpoints.get(machine.id);
        if (machine.download != null
                && machine.download.checkpoint().equals(existing)
                && existing.tables().appliedIndex() >= minimumIndex) {
            return true;
        }
        Tables tables = source.process.store.getTables();
        if (tables.appliedIndex() < minimumIndex) {
            return false;
        }
        machine.download = new Download(new Checkpoint(source, tables, source.build), 0);
        source.checkpoints.put(machine.id, machine.download.checkpoint());
        return true;
    }
}
