package io.quorate.store.bulk;

import io.quorate.store.Keyspace;
import io.quorate.store.payload.StoreException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Adds finished table files to a keyspace. */
public final class FileIngester {
    private FileIngester() {}

    /** Durably moves those of {@code files} that still exist into {@code keyspace}. They must overlap neither each other nor a memtable,
     * because RocksDB would stop all writes while it flushes that. */
    public static void ingestFiles(Keyspace keyspace, List<Path> files) {
        // RocksDB deletes the files only after it has ingested all of them, so a crash can leave some behind.
        List<String> remaining =
                files.stream().filter(Files::exists).map(Path::toString).toList();
        if (remaining.isEmpty()) {
            return;
        }
        keyspace.getIngestions().startIngestion();
        try (IngestExternalFileOptions options = new IngestExternalFileOptions()
                .setMoveFiles(true)
                .setSnapshotConsistency(false)
                .setAllowBlockingFlush(false)) {
            keyspace.getRocksDb().ingestExternalFile(keyspace.getHandle(), remaining, options);
        } catch (RocksDBException e) {
            if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.InvalidArgument) {
                throw new IllegalStateException("%s refuses the files %s".formatted(keyspace, remaining), e);
            }
            throw new StoreException("cannot ingest files into " + keyspace, e);
        } catch (IllegalArgumentException e) {
            // The Java binding has no code for the status ColumnFamilyDropped.
            throw new StoreException("cannot ingest files into " + keyspace + ", which was dropped", e);
        } finally {
            keyspace.getIngestions().finishIngestion();
        }
    }
}
