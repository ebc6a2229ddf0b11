package io.quorate.store;

import static java.util.Objects.requireNonNull;

import io.quorate.platform.Directories;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Creates checkpoints. RocksDB's own implementation is not used, for the reason that {@link Flusher} gives. */
final class CheckpointWriter {
    private CheckpointWriter() {}

    /** Durably creates {@code target}, on the mount of the database, with a state that has every batch that was written before this call. */
    static StoreCheckpoint createCheckpoint(Database database, Path target) {
        RocksDB rocksDb = database.getRocksDb();
        Path staging = target.resolveSibling(target.getFileName() + ".tmp");
        try {
            Directories.deleteRecursively(staging);
            Files.createDirectory(staging);
            rocksDb.disableFileDeletions();
            try {
                RocksDB.LiveFiles files = database.getWriter().callWithAtomicWrites(() -> listFlushedFiles(database));
                linkFiles(database.getDirectory(), files, staging);
            } finally {
                rocksDb.enableFileDeletions();
            }
            Directories.syncDirectory(staging);
            Files.move(staging, target);
            Directories.syncDirectory(requireNonNull(target.toAbsolutePath().getParent()));
            return new StoreCheckpoint(target);
        } catch (IOException | UncheckedIOException | RocksDBException e) {
            throw new StoreException("cannot create a checkpoint in " + target, e);
        } finally {
            Directories.deleteRecursively(staging);
        }
    }

    private static RocksDB.LiveFiles listFlushedFiles(Database database) {
        database.flush();
        try {
            return database.getRocksDb().getLiveFiles(false);
        } catch (RocksDBException e) {
            throw new StoreException("cannot list the files of " + database, e);
        }
    }

    private static void linkFiles(Path source, RocksDB.LiveFiles files, Path target) throws IOException {
        for (String path : files.files) {
            String name = path.substring(path.lastIndexOf('/') + 1);
            if (name.endsWith(".sst")) {
                Files.createLink(target.resolve(name), source.resolve(name));
            } else if (name.startsWith("MANIFEST-")) {
                truncateAndSync(Files.copy(source.resolve(name), target.resolve(name)), files.manifestFileSize);
                truncateAndSync(Files.writeString(target.resolve("CURRENT"), name + "\n"), Long.MAX_VALUE);
            }
        }
    }

    private static void truncateAndSync(Path file, long maxBytes) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(maxBytes).force(true);
        }
    }
}
