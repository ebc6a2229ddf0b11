package io.quorate.replication.health;

import io.quorate.replication.NodeId;
import io.quorate.replication.health.HealthReport.Availability;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares one node with its peers (journal/slow-nodes.md). The node is slow if a resource has delayed it for seconds,
 * and a peer would carry the same load without that delay. It does no I/O and reads no clock. Not thread-safe.
 */
public final class HealthPolicy {
    /** The least time between two handovers of slow primaries in one group. */
    public static final long HANDOVER_INTERVAL_MILLIS = 10_000;

    /** A node stays slow for this long after the last evidence. */
    public static final long RECOVERY_MILLIS = 5_000;

    /** A node then avoids the primary role for this long, and twice as long after each further handover. */
    public static final long AVOIDANCE_MILLIS = 60_000;

    private static final int MAX_AVOIDANCE_EXPONENT = 5;
    private static final long HANDOVER_MEMORY_MILLIS = 2 * 3_600_000;
    private static final long REPORT_TIMEOUT_MILLIS = 2_500;
    private static final long NEVER = Long.MIN_VALUE / 2;

    private record TimedReport(NodeId sender, HealthReport report, long receiveMillis) {}

    private final HealthHistory history = new HealthHistory();
    private final Map<NodeId, TimedReport> reports = new TreeMap<>();
    private @Nullable Slowness slowness;
    private long lastSlowMillis = NEVER;
    private long lastHandoverMillis = NEVER;
    private long nextHandoverMillis = NEVER;
    private int avoidanceExponent;

    public void recordReport(NodeId sender, HealthReport report, long nowMillis) {
        reports.put(sender, new TimedReport(sender, report, nowMillis));
        nextHandoverMillis = Math.max(nextHandoverMillis, nowMillis + report.handoverDelayMillis());
    }

    /** Records that this node has begun a switchover to one of {@link HealthDecision#handoverTargets}. */
    public void recordHandover(long nowMillis) {
        avoidanceExponent = nowMillis - lastHandoverMillis < HANDOVER_MEMORY_MILLIS
                ? Math.min(avoidanceExponent + 1, MAX_AVOIDANCE_EXPONENT)
                : 0;
        lastHandoverMillis = nowMillis;
        nextHandoverMillis = nowMillis + HANDOVER_INTERVAL_MILLIS;
    }

    /** Call it once for each {@code sample}, about twice a second. {@code availability} disregards this policy. */
    public HealthDecision makeDecision(
            HealthSample sample, boolean isPrimary, Availability availability, long nowMillis) {
        history.addSample(sample, nowMillis);
        reports.values().removeIf(timed -> nowMillis - timed.receiveMillis > REPORT_TIMEOUT_MILLIS);
        List<TimedReport> successors = compareWithPeers(nowMillis);
        if (nowMillis - lastSlowMillis > RECOVERY_MILLIS) {
            slowness = null;
        }
        if (nowMillis - lastHandoverMillis >= HANDOVER_MEMORY_MILLIS) {
            avoidanceExponent = 0;
        }
        boolean isRecentlySlow =
                nowMillis - lastSlowMillis <= RECOVERY_MILLIS + (AVOIDANCE_MILLIS << avoidanceExponent);
        boolean divertsReads = !isPrimary && shouldDivertReads();
        List<NodeId> targets = new ArrayList<>();
        if (isPrimary && nowMillis >= nextHandoverMillis) {
            for (TimedReport peer : successors) {
                if (peer.report.availability().acceptsPrimaryRole()) {
                    targets.add(peer.sender);
                }
            }
        }
        HealthSample summary = history.summarizeSamples();
        HealthReport report = summary == null
                ? null
                : new HealthReport(
                        summary,
                        new Availability(
                                availability.isCurrent(),
                                availability.acceptsReads() && !divertsReads,
                                availability.acceptsPrimaryRole() && !isRecentlySlow),
                        slowness,
                        Math.max(0, lastHandoverMillis + HANDOVER_INTERVAL_MILLIS - nowMillis));
        return new HealthDecision(report, isRecentlySlow, divertsReads, List.copyOf(targets));
    }

    /** Updates {@link #slowness}, and returns the peers that are worth a handover, those with the most processor time first. */
    private List<TimedReport> compareWithPeers(long nowMillis) {
        List<TimedReport> peers = new ArrayList<>(reports.values());
        peers.sort((first, second) -> Long.compare(getAvailableMillicores(second), getAvailableMillicores(first)));
        for (Resource resource : Resource.values()) {
            HealthSample own = history.findSlowPeriod(resource);
            if (own == null) {
                continue;
            }
            List<TimedReport> healthierPeers = new ArrayList<>();
            for (TimedReport peer : peers) {
                if (peer.report.availability().isCurrent() && resource.isHealthier(peer.report.summary(), own)) {
                    healthierPeers.add(peer);
                }
            }
            if (!healthierPeers.isEmpty()) {
                TimedReport best = healthierPeers.getFirst();
                slowness = new Slowness(
                        resource, resource.getDelay(own), best.sender, resource.getDelay(best.report.summary()));
                lastSlowMillis = nowMillis;
            }
            // A slow resource also lengthens the measurements of the later ones, so those are not compared.
            return resource.justifiesHandover(own, healthierPeers.size()) ? healthierPeers : List.of();
        }
        return List.of();
    }

    private static long getAvailableMillicores(TimedReport peer) {
        return peer.report.summary().load().availableMillicores();
    }

    /**
     * Reads need no fsync. Without another replica they would fall back to the primary, which admits only a few. After a
     * moderate delay, a minority of the replicas might serve them no better.
     */
    private boolean shouldDivertReads() {
        if (slowness == null || slowness.resource() == Resource.LOG_SYNCS) {
            return false;
        }
        int healthyCount = 0;
        int slowCount = 1;
        for (TimedReport peer : reports.values()) {
            Slowness peerSlowness = peer.report.slowness();
            if (peerSlowness != null && peerSlowness.resource() != Resource.LOG_SYNCS) {
                slowCount++;
            } else if (peer.report.availability().acceptsReads()) {
                healthyCount++;
            }
        }
        return healthyCount >= (slowness.resource().isSevere(slowness.delay()) ? 1 : slowCount);
    }
}
