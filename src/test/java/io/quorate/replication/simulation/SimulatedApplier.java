package io.quorate.replication.simulation;

/** Applies committed entries in batches, flushes the tables, trims the log, and installs snapshots. */
final class SimulatedApplier {
    private static final int MAX_BATCH_ENTRY_COUNT = 20;
    private static final double FLUSH_PROBABILITY = 0.1;

    private final SimulatedGroup group;
    private final Scheduler scheduler;
    private final NodeProcess process;
    private final Machine machine;
    private final SimulatedStore store;
    private boolean applyScheduled;
    private long requestedSnapshotIndex;
    private long requiredSnapshotIndex;

    SimulatedApplier(SimulatedGroup group, NodeProcess process) {
        this.group = group;
        this.process = process;
        scheduler = group.scheduler;
        machine = process.machine;
        store = process.store;
    }

    private long getAppliedIndex() {
        return store.getTables().appliedIndex();
    }

    private boolean canApply() {
        return !machine.applyPaused
                && getAppliedIndex() < process.commitIndex
                && getAppliedIndex() >= requiredSnapshotIndex
                && !store.isBlocked();
    }

    void scheduleApply() {
        if (!applyScheduled && canApply()) {
            applyScheduled = true;
            process.scheduleMicros(scheduler.random.nextInt(500), this::applyBatch);
        }
    }

    private void applyBatch() {
        applyScheduled = false;
        for (int count = 0; count < MAX_BATCH_ENTRY_COUNT && canApply(); count++) {
            store.applyEntry(process.storage.getVisibleLog().getEntry(getAppliedIndex() + 1));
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
            process.protocol.trimLog(getAppliedIndex() - group.retainedEntryCount);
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
        process.scheduleMicros(1000 * scheduler.drawLogUniform(2000), () -> installSnapshot(minimumIndex));
    }

    private void installSnapshot(long minimumIndex) {
        if (minimumIndex != requestedSnapshotIndex || getAppliedIndex() >= minimumIndex) {
            return;
        }
        Machine source = scheduler.drawElement(group.machines);
        if (source.isRunning()
                && group.network.isConnected(machine, source)
                && source.process.applier.getAppliedIndex() >= minimumIndex) {
            store.installSnapshot(source.process.store.getTables());
            scheduler.trace(machine, "installs a snapshot at index", getAppliedIndex());
            group.checker.countEvent("snapshots");
            group.snapshotListener.accept(machine);
            reportApplied();
        } else {
            process.scheduleMicros(50_000, () -> installSnapshot(minimumIndex));
        }
    }
}
