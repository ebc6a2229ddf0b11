package io.quorate.workload.load;

import io.quorate.base.OperationException;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.table.TableModel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends a share of the reads of a benchmark that runs on another machine. Thread-safe. */
public final class ReaderService implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);
    /** The computation of a report can delay the benchmark's polls. */
    private static final Duration FEED_POLL_TIMEOUT = Duration.ofMinutes(3);

    private final BiFunction<String, Boolean, GroupEndpoints> endpointResolver;
    private @Nullable Run run;
    private volatile @Nullable FeedConsumer feed;
    private volatile long lastFeedPollNanos;

    /** {@code endpointResolver} receives the name of a group, and whether to read through a router. */
    public ReaderService(BiFunction<String, Boolean, GroupEndpoints> endpointResolver, HttpRoutes routes) {
        this.endpointResolver = endpointResolver;
        routes.addEndpoint(ReaderApi.CLOCK, _ -> Timing.getNanos());
        routes.addAction(ReaderApi.START, this::startRun);
        routes.addEndpoint(ReaderApi.POLL, this::pollRun);
        routes.addAction(ReaderApi.START_FEED, this::startFeed);
        routes.addEndpoint(ReaderApi.FEED_STATUS, _ -> pollFeed());
    }

    private void startFeed(ReaderApi.FeedRequest request) {
        TableModel model = request.table().createModel();
        model.getLedger().assumeRemoteWriter();
        FeedConsumer started =
                new FeedConsumer(model, endpointResolver.apply(request.group(), request.throughRouter()));
        lastFeedPollNanos = Timing.getNanos();
        feed = started;
        Thread.startVirtualThread(() -> {
            try (started) {
                while (started.equals(feed) && Timing.getNanos() - lastFeedPollNanos < FEED_POLL_TIMEOUT.toNanos()) {
                    Timing.sleep(Duration.ofSeconds(1));
                }
            }
        });
    }

    private FeedConsumer.Status pollFeed() {
        FeedConsumer current = feed;
        if (current == null) {
            throw OperationException.ofRefusal("the reader has no change feed");
        }
        lastFeedPollNanos = Timing.getNanos();
        return current.getStatus();
    }

    private synchronized void startRun(ReaderApi.StartRequest request) {
        closeRun();
        Run started = new Run(endpointResolver.apply(request.group(), request.throughRouter()), request);
        run = started;
        Thread.startVirtualThread(started::closeWhenAbandoned);
    }

    private synchronized ReaderApi.Results pollRun(ReaderApi.PollRequest request) {
        if (run == null || !run.tasks.isRunning()) {
            throw OperationException.ofRefusal("the reader has no run");
        }
        request.replacements().forEach(run.workload::applyReplacement);
        if (request.last()) {
            run.close();
        }
        return run.drainResults();
    }

    @Override
    public void close() {
        feed = null;
        closeRun();
    }

    private synchronized void closeRun() {
        if (run != null) {
            run.close();
        }
    }

    private static final class Run {
        private static final int COMPLETION_BYTES = Integer.BYTES + 2 * Long.BYTES;

        private record Completion(int request, long nanos) {}

        private final TableWorkload workload;
        private final RequestSchedule schedule;
        private final Tasks tasks = new Tasks();
        private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();
        /** Their ages are relative to the origin of the clock. */
        private final Queue<ReadAnomaly> anomalies = new ConcurrentLinkedQueue<>();

        private volatile long lastPollNanos = Timing.getNanos();

        Run(GroupEndpoints endpoints, ReaderApi.StartRequest start) {
            TableModel model = start.table().createModel();
            model.getLedger().assumeRemoteWriter();
            workload = new TableWorkload(endpoints, model, start.load(), start.probes(), start.clientIndex() + 1);
            schedule = new RequestSchedule(
                    (double) start.load().readsPerSecond() / start.clientCount(), start.startNanos(), 1);
            workload.startReaders(
                    Math.ceilDiv(start.load().countReaders(), start.clientCount()),
                    endpoints.router(),
                    schedule,
                    tasks,
                    new TableWorkload.ReadListeners(
                            request -> completions.add(new Completion(request, Timing.getNanos())),
                            anomaly -> anomalies.add(anomaly.addAge(-Timing.getNanos()))));
        }

        ReaderApi.Results drainResults() {
            lastPollNanos = Timing.getNanos();
            ByteBuffer encoded = ByteBuffer.allocate(completions.size() * COMPLETION_BYTES);
            while (encoded.hasRemaining()) {
                Completion completion = completions.remove();
                encoded.putInt(completion.request())
                        .putLong(completion.nanos() - schedule.getScheduledNanos(completion.request()))
                        .putLong(schedule.getSendDelayNanos(completion.request()));
            }
            return new ReaderApi.Results(
                    encoded.array(),
                    schedule.hasBacklog(),
                    Stream.generate(anomalies::remove)
                            .limit(anomalies.size())
                            .map(anomaly -> anomaly.addAge(Timing.getNanos()))
                            .toList(),
                    workload.getFindings().wrongRows.drain(),
                    workload.getFindings().wrongLayouts.drain());
        }

        void closeWhenAbandoned() {
            while (tasks.isRunning() && Timing.getNanos() - lastPollNanos < POLL_TIMEOUT.toNanos()) {
                Timing.sleep(Duration.ofSeconds(1));
            }
            close();
        }

        synchronized void close() {
            try (workload) {
                tasks.close();
            }
        }
    }
}
