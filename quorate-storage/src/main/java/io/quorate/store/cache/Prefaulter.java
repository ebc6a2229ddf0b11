package io.quorate.store.cache;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Takes the page faults of new memory on a background thread. In a virtual machine, the first access to a huge page can
 * take 10 ms. Thread-safe.
 */
final class Prefaulter implements AutoCloseable {
    private static final int PAGE_BYTES = 4096;
    private static final int STEP_BYTES = 256 << 10;
    private static final VarHandle WORD = ValueLayout.JAVA_LONG.varHandle();

    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("row-cache-prefault").daemon().factory());

    /**
     * Faults in {@code memory} from {@code prefaultedBytes} to a little beyond {@code usedBytes}, and returns the new
     * {@code prefaultedBytes}. The memory must be aligned to eight bytes. It may be in use, because its contents do not change.
     */
    long prefaultAhead(MemorySegment memory, long prefaultedBytes, long usedBytes, long limitBytes) {
        long targetBytes = Math.min(Math.min(memory.byteSize(), limitBytes), (usedBytes / STEP_BYTES + 2) * STEP_BYTES);
        if (targetBytes <= prefaultedBytes) {
            return prefaultedBytes;
        }
        long startBytes = prefaultedBytes & -Long.BYTES;
        prefaultMemory(memory.asSlice(startBytes, targetBytes - startBytes));
        return targetBytes;
    }

    private void prefaultMemory(MemorySegment memory) {
        executor.execute(() -> {
            for (long offset = 0;
                    offset + Long.BYTES <= memory.byteSize() && !executor.isShutdown();
                    offset += PAGE_BYTES) {
                var _ = (long) WORD.getAndAdd(memory, offset, 0L);
            }
        });
    }

    /** Returns once the thread accesses no memory. */
    @Override
    public void close() {
        executor.close();
    }
}
