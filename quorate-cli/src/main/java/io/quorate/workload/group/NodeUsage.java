package io.quorate.workload.group;

import io.quorate.platform.BlockDevices;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The resources that a node uses. The figures of its process, with any children, are 0 while it is down, and restart with it.
 *
 * @param fileBytes the size of the data directory without the log and the space reserve, in which hard links count once
 * @param readBytes what the process has read past the page cache
 * @param device null if the data directory is on no block device
 */
public record NodeUsage(
        long fileBytes,
        long residentBytes,
        long cpuMillis,
        long writtenBytes,
        long readBytes,
        @Nullable DeviceReads device) {
    /** The reads that a block device has completed for all processes. Linux does not count them for each. */
    public record DeviceReads(long count, long bytes) {}

    private static final int SECTOR_BYTES = 512;

    static NodeUsage measureUsage(Path dataDirectory, Optional<ProcessHandle> process) {
        List<ProcessHandle> processes = process.stream()
                .flatMap(handle -> Stream.concat(Stream.of(handle), handle.descendants()))
                .toList();
        return new NodeUsage(
                TableFiles.measureBytes(dataDirectory),
                sumCounter(processes, "status", "VmRSS") * 1024,
                processes.stream()
                        .flatMap(handle -> handle.info().totalCpuDuration().stream())
                        .mapToLong(Duration::toMillis)
                        .sum(),
                sumCounter(processes, "io", "write_bytes"),
                sumCounter(processes, "io", "read_bytes"),
                findDeviceReads(dataDirectory.resolve("tables")));
    }

    private static @Nullable DeviceReads findDeviceReads(Path directory) {
        try {
            String[] fields = Files.readString(
                            BlockDevices.resolveSysfsDirectory(directory).resolve("stat"))
                    .strip()
                    .split("\\s+", -1);
            return new DeviceReads(Long.parseLong(fields[0]), Long.parseLong(fields[2]) * SECTOR_BYTES);
        } catch (IOException _) {
            return null;
        }
    }

    private static long sumCounter(List<ProcessHandle> processes, String fileName, String counterName) {
        return processes.stream()
                .mapToLong(process -> readCounter(process, fileName, counterName))
                .sum();
    }

    private static long readCounter(ProcessHandle process, String fileName, String counterName) {
        try {
            Matcher matcher = Pattern.compile("(?m)^" + counterName + ":\\s*(\\d+)")
                    .matcher(Files.readString(Path.of("/proc", Long.toString(process.pid()), fileName)));
            return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
        } catch (IOException _) {
            // The process has exited.
            return 0;
        }
    }
}
