package io.quorate.node.migration;

import io.quorate.migration.BuildReport;
import io.quorate.migration.shadow.ShadowProgress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the duration of each phase of this node's builds. Not thread-safe. */
final class PhaseLog {
    private static final Logger LOG = LoggerFactory.getLogger(PhaseLog.class);

    private record PhaseStart(ShadowProgress.Phase phase, long nanos) {}

    private Map<Long, PhaseStart> startsByBuildId = Map.of();

    void logEndedPhases(List<BuildReport> reports) {
        startsByBuildId = reports.stream().collect(Collectors.toMap(BuildReport::buildId, this::advancePhase));
    }

    private PhaseStart advancePhase(BuildReport report) {
        PhaseStart current = new PhaseStart(report.progress().phase(), System.nanoTime());
        PhaseStart previous = startsByBuildId.getOrDefault(report.buildId(), current);
        if (previous.phase() == current.phase()) {
            return previous;
        }
        LOG.info(
                "migration build {}: phase {} took {} ms",
                report.buildId(),
                previous.phase(),
                TimeUnit.NANOSECONDS.toMillis(current.nanos() - previous.nanos()));
        return current;
    }
}
