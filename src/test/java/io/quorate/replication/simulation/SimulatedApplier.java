package io.quorate.replication.simulation;

import io.quorate.replication.Readiness;

/** Applies committed entries in batches, flushes the tables, trims the log, and installs snapshots. */
final class SimulatedApplier {
    private static final int MAX_BATCH_ENTRY_COUNT = 20;
    private static final double FLUSH_PROBABILITY = 0.1;

    private final SimulatedGroup group;
    private final Scheduler scheduler;
    private final NodeProcess process;
    private final Machine machine;
    private Tables tables;
    private boolean applyScheduled;
    private long requiredSnapshotIndex;

    SimulatedApplier(SimulatedGroup group, NodeProcess process) {
        this.group = group;
        this.process = process;
        scheduler = group.scheduler;
        machine = process.machine;
        tables = machine.durableTables;
    }

    Tables getTables() {
        return tables;
    }

    Readiness getReadiness() {
        return Readiness.READY;
    }

    private boolean canApply() {
        return !machine.applyPaused
                && tables.appliedIndex() < process.commitIndex
                && tables.appliedIndex() >= requiredSnapshotIndex;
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
            tables = tables.applyEntry(process.storage.getVisibleLog().getEntry(tables.appliedIndex() + 1));
        }
        reportApplied();
        if (scheduler.drawChance(FLUSH_PROBABILITY) && machine.getDiskFault() == Machine.DiskFault.NONE) {
            machine.durableTables = tables;
            process.protocol.trimLog(tables.appliedIndex() - group.retainedEntryCount);
        }
    }

    private void reportApplied() {
        group.checker.checkTables(tables);
        process.protocol.onApplied(tables.appliedIndex());
    }

    void requireSnapshot(long minimumIndex) {
        requiredSnapshotIndex = minimumIndex;
        process.scheduleMicros(1000 * scheduler.drawLogUniform(2000), () -> installSnapshot(minimumIndex));
    }

    private void installSnapshot(long minimumIndex) {
        if (minimumIndex != requiredSnapshotIndex || tables.appliedIndex() >= minimumIndex) {
            return;
        }
        Machine source = scheduler.drawElement(group.machines);
        if (source.isRunning()
                && group.network.isConnected(machine, source)
                && source.process.applier.tables.appliedIndex() >= minimumIndex) {
            tables = source.process.applier.tables;
            machine.durableTables = tables;
            scheduler.trace(machine, "installs a snapshot", tables);
            group.checker.coverage.merge("snapshots", 1L, Long::sum);
            reportApplied();
        } else {
            process.scheduleMicros(50_000, () -> installSnapshot(minimumIndex));
        }
    }
}
