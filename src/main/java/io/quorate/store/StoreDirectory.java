package io.quorate.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of a store. It holds one RocksDB directory for each generation, and the highest one is current, so
 * that a single rename installs a snapshot while readers finish on the previous generation.
 */
final class StoreDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(StoreDirectory.class);
    private static final String GENERATION_PREFIX = "generation-";

    private final Path root;
    private long generation;

    /** Creates {@code root} if it is missing, and deletes superseded generations. */
    StoreDirectory(Path root) {
        this.root = root;
        try {
            Files.createDirectories(root);
            List<Long> generations = listGenerations();
            generation = generations.stream().reduce(1L, Math::max);
            Files.createDirectories(getCurrentPath());
            syncRoot();
            generations.stream()
                    .filter(number -> number < generation)
                    .forEach(number -> deleteRecursively(resolveGeneration(number)));
        } catch (IOException e) {
            throw new StoreException("cannot prepare the store directory " + root, e);
        }
    }

    Path getCurrentPath() {
        return resolveGeneration(generation);
    }

    /** Durably makes {@code source}, a directory on the same file system, the current generation. */
    void installGeneration(Path source) {
        try {
            Files.move(source, resolveGeneration(generation + 1), StandardCopyOption.ATOMIC_MOVE);
            syncRoot();
            generation++;
        } catch (IOException e) {
            throw new StoreException("cannot move the snapshot " + source + " into " + root, e);
        }
    }

    /** Logs a failure instead of throwing, because the next start deletes what remains. */
    static void deleteRecursively(Path directory) {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(path);
            }
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("cannot delete the superseded store directory {}: {}", directory, e.toString());
        }
    }

    private List<Long> listGenerations() throws IOException {
        try (Stream<Path> paths = Files.list(root)) {
            return paths.map(path -> path.getFileName().toString())
                    .filter(name -> name.matches(GENERATION_PREFIX + "\\d+"))
                    .map(name -> Long.parseLong(name.substring(GENERATION_PREFIX.length())))
                    .toList();
        }
    }

    private Path resolveGeneration(long number) {
        return root.resolve(GENERATION_PREFIX + number);
    }

    private void syncRoot() throws IOException {
        try (FileChannel channel = FileChannel.open(root, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
