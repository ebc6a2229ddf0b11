package io.quorate.store;

import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.ReadDataset.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** Makes the store calls of a SELECT on an executor, and returns the result to the event loop. */
final class BlockingReadPath implements ReadPath {
    private final Thread loopThread = Thread.currentThread();
    private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
    private final Store store;
    private final TableDefinition table;
    private final IndexDefinition index;
    private final KeyCodec indexKeys;
    private final Executor executor;
    private final Listener listener;

    BlockingReadPath(Store store, Executor executor, Listener listener) {
        this.store = store;
        this.executor = executor;
        this.listener = listener;
        table = ReadDataset.getTable(store);
        index = table.indexes().get(1);
        indexKeys = new KeyCodec(table, index);
    }

    @Override
    public void startRequest(Request request) {
        executor.execute(() -> {
            Runnable completion = executeRequest(request);
            if (Thread.currentThread().equals(loopThread)) {
                completion.run();
            } else {
                completions.add(completion);
                LockSupport.unpark(loopThread);
            }
        });
    }

    @Override
    public void waitForResults(long deadlineNanos) {
        if (completions.isEmpty()) {
            LockSupport.parkNanos(deadlineNanos - System.nanoTime());
        }
        for (Runnable completion = completions.poll(); completion != null; completion = completions.poll()) {
            completion.run();
        }
    }

    /** Returns the action that reports the result, or throws the failure, on the event loop. */
    private Runnable executeRequest(Request request) {
        try (ReadView view = store.openReadView()) {
            List<byte[]> rows = new ArrayList<>();
            if (request.isRange()) {
                readRange(view, request.key(), rows);
            } else {
                readRow(view, request.key(), rows);
            }
            return () -> listener.completeRequest(request, rows);
        } catch (RuntimeException e) {
            return () -> {
                throw e;
            };
        }
    }

    private void readRange(ReadView view, byte[] prefix, List<byte[]> rows) {
        try (Cursor cursor =
                view.openCursor(index.keyspaceId(), prefix, KeyCodec.getPrefixEnd(prefix), false)) {
            while (rows.size() < ReadDataset.RANGE_LIMIT && cursor.next()) {
                byte[] indexKey = cursor.getKey();
                int primaryKeyStart = indexKeys.getPrefixLength(indexKey, index.columnIds().size());
                readRow(view, Arrays.copyOfRange(indexKey, primaryKeyStart, indexKey.length), rows);
            }
        }
    }

    private void readRow(ReadView view, byte[] primaryKey, List<byte[]> rows) {
        byte[] row = view.get(table.primaryKey().keyspaceId(), primaryKey);
        if (row != null) {
            rows.add(row);
        }
    }
}
