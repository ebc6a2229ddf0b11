package io.quorate.workload.load;

import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.workload.Findings;
import io.quorate.workload.table.TableParameters;
import java.util.List;

/** The requests of a benchmark to a {@link ReaderService}, which must run the same build. */
public final class ReaderApi {
    /** Returns the service's {@link io.quorate.workload.Timing} clock. */
    static final Endpoint<Empty, Long> CLOCK = Endpoint.ofQuery("bench/reader/clock", Empty.class, Long.class);

    static final Endpoint<StartRequest, Empty> START =
            Endpoint.ofCommand("bench/reader/start", StartRequest.class, Empty.class);
    static final Endpoint<PollRequest, Results> POLL =
            Endpoint.ofCommand("bench/reader/poll", PollRequest.class, Results.class);

    static final Endpoint<FeedRequest, Empty> START_FEED =
            Endpoint.ofCommand("bench/reader/start-feed", FeedRequest.class, Empty.class);
    static final Endpoint<Empty, FeedConsumer.Status> FEED_STATUS =
            Endpoint.ofQuery("bench/reader/feed-status", Empty.class, FeedConsumer.Status.class);

    private ReaderApi() {}

    /** Starts a {@link FeedConsumer}, and ends any earlier one. */
    public record FeedRequest(String group, boolean throughRouter, TableParameters table) {}

    /**
     * Starts a share of 1 / {@code clientCount} of the reads of {@code load}, and ends any earlier run.
     *
     * @param startNanos the time of the first read on the service's clock
     */
    public record StartRequest(
            String group,
            boolean throughRouter,
            TableParameters table,
            LoadSettings load,
            ProbeSettings probes,
            int clientIndex,
            int clientCount,
            long startNanos) {}

    /** An inserted row that has taken the {@link RowChooser} slot of a deleted one. */
    public record Replacement(int slot, int row, long id) {}

    /** With {@code last}, the run ends. */
    public record PollRequest(List<Replacement> replacements, boolean last) {}

    /**
     * What has happened since the previous poll.
     *
     * @param completions for each read, its number in the service's schedule (4 bytes), and its latency and its send delay
     *     in nanoseconds (8 bytes each)
     */
    public record Results(
            byte[] completions,
            boolean hasBacklog,
            List<ReadAnomaly> anomalies,
            Findings.Summary wrongRows,
            Findings.Summary wrongLayouts) {}
}
