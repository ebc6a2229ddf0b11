package io.quorate.cluster.placement;

import io.quorate.cluster.admin.GroupView;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Decides over successive views of the groups when to move primaries. Used by one thread. */
public final class BalancePolicy {
    private record HealthyPeriod(long epoch, long startNanos) {}

    private final Map<String, HealthyPeriod> healthyPeriods = new HashMap<>();

    /** A primary that misses one status request must still count, or its zone would appear to have too few. */
    private final Map<String, GroupView> lastWritableViews = new HashMap<>();

    private OptionalLong imbalanceStartNanos = OptionalLong.empty();

    /**
     * Returns the moves off drained nodes, and those that correct an imbalance that has lasted for {@code delay}. The latter move only groups that
     * have been healthy with one primary for as long. A null {@code delay} turns them off.
     */
    public List<PrimaryMove> planMoves(List<GroupView> groups, @Nullable Duration delay, long nowNanos) {
        groups.forEach(group -> recordView(group, nowNanos));
        List<GroupView> counted = groups.stream()
                .map(group -> lastWritableViews.getOrDefault(group.name(), group))
                .toList();
        imbalanceStartNanos = PrimaryPlacement.planMoves(counted, _ -> true).isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(imbalanceStartNanos.orElse(nowNanos));
        long imbalanceNanos = nowNanos - imbalanceStartNanos.orElse(nowNanos);
        return PrimaryPlacement.planMoves(counted, group -> {
            HealthyPeriod period = healthyPeriods.get(group.name());
            return delay != null
                    && period != null
                    && Math.min(imbalanceNanos, nowNanos - period.startNanos()) >= delay.toNanos();
        });
    }

    /** Makes the next plans choose other groups, whatever the outcome of {@code move}. */
    public void recordAttempt(PrimaryMove move) {
        healthyPeriods.remove(move.group());
    }

    private void recordView(GroupView group, long nowNanos) {
        if (group.findPrimary().isPresent()) {
            lastWritableViews.put(group.name(), group);
        }
        if (group.isHealthy()) {
            healthyPeriods.merge(
                    group.name(),
                    new HealthyPeriod(group.findEpoch().orElse(0L), nowNanos),
                    (known, current) -> known.epoch() == current.epoch() ? known : current);
        } else {
            healthyPeriods.remove(group.name());
        }
    }
}
