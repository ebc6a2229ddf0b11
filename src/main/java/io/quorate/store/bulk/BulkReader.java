package io.quorate.store.bulk;

import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.sst.BlockChecksumException;
import io.quorate.store.sst.FlushedFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Reads ranges of a live keyspace, each as of some time after a flush began. Once that flush has ended it reads the
 * table files directly, which is faster than a RocksDB iterator. Thread-safe.
 */
public final class BulkReader {
    /** Consumes a range. After an exception it may be called again, from the start of the range. */
    @FunctionalInterface
    public interface RangeConsumer {
        void consumeEntries(EntryCursor entries) throws IOException;
    }

    private final Store store;
    private final Keyspace keyspace;
    private final Future<?> flush;
    private volatile @Nullable FlushedFiles flushedFiles;

    public BulkReader(Store store, Keyspace keyspace, Future<?> flush) {
        this.store = store;
        this.keyspace = keyspace;
        this.flush = flush;
    }

    public void readRange(KeyRange range, RangeConsumer consumer) throws IOException {
        if (flush.state() == Future.State.SUCCESS) {
            FlushedFiles files = Objects.requireNonNullElseGet(
                    flushedFiles, () -> new FlushedFiles(keyspace.getRocksDb(), keyspace.getHandle()));
            flushedFiles = files;
            try (EntryCursor entries = files.openCursor(range, Long.MAX_VALUE)) {
                consumer.consumeEntries(entries);
                return;
            } catch (NoSuchFileException | EOFException | BlockChecksumException e) {
                // A compaction replaced a file, which is deleted in steps, or RocksDB must confirm that it is damaged.
                // The next range lists the files again.
                flushedFiles = null;
            }
        }
        try (ReadView view = store.openReadView();
                EntryCursor entries = KeyspaceView.of(view, keyspace).openCursor(range)) {
            consumer.consumeEntries(entries);
        } catch (IOException e) {
            if (e.getCause() instanceof RocksDBException cause) {
                throw keyspace.recordReadFailure(cause);
            }
            throw e;
        }
    }
}
