package io.quorate.importer;

import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceConnector;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Threads with one connection to the source each. A task that fails ends the run. Thread-safe. */
final class SourceWorkers {
    static final int WORKER_COUNT = 8;
    /** The binary log's heartbeat shows a lost source much sooner. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(30);

    private final RunScope scope;
    private final SourceConnector connector;
    private final Queue<SourceConnection> idleConnections = new ConcurrentLinkedQueue<>();
    private final ExecutorService executor;

    SourceWorkers(RunScope scope, SourceConnector connector) {
        this.scope = scope;
        this.connector = connector;
        executor = scope.createThreadPool("worker", WORKER_COUNT);
    }

    /** Queues {@code task}, which may leave a snapshot open and returns a row count. */
    Future<Long> submitTask(ToLongFunction<SourceConnection> task) {
        CompletableFuture<Long> result = CompletableFuture.supplyAsync(() -> runTask(task), executor);
        var _ = result.exceptionally(error -> {
            scope.endRun(error);
            return 0L;
        });
        return result;
    }

    long waitForTask(Future<Long> rowCount) {
        scope.waitUntil(() -> rowCount.state() == Future.State.SUCCESS);
        return rowCount.resultNow();
    }

    /** Runs {@code task} for each input in parallel, and returns the sum of the row counts. */
    <T> long runTasks(Stream<T> inputs, ToLongBiFunction<SourceConnection, T> task) {
        List<Future<Long>> results = inputs.map(input -> submitTask(connection -> task.applyAsLong(connection, input)))
                .toList();
        return results.stream().mapToLong(this::waitForTask).sum();
    }

    private long runTask(ToLongFunction<SourceConnection> task) {
        scope.checkRunning();
        SourceConnection connection = idleConnections.poll();
        if (connection == null) {
            connection = connector.openConnection(RESPONSE_TIMEOUT);
            scope.addCleanup(connection::close);
        }
        long rowCount = task.applyAsLong(connection);
        connection.endSnapshot();
        idleConnections.add(connection);
        return rowCount;
    }
}
