package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.store.payload.Ancestor;
import io.quorate.store.payload.StoreException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Cache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A flat directory of files that hold a store's state at one applied index. */
public record StoreCheckpoint(Path directory) {
    public long readAppliedIndex() {
        return Database.decodeNumber(readMetadata(Database.APPLIED_INDEX_KEY));
    }

    /** Returns the commit time at the applied index in microseconds since 1970, or 0 below group version 4. */
    public long readCommitTimeMicros() {
        return Database.decodeNumber(readMetadata(LastCommitTime.KEY));
    }

    /** Returns whether a table is incomplete, because the node was left out of a cut-over. */
    public boolean hasStagedWrites() {
        return readMetadata(Database.LOCAL_PREFIX + StagedWrites.STATE_KEY) != null;
    }

    /** Checks every block of one table file, and throws {@link StoreException} if one is damaged. */
    public void verifyTableFile(String name) {
        try {
            TableFileVerifier.verifyFile(directory.resolve(name));
        } catch (RocksDBException e) {
            throw new StoreException("cannot verify " + directory.resolve(name), e);
        }
    }

    /** Reads a checkpoint that {@link Store#prepareSnapshot} has prepared, without changing the directory. */
    public <T> T readTables(Function<ReadView, T> reader) {
        return callGeneration(true, generation -> {
            try (ReadView view = new ReadView(
                    generation.tables().createVersion(generation.database().readNumber(Database.APPLIED_INDEX_KEY)))) {
                return reader.apply(view);
            }
        });
    }

    /** Durably replaces each replicated metadata record whose key starts with {@code prefix}. */
    public void updateMetadata(String prefix, UnaryOperator<byte[]> update) {
        writeBatch((database, batch) -> database.visitMetadata(prefix, (key, record) -> {
            byte[] updated = update.apply(record);
            if (!Arrays.equals(updated, record)) {
                batch.putMetadata(prefix + key, updated);
            }
        }));
    }

    /** Durably extends the lineage of a backup that is being restored. */
    public void addAncestor(Ancestor ancestor) {
        writeBatch((_, batch) -> LineageRecords.addAncestor(ancestor, batch));
    }

    private void writeBatch(BiConsumer<Database, Batch> changes) {
        var _ = callGeneration(false, generation -> {
            Database database = generation.database();
            Batch batch = new Batch();
            changes.accept(database, batch);
            database.write(batch);
            database.flush();
            return true;
        });
    }

    private <T> T callGeneration(boolean isReadOnly, Function<Generation, T> operation) {
        try (Cache cache = RocksOptions.createCache(StoreOptions.SMALL)) {
            Generation generation = Generation.load(Database.open(directory, StoreOptions.SMALL, cache, isReadOnly));
            try {
                return operation.apply(generation);
            } finally {
                generation.close();
            }
        }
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
