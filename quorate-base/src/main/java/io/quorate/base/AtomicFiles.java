package io.quorate.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.platform.Directories;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Replaces small files durably, so that a reader sees the old or the new content. */
public final class AtomicFiles {
    private interface AttributeWriter {
        void writeAttributes(Path file) throws IOException;
    }

    private AtomicFiles() {}

    /** Writes {@code file} with mode 0600. */
    public static void writePrivateFile(Path file, String content) {
        writeFile(file, content.getBytes(UTF_8), "rw-------");
    }

    /** Writes {@code file} with mode 0644. */
    public static void writePublicFile(Path file, String content) {
        writePublicFile(file, content.getBytes(UTF_8));
    }

    /** Writes {@code file} with mode 0644. */
    public static void writePublicFile(Path file, byte[] content) {
        writeFile(file, content, "rw-r--r--");
    }

    /** Writes {@code target} with the content and mode of {@code source}. */
    public static void copyFile(Path source, Path target) throws IOException {
        writeFile(
                target,
                Files.readAllBytes(source),
                PosixFilePermissions.toString(Files.getPosixFilePermissions(source)));
    }

    /** Replaces the content of the existing {@code file}, and keeps its mode, owner and group. */
    public static void replaceContent(Path file, String content) throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
        writeFile(file, content.getBytes(UTF_8), temporaryFile -> {
            PosixFileAttributeView view = Files.getFileAttributeView(temporaryFile, PosixFileAttributeView.class);
            view.setOwner(attributes.owner());
            view.setGroup(attributes.group());
            view.setPermissions(attributes.permissions());
        });
    }

    private static void writeFile(Path file, byte[] content, String permissions) {
        writeFile(
                file,
                content,
                temporaryFile ->
                        Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions)));
    }

    private static void writeFile(Path file, byte[] content, AttributeWriter attributeWriter) {
        try {
            Path directory = Files.createDirectories(
                    Objects.requireNonNull(file.toAbsolutePath().getParent()));
            // createTempFile uses mode 0600, so a secret is never readable by other users.
            Path temporaryFile = Files.createTempFile(directory, "." + file.getFileName(), ".tmp");
            try {
                // With the option SYNC, Files.write would wait for the disk after each 8 KiB.
                Files.write(temporaryFile, content);
                try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
                    channel.force(true);
                }
                attributeWriter.writeAttributes(temporaryFile);
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
            Directories.syncDirectory(directory);
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot write " + file, e);
        }
    }
}
