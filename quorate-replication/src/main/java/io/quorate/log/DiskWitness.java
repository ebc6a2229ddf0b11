package io.quorate.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * Counts the durable changes of a data directory in a memory-mapped file on tmpfs. The file survives a process restart,
 * is not restored with a disk and disappears on reboot, so a starting node can tell its own disk from an older copy.
 *
 * <p>It is keyed by the node and not by an id on the disk: a restored copy of a replaced disk would otherwise match
 * the witness that it left behind. Used by one thread at a time.
 *
 * <p>The file is {@code $QUORATE_WITNESS_DIRECTORY/CLUSTER_ID/NODE/witness}. Its four 8-byte fields are the format version,
 * the witness id, the state file's change counter, and the log's segment sequence times 2^32 plus its fsynced offset.
 */
public final class DiskWitness {
    private static final long FORMAT_VERSION = 1;
    private static final int ID_OFFSET = 8;
    private static final int STATE_COUNTER_OFFSET = 16;
    private static final int LOG_COUNTER_OFFSET = 24;
    private static final int FILE_BYTES = 32;

    private final ByteBuffer record;

    private DiskWitness(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            record = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
        }
        if (record.getLong(0) > FORMAT_VERSION) {
            throw new IOException(
                    "cannot read disk witness %s: format version=%d, supported version=%d; run a newer release"
                            .formatted(path, record.getLong(0), FORMAT_VERSION));
        }
    }

    /** Creates {@code directory}, checks that it is on tmpfs and belongs to this user, and returns its witness file. */
    public static Path preparePath(Path directory) throws IOException {
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        String fileSystem = Files.getFileStore(directory).type();
        UserPrincipal owner = Files.getOwner(directory);
        UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
        if (!fileSystem.equals("tmpfs") || !owner.equals(user)) {
            throw new IOException(
                    "cannot use disk witness directory %s: file system=%s, owner=%s; set QUORATE_WITNESS_DIRECTORY to a directory on tmpfs that %s owns"
                            .formatted(directory, fileSystem, owner, user));
        }
        return directory.resolve("witness");
    }

    static @Nullable DiskWitness openExisting(Path path) throws IOException {
        return Files.exists(path) ? new DiskWitness(path) : null;
    }

    /** Replaces the witness file atomically. */
    static DiskWitness create(Path path, StateFile.SavedState saved, long logCounter) throws IOException {
        ByteBuffer content =
                ByteBuffer.allocate(FILE_BYTES).putLong(FORMAT_VERSION).putLong(saved.witnessId());
        content.putLong(saved.changeCounter()).putLong(logCounter);
        Path temporaryPath = Files.write(path.resolveSibling(path.getFileName() + ".new"), content.array());
        return new DiskWitness(Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE));
    }

    boolean hasSameId(StateFile.SavedState saved) {
        return saved.witnessId() == record.getLong(ID_OFFSET);
    }

    /** Returns whether a disk with this content has every change that the witness has counted. */
    boolean matchesDisk(StateFile.SavedState saved, long logCounter) {
        return hasSameId(saved)
                && saved.changeCounter() >= record.getLong(STATE_COUNTER_OFFSET)
                && logCounter >= record.getLong(LOG_COUNTER_OFFSET);
    }

    /** Must be called after the fsync of the counted changes, and before they are acknowledged. */
    void recordChanges(long stateCounter, long logCounter) {
        record.putLong(STATE_COUNTER_OFFSET, stateCounter).putLong(LOG_COUNTER_OFFSET, logCounter);
    }
}
