package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A flat directory of files that hold a store's state at one applied index. */
public record StoreCheckpoint(Path directory) {
    public long readAppliedIndex() {
        return Database.decodeNumber(readMetadata(Database.APPLIED_INDEX_KEY));
    }

    /** Returns a replicated metadata record without changing the directory. */
    public byte @Nullable [] readMetadata(String key) {
        RocksDB.loadLibrary();
        try (Options options = new Options();
                RocksDB rocksDb = RocksDB.openReadOnly(options, directory.toString())) {
            return rocksDb.get(key.getBytes(UTF_8));
        } catch (RocksDBException e) {
            throw new StoreException("cannot read metadata record " + key + " from the checkpoint " + directory, e);
        }
    }
}
