package io.quorate.node.archive.storage;

import static java.util.Objects.requireNonNull;

import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import io.quorate.platform.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores each object as a file. */
final class DirectoryStore implements ObjectStore {
    private final Path root;

    DirectoryStore(Path root) {
        this.root = root;
    }

    @Override
    public void putObject(String name, byte[] content) {
        if (!name.equals(DESCRIPTOR_NAME) && !Files.exists(root.resolve(DESCRIPTOR_NAME))) {
            throw OperationException.ofFailure(
                    "%s is missing; mount the archive, or disable and enable it if it is lost"
                            .formatted(root.resolve(DESCRIPTOR_NAME)));
        }
        Path file = root.resolve(name);
        try {
            createDirectories(requireNonNull(file.getParent()));
            AtomicFiles.writePublicFile(file, content);
        } catch (IOException | UncheckedIOException e) {
            throw OperationException.ofFailure("cannot write " + file, e);
        }
    }

    private static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = requireNonNull(directory.getParent());
            createDirectories(parent);
            Files.createDirectories(directory);
            Directories.syncDirectory(parent);
        }
    }

    @Override
    public byte @Nullable [] findObject(String name) {
        try {
            return Files.readAllBytes(root.resolve(name));
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot read " + root.resolve(name), e);
        }
    }

    @Override
    public void listObjects(String directory, Consumer<String> visitor) {
        try (DirectoryStream<Path> children = Files.newDirectoryStream(root.resolve(directory))) {
            for (Path child : children) {
                String name = directory + child.getFileName();
                if (Files.isDirectory(child)) {
                    listObjects(name + "/", visitor);
                } else {
                    visitor.accept(name);
                }
            }
        } catch (NoSuchFileException _) {
            // A directory exists only once it has had an object.
        } catch (IOException | java.nio.file.DirectoryIteratorException e) {
            throw OperationException.ofFailure("cannot list " + root.resolve(directory), e);
        }
    }

    @Override
    public void deleteObjects(List<String> names) {
        for (String name : names) {
            try {
                Files.deleteIfExists(root.resolve(name));
            } catch (IOException e) {
                throw OperationException.ofFailure("cannot delete " + root.resolve(name), e);
            }
        }
    }

    @Override
    public String toString() {
        return root.toString();
    }
}
