package io.quorate.migration.worker;

import io.quorate.platform.BackgroundScheduler;
import io.quorate.platform.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directories into which the worker writes, one for each task. Only the node creates them, and no name is used twice,
 * so a worker that has outlived its task or its node cannot change a file that a build uses. Thread-safe.
 */
final class OutputDirectories {
    private static final Logger LOG = LoggerFactory.getLogger(OutputDirectories.class);

    private final Path root;
    private final String namePrefix = UUID.randomUUID() + "-";

    OutputDirectories(Path root) {
        this.root = root.toAbsolutePath();
        deleteDirectory(this.root);
    }

    Path resolveDirectory(long taskId) {
        return root.resolve(namePrefix + taskId);
    }

    /** After a failure the task fails in the worker, and the node repeats it. */
    void createDirectory(long taskId) {
        try {
            Files.createDirectories(resolveDirectory(taskId));
        } catch (IOException e) {
            LOG.warn("cannot create a directory for the build worker in {}: {}", root, e.toString());
        }
    }

    /** Moves the files of a finished task to {@code target}, where they replace those of an interrupted attempt. */
    boolean tryMoveFiles(long taskId, Path target) {
        Path directory = resolveDirectory(taskId);
        try {
            for (Path file : Directories.listChildren(directory)) {
                Files.move(file, target.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            }
            return true;
        } catch (IOException e) {
            LOG.warn("cannot move the files of the build worker to {}: {}", target, e.toString());
            return false;
        } finally {
            deleteDirectory(directory);
        }
    }

    void deleteDirectoryLater(long taskId) {
        BackgroundScheduler.createWorker(() -> deleteDirectory(resolveDirectory(taskId)))
                .start();
    }

    private static void deleteDirectory(Path directory) {
        try {
            Directories.deleteRecursively(directory);
        } catch (UncheckedIOException e) {
            LOG.warn("{}; the next start of the node deletes it", e.getMessage());
        }
    }
}
