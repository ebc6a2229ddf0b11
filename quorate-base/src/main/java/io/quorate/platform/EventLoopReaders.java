package io.quorate.platform;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the {@link BlockReader} of the calling event loop. Thread-safe. */
public final class EventLoopReaders {
    private static final ThreadLocal<Supplier<@Nullable BlockReader>> SOURCE =
            ThreadLocal.withInitial(() -> () -> null);

    private EventLoopReaders() {}

    /** Returns null on any other thread than a SQL event loop, and while the kernel refuses asynchronous reads. */
    public static @Nullable BlockReader findCurrent() {
        return SOURCE.get().get();
    }

    public static void bindToCurrentThread(Supplier<@Nullable BlockReader> source) {
        SOURCE.set(source);
    }
}
