package io.quorate.base;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Records of ten longs in a mapped file, which outlives a killed process. For probes/trace-tail only. */
public final class Probe {
    private static final int MAX_RECORD_COUNT = 4_000_000;
    private static final @Nullable LongBuffer BUFFER = mapFile();
    private static final AtomicInteger COUNT = new AtomicInteger();

    private Probe() {}

    private static @Nullable LongBuffer mapFile() {
        String directory = System.getenv("QUORATE_PROBE_DIRECTORY");
        if (directory == null) {
            return null;
        }
        try (RandomAccessFile file = new RandomAccessFile(directory + "/probe-" + ProcessHandle.current().pid(), "rw")) {
            return file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, 80L * MAX_RECORD_COUNT)
                    .order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
    }

    private static volatile long pollNanos;
    private static boolean isWatching;

    /** Samples the stack of the calling thread while it has not called this for 4 ms. */
    public static void watchThread() {
        pollNanos = System.nanoTime();
        if (isWatching || BUFFER == null) {
            return;
        }
        isWatching = true;
        Thread watched = Thread.currentThread();
        Thread.ofPlatform().name("watch").daemon().start(() -> {
            try (var output = new java.io.PrintStream(System.getenv("QUORATE_PROBE_DIRECTORY") + "/stacks-" + ProcessHandle.current().pid())) {
                while (true) {
                    java.util.concurrent.locks.LockSupport.parkNanos(2_000_000);
                    long nowNanos = System.nanoTime();
                    if (nowNanos - pollNanos > 4_000_000) {
                        StringBuilder line = new StringBuilder().append(nowNanos);
                        StackTraceElement[] frames = watched.getStackTrace();
                        if (frames.length == 0 || frames[0].getMethodName().startsWith("epollWait")) {
                            continue;
                        }
                        for (StackTraceElement frame : frames) {
                            line.append(' ').append(frame.getClassName()).append('.').append(frame.getMethodName());
                        }
                        output.println(line);
                    }
                }
            } catch (IOException e) {
                throw new IllegalStateException(e);
            }
        });
    }

    public static void record(long kind, long... values) {
        if (BUFFER != null) {
            int index = COUNT.getAndIncrement();
            if (index < MAX_RECORD_COUNT) {
                BUFFER.put(index * 10 + 1, System.nanoTime());
                for (int offset = 0; offset < values.length; offset++) {
                    BUFFER.put(index * 10 + 2 + offset, values[offset]);
                }
                BUFFER.put(index * 10, kind);
            }
        }
    }
}
