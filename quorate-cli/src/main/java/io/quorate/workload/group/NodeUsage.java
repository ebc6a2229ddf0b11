package io.quorate.workload.group;

import io.quorate.base.OperationException;
import io.quorate.platform.SpaceReserve;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The resources that a node uses. The figures of the process are 0 while it is down, and restart with it.
 *
 * @param fileBytes the size of the data directory without the log and the space reserve, in which hard links count once
 */
public record NodeUsage(long fileBytes, long residentBytes, long cpuMillis, long writtenBytes) {
    static NodeUsage measureUsage(Path dataDirectory, Optional<ProcessHandle> process) {
        Map<Object, Long> sizesByInode = new HashMap<>();
        collectFileSizes(dataDirectory.toFile(), dataDirectory.resolve("log").toFile(), sizesByInode);
        return new NodeUsage(
                sizesByInode.values().stream().mapToLong(Long::longValue).sum(),
                process.map(handle -> readCounter(handle, "status", "VmRSS") * 1024)
                        .orElse(0L),
                process.flatMap(handle -> handle.info().totalCpuDuration())
                        .orElse(Duration.ZERO)
                        .toMillis(),
                process.map(handle -> readCounter(handle, "io", "write_bytes")).orElse(0L));
    }

    private static void collectFileSizes(File file, File excluded, Map<Object, Long> sizesByInode) {
        File[] children = file.listFiles(
                child -> !child.equals(excluded) && !child.getName().equals(SpaceReserve.FILE_NAME));
        if (children != null) {
            Stream.of(children).forEach(child -> collectFileSizes(child, excluded, sizesByInode));
            return;
        }
        try {
            BasicFileAttributes attributes = Files.readAttributes(file.toPath(), BasicFileAttributes.class);
            sizesByInode.put(attributes.fileKey(), attributes.size());
        } catch (NoSuchFileException _) {
            // The node has deleted the file since it was listed.
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot measure " + file, e);
        }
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
