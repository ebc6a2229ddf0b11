package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.AtomicFiles;
import io.quorate.platform.Directories;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that another program may have changed the RocksDB {@code directory} (journal/bugs/bug-silent-damage-is-served.md).
 *
 * <p>Each open for writing creates a write-ahead log file with a new number. The store never writes to that file, so RocksDB
 * keeps it until the next open, and a crash leaves the same file as a shutdown.
 *
 * <p>Such an open also replaces the MANIFEST. A hard link keeps the store's own, which has the state at the last shutdown
 * or crash. An open that has left that state unchanged counts as none (journal/bugs/bug-snapshot-settles-no-majority.md).
 */
record ExternalOpenDetector(Path directory) {
    private static final Logger LOG = LoggerFactory.getLogger(ExternalOpenDetector.class);
    private static final String RECORD_NAME = "last-open";
    private static final String MANIFEST_LINK_NAME = "last-open-manifest";
    private static final String MARKER_NAME = "opened-externally";

    /** Must precede the store's own open. It removes the record, so that a crash during that open sets no marker. */
    void checkLastOpen() {
        Path record = directory.resolve(RECORD_NAME);
        if (!Files.exists(record)) {
            return;
        }
        try {
            if (isRecordCurrent(record) || isStateUnchanged()) {
                Files.delete(record);
            } else {
                // A rename needs no free block.
                Files.move(record, directory.resolve(MARKER_NAME), StandardCopyOption.ATOMIC_MOVE);
            }
            Directories.syncDirectory(directory);
        } catch (IOException e) {
            throw new StoreException("cannot remove " + record, e);
        }
    }

    /** A read error is no evidence of another program, and must not keep intact tables from opening. */
    private boolean isRecordCurrent(Path record) {
        try {
            return Arrays.equals(Files.readAllBytes(record), encodeLogNumber());
        } catch (IOException e) {
            LOG.warn("cannot read {}: {}", record, e.getMessage());
            return true;
        }
    }

    /** Returns false without evidence. A link that is older than the store's last MANIFEST has a lower sequence number. */
    private boolean isStateUnchanged() {
        Path link = directory.resolve(MANIFEST_LINK_NAME);
        Path scratch = directory.resolve(MANIFEST_LINK_NAME + ".tmp");
        try {
            // A program that reuses the MANIFEST has appended its changes to the link too.
            if (!Files.exists(link) || Files.isSameFile(link, findManifest())) {
                return false;
            }
            Directories.deleteRecursively(scratch);
            Path manifest = Files.createLink(Files.createDirectory(scratch).resolve("MANIFEST-000001"), link);
            Files.writeString(scratch.resolve("CURRENT"), manifest.getFileName() + "\n");
            return DatabaseFingerprint.readFingerprint(scratch).equals(DatabaseFingerprint.readFingerprint(directory));
        } catch (IOException | RocksDBException e) {
            LOG.warn("cannot determine whether another program has changed {}: {}", directory, e.getMessage());
            return false;
        } finally {
            Directories.deleteRecursively(scratch);
        }
    }

    private Path findManifest() throws IOException {
        return directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
    }

    /** Must follow the store's own open. A failure is only logged, because a store must open on a full disk. */
    void recordOpen() {
        Path temporaryFile = directory.resolve(RECORD_NAME + ".tmp");
        try {
            Files.write(
                    temporaryFile,
                    encodeLogNumber(),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(temporaryFile, directory.resolve(RECORD_NAME), StandardCopyOption.ATOMIC_MOVE);
            Path link = directory.resolve(MANIFEST_LINK_NAME);
            Files.deleteIfExists(link);
            Files.createLink(link, findManifest());
            Directories.syncDirectory(directory);
        } catch (IOException | UncheckedIOException e) {
            LOG.warn(
                    "cannot record the open of {}, which the next start needs to detect changes by other programs: {}",
                    directory,
                    e.getMessage());
        }
    }

    /** Ignores the earlier files, which RocksDB may delete in the background. */
    private byte[] encodeLogNumber() throws IOException {
        long number = Directories.listChildren(directory).stream()
                .map(path -> path.toFile().getName())
                .filter(name -> name.matches("\\d{1,18}\\.log"))
                .mapToLong(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
                .max()
                .orElse(0);
        return (number + "\n").getBytes(UTF_8);
    }

    boolean hasMarker() {
        return Files.exists(directory.resolve(MARKER_NAME));
    }

    /** The marker of {@link #checkLastOpen} has a log number, and that of {@link #writeMarker} is empty. */
    boolean hasDetectedOpen() {
        return directory.resolve(MARKER_NAME).toFile().length() > 0;
    }

    void writeMarker() {
        if (!hasMarker()) {
            AtomicFiles.writePublicFile(directory.resolve(MARKER_NAME), "");
        }
    }

    void deleteMarker() {
        Directories.deleteRecursively(directory.resolve(MARKER_NAME));
    }
}
