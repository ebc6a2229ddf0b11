package io.quorate.router;

import io.quorate.mysql.relay.RelayMessage.NodeState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Moves read sessions from a replica whose reads queue up to replicas that answer sooner, in any zone
 * (journal/read-balancing.md). It counts time in ticks of {@link NodeState#INTERVAL}. Only {@link #recordRead} is thread-safe.
 */
final class ReadBalancer {
    /** A few long queries must not outweigh many short ones. */
    private static final long MAX_COUNTED_NANOS = 100_000_000;

    private static final int MIN_SAMPLE_COUNT = 20;

    /** With fewer reads in progress, their latency is that of the queries and not of a queue. */
    private static final double MIN_CONCURRENCY = 4;

    /** Assumed for a replica without a recent measurement: a round trip to another zone. */
    private static final double DEFAULT_LATENCY_NANOS = 2_000_000;

    static final int MEASUREMENT_TIMEOUT_TICKS = 100;
    private static final double TOLERATED_RATIO = 1.5;
    private static final double TOLERATED_NANOS = 1_000_000;
    private static final double DECREASE_FACTOR = 0.85;

    /** Each move costs a login on the node, so sessions return slowly. */
    private static final double INCREASE_STEP = 0.01;

    private static final double MIN_SHARE = 0.02;

    private static final class ReplicaLoad {
        final LongAdder readCount = new LongAdder();
        final LongAdder totalNanos = new LongAdder();
        double share = 1;
        double latencyNanos = DEFAULT_LATENCY_NANOS;
        double concurrency;
        long ticksSinceMeasurement;

        void finishTick() {
            ticksSinceMeasurement++;
            concurrency = 0;
            if (readCount.sum() >= MIN_SAMPLE_COUNT) {
                double nanos = (double) totalNanos.sumThenReset();
                latencyNanos = nanos / (double) readCount.sumThenReset();
                concurrency = nanos / (double) (ticksSinceMeasurement * NodeState.INTERVAL.toNanos());
                ticksSinceMeasurement = 0;
            } else if (ticksSinceMeasurement > MEASUREMENT_TIMEOUT_TICKS) {
                latencyNanos = DEFAULT_LATENCY_NANOS;
            }
        }
    }

    private final Map<String, ReplicaLoad> loads = new ConcurrentHashMap<>();

    /** Records the time from sending a request to {@code nodeId} until its response. */
    void recordRead(String nodeId, long latencyNanos) {
        ReplicaLoad load = loads.get(nodeId);
        if (load != null) {
            load.totalNanos.add(Math.min(latencyNanos, MAX_COUNTED_NANOS));
            load.readCount.increment();
        }
    }

    /** {@code replicaIds} are the replicas that currently take reads. */
    void advanceTick(List<String> replicaIds) {
        loads.keySet().retainAll(replicaIds);
        replicaIds.forEach(
                id -> loads.computeIfAbsent(id, _ -> new ReplicaLoad()).finishTick());
        double bestNanos = loads.values().stream()
                .mapToDouble(load -> load.latencyNanos)
                .min()
                .orElse(0);
        for (ReplicaLoad load : loads.values()) {
            if (load.concurrency >= MIN_CONCURRENCY
                    && load.latencyNanos > TOLERATED_RATIO * bestNanos + TOLERATED_NANOS) {
                load.share = Math.max(MIN_SHARE, DECREASE_FACTOR * load.share);
            } else if (load.latencyNanos <= bestNanos + TOLERATED_NANOS) {
                load.share = Math.min(1, load.share + INCREASE_STEP);
            } else if (load.concurrency < MIN_CONCURRENCY) {
                // Without sessions, nothing would show that the replica has recovered.
                load.share = Math.min(1, load.share + INCREASE_STEP / 10);
            }
        }
    }

    /** Returns the fraction of its sessions that each replica keeps, if that is below 1. */
    Map<String, Double> getShares() {
        Map<String, Double> shares = new HashMap<>();
        loads.forEach((id, load) -> {
            if (load.share < 1) {
                shares.put(id, load.share);
            }
        });
        return shares;
    }
}
