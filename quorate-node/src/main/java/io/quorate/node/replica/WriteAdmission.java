package io.quorate.node.replica;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.log.EntryLists;
import io.quorate.replication.LogEntry;
import io.quorate.replication.budget.DiskDecision;
import io.quorate.store.Applier;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/** Refuses a transaction, before the log, if the disks of the group have no space for it, and
 * discards the entries that a replica has no space for. Thread-safe.
 */
public final class WriteAdmission {
    /** A replica assumes that an entry is stored in the log and again in the tables. */
    private static final int COPY_COUNT = 2;

    /** The space for deletions between two measurements of a disk that has none. They fit in a prewritten log segment. */
    private static final int MIN_DELETION_BYTES = 512 << 10;

    /** The value of {@code admittedBytes} when the entry at {@code index} was appended. */
    private record AppendedTotal(long index, long admittedBytes) {}

    private final AtomicLong admittedBytes = new AtomicLong();

    /** Confined to the replication thread. */
    private final Queue<AppendedTotal> unappliedTotals = new ArrayDeque<>();

    private volatile long appliedBytes;
    private volatile ToLongFunction<byte[]> tableBytesEstimator = payload -> payload.length;

    // Values of admittedBytes, so that a burst between two measurements cannot exceed the measured space.
    private volatile long growthLimit = Long.MAX_VALUE;
    private volatile long deletionLimit = Long.MAX_VALUE;

    // Compactions take the same free space, so once burstStart is passed, deletions have the lower burstLimit.
    private volatile long burstStart = Long.MAX_VALUE;
    private volatile long burstLimit = Long.MAX_VALUE;

    private volatile long deletionBurstBytes;

    private final AtomicLong replicationBytes = new AtomicLong(Long.MAX_VALUE);

    /** {@code estimator} returns what a write entry adds to the table files. */
    public void setTableBytesEstimator(ToLongFunction<byte[]> estimator) {
        tableBytesEstimator = estimator;
    }

    /** Returns the total of the admitted writes that are applied. A measurement of the disk includes no others. */
    public long getAppliedBytes() {
        return appliedBytes;
    }

    /** Records that the writes admitted so far end at {@code index}. For the replication thread. */
    void recordAppend(long index) {
        unappliedTotals.add(new AppendedTotal(index, admittedBytes.get()));
    }

    /** {@code hasQueuedWrites} is whether admitted writes have yet to be appended. For the replication thread. */
    void recordApply(long appliedIndex, boolean hasQueuedWrites) {
        while (!unappliedTotals.isEmpty() && unappliedTotals.element().index() <= appliedIndex) {
            appliedBytes = unappliedTotals.remove().admittedBytes();
        }
        if (unappliedTotals.isEmpty() && !hasQueuedWrites) {
            // Includes the writes that were rolled back or refused after their admission.
            appliedBytes = admittedBytes.get();
        }
    }

    /** Sets by how much a series of deletions may exceed the space for growth, from the next {@link #setLimits} on. */
    public void setDeletionBurstBytes(long byteCount) {
        deletionBurstBytes = byteCount;
    }

    /** {@code measuredAtBytes} is the value that {@link #getAppliedBytes} had when the disk was measured. */
    public void setLimits(DiskDecision decision, long measuredAtBytes) {
        growthLimit = measuredAtBytes + decision.growthBytes();
        deletionLimit = measuredAtBytes + Math.max(MIN_DELETION_BYTES, decision.deletionBytes());
        burstLimit =
                Math.min(deletionLimit, measuredAtBytes + Math.max(0, decision.growthBytes()) + deletionBurstBytes);
        burstStart = measuredAtBytes + MIN_DELETION_BYTES;
        replicationBytes.set(
                decision.participation() == DiskDecision.Participation.SUSPENDED ? 0 : decision.replicationBytes());
    }

    /** Returns false if a replica must discard {@code entries}, which the primary then sends again. */
    boolean tryReserveSpace(List<LogEntry> entries) {
        if (replicationBytes.get() <= 0) {
            return entries.isEmpty();
        }
        replicationBytes.addAndGet(-COPY_COUNT * EntryLists.measureBytes(entries));
        return true;
    }

    void reserveSpace(byte[] writePayload, boolean addsData) {
        long tableBytes = tableBytesEstimator.applyAsLong(writePayload);
        long redoFileBytes = tableBytes >= Applier.MAX_PART_BYTES ? tableBytes : 0;
        long requiredBytes = writePayload.length + tableBytes + redoFileBytes;
        long previousBytes;
        do {
            previousBytes = admittedBytes.get();
            long limit = addsData ? growthLimit : (previousBytes > burstStart ? burstLimit : deletionLimit);
            checkSpace(requiredBytes, limit - previousBytes, addsData);
        } while (!admittedBytes.compareAndSet(previousBytes, previousBytes + requiredBytes));
    }

    private static void checkSpace(long requiredBytes, long availableBytes, boolean addsData) {
        if (requiredBytes > availableBytes) {
            throw new SqlException(
                    ErrorCode.DISK_FULL,
                    "Disk full: the transaction was rolled back; required_bytes=%d, available_bytes=%d; %s"
                            .formatted(
                                    requiredBytes,
                                    Math.max(0, availableBytes),
                                    addsData
                                            ? "free space with DELETE, TRUNCATE or DROP, or enlarge the disks that 'quorate status' names"
                                            : "delete fewer rows in each transaction, or retry once the earlier deletions are compacted"));
        }
    }
}
