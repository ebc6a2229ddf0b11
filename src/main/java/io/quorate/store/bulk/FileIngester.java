package io.quorate.store.bulk;

import io.quorate.store.Keyspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Adds finished table files to a keyspace. */
public final class FileIngester {
    private static final int MAX_LEVEL_0_FILE_COUNT = 20;
    private static final long MAX_PENDING_COMPACTION_BYTES = 32L << 30;

    private FileIngester() {}

    /** Durably moves those of {@code files} that still exist into {@code keyspace}. They must not overlap each other. */
    public static void ingestFiles(Keyspace keyspace, List<Path> files) throws IOException {
        // RocksDB deletes the files only after it has ingested all of them, so a crash can leave some behind.
        List<String> remaining =
                files.stream().filter(Files::exists).map(Path::toString).toList();
        if (remaining.isEmpty()) {
            return;
        }
        try (IngestExternalFileOptions options =
                new IngestExternalFileOptions().setMoveFiles(true).setSnapshotConsistency(false)) {
            keyspace.getRocksDb().ingestExternalFile(keyspace.getHandle(), remaining, options);
        } catch (RocksDBException e) {
            throw new IOException("cannot ingest files into " + keyspace + ": " + e.getMessage(), e);
        }
    }

    /** Returns whether ingests must wait for compactions, so that they do not make RocksDB slow or stop writes. */
    public static boolean hasCompactionDebt(Keyspace keyspace) throws IOException {
        RocksDB database = keyspace.getRocksDb();
        try {
            return Integer.parseInt(database.getProperty(keyspace.getHandle(), "rocksdb.num-files-at-level0"))
                            >= MAX_LEVEL_0_FILE_COUNT
                    || database.getLongProperty(keyspace.getHandle(), "rocksdb.estimate-pending-compaction-bytes")
                            >= MAX_PENDING_COMPACTION_BYTES;
        } catch (RocksDBException e) {
            throw new IOException("cannot read the compaction debt of " + keyspace + ": " + e.getMessage(), e);
        }
    }
}
