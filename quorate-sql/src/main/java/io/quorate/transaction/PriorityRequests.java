package io.quorate.transaction;

import io.quorate.language.runtime.ExecutionControl;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/**
 * The requests that are still blocked by shared locks after one of their blockers has ended. New locking reads of their
 * keys wait for them, because overlapping shared locks could otherwise block them forever. Thread-safe.
 */
final class PriorityRequests {
    /** Has priority until it is closed. */
    final class Request implements AutoCloseable {
        private final Transaction transaction;
        private final List<KeyLock.Key> keys;
        private final Supplier<List<Transaction>> blockers;
        private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

        private Request(Transaction transaction, List<KeyLock.Key> keys, Supplier<List<Transaction>> blockers) {
            this.transaction = transaction;
            this.keys = keys;
            this.blockers = blockers;
        }

        private boolean hasKeyIn(long keyspaceId, ScanRange range) {
            return keys.stream()
                    .anyMatch(key -> key.keyspaceId() == keyspaceId
                            && Arrays.compareUnsigned(range.start(), key.bytes()) <= 0
                            && Arrays.compareUnsigned(key.bytes(), range.end()) < 0);
        }

        @Override
        public void close() {
            requests.remove(this);
            closed.complete(true);
        }
    }

    private final List<Request> requests = new CopyOnWriteArrayList<>();

    boolean isEmpty() {
        return requests.isEmpty();
    }

    Request addRequest(Transaction transaction, List<KeyLock.Key> keys, Supplier<List<Transaction>> blockers) {
        Request request = new Request(transaction, keys, blockers);
        requests.add(request);
        return request;
    }

    /** Waits for the present requests for keys in {@code range}, except for those that wait for {@code reader}. */
    void awaitRequests(
            Transaction reader, long keyspaceId, ScanRange range, ExecutionControl control, Duration timeout) {
        for (Request request : requests) {
            if (!request.transaction.equals(reader)
                    && request.hasKeyIn(keyspaceId, range)
                    && !request.blockers.get().contains(reader)) {
                WaitForGraph.Wait wait = reader.createWait(
                        LockTable.WAIT_STATE, () -> List.of(request.transaction), request.closed.copy());
                if (!reader.getWaits().closesCycle(wait)) {
                    reader.getLocks().recordConflict();
                    reader.awaitSignal(wait, control, timeout.toNanos());
                }
            }
        }
    }
}
