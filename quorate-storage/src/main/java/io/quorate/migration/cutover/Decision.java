package io.quorate.migration.cutover;

import io.quorate.base.ErrorCode;
import java.util.List;

/** The primary's next step for an unfinished migration. */
public sealed interface Decision {
    record Wait(String reason) implements Decision {}

    /** Plan the migration, and append the entry that starts it, prepares its row numbers or rolls it back. */
    record Start() implements Decision {}

    /** Append the entry that discards the running build, so that the migration starts with a new plan. */
    record Requeue() implements Decision {}

    /** Number the next batch of rows. */
    record NumberRows(long maxRowsPerSecond) implements Decision {}

    /** Find up to {@code limit} conflicts that hold on the current data, for {@link MigrationController#onConflictsFound}. */
    record CheckConflicts(int limit) implements Decision {}

    /** Ask every voter for a new report that carries {@code round}. */
    record Reconfirm(long round) implements Decision {}

    /** Hold the table's writes, confirm the primary's own readiness, and append the cut-over entry. */
    record CutOver(List<String> leftOutNodes) implements Decision {}

    /** Append a {@code COMPLETE} control. It changes no state, but every node whose build has failed then repeats it. */
    record RetryBuilds() implements Decision {}

    record Switchover(String target) implements Decision {}

    record Rollback(ErrorCode code, String reason) implements Decision {}
}
