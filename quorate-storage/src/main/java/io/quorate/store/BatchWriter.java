package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.store.payload.StoreException;
import io.quorate.store.unflushed.UnflushedWrites;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes batches to the memtables, large ones with several threads (journal/parallel-apply.md). One thread at a time
 * may write.
 *
 * <p>RocksDB can start a flush between the partitions of a batch. A redo record with the whole batch therefore exists
 * while they are written, and {@link #completeInterruptedBatch} writes it again if a flush has made it durable.
 */
final class BatchWriter {
    static final String REDO_KEY = "redo-batch";
    static final int WRITER_COUNT = 3;

    /** Twice a deferred batch during a build at peak load, so that only a backlog pays for the threads and the redo record. */
    private static final int MIN_PARALLEL_RECORD_COUNT = 2048;

    private static final int MAX_PARALLEL_BYTES = 8 << 20;
    private static final int MAX_PARALLEL_BYTES_PER_RECORD = 1 << 10;
    private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

    /**
     * The caller's small partition occupies RocksDB while the other writers wake, so that theirs form one write group.
     */
    private static final int SHARES_PER_WRITER = 4;

    private static final ExecutorService WRITERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("apply-writer").daemon().factory());

    private final RocksDB rocksDb;
    private final String directory;
    private final WriteOptions options;
    private final DiskSpaceRetry spaceRetry;
    private final BatchRecords ownPartition = new BatchRecords();
    private final List<BatchRecords> writerPartitions =
            Stream.generate(BatchRecords::new).limit(WRITER_COUNT).toList();
    private final List<BatchRecords> shares = Stream.concat(
                    Stream.of(ownPartition),
                    Collections.nCopies(SHARES_PER_WRITER, writerPartitions).stream()
                            .flatMap(List::stream))
            .toList();
    private final ReadWriteLock atomicityLock = new ReentrantReadWriteLock();
    /** Held during each {@link #writeRecords}. */
    private final Lock batchLock = new ReentrantLock();

    private final AtomicLong writtenBytes = new AtomicLong();

    private volatile @Nullable UnflushedWrites unflushedWrites;

    BatchWriter(RocksDB rocksDb, WriteOptions options) {
        this.rocksDb = rocksDb;
        this.directory = rocksDb.getName();
        this.options = options;
        spaceRetry = new DiskSpaceRetry(directory);
    }

    DiskSpaceRetry getSpaceRetry() {
        return spaceRetry;
    }

    /** Writes a batch of which a database may have only some changes when it is opened. Must precede other reads. */
    void completeInterruptedBatch(byte[] serialized) {
        // A drop is durable at once, so the batch can name keyspaces that no longer exist.
        try (WriteBatch batch = new WriteBatch(serialized);
                WriteOptions redoOptions = new WriteOptions(options).setIgnoreMissingColumnFamilies(true)) {
            batch.delete(REDO_KEY.getBytes(UTF_8));
            rocksDb.write(redoOptions, batch);
        } catch (RocksDBException e) {
            throw new StoreException("cannot repeat a batch in " + directory, e);
        }
    }

    /** Runs {@code action} while every batch is one write, so that what it flushes needs no redo. Thread-safe. */
    <T> T callWithAtomicWrites(Supplier<T> action) {
        return callWithLock(atomicityLock.readLock(), action);
    }

    /** Runs {@code action}, which writes one batch in several calls, outside every {@link #callWithAtomicWrites}. */
    <T> T callWithPartialWrites(Supplier<T> action) {
        return callWithLock(atomicityLock.writeLock(), action);
    }

    private static <T> T callWithLock(Lock lock, Supplier<T> action) {
        lock.lock();
        try {
            return action.get();
        } finally {
            lock.unlock();
        }
    }

    /**
     * Writes and clears {@code records}, and runs {@code concurrentWork}: for a large batch, on another thread. A
     * snapshot must not be taken during the call.
     */
    void writeRecords(BatchRecords records, Runnable concurrentWork) {
        writtenBytes.addAndGet(records.getSizeBytes());
        batchLock.lock();
        try {
            SortedRecords sorted = records.sortRecords();
            writeBatch(records, sorted, addRecording(sorted, concurrentWork));
        } finally {
            batchLock.unlock();
        }
    }

    /** Returns the size of the records since the previous call. Thread-safe. */
    long takeWrittenBytes() {
        return writtenBytes.getAndSet(0);
    }

    /** Records the keys of all writes after the returned sequence number in {@code writes}. Thread-safe. */
    long startTracking(UnflushedWrites writes) {
        unflushedWrites = writes;
        return readSequenceBetweenBatches();
    }

    /** Thread-safe. */
    void stopTracking() {
        unflushedWrites = null;
    }

    /** Waits for a running {@link #writeRecords}. Thread-safe. */
    long readSequenceBetweenBatches() {
        return callWithLock(batchLock, rocksDb::getLatestSequenceNumber);
    }

    private Runnable addRecording(SortedRecords records, Runnable work) {
        UnflushedWrites writes = unflushedWrites;
        if (writes == null) {
            return work;
        }
        long sequence = rocksDb.getLatestSequenceNumber() + 1;
        return () -> {
            work.run();
            records.recordKeys(writes, sequence);
        };
    }

    private void writeBatch(BatchRecords records, SortedRecords sorted, Runnable concurrentWork) {
        boolean isWorthPartitioning = records.getRecordCount() >= MIN_PARALLEL_RECORD_COUNT
                && records.getSizeBytes()
                        <= Math.min(MAX_PARALLEL_BYTES, (long) records.getRecordCount() * MAX_PARALLEL_BYTES_PER_RECORD)
                && PROCESSOR_COUNT > WRITER_COUNT;
        if (!isWorthPartitioning || !atomicityLock.writeLock().tryLock()) {
            sorted.distributeRecords(List.of(ownPartition));
            records.clearRecords();
            concurrentWork.run();
            writeAtomically(ownPartition);
            return;
        }
        CompletableFuture<?> work = CompletableFuture.runAsync(concurrentWork, WRITERS);
        try {
            writePartitions(records, sorted);
        } finally {
            atomicityLock.writeLock().unlock();
            awaitWrites(work);
        }
    }

    private void writePartitions(BatchRecords records, SortedRecords sorted) {
        sorted.distributeRecords(shares);
        records.putMetadata(REDO_KEY, records.drainBytes());
        writeAtomically(records);
        CompletableFuture<?> concurrentWrites = CompletableFuture.allOf(writerPartitions.stream()
                .map(partition -> CompletableFuture.runAsync(() -> writeAtomically(partition), WRITERS))
                .toArray(CompletableFuture<?>[]::new));
        try {
            writeAtomically(ownPartition);
        } finally {
            awaitWrites(concurrentWrites);
        }
        records.deleteMetadata(REDO_KEY);
        writeAtomically(records);
    }

    private static void awaitWrites(CompletableFuture<?> writes) {
        try {
            writes.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof StoreException cause ? cause : e;
        }
    }

    private void writeAtomically(BatchRecords records) {
        try (WriteBatch batch = new WriteBatch(records.drainBytes())) {
            spaceRetry.writeWhenSpaceAllows(() -> rocksDb.write(options, batch));
        }
    }
}
