package io.quorate.store;

import static io.quorate.store.Syscalls.invokeSyscall;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Prototype: asynchronous reads of one event loop, through io_uring, Linux AIO or threads. */
abstract class BlockReader implements AutoCloseable {
    static final int SLOT_COUNT = 1024;
    static final int SLOT_BYTES = 20 << 10;

    final MemorySegment buffers = Syscalls.mapMemory((long) SLOT_COUNT * SLOT_BYTES, -1, 0);
    final MemorySegment arguments = Syscalls.mapMemory(4096, -1, 0);
    private final int eventDescriptor = (int) invokeSyscall(290, 0, 0x800, 0, 0, 0, 0);
    private final int epollDescriptor = (int) invokeSyscall(291, 0, 0, 0, 0, 0, 0);

    @SuppressWarnings({"unchecked", "rawtypes"})
    private final Consumer<MemorySegment>[] callbacks = new Consumer[SLOT_COUNT];

    private final ArrayDeque<Integer> freeSlots = new ArrayDeque<>();
    int queuedCount;
    int submittedCount;
    long submissionCount;

    BlockReader() {
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            freeSlots.addLast(slot);
        }
        // EPOLLIN | EPOLLET, as Netty registers its own eventfd.
        arguments.set(JAVA_INT, 512, 1 | (1 << 31));
        invokeSyscall(233, epollDescriptor, 1, eventDescriptor, arguments.address() + 512, 0, 0);
    }

    final void queueRead(int descriptor, long offset, int length, Consumer<MemorySegment> callback) {
        int slot = freeSlots.removeFirst();
        callbacks[slot] = callback;
        prepareRead(slot, descriptor, buffers.address() + (long) slot * SLOT_BYTES, offset, length);
        queuedCount++;
    }

    abstract void prepareRead(int slot, int descriptor, long address, long offset, int length);

    /** Submits the queued reads if {@code isSubmitting}, waits for a completion, and runs the callbacks. */
    abstract void submitAndWait(boolean isSubmitting, long timeoutNanos);

    final int takeQueuedReads(boolean isSubmitting) {
        int count = isSubmitting ? queuedCount : 0;
        queuedCount -= count;
        submittedCount += count;
        submissionCount += Integer.signum(count);
        return count;
    }

    final void completeRead(int slot, long result) {
        if (result < 0) {
            throw new IllegalStateException("read failed: errno=" + -result);
        }
        submittedCount--;
        callbacks[slot].accept(buffers.asSlice((long) slot * SLOT_BYTES, result));
        freeSlots.addFirst(slot);
    }

    final long encodeTimeout(long timeoutNanos) {
        arguments.set(JAVA_LONG, 256, Math.max(0, timeoutNanos) / 1_000_000_000);
        arguments.set(JAVA_LONG, 264, Math.max(0, timeoutNanos) % 1_000_000_000);
        return arguments.address() + 256;
    }

    final int getEventDescriptor() {
        return eventDescriptor;
    }

    /** Returns whether the eventfd was signaled. */
    final boolean waitForEpoll(long timeoutNanos) {
        return invokeSyscall(441, epollDescriptor, arguments.address() + 512, 1, encodeTimeout(timeoutNanos), 0, 0) > 0;
    }

    @Override
    public void close() {
        Syscalls.closeFile(epollDescriptor);
        Syscalls.closeFile(eventDescriptor);
        Syscalls.unmapMemory(buffers);
        Syscalls.unmapMemory(arguments);
    }

    /** Waits in epoll, as a Netty epoll loop would, or in the ring, as a Netty io_uring loop would. */
    static final class Uring extends BlockReader {
        private final boolean usesEpoll;
        private final boolean waitsForAll;
        private final int ring;
        private final MemorySegment rings;
        private final MemorySegment entries;
        private final int submissionTailOffset;
        private final int completionHeadOffset;
        private final int completionTailOffset;
        private final int completionsOffset;
        private int submissionTail;

        Uring(boolean usesEpoll, boolean waitsForAll) {
            this.usesEpoll = usesEpoll;
            this.waitsForAll = waitsForAll;
            // IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN
            arguments.set(JAVA_INT, 8, (1 << 12) | (1 << 13));
            ring = (int) invokeSyscall(425, SLOT_COUNT, arguments.address(), 0, 0, 0, 0);
            submissionTailOffset = arguments.get(JAVA_INT, 44);
            completionHeadOffset = arguments.get(JAVA_INT, 80);
            completionTailOffset = arguments.get(JAVA_INT, 84);
            completionsOffset = arguments.get(JAVA_INT, 100);
            int arrayOffset = arguments.get(JAVA_INT, 64);
            rings = Syscalls.mapMemory(arrayOffset + 4L * SLOT_COUNT, ring, 0);
            entries = Syscalls.mapMemory(64L * SLOT_COUNT, ring, 0x10000000L);
            for (int i = 0; i < SLOT_COUNT; i++) {
                rings.set(JAVA_INT, arrayOffset + 4L * i, i);
            }
            if (usesEpoll) {
                arguments.set(JAVA_INT, 128, getEventDescriptor());
                invokeSyscall(427, ring, 4, arguments.address() + 128, 1, 0, 0);
            }
        }

        @Override
        void prepareRead(int slot, int descriptor, long address, long offset, int length) {
            long entry = 64L * (submissionTail++ & (SLOT_COUNT - 1));
            entries.set(JAVA_INT, entry, 22);
            entries.set(JAVA_INT, entry + 4, descriptor);
            entries.set(JAVA_LONG, entry + 8, offset);
            entries.set(JAVA_LONG, entry + 16, address);
            entries.set(JAVA_INT, entry + 24, length);
            entries.set(JAVA_LONG, entry + 32, slot);
        }

        @Override
        void submitAndWait(boolean isSubmitting, long timeoutNanos) {
            long deadlineNanos = System.nanoTime() + timeoutNanos;
            int count = takeQueuedReads(isSubmitting);
            VarHandle.releaseFence();
            rings.set(JAVA_INT, submissionTailOffset, submissionTail - queuedCount);
            if (timeoutNanos <= 0) {
                if (submittedCount > 0) {
                    invokeSyscall(426, ring, count, 0, 1, 0, 0);
                }
            } else if (usesEpoll) {
                if (count > 0) {
                    invokeSyscall(426, ring, count, 0, 1, 0, 0);
                }
                if (!hasCompletions() && waitForEpoll(deadlineNanos - System.nanoTime())) {
                    invokeSyscall(426, ring, 0, 0, 1, 0, 0);
                }
            } else {
                arguments.set(JAVA_LONG, 192 + 16, encodeTimeout(timeoutNanos));
                int minCount = waitsForAll ? Math.max(1, submittedCount) : 1;
                invokeSyscall(426, ring, count, minCount, 1 | 8, arguments.address() + 192, 24);
            }
            while (hasCompletions()) {
                int head = rings.get(JAVA_INT, completionHeadOffset);
                long completion = completionsOffset + 16L * (head & (2 * SLOT_COUNT - 1));
                int slot = (int) rings.get(JAVA_LONG, completion);
                int result = rings.get(JAVA_INT, completion + 8);
                VarHandle.releaseFence();
                rings.set(JAVA_INT, completionHeadOffset, head + 1);
                completeRead(slot, result);
            }
        }

        private boolean hasCompletions() {
            int tail = rings.get(JAVA_INT, completionTailOffset);
            VarHandle.acquireFence();
            return tail != rings.get(JAVA_INT, completionHeadOffset);
        }

        @Override
        public void close() {
            Syscalls.unmapMemory(rings);
            Syscalls.unmapMemory(entries);
            Syscalls.closeFile(ring);
            super.close();
        }
    }

    /** io_submit with an eventfd. It is asynchronous only for direct reads. */
    static final class Aio extends BlockReader {
        private static final long POINTERS_OFFSET = 64L * SLOT_COUNT;
        private static final long EVENTS_OFFSET = POINTERS_OFFSET + 8L * SLOT_COUNT;

        private final MemorySegment memory = Syscalls.mapMemory(EVENTS_OFFSET + 32L * SLOT_COUNT, -1, 0);
        private final long context;

        Aio() {
            invokeSyscall(206, SLOT_COUNT, arguments.address(), 0, 0, 0, 0);
            context = arguments.get(JAVA_LONG, 0);
        }

        @Override
        void prepareRead(int slot, int descriptor, long address, long offset, int length) {
            long block = 64L * slot;
            memory.set(JAVA_LONG, block, slot);
            memory.set(JAVA_SHORT, block + 16, (short) 0);
            memory.set(JAVA_INT, block + 20, descriptor);
            memory.set(JAVA_LONG, block + 24, address);
            memory.set(JAVA_LONG, block + 32, length);
            memory.set(JAVA_LONG, block + 40, offset);
            memory.set(JAVA_INT, block + 56, 1);
            memory.set(JAVA_INT, block + 60, getEventDescriptor());
            memory.set(JAVA_LONG, POINTERS_OFFSET + 8L * queuedCount, memory.address() + block);
        }

        @Override
        void submitAndWait(boolean isSubmitting, long timeoutNanos) {
            long deadlineNanos = System.nanoTime() + timeoutNanos;
            int count = takeQueuedReads(isSubmitting);
            for (long done = 0; done < count; ) {
                done += invokeSyscall(
                        209, context, count - done, memory.address() + POINTERS_OFFSET + 8 * done, 0, 0, 0);
            }
            if ((timeoutNanos <= 0 || waitForEpoll(deadlineNanos - System.nanoTime())) && submittedCount > 0) {
                long eventCount =
                        invokeSyscall(208, context, 0, SLOT_COUNT, memory.address() + EVENTS_OFFSET, encodeTimeout(0), 0);
                for (int i = 0; i < eventCount; i++) {
                    long event = EVENTS_OFFSET + 32L * i;
                    completeRead((int) memory.get(JAVA_LONG, event), memory.get(JAVA_LONG, event + 16));
                }
            }
        }

        @Override
        public void close() {
            invokeSyscall(207, context, 0, 0, 0, 0, 0);
            Syscalls.unmapMemory(memory);
            super.close();
        }
    }

    /** One blocking pread on a pool thread for each read. */
    static final class Threads extends BlockReader {
        private final Thread loopThread = Thread.currentThread();
        private final Queue<Runnable> queuedReads = new ArrayDeque<>();
        private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
        private final Executor executor;

        Threads(Executor executor) {
            this.executor = executor;
        }

        @Override
        void prepareRead(int slot, int descriptor, long address, long offset, int length) {
            queuedReads.add(() -> {
                long result = invokeSyscall(17, descriptor, address, length, offset, 0, 0);
                completions.add(() -> completeRead(slot, result));
                LockSupport.unpark(loopThread);
            });
        }

        @Override
        void submitAndWait(boolean isSubmitting, long timeoutNanos) {
            long deadlineNanos = System.nanoTime() + timeoutNanos;
            for (int count = takeQueuedReads(isSubmitting); count > 0; count--) {
                executor.execute(queuedReads.remove());
            }
            if (completions.isEmpty()) {
                LockSupport.parkNanos(deadlineNanos - System.nanoTime());
            }
            for (Runnable completion = completions.poll(); completion != null; completion = completions.poll()) {
                completion.run();
            }
        }
    }
}
