package io.quorate.platform;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** A context of Linux AIO with the structures of {@code linux/aio_abi.h}. Each read in flight has a slot. Not thread-safe. */
final class AioContext implements AutoCloseable {
    static final int NO_EVENT_DESCRIPTOR = -1;

    // struct iocb. Its opcode stays 0, which is IOCB_CMD_PREAD.
    private static final long REQUEST_BYTES = 64;
    private static final int REQUEST_DATA = 0;
    private static final int REQUEST_DESCRIPTOR = 20;
    private static final int REQUEST_BUFFER = 24;
    private static final int REQUEST_LENGTH = 32;
    private static final int REQUEST_OFFSET = 40;
    private static final int REQUEST_FLAGS = 56;
    private static final int REQUEST_EVENT_DESCRIPTOR = 60;
    private static final int IOCB_FLAG_RESFD = 1;

    // struct io_event
    private static final long EVENT_BYTES = 32;
    private static final int EVENT_DATA = 0;
    private static final int EVENT_RESULT = 16;

    private static final long TIMESPEC_BYTES = 16;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    private final int slotCount;
    private final NativeMemory memory;
    private final MemorySegment requests;
    private final MemorySegment events;
    private final MemorySegment batch;
    private final MemorySegment timeout;
    private final long id;

    /** The kernel signals the eventfd {@code eventDescriptor} after each read. */
    AioContext(int slotCount, int eventDescriptor) throws IOException {
        this.slotCount = slotCount;
        memory = new NativeMemory((REQUEST_BYTES + EVENT_BYTES + Long.BYTES) * slotCount + TIMESPEC_BYTES);
        requests = memory.getSegment().asSlice(0, REQUEST_BYTES * slotCount);
        events = memory.getSegment().asSlice(requests.byteSize(), EVENT_BYTES * slotCount);
        batch = memory.getSegment().asSlice(requests.byteSize() + events.byteSize(), (long) Long.BYTES * slotCount);
        timeout = memory.getSegment().asSlice(memory.getSegment().byteSize() - TIMESPEC_BYTES);
        long result = SystemCall.IO_SETUP.invoke(slotCount, batch.address());
        if (result < 0) {
            memory.close();
            throw new IOException("io_setup failed for %d reads: errno=%d%s"
                    .formatted(slotCount, -result, result == -SystemCall.EAGAIN ? "; raise fs.aio-max-nr" : ""));
        }
        id = batch.get(JAVA_LONG, 0);
        for (int slot = 0; slot < slotCount; slot++) {
            requests.set(JAVA_LONG, REQUEST_BYTES * slot + REQUEST_DATA, slot);
            if (eventDescriptor != NO_EVENT_DESCRIPTOR) {
                requests.set(JAVA_INT, REQUEST_BYTES * slot + REQUEST_FLAGS, IOCB_FLAG_RESFD);
                requests.set(JAVA_INT, REQUEST_BYTES * slot + REQUEST_EVENT_DESCRIPTOR, eventDescriptor);
            }
        }
    }

    /** The read lacks {@code RWF_NOWAIT}, with which a kernel may refuse far more than a full device queue explains. */
    void prepareRead(int slot, int descriptor, long offset, MemorySegment buffer) {
        long request = REQUEST_BYTES * slot;
        requests.set(JAVA_INT, request + REQUEST_DESCRIPTOR, descriptor);
        requests.set(JAVA_LONG, request + REQUEST_BUFFER, buffer.address());
        requests.set(JAVA_LONG, request + REQUEST_LENGTH, buffer.byteSize());
        requests.set(JAVA_LONG, request + REQUEST_OFFSET, offset);
    }

    /** Returns how many of {@code slots[start..end)} the kernel accepted, or the negated errno for the first. Blocks while the device's queue is full; see {@link ReadDepthLimit}. */
    int submitReads(int[] slots, int start, int end) {
        for (int i = start; i < end; i++) {
            batch.setAtIndex(JAVA_LONG, i - start, requests.address() + REQUEST_BYTES * slots[i]);
        }
        return (int) SystemCall.IO_SUBMIT.invoke(id, end - start, batch.address(), 0, 0);
    }

    /** Waits up to {@code timeoutNanos} for {@code minCount} reads to end, and returns the number of events. */
    int collectEvents(int minCount, long timeoutNanos) {
        timeout.setAtIndex(JAVA_LONG, 0, timeoutNanos / NANOS_PER_SECOND);
        timeout.setAtIndex(JAVA_LONG, 1, timeoutNanos % NANOS_PER_SECOND);
        long result = SystemCall.IO_GETEVENTS.invoke(id, minCount, slotCount, events.address(), timeout.address());
        // After an error, such as EINTR, the events remain for the next call, and the reads' timeout bounds the wait.
        return (int) Math.max(0, result);
    }

    int getEventSlot(int eventIndex) {
        return (int) events.get(JAVA_LONG, EVENT_BYTES * eventIndex + EVENT_DATA);
    }

    /** Returns the byte count of the read, or the negated errno. */
    long getEventResult(int eventIndex) {
        return events.get(JAVA_LONG, EVENT_BYTES * eventIndex + EVENT_RESULT);
    }

    /** Blocks until the kernel has ended all reads, and for some tens of milliseconds in any case. */
    @Override
    public void close() {
        SystemCall.IO_DESTROY.invoke(id, 0);
        memory.close();
    }
}
