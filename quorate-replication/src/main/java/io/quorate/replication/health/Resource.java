package io.quorate.replication.health;

import java.util.Arrays;

/** A part of a node's host that can be slow, with the rules for comparing two nodes (journal/slow-nodes.md). */
public enum Resource {
    /** A pause that recurs every second leaves every second sample unaffected. */
    PROCESSOR(15, 2400, 1),
    DISK_READS(15_000, 2400, 0),
    /** Commits need a primary's fsyncs only while replicas are absent, so a stall is tolerated for longer. */
    LOG_SYNCS(25_000, 3400, 0);

    private static final int MIN_DELAY_RATIO = 4;

    /** From this multiple of the threshold on, a delay is severe. */
    private static final int SEVERE_DELAY_RATIO = 4;

    /** A peer must have this multiple of the processor time that a delayed node uses. */
    private static final int MIN_PROCESSOR_RATIO = 3;

    /** With less idle time a host is saturated, and delays whichever of its nodes has the most work. */
    private static final long MIN_IDLE_MILLICORES = 400;

    /** From this load on, a switchover costs the clients seconds. */
    private static final long BUSY_MILLICORES = 2000;

    /** More than the probe of the disk accounts for. */
    private static final long MIN_READS_PER_SECOND = 20;

    /** The replicas that commit an entry without its primary's fsync, in a group of five. */
    private static final int COMMITTING_REPLICA_COUNT = 3;

    /** Half of what the slowest common cloud volumes deliver. */
    private static final long MAX_BYTES_PER_SECOND = 64L << 20;

    /** The time of all reads of one second, for 1.5 reads in flight. */
    private static final long MAX_BUSY_MICROS = 1_500_000;

    private final long slowDelay;
    final long minDurationMillis;

    /** The number of consecutive samples without a delay that does not end a slow period. */
    final int maxGapSampleCount;

    Resource(long slowDelay, long minDurationMillis, int maxGapSampleCount) {
        this.slowDelay = slowDelay;
        this.minDurationMillis = minDurationMillis;
        this.maxGapSampleCount = maxGapSampleCount;
    }

    long getDelay(HealthSample sample) {
        return switch (this) {
            case PROCESSOR -> sample.delayedPercent();
            case DISK_READS -> sample.readMicros();
            case LOG_SYNCS -> sample.syncMicros();
        };
    }

    boolean isSlowIn(HealthSample sample) {
        return getDelay(sample) >= slowDelay;
    }

    /** Returns whether {@code peer} has no slow resource, and would carry the load of {@code own} with far less delay. */
    boolean isHealthier(HealthSample peer, HealthSample own) {
        return Arrays.stream(values()).noneMatch(resource -> resource.isSlowIn(peer))
                && MIN_DELAY_RATIO * getDelay(peer) <= getDelay(own)
                && !isExplainedByLoad(own.load(), peer);
    }

    boolean isSevere(long delay) {
        return delay >= SEVERE_DELAY_RATIO * slowDelay;
    }

    /** Returns false for a busy primary whose requests do not wait for this resource, unless its delay is severe. */
    boolean justifiesHandover(HealthSample own, int healthierPeerCount) {
        boolean delaysRequests = switch (this) {
            case PROCESSOR -> true;
            case DISK_READS -> own.load().readsPerSecond() >= MIN_READS_PER_SECOND;
            case LOG_SYNCS -> healthierPeerCount < COMMITTING_REPLICA_COUNT;
        };
        return delaysRequests || isSevere(getDelay(own)) || own.load().usedMillicores() < BUSY_MILLICORES;
    }

    /** A replica has less work than a primary, so its shorter delays alone show nothing about its host. */
    private boolean isExplainedByLoad(HealthSample.Load load, HealthSample peer) {
        if (this == PROCESSOR) {
            return MIN_PROCESSOR_RATIO * load.usedMillicores() + MIN_IDLE_MILLICORES
                    > peer.load().availableMillicores();
        }
        // A saturated disk has several reads in progress. If the peer's would need fewer for this rate, it is faster.
        return load.readsPerSecond() * peer.readMicros() > MAX_BUSY_MICROS
                || load.bytesPerSecond() > MAX_BYTES_PER_SECOND
                // The measured durations include the wait for a processor after each request.
                || load.availableMillicores() - load.usedMillicores() < MIN_IDLE_MILLICORES;
    }
}
