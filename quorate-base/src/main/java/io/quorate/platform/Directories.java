package io.quorate.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Directory operations. Methods that declare no {@link IOException} throw {@link UncheckedIOException}. */
public final class Directories {
    private Directories() {}

    /** Returns the files and directories in {@code directory}, sorted by name. */
    public static List<Path> listChildren(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.sorted().toList();
        }
    }

    /** Returns {@code root} and its contents, each directory before its children. */
    public static List<Path> listRecursively(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.toList();
        }
    }

    /** Copies {@code source} and its contents to {@code target}, which must not exist, without fsync. */
    public static void copyRecursively(Path source, Path target) throws IOException {
        for (Path path : listRecursively(source)) {
            Files.copy(path, target.resolve(source.relativize(path).toString()));
        }
    }

    /** Deletes {@code root} and its contents, if it exists. Symbolic links are not followed. */
    public static void deleteRecursively(Path root) {
        if (Files.notExists(root, LinkOption.NOFOLLOW_LINKS)) {
            return;
        }
        try {
            for (Path path : listRecursively(root).reversed()) {
                Files.deleteIfExists(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + root + ": " + e, e);
        }
    }

    /** Returns whether a rename or a hard link can cross between the existing directories {@code first} and {@code second}. */
    public static boolean isSameMount(Path first, Path second) throws IOException {
        if (!Files.getFileStore(first).equals(Files.getFileStore(second))) {
            return false;
        }
        // A bind mount has the file store of its source. Linux compares the mounts before it looks up the file.
        String missingName = "missing-" + UUID.randomUUID();
        try {
            Files.move(first.resolve(missingName), second.resolve(missingName), StandardCopyOption.ATOMIC_MOVE);
            return true;
        } catch (FileSystemException e) {
            return !(e instanceof AtomicMoveNotSupportedException);
        }
    }

    /** Makes the creation, renaming and deletion of the files in {@code directory} durable. */
    public static void syncDirectory(Path directory) {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot fsync directory " + directory + ": " + e, e);
        }
    }
}
