package io.quorate.workload.bench;

import io.quorate.cluster.Names;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.load.Traffic;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Logs one line a second with the state of the group's latest migration and the recent load. */
final class ProgressLog {
    private static final int POLLS_PER_SECOND = 4;

    private ProgressLog() {}

    /** Runs until {@code tasks} stop, and passes each state that it reads to {@code migrationListener}. */
    static void logProgress(
            TargetGroup group,
            Traffic traffic,
            Consumer<String> log,
            Tasks tasks,
            Consumer<GroupMigration> migrationListener) {
        for (int pollCount = 1; tasks.isRunning(); pollCount++) {
            Timing.sleep(Duration.ofSeconds(1).dividedBy(POLLS_PER_SECOND));
            Optional<GroupMigration> migration = group.findAdmin().flatMap(GroupAdmin::findLatestMigration);
            migration.ifPresent(migrationListener);
            if (pollCount % POLLS_PER_SECOND == 0) {
                log.accept(TimelinePoint.formatRecentLoad(traffic)
                        + migration.map(ProgressLog::formatMigration).orElse(""));
            }
        }
    }

    private static String formatMigration(GroupMigration migration) {
        Double etaSeconds = migration.etaSeconds();
        return " migration=%s (%.0f%%%s) %s"
                .formatted(
                        Names.formatConstant(migration.state()),
                        100 * migration.getMinProgress(),
                        etaSeconds == null ? "" : ", eta %.0f s".formatted(etaSeconds),
                        migration.nodes().stream()
                                .map(GroupMigration.NodeProgress::phase)
                                .collect(Collectors.joining("|")));
    }
}
