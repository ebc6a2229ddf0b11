package io.quorate.replication.simulation;

import io.quorate.replication.DurableState;
import io.quorate.replication.LogEntry;
import io.quorate.replication.LogPosition;
import io.quorate.replication.LogStorage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The weakest {@link LogStorage} that its contract allows, for one process run: a crash keeps any prefix of the
 * unsynced changes, and reads miss the cache at random.
 */
final class SimulatedStorage implements LogStorage {
    private static final double CACHE_MISS_PROBABILITY = 0.1;
    private static final int CACHED_ENTRY_COUNT = 8;

    private final Scheduler scheduler;
    private final Machine machine;
    private final NodeProcess process;
    private final LogImage visible;
    private final Deque<Consumer<LogImage>> unsyncedChanges = new ArrayDeque<>();
    private long requestedSequence;
    private long startedSequence;
    private boolean syncing;
    private long syncStartMicros;

    SimulatedStorage(Scheduler scheduler, Machine machine, NodeProcess process) {
        this.scheduler = scheduler;
        this.machine = machine;
        this.process = process;
        visible = machine.durableLog.copy();
    }

    LogImage getVisibleLog() {
        return visible;
    }

    /** Models a crash: the entry after the surviving prefix is a torn tail, which recovery truncates. */
    void keepUnsyncedPrefix() {
        persistChanges(scheduler.drawChance(0.5) ? 0 : scheduler.random.nextInt(unsyncedChanges.size() + 1));
    }

    private void persistChanges(int changeCount) {
        for (int remaining = changeCount; remaining > 0; remaining--) {
            unsyncedChanges.removeFirst().accept(machine.durableLog);
        }
    }

    private void applyChange(Consumer<LogImage> change) {
        change.accept(visible);
        unsyncedChanges.addLast(change);
    }

    @Override
    public void appendEntry(LogEntry entry) {
        applyChange(image -> image.append(entry));
    }

    @Override
    public List<LogEntry> readEntries(long fromIndex, int maxBytes) {
        List<LogEntry> entries = new ArrayList<>();
        if (visible.getLastIndex() - fromIndex > CACHED_ENTRY_COUNT && scheduler.drawChance(CACHE_MISS_PROBABILITY)) {
            process.scheduleMicros(machine.syncMicros, () -> {});
            return entries;
        }
        int byteCount = 0;
        do {
            entries.add(visible.getEntry(fromIndex + entries.size()));
            byteCount += entries.getLast().payload().length;
        } while (byteCount < maxBytes && entries.getLast().index() < visible.getLastIndex());
        return entries;
    }

    @Override
    public void truncateAfter(long index) {
        applyChange(image -> image.truncateAfter(index));
    }

    @Override
    public void trimThrough(long index) {
        applyChange(image -> image.trimThrough(index));
    }

    @Override
    public void resetLog(long baseIndex) {
        applyChange(image -> image.reset(baseIndex));
    }

    @Override
    public void recordCommitPosition(LogPosition position) {
        machine.commitPosition = position;
    }

    @Override
    public void saveState(DurableState state) {
        applyChange(image -> image.state = state);
    }

    @Override
    public void requestSync(long sequence) {
        requestedSequence = sequence;
        startSync();
    }

    long getSyncAgeMicros() {
        return syncing ? scheduler.getNowMicros() - syncStartMicros : 0;
    }

    private void startSync() {
        if (!syncing && startedSequence < requestedSequence) {
            syncing = true;
            syncStartMicros = scheduler.getNowMicros();
            machine.syncCount++;
            startedSequence = requestedSequence;
            int changeCount = unsyncedChanges.size();
            process.scheduleMicros(
                    machine.syncMicros + scheduler.random.nextLong(machine.syncMicros), () -> finishSync(changeCount));
        }
    }

    private void finishSync(int changeCount) {
        switch (machine.getDiskFault()) {
            case STALLED, FULL -> process.scheduleMicros(100_000, () -> finishSync(changeCount));
            case FAILING_SYNC -> {
                machine.crash();
                machine.setDiskFault(Machine.DiskFault.NONE);
            }
            case NONE -> {
                persistChanges(changeCount);
                process.protocol.onSynced(startedSequence);
                syncing = false;
                startSync();
            }
        }
    }
}
