package io.quorate.migration.cutover;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps the fraction of each build from falling when the estimates in {@link GroupProgress} change. Thread-safe. */
public final class HighestProgress {
    private final Map<Long, Double> fractionsByBuildId = new ConcurrentHashMap<>();

    /** Returns {@code progress} with the highest fraction of its build so far, and forgets the builds that have ended. */
    public GroupProgress raiseProgress(long buildId, GroupProgress progress, Set<Long> runningBuildIds) {
        fractionsByBuildId.keySet().retainAll(runningBuildIds);
        return new GroupProgress(
                fractionsByBuildId.merge(buildId, progress.fraction(), Math::max), progress.remainingTime());
    }
}
