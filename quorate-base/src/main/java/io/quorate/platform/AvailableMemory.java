package io.quorate.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Measures the memory that this process could still take before its machine or one of its control groups runs out. Clean
 * pages of the page cache count as available. Thread-safe.
 */
public final class AvailableMemory {
    public static final long UNLIMITED = Long.MAX_VALUE / 2;

    /** The names of the files and counters in one version of the memory controller. */
    private record Controller(
            List<String> limitFiles, String usageFile, List<String> pageCacheCounters, List<String> dirtyCounters) {}

    private static final Controller VERSION_1 = new Controller(
            List.of("memory.limit_in_bytes"),
            "memory.usage_in_bytes",
            List.of("total_active_file", "total_inactive_file"),
            List.of("total_dirty", "total_writeback"));
    private static final Controller VERSION_2 = new Controller(
            List.of("memory.max", "memory.high"),
            "memory.current",
            List.of("active_file", "inactive_file"),
            List.of("file_dirty", "file_writeback"));

    private record Group(Controller controller, Path directory) {}

    private final Path root;
    private final List<Group> groups = new ArrayList<>();

    public AvailableMemory() {
        this(Path.of("/"));
    }

    AvailableMemory(Path root) {
        this.root = root;
        for (ControlGroup group : ControlGroup.listGroups(root, "memory")) {
            Controller controller = group.isVersion2() ? VERSION_2 : VERSION_1;
            if (Files.exists(group.directory().resolve(controller.usageFile()))) {
                groups.add(new Group(controller, group.directory()));
            }
        }
    }

    /** Returns {@link #UNLIMITED} if the system does not tell. */
    public long measureBytes() {
        Long machineKib = readCounters(root.resolve("proc/meminfo")).get("MemAvailable:");
        long byteCount = machineKib == null ? UNLIMITED : 1024 * machineKib;
        for (Group group : groups) {
            byteCount = Math.min(byteCount, measureGroup(group.controller(), group.directory()));
        }
        return byteCount;
    }

    /** Returns whether memory that is allocated but never used counts against no limit. */
    public boolean isOvercommitAllowed() {
        return readNumber(root.resolve("proc/sys/vm/overcommit_memory")) < 2;
    }

    private static long measureGroup(Controller controller, Path directory) {
        long limitBytes = controller.limitFiles().stream()
                .mapToLong(name -> readNumber(directory.resolve(name)))
                .min()
                .orElseThrow();
        long usedBytes = limitBytes == UNLIMITED ? UNLIMITED : readNumber(directory.resolve(controller.usageFile()));
        if (usedBytes == UNLIMITED) {
            return UNLIMITED;
        }
        Map<String, Long> counters = readCounters(directory.resolve("memory.stat"));
        long cleanBytes = sumCounters(counters, controller.pageCacheCounters())
                - sumCounters(counters, controller.dirtyCounters());
        return limitBytes - usedBytes + Math.max(0, cleanBytes);
    }

    private static long sumCounters(Map<String, Long> counters, List<String> names) {
        return names.stream().mapToLong(name -> counters.getOrDefault(name, 0L)).sum();
    }

    private static Map<String, Long> readCounters(Path file) {
        Map<String, Long> counters = new HashMap<>();
        for (String line : readLines(file)) {
            List<String> fields = Stream.of(line.split(" ", -1))
                    .filter(field -> !field.isEmpty())
                    .toList();
            if (fields.size() >= 2) {
                counters.put(fields.get(0), parseNumber(fields.get(1)));
            }
        }
        return counters;
    }

    private static long readNumber(Path file) {
        List<String> lines = readLines(file);
        return lines.isEmpty() ? UNLIMITED : parseNumber(lines.getFirst());
    }

    /** A group without a limit has {@code max}, or a number near the largest long. */
    private static long parseNumber(String text) {
        try {
            return Math.min(Long.parseLong(text), UNLIMITED);
        } catch (NumberFormatException _) {
            return UNLIMITED;
        }
    }

    private static List<String> readLines(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException _) {
            return List.of();
        }
    }
}
