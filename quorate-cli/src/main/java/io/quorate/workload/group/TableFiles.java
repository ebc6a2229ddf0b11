package io.quorate.workload.group;

import io.quorate.base.OperationException;
import io.quorate.platform.PageCache;
import io.quorate.platform.SpaceReserve;
import io.quorate.workload.Timing;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of a node's tables, builds and snapshots: its data directory without the log and the space reserve. */
public final class TableFiles {
    /**
     * One removal of the files from the page cache.
     *
     * @param cachedBytes what was cached before it; null if the kernel does not tell
     */
    public record Eviction(@Nullable Long cachedBytes, long elapsedNanos) {}

    private TableFiles() {}

    /** Refuses {@code directory}, which need not exist, if its files cannot leave memory. */
    public static void requireEvictable(Path directory) {
        try {
            PageCache.findUnevictableFileSystem(directory).ifPresent(type -> {
                throw OperationException.ofInvalidInput(
                        "--cold cannot evict the files in %s from memory: file_system=%s, expected one such as ext4 or xfs"
                                .formatted(directory, type));
            });
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot determine the file system of " + directory, e);
        }
    }

    /** Hard links count once. */
    static long measureBytes(Path dataDirectory) {
        return listFiles(dataDirectory).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    public static Eviction evictFiles(Path dataDirectory) {
        long startNanos = Timing.getNanos();
        long cachedBytes = 0;
        boolean isCounted = true;
        for (Path file : listFiles(dataDirectory).keySet()) {
            try {
                OptionalLong fileBytes = PageCache.evictFile(file);
                cachedBytes += fileBytes.orElse(0);
                isCounted &= fileBytes.isPresent();
            } catch (IOException e) {
                throw OperationException.ofFailure("cannot evict " + file + " from the page cache", e);
            }
        }
        return new Eviction(isCounted ? cachedBytes : null, Timing.getNanos() - startNanos);
    }

    /** Returns one path of each regular file, with its size. */
    private static Map<Path, Long> listFiles(Path dataDirectory) {
        Map<Path, Long> sizes = new HashMap<>();
        collectFiles(dataDirectory.toFile(), dataDirectory.resolve("log").toFile(), new HashSet<>(), sizes);
        return sizes;
    }

    private static void collectFiles(File file, File excluded, Set<Object> inodes, Map<Path, Long> sizes) {
        File[] children = file.listFiles(
                child -> !child.equals(excluded) && !child.getName().equals(SpaceReserve.FILE_NAME));
        if (children != null) {
            Stream.of(children).forEach(child -> collectFiles(child, excluded, inodes, sizes));
            return;
        }
        try {
            BasicFileAttributes attributes = Files.readAttributes(file.toPath(), BasicFileAttributes.class);
            if (attributes.isRegularFile() && inodes.add(attributes.fileKey())) {
                sizes.put(file.toPath(), attributes.size());
            }
        } catch (NoSuchFileException _) {
            // The node has deleted the file since it was listed.
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot measure " + file, e);
        }
    }
}
