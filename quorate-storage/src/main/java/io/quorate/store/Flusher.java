package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.platform.Threads;
import io.quorate.store.payload.StoreException;
import java.time.Duration;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Flushes a database on request, and confirms the result by reading it back (journal/flush-atomicity.md). Thread-safe.
 *
 * <p>RocksDB's own manual flushes and checkpoints must not be used. They list the column families before they wait out
 * a write stall, and so persist the applied index without a keyspace that was created meanwhile. They also report
 * success when a concurrent drop aborts them. Automatic flushes select the column families while writes are excluded.
 */
final class Flusher {
    /** Once this record is in a table file, so is every write up to the sequence number that it holds. */
    private static final String MARKER_KEY = "flushed-sequence";

    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
    private static final int POLLS_PER_WRITE_CHECK = 1000;

    private final Database database;

    Flusher(Database database) {
        this.database = database;
    }

    /** Makes the writes up to {@code sequence} durable. Concurrent calls share flushes, and add one memtable at most. */
    synchronized void flushThrough(long sequence) {
        if (!isFlushed(sequence)) {
            database.getSpaceReserve().runWrite(() -> flushUntilDurable(sequence));
        }
    }

    private void flushUntilDurable(long sequence) {
        try {
            long errorCount = database.countBackgroundErrors();
            boolean mayHaveFailed = false;
            boolean isStarted = false;
            for (long pollCount = 0; !isFlushed(sequence); pollCount++) {
                if (pollCount % POLLS_PER_WRITE_CHECK == 0) {
                    // Also throws once an error outside a flush has stopped the background work.
                    writeMarker();
                }
                long previousErrorCount = errorCount;
                errorCount = database.countBackgroundErrors();
                if (errorCount != previousErrorCount) {
                    // Throws after a failed flush unless RocksDB has recovered, but not after a refused compaction.
                    writeMarker();
                    mayHaveFailed = true;
                }
                if (mayHaveFailed && !isFlushRunning()) {
                    mayHaveFailed = false;
                    isStarted = isFlushed(sequence);
                }
                isStarted = isStarted || database.getKeyspaces().tryStartFlush();
                Threads.sleepUninterruptibly(POLL_INTERVAL);
            }
        } catch (RocksDBException e) {
            throw new StoreException("cannot flush " + database, e);
        }
    }

    private boolean isFlushed(long sequence) {
        return database.readFlushedNumber(MARKER_KEY) >= sequence;
    }

    private void writeMarker() throws RocksDBException {
        RocksDB rocksDb = database.getRocksDb();
        // The marker's own sequence number is at least this.
        byte[] sequence = Database.encodeNumber(rocksDb.getLatestSequenceNumber() + 1);
        rocksDb.put(database.getOptions().getWriteOptions(), MARKER_KEY.getBytes(UTF_8), sequence);
    }

    private boolean isFlushRunning() throws RocksDBException {
        return database.getRocksDb().getLongProperty("rocksdb.num-running-flushes") > 0;
    }
}
