package io.quorate.replication.simulation;

import java.util.Optional;

/** Applies committed entries in batches, flushes the tables, trims the log, and installs snapshots. */
final class SimulatedApplier {
    private static final int MAX_BATCH_ENTRY_COUNT = 20;
    private static final double FLUSH_PROBABILITY = 0.1;

    private final SimulatedGroup group;
    private final Scheduler scheduler;
    private final NodeProcess process;
    private final Machine machine;
    private final SimulatedStore store;
    private final SimulatedTransfer transfer;
    private boolean applyScheduled;
    private long requestedSnapshotIndex;
    private long requiredSnapshotIndex;

    SimulatedApplier(SimulatedGroup group, NodeProcess process) {
        this.group = group;
        this.process = process;
        scheduler = group.scheduler;
        machine = process.machine;
        store = process.store;
        transfer = new SimulatedTransfer(group, machine);
    }

    private long getAppliedIndex() {
        return store.getTables().appliedIndex();
    }

    private boolean canApply() {
        return !machine.applyPaused && process.pipeline.hasQueuedBatch() && !store.isBlocked();
    }

    void scheduleApply() {
        process.pipeline.completePoll(requiredSnapshotIndex);
        if (!applyScheduled && canApply()) {
            applyScheduled = true;
            process.scheduleMicros(scheduler.random.nextInt(500), this::applyBatch);
        }
    }

    private void applyBatch() {
        applyScheduled = false;
        if (canApply()) {
            process.pipeline.applyBatches(MAX_BATCH_ENTRY_COUNT);
        }
        reportApplied();
        if (store.isBlocked()) {
            group.checker.countEvent("nodes left out of a cut-over");
            if (machine.build.failed()) {
                requestSnapshot(getAppliedIndex() + 1);
            }
        }
        if (scheduler.drawChance(FLUSH_PROBABILITY) && machine.getDiskFault() == Machine.DiskFault.NONE) {
            store.flush();
            process.protocol.trimLog(process.disk.makeDecision().trimIndex());
        }
    }

    private void reportApplied() {
        group.checker.checkTables(store.getTables());
        group.migrationChecker.checkTables(store.getTables());
        process.protocol.onApplied(getAppliedIndex());
    }

    void requireSnapshot(long minimumIndex) {
        requiredSnapshotIndex = Math.max(requiredSnapshotIndex, minimumIndex);
        requestSnapshot(minimumIndex);
    }

    /** Apply continues meanwhile, and may reach {@code minimumIndex} first. */
    private void requestSnapshot(long minimumIndex) {
        requestedSnapshotIndex = Math.max(requestedSnapshotIndex, minimumIndex);
        long fileMicros = 1000 * scheduler.drawLogUniform(2000) / SimulatedTransfer.FILE_COUNT;
        process.scheduleMicros(fileMicros, () -> continueTransfer(minimumIndex, fileMicros));
    }

    boolean isSnapshotPending() {
        return getAppliedIndex() < requestedSnapshotIndex;
    }

    private void continueTransfer(long minimumIndex, long fileMicros) {
        if (minimumIndex != requestedSnapshotIndex || getAppliedIndex() >= minimumIndex) {
            return;
        }
        Optional<SimulatedTransfer.Checkpoint> received = transfer.copyFile(minimumIndex);
        if (received.isPresent()) {
            store.installSnapshot(received.get());
            scheduler.trace(machine, "installs a snapshot at index", getAppliedIndex());
            group.checker.countEvent("snapshots");
            group.snapshotListener.accept(machine);
            reportApplied();
        } else {
            process.scheduleMicros(
                    machine.download == null ? 50_000 : fileMicros, () -> continueTransfer(minimumIndex, fileMicros));
        }
    }
}
