package io.quorate.workload.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.quorate.workload.Check;
import io.quorate.workload.Report;
import io.quorate.workload.load.ChangeFeed;
import io.quorate.workload.load.LatencySummary;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One migration under load.
 *
 * @param isVoid whether the load generator fell behind, or the primary was not killed in time
 * @param seconds from submission until a majority served the new layout and indexes, or until the run stopped waiting
 * @param rowsPerSecond null unless the migration completed
 * @param writePhasesBefore null without traced writes, like {@code writePhasesDuring}
 * @param failoverGapMs the longest gap in acknowledged writes after the primary was killed, if it was
 * @param standbyConnections the writers' idle connections to each replica, which shorten the backlog of a failover
 * @param promotions the increase of the epoch; null for a server without the admin API
 * @param eviction null unless the run is cold
 * @param phases empty for a control
 * @param changeFeed null if none was attached
 */
public record MigrationResult(
        boolean valid,
        @JsonProperty("void") boolean isVoid,
        Outcome outcome,
        int rows,
        long seed,
        double seconds,
        @Nullable Long rowsPerSecond,
        LatencySummary writesBefore,
        LatencySummary writesDuring,
        LatencySummary readsBefore,
        LatencySummary readsDuring,
        @Nullable WriteBreakdown writePhasesBefore,
        @Nullable WriteBreakdown writePhasesDuring,
        @Nullable Double failoverGapMs,
        int standbyConnections,
        @Nullable Long promotions,
        List<Check> checks,
        Correctness correctness,
        List<UsageSampler.Summary> nodes,
        PageCacheEvictor.@Nullable Summary eviction,
        List<PhaseTracker.NodePhases> phases,
        List<Event> events,
        List<FaultCost> faultCosts,
        ChangeFeed.@Nullable Summary changeFeed,
        List<TimelinePoint> timeline)
        implements Report {
    public enum Outcome {
        COMPLETED,
        TIMED_OUT,
        /** The migration was refused or rolled back. */
        FAILED,
        /** The same load and faults without a migration. */
        CONTROL
    }

    /** A fault or a node's switch to the new layout, {@code seconds} after the submission. */
    public record Event(double seconds, String description) {}

    static String formatVerdict(boolean valid, boolean isVoid) {
        return valid ? "valid" : isVoid ? "VOID" : "NOT VALID";
    }

    Duration getDuration() {
        return Duration.ofMillis(Math.round(seconds * 1000));
    }

    private String formatOutcome() {
        return switch (outcome) {
            case COMPLETED -> "%d rows in %.3f s: %d rows/s".formatted(rows, seconds, rowsPerSecond);
            case TIMED_OUT, FAILED -> "%d rows not migrated after %.3f s".formatted(rows, seconds);
            case CONTROL -> "%d rows for %.3f s without a migration".formatted(rows, seconds);
        };
    }

    @Override
    public String formatText() {
        StringBuilder text = new StringBuilder()
                .append("%s, %s%n".formatted(formatOutcome(), formatVerdict(valid, isVoid)))
                .append("  writes before: %s%n  writes during: %s%n"
                        .formatted(writesBefore.formatText(), writesDuring.formatText()))
                .append("  reads before:  %s%n  reads during:  %s%n"
                        .formatted(readsBefore.formatText(), readsDuring.formatText()));
        if (writePhasesBefore != null || writePhasesDuring != null) {
            text.append(WriteBreakdown.HEADER)
                    .append(writePhasesBefore == null ? "" : writePhasesBefore.formatRows("before"))
                    .append(writePhasesDuring == null ? "" : writePhasesDuring.formatRows("during"));
        }
        nodes.forEach(node -> text.append("  %s%n".formatted(node.formatText())));
        if (eviction != null) {
            text.append("  %s%n".formatted(eviction.formatText()));
        }
        if (!phases.isEmpty()) {
            text.append(PhaseTracker.NodePhases.HEADER);
            phases.forEach(node -> text.append(node.formatText()));
        }
        events.forEach(event -> text.append("  %8.3f s  %s%n".formatted(event.seconds(), event.description())));
        if (!faultCosts.isEmpty()) {
            text.append(FaultCost.HEADER);
            faultCosts.forEach(cost -> text.append(cost.formatText()));
        }
        if (changeFeed != null) {
            text.append("  change feed: row_changes=%d, max_lag=%.0f ms, disconnections=%d%n"
                    .formatted(
                            changeFeed.rowChanges(),
                            changeFeed.maxLagMs(),
                            changeFeed.disconnections().count()));
        }
        if (failoverGapMs != null) {
            text.append("  write gap at failover: %.1f ms, standby_connections=%d%n"
                    .formatted(failoverGapMs, standbyConnections));
        }
        return text + "  " + correctness.formatText() + Check.formatTable(checks);
    }
}
