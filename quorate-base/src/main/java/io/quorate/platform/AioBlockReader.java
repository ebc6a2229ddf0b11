package io.quorate.platform;

import io.quorate.platform.BlockReadStatistics.Failure;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BlockReader} on Linux AIO. Its owner calls {@link #submitReads}, {@link #completeReads} and {@link
 * #expireReads}, or {@link #waitForReads}, and never from a callback. Not thread-safe.
 */
public final class AioBlockReader implements BlockReader, AutoCloseable {
    public static final Duration READ_TIMEOUT = Duration.ofSeconds(1);

    /** The reads that may wait for a slot. A disk completes them well within the timeout. */
    static final int MAX_QUEUED_READS = 16_384;

    /** Covers a block of the tables at any alignment. Longer reads allocate their buffers. */
    private static final int SLOT_BYTES = 16 << 10;

    private static final int MAX_ALLOCATED_BYTES = 2 * MAX_READ_BYTES;

    /** The kernel may write to {@code buffer} until it reports the read, even after a timeout. */
    private record SubmittedRead(
            BlockRead read, MemorySegment buffer, @Nullable NativeMemory allocation) {}

    private final AioContext context;
    private final boolean isOnEventLoop;
    private final ReadDepthLimit depthLimit;
    private final LongSupplier nanoClock;
    private final NativeMemory slotMemory;
    private final @Nullable SubmittedRead[] submittedReads;
    private final int[] batchSlots;
    private final ArrayDeque<BlockRead> queuedReads = new ArrayDeque<>();

    /** A stack, so that few buffers become resident. */
    private final int[] freeSlots;

    private int freeSlotCount;
    private long allocatedBytes;
    private boolean isClosed;

    AioBlockReader(int slotCount, int eventDescriptor, ReadDepthLimit depthLimit, LongSupplier nanoClock)
            throws IOException {
        this.depthLimit = depthLimit;
        context = new AioContext(slotCount, eventDescriptor);
        isOnEventLoop = eventDescriptor != AioContext.NO_EVENT_DESCRIPTOR;
        this.nanoClock = nanoClock;
        slotMemory = new NativeMemory((long) slotCount * SLOT_BYTES, FileAccess.ALIGNMENT_BYTES);
        submittedReads = new SubmittedRead[slotCount];
        batchSlots = new int[slotCount];
        freeSlots = new int[slotCount];
        while (freeSlotCount < slotCount) {
            freeSlots[freeSlotCount] = slotCount - 1 - freeSlotCount;
            freeSlotCount++;
        }
    }

    /** Opens a reader with at most {@code slotCount} reads in flight, which signals {@code completions} after each. */
    public static AioBlockReader openForEventLoop(int slotCount, EventDescriptor completions) throws IOException {
        return new AioBlockReader(slotCount, completions.getNumber(), ReadDepthLimit.PROCESS, System::nanoTime);
    }

    @Override
    public void startRead(BlockFile file, long offset, int length, Callback callback) {
        startRead(new BlockRead(file, offset, length, callback, nanoClock.getAsLong()));
    }

    void startRead(BlockRead read) {
        queuedReads.addLast(read);
    }

    /** Returns whether a read is queued or the kernel has one, which includes those that have timed out. */
    public boolean hasReads() {
        return !queuedReads.isEmpty() || (!isClosed && getSubmittedCount() > 0);
    }

    private int getSubmittedCount() {
        return freeSlots.length - freeSlotCount;
    }

    /** Passes the queued reads to the kernel in one system call, as far as the slots and the depth limit allow. */
    public void submitReads() {
        while (!queuedReads.isEmpty()) {
            if (isClosed) {
                failRead(queuedReads.removeFirst(), Failure.REFUSED, "the reader is closed");
            } else if (!submitBatch()) {
                // A blocked thread has only its own reads, which it does not give up.
                if (!isOnEventLoop || queuedReads.size() <= MAX_QUEUED_READS) {
                    return;
                }
                failRead(queuedReads.removeLast(), Failure.QUEUE_FULL, MAX_QUEUED_READS + " reads are queued");
            }
        }
    }

    /** Returns false if there was no room for a read. */
    private boolean submitBatch() {
        int count = 0;
        long byteCount = 0;
        int grantedCount = depthLimit.acquireReads(getSubmittedCount(), Math.min(queuedReads.size(), freeSlotCount));
        while (!queuedReads.isEmpty() && count < grantedCount && allocatedBytes < MAX_ALLOCATED_BYTES) {
            BlockRead read = queuedReads.removeFirst();
            try {
                batchSlots[count] = prepareRead(read);
                byteCount += read.file.alignLength(read.offset, read.length);
                count++;
            } catch (IOException e) {
                read.deliverFailure(Failure.REFUSED, e);
            }
        }
        if (count < grantedCount) {
            depthLimit.releaseReads(grantedCount - count, getSubmittedCount());
        }
        if (count == 0) {
            return false;
        }
        BlockReadStatistics.countBatch(count, byteCount);
        for (int start = 0; start < count; ) {
            int result = context.submitReads(batchSlots, start, count);
            if (result > 0) {
                start += result;
            } else {
                finishRead(batchSlots[start++], result == 0 ? -SystemCall.EAGAIN : result);
            }
        }
        return true;
    }

    /** Returns the slot. */
    private int prepareRead(BlockRead read) throws IOException {
        read.checkRange();
        BlockFile file = read.file;
        if (isOnEventLoop && !file.isDirect()) {
            throw read.createFailure("the file system has no direct reads");
        }
        int descriptor = file.retainDescriptor();
        int slot = freeSlots[--freeSlotCount];
        int length = file.alignLength(read.offset, read.length);
        NativeMemory allocation = null;
        MemorySegment buffer;
        if (length <= SLOT_BYTES) {
            buffer = slotMemory.getSegment().asSlice((long) slot * SLOT_BYTES, length);
        } else {
            allocation = new NativeMemory(length, FileAccess.ALIGNMENT_BYTES);
            buffer = allocation.getSegment();
            allocatedBytes += length;
        }
        submittedReads[slot] = new SubmittedRead(read, buffer, allocation);
        context.prepareRead(slot, descriptor, read.offset - file.getSkippedBytes(read.offset), buffer);
        return slot;
    }

    /** Runs the callbacks of the reads that the kernel has ended. */
    public void completeReads() {
        completeReads(0, 0);
    }

    private void completeReads(int minCount, long timeoutNanos) {
        if (!isClosed && getSubmittedCount() > 0) {
            int eventCount = context.collectEvents(minCount, timeoutNanos);
            for (int i = 0; i < eventCount; i++) {
                finishRead(context.getEventSlot(i), context.getEventResult(i));
            }
        }
    }

    private void finishRead(int slot, long result) {
        SubmittedRead submitted = Objects.requireNonNull(submittedReads[slot]);
        BlockRead read = submitted.read();
        BlockReadStatistics.addLatency(nanoClock.getAsLong() - read.startNanos);
        try {
            read.file.checkRead(read.offset, read.length, result);
            read.deliverBytes(submitted.buffer().asSlice(read.file.getSkippedBytes(read.offset), read.length));
        } catch (IOException e) {
            read.deliverFailure(result == -SystemCall.EAGAIN ? Failure.QUEUE_FULL : Failure.IO_ERROR, e);
        } finally {
            releaseSlot(slot, submitted);
        }
    }

    private void releaseSlot(int slot, SubmittedRead submitted) {
        submitted.read().file.releaseDescriptor();
        if (submitted.allocation() != null) {
            allocatedBytes -= submitted.buffer().byteSize();
            submitted.allocation().close();
        }
        submittedReads[slot] = null;
        freeSlots[freeSlotCount++] = slot;
        depthLimit.releaseReads(1, getSubmittedCount());
    }

    /** Fails the reads that are older than {@link #READ_TIMEOUT}. Linux cannot cancel them, so they keep their slots. */
    public void expireReads() {
        long latestStartNanos = nanoClock.getAsLong() - READ_TIMEOUT.toNanos();
        String reason = "timeout after " + READ_TIMEOUT.toMillis() + " ms";
        for (int slot = 0; !isClosed && slot < submittedReads.length; slot++) {
            SubmittedRead submitted = submittedReads[slot];
            if (submitted != null && submitted.read().startNanos - latestStartNanos <= 0) {
                failRead(submitted.read(), Failure.TIMEOUT, reason);
            }
        }
        while (!queuedReads.isEmpty() && queuedReads.getFirst().startNanos - latestStartNanos <= 0) {
            failRead(queuedReads.removeFirst(), Failure.TIMEOUT, reason);
        }
    }

    private static void failRead(BlockRead read, Failure cause, String reason) {
        if (!read.isComplete()) {
            read.deliverFailure(cause, read.createFailure(reason));
        }
    }

    @Override
    public void waitForReads() {
        for (submitReads(); !queuedReads.isEmpty() || hasIncompleteSubmittedRead(); submitReads()) {
            // One wake-up for the whole batch.
            completeReads(getSubmittedCount(), READ_TIMEOUT.toNanos() / 4);
            if (hasReads()) {
                expireReads();
            }
        }
    }

    private boolean hasIncompleteSubmittedRead() {
        for (int slot = 0; hasReads() && slot < submittedReads.length; slot++) {
            SubmittedRead submitted = submittedReads[slot];
            if (submitted != null && !submitted.read().isComplete()) {
                return true;
            }
        }
        return false;
    }

    /** Fails all reads without blocking. Another thread frees the buffers once the kernel has stopped writing to them. */
    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        for (SubmittedRead submitted : submittedReads) {
            if (submitted != null) {
                failRead(submitted.read(), Failure.REFUSED, "the reader is closed");
            }
        }
        submitReads();
        Thread.ofPlatform().name("aio-close").daemon().start(this::releaseResources);
    }

    private void releaseResources() {
        context.close();
        for (int slot = 0; slot < submittedReads.length; slot++) {
            SubmittedRead submitted = submittedReads[slot];
            if (submitted != null) {
                releaseSlot(slot, submitted);
            }
        }
        slotMemory.close();
    }
}
