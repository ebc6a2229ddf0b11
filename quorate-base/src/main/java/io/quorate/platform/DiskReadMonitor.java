package io.quorate.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** Observes the kernel's count of the bytes that this process has read past the page cache. Thread-safe. */
public final class DiskReadMonitor {
    private static final Path STATISTICS_FILE = Path.of("/proc/self/io");

    private final AtomicReference<List<String>> lastCounter = new AtomicReference<>(List.of());

    /** Returns whether the process has read from a disk since the previous call, or true if that is unknown. */
    public boolean pollDiskReads() {
        try {
            List<String> counter = Files.readAllLines(STATISTICS_FILE).stream()
                    .filter(line -> line.startsWith("read_bytes:"))
                    .toList();
            return counter.isEmpty() || !counter.equals(lastCounter.getAndSet(counter));
        } catch (IOException _) {
            return true;
        }
    }
}
