package io.quorate.base;

import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides the duration of one statement among the {@link WritePhase}s, without gap or overlap
 * (journal/write-phases.md). It starts in {@link WritePhase#EXECUTION}, which only the executing thread may enter and
 * leave. Thread-safe.
 */
public final class WriteTrace {
    /** Ignores every call. */
    public static final WriteTrace DISABLED = new WriteTrace();

    /** Counters that never decrease. */
    public interface Clocks {
        long getNanos();

        /** Returns the total of the garbage collector's pauses. */
        long getCollectionNanos();

        /** Returns the processor time of the calling thread. */
        long getProcessorNanos();

        /** Returns the number of blocks that the calling thread has read from a disk. */
        long getReadBlockCount();
    }

    private final @Nullable Clocks clocks;
    private final Map<WritePhase, Long> phaseNanos = new EnumMap<>(WritePhase.class);

    private @Nullable WritePhase phase;

    private boolean isWrite;
    public long connectionId;
    private final long[] marks = new long[5];
    private long startNanos;
    private long startCollectionNanos;
    private long startProcessorNanos;
    private long startReadBlockCount;

    private WriteTrace() {
        clocks = null;
    }

    public WriteTrace(Clocks clocks) {
        this.clocks = clocks;
        startNanos = clocks.getNanos();
        startCollectionNanos = clocks.getCollectionNanos();
        startPhase(clocks, WritePhase.EXECUTION);
    }

    public boolean isEnabled() {
        return clocks != null;
    }

    /** Returns null once the trace has ended. */
    public synchronized @Nullable WritePhase getPhase() {
        return phase;
    }

    /** Declares that the statement changes rows or commits changes. Other statements have no result. */
    public void markAsWrite() {
        if (clocks != null) {
            synchronized (this) {
                isWrite = true;
            }
        }
    }

    public void enterPhase(WritePhase next) {
        if (clocks != null) {
            synchronized (this) {
                if (phase != null) {
                    endPhase(clocks, phase);
                    startPhase(clocks, next);
                }
            }
        }
    }

    /** Enters {@code next} unless another thread has already moved the trace on from {@code expected}. */
    public void replacePhase(WritePhase expected, WritePhase next) {
        if (clocks != null) {
            synchronized (this) {
                if (phase == expected) {
                    enterPhase(next);
                }
            }
        }
    }

    /** Ends the trace, and returns the nanoseconds of each phase. The result is empty unless a write was traced. */
    public Map<WritePhase, Long> finishTrace() {
        if (clocks == null) {
            return Map.of();
        }
        synchronized (this) {
            WritePhase lastPhase = phase;
            phase = null;
            if (lastPhase == null || !isWrite) {
                return Map.of();
            }
            endPhase(clocks, lastPhase);
            Probe.record(2, connectionId, marks[0], marks[1], marks[2], marks[3], marks[4], phaseNanos.getOrDefault(WritePhase.LOCK, 0L));
            return phaseNanos;
        }
    }

    private void startPhase(Clocks counters, WritePhase next) {
        int mark = switch (next) {
            case EXECUTION -> 0;
            case BATCH -> 1;
            case FSYNC -> 2;
            case APPLY -> 3;
            case QUEUE -> phase == WritePhase.APPLY ? 4 : -1;
            default -> -1;
        };
        if (mark >= 0 && marks[mark] == 0) {
            marks[mark] = startNanos;
        }
        phase = next;
        if (next == WritePhase.EXECUTION) {
            startProcessorNanos = counters.getProcessorNanos();
            startReadBlockCount = counters.getReadBlockCount();
        }
    }

    private void endPhase(Clocks counters, WritePhase ended) {
        long processorNanos = ended == WritePhase.EXECUTION ? counters.getProcessorNanos() - startProcessorNanos : 0;
        long nowNanos = counters.getNanos();
        long collectionNanos = counters.getCollectionNanos();
        long remainingNanos = nowNanos - startNanos;
        remainingNanos -= chargePhase(WritePhase.COLLECTION, collectionNanos - startCollectionNanos, remainingNanos);
        WritePhase waitPhase = ended;
        if (ended == WritePhase.EXECUTION) {
            remainingNanos -= chargePhase(WritePhase.EXECUTION, processorNanos, remainingNanos);
            waitPhase = counters.getReadBlockCount() > startReadBlockCount ? WritePhase.DISK_READ : WritePhase.QUEUE;
        }
        chargePhase(waitPhase, remainingNanos, remainingNanos);
        startNanos = nowNanos;
        startCollectionNanos = collectionNanos;
    }

    private long chargePhase(WritePhase charged, long nanos, long maxNanos) {
        long chargedNanos = Math.max(0, Math.min(nanos, maxNanos));
        if (chargedNanos > 0) {
            phaseNanos.merge(charged, chargedNanos, Long::sum);
        }
        return chargedNanos;
    }
}
