package io.quorate.store;

import io.quorate.platform.Directories;
import io.quorate.platform.SpaceReserve;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * The directory of a store. It holds one RocksDB directory for each generation, and the highest one is current, so
 * that a single rename installs a snapshot while readers finish on the previous generation.
 */
final class StoreDirectory {

    private static final String GENERATION_PREFIX = "generation-";

    private final Path root;
    private long generation;

    /** Creates {@code root} if it is missing, and deletes superseded generations. */
    StoreDirectory(Path root) {
        this.root = root;
        try {
            Files.createDirectories(root);
            // Opening a database writes files, for which the disk may have no other space.
            Files.deleteIfExists(root.resolve(SpaceReserve.FILE_NAME));
            List<Long> generations = listGenerations();
            generation = generations.stream().reduce(1L, Math::max);
            Files.createDirectories(getCurrentPath());
            Directories.syncDirectory(root);
            generations.stream()
                    .filter(number -> number < generation)
                    .forEach(number -> Directories.deleteRecursively(resolveGeneration(number)));
        } catch (IOException e) {
            throw new StoreException("cannot prepare the store directory " + root, e);
        }
    }

    Path getCurrentPath() {
        return resolveGeneration(generation);
    }

    /** Returns a directory for {@link #installGeneration} that opens as an empty store. */
    Path createEmptyDirectory() {
        try {
            return Files.createDirectories(root.resolve("empty"));
        } catch (IOException e) {
            throw new StoreException("cannot create a directory in " + root, e);
        }
    }

    /** Durably makes {@code source}, a directory on the same file system, the current generation. */
    void installGeneration(Path source) {
        try {
            Files.move(source, resolveGeneration(generation + 1), StandardCopyOption.ATOMIC_MOVE);
            Directories.syncDirectory(root);
            generation++;
        } catch (IOException e) {
            throw new StoreException("cannot move the snapshot " + source + " into " + root, e);
        }
    }

    private List<Long> listGenerations() throws IOException {
        return Directories.listChildren(root).stream()
                .map(path -> path.getFileName().toString())
                .filter(name -> name.matches(GENERATION_PREFIX + "\\d+"))
                .map(name -> Long.parseLong(name.substring(GENERATION_PREFIX.length())))
                .toList();
    }

    private Path resolveGeneration(long number) {
        return root.resolve(GENERATION_PREFIX + number);
    }
}
