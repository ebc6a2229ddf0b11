package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.cluster.status.Problem;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rollouts as a coordinator last read them.
 *
 * @param unsettled those that are unfinished or need the operator
 * @param settled the newest of the others
 */
public record RolloutOverview(
        Instant readAt, List<MigrationReport> unsettled, List<MigrationReport> settled, List<Problem> problems) {
    public List<MigrationReport> listAll() {
        return Stream.concat(unsettled.stream(), settled.stream()).toList();
    }
}
