package io.quorate.workload.load;

import io.quorate.cluster.Address;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.table.TableParameters;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The benchmark's side of a {@link ReaderService}: it merges the service's reads into its own schedule and findings. */
public record RemoteReader(AdminClient client, Address address, String group, TableParameters table) {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int CLOCK_SAMPLE_COUNT = 10;

    /** The service sends the requests of {@code reads} whose numbers equal {@code clientIndex} modulo {@code clientCount}. */
    Run startRun(
            TableWorkload workload,
            LoadSettings load,
            RequestSchedule reads,
            int clientIndex,
            int clientCount,
            Tasks tasks) {
        Run run = new Run(workload, reads, request -> request * clientCount + clientIndex);
        tasks.start("reader-" + address, () -> {
            long startNanos = reads.getScheduledNanos(clientIndex) + measureClockOffsetNanos();
            client.call(
                    address,
                    ReaderApi.START,
                    new ReaderApi.StartRequest(
                            group,
                            workload.hasRouter(),
                            table,
                            load,
                            workload.getProbes(),
                            clientIndex,
                            clientCount,
                            startNanos),
                    TIMEOUT);
            for (boolean last = false; !last; ) {
                Timing.sleep(POLL_INTERVAL);
                last = !tasks.isRunning();
                long pollNanos = Timing.getNanos();
                run.mergeResults(client.call(address, ReaderApi.POLL, run.createPoll(last), TIMEOUT), pollNanos);
            }
        });
        return run;
    }

    /** The service closes the consumer once nobody polls it. */
    ChangeFeed startFeed(boolean throughRouter) {
        client.call(address, ReaderApi.START_FEED, new ReaderApi.FeedRequest(group, throughRouter, table), TIMEOUT);
        return new ChangeFeed(() -> client.call(address, ReaderApi.FEED_STATUS, Empty.INSTANCE, TIMEOUT), () -> {});
    }

    /** Its error of up to one network delay moves a read within the timeline, and changes no latency. */
    private long measureClockOffsetNanos() {
        return LongStream.generate(
                        () -> client.call(address, ReaderApi.CLOCK, Empty.INSTANCE, TIMEOUT) - Timing.getNanos())
                .limit(CLOCK_SAMPLE_COUNT)
                .max()
                .orElseThrow();
    }

    /** The exchange with the service during one period of traffic. */
    static final class Run {
        private static final int MAX_REPLACEMENTS_PER_POLL = 10_000;

        private final TableWorkload workload;
        private final RequestSchedule reads;
        private final IntUnaryOperator requestNumbers;
        private final Queue<ReaderApi.Replacement> replacements = new ConcurrentLinkedQueue<>();

        private Run(TableWorkload workload, RequestSchedule reads, IntUnaryOperator requestNumbers) {
            this.workload = workload;
            this.reads = reads;
            this.requestNumbers = requestNumbers;
        }

        void queueReplacement(ReaderApi.Replacement replacement) {
            replacements.add(replacement);
        }

        private ReaderApi.PollRequest createPoll(boolean last) {
            int count = Math.min(replacements.size(), MAX_REPLACEMENTS_PER_POLL);
            return new ReaderApi.PollRequest(
                    Stream.generate(replacements::remove).limit(count).toList(), last);
        }

        private void mergeResults(ReaderApi.Results results, long pollNanos) {
            for (ByteBuffer completions = ByteBuffer.wrap(results.completions()); completions.hasRemaining(); ) {
                int request = requestNumbers.applyAsInt(completions.getInt());
                reads.recordCompletion(request, reads.getScheduledNanos(request) + completions.getLong());
                long sendDelayNanos = completions.getLong();
                if (sendDelayNanos > 0) {
                    reads.recordSendDelay(request, sendDelayNanos);
                }
            }
            if (results.hasBacklog()) {
                reads.recordRemoteBacklog();
            }
            results.anomalies()
                    .forEach(anomaly -> workload.checkAnomaly(anomaly.addAge(Timing.getNanos() - pollNanos)));
            workload.getFindings().wrongRows.addAll(results.wrongRows());
            workload.getFindings().wrongLayouts.addAll(results.wrongLayouts());
        }
    }
}
