package io.quorate.workload;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** An array of atomic longs, initially zero, that allocates its pages on first use. Thread-safe. */
public final class PagedLongArray {
    private static final int PAGE_BITS = 16;
    private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

    private final AtomicReferenceArray<@Nullable AtomicLongArray> pages =
            new AtomicReferenceArray<>(1 << (Integer.SIZE - 1 - PAGE_BITS));

    public long get(int index) {
        AtomicLongArray page = pages.get(index >>> PAGE_BITS);
        return page == null ? 0 : page.get(index & PAGE_MASK);
    }

    public void set(int index, long value) {
        getOrCreatePage(index).set(index & PAGE_MASK, value);
    }

    public long updateAndGet(int index, LongUnaryOperator update) {
        return getOrCreatePage(index).updateAndGet(index & PAGE_MASK, update);
    }

    private AtomicLongArray getOrCreatePage(int index) {
        int pageIndex = index >>> PAGE_BITS;
        if (pages.get(pageIndex) == null) {
            pages.compareAndSet(pageIndex, null, new AtomicLongArray(1 << PAGE_BITS));
        }
        return requireNonNull(pages.get(pageIndex));
    }
}
