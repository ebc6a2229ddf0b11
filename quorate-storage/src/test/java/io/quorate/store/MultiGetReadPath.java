package io.quorate.store;

import io.quorate.store.PrototypeState.Counter;
import io.quorate.store.ReadDataset.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;

/** Prototype: the event loop answers from the row cache, and a few threads read all other requests with MultiGet. */
final class MultiGetReadPath implements ReadPath {
    private record Task(Request request, MultiGetReadPath path) {}

    /** The threads that all event loops share. */
    static final class Batcher implements AutoCloseable {
        private static final int MAX_BATCH_SIZE = 32;

        private final BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();
        private final List<Thread> threads = new ArrayList<>();
        private final PrototypeState state;

        Batcher(PrototypeState state, int threadCount) {
            this.state = state;
            for (int i = 0; i < threadCount; i++) {
                threads.add(Thread.ofPlatform().daemon().start(this::readBatches));
            }
        }

        private void readBatches() {
            try {
                while (true) {
                    List<Task> batch = new ArrayList<>(List.of(tasks.take()));
                    tasks.drainTo(batch, MAX_BATCH_SIZE - 1);
                    readBatch(batch);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } catch (RocksDBException e) {
                throw new IllegalStateException(e);
            }
        }

        private void readBatch(List<Task> batch) throws RocksDBException {
            try (ReadView view = state.store.openReadView();
                    ReadOptions options = new ReadOptions().setSnapshot(view.getSnapshot()).setAsyncIo(true)) {
                long sequence = view.getSnapshot().getSequenceNumber();
                List<byte[][]> results = new ArrayList<>();
                List<byte[]> missingKeys = new ArrayList<>();
                for (Task task : batch) {
                    Request request = task.request();
                    List<byte[]> keys = request.isRange()
                            ? AsynchronousReadPath.scanIndex(state, view, request.key(), ReadTier.READ_ALL_TIER)
                            : List.of(request.key());
                    byte[][] rows = new byte[keys.size()][];
                    for (int i = 0; i < rows.length; i++) {
                        rows[i] = request.isRange() ? state.findCachedRow(keys.get(i), sequence) : null;
                        if (rows[i] == null) {
                            missingKeys.add(keys.get(i));
                        }
                    }
                    results.add(rows);
                }
                List<byte[]> values = missingKeys.isEmpty()
                        ? List.of()
                        : state.rows
                                .getRocksDb()
                                .multiGetAsList(
                                        options, Collections.nCopies(missingKeys.size(), state.rows.getHandle()), missingKeys);
                Counter.SUBMISSIONS.total.increment();
                Counter.SUBMITTED_READS.total.add(missingKeys.size());
                int valueIndex = 0;
                for (int taskIndex = 0; taskIndex < batch.size(); taskIndex++) {
                    byte[][] rows = results.get(taskIndex);
                    for (int i = 0; i < rows.length; i++) {
                        if (rows[i] == null) {
                            rows[i] = values.get(valueIndex);
                            state.offerRow(missingKeys.get(valueIndex++), rows[i], sequence);
                        }
                    }
                    Task task = batch.get(taskIndex);
                    List<byte[]> found = Arrays.stream(rows).filter(Objects::nonNull).toList();
                    task.path().completions.add(() -> task.path().listener.completeRequest(task.request(), found));
                }
                batch.forEach(task -> LockSupport.unpark(task.path().loopThread));
            }
        }

        @Override
        public void close() {
            threads.forEach(Thread::interrupt);
        }
    }

    private final Thread loopThread = Thread.currentThread();
    private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
    private final PrototypeState state;
    private final Batcher batcher;
    private final ReadPath missPath;
    private final Listener listener;
    private final long sequence;

    /** With a {@code missPath}, the misses go there instead of to {@code batcher}. */
    MultiGetReadPath(PrototypeState state, Batcher batcher, ReadPath missPath, Listener listener) {
        this.state = state;
        this.batcher = batcher;
        this.missPath = missPath;
        this.listener = listener;
        try (ReadView view = state.store.openReadView()) {
            sequence = view.getSnapshot().getSequenceNumber();
        }
    }

    @Override
    public void startRequest(Request request) {
        byte[] row = request.isRange() ? null : state.findCachedRow(request.key(), sequence);
        if (row != null) {
            listener.completeRequest(request, List.of(row));
        } else if (missPath != null) {
            missPath.startRequest(request);
        } else {
            batcher.tasks.add(new Task(request, this));
        }
    }

    @Override
    public void waitForResults(long deadlineNanos) {
        if (missPath != null) {
            missPath.waitForResults(deadlineNanos);
            return;
        }
        if (completions.isEmpty()) {
            LockSupport.parkNanos(deadlineNanos - System.nanoTime());
        }
        for (Runnable completion = completions.poll(); completion != null; completion = completions.poll()) {
            completion.run();
        }
    }
}
