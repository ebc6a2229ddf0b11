package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.cluster.status.Problem;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rollouts as a coordinator last read them.
 *
 * @param readAt null until the first read
 * @param unsettled those that are unfinished or need the operator
 * @param settled the newest of the others
 */
public record RolloutOverview(
        @Nullable Instant readAt,
        List<MigrationReport> unsettled,
        List<MigrationReport> settled,
        List<Problem> problems) {
    /**
     * Returns {@code report}, which was made of the groups' own records, as partial if it may be that of a rollout that this
     * overview lacks. A current overview lacks only settled rollouts and those that are newer than its read.
     */
    public MigrationReport markIfUnknown(MigrationReport report, boolean isOutdated) {
        boolean mayBeUnsettled =
                isOutdated || readAt == null || report.startedAt().isAfter(readAt);
        return mayBeUnsettled
                        && report.groups().stream().anyMatch(GroupMigration::belongsToRollout)
                        && listAll().stream().noneMatch(rollout -> rollout.id().equals(report.id()))
                ? report.markPartial()
                : report;
    }

    public List<MigrationReport> listAll() {
        return Stream.concat(unsettled.stream(), settled.stream()).toList();
    }
}
