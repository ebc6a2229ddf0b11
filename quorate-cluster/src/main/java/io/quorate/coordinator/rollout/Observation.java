package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.migration.GroupMigration;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What one coordinator last saw of a group whose migration is in progress. It is not replicated.
 *
 * @param migration the last reply, if there has been one
 * @param lastContact the time of that reply, or of the first attempt to get one
 * @param failure why the most recent attempt failed
 */
record Observation(
        @Nullable GroupMigration migration,
        Instant lastContact,
        @Nullable String failure) {
    /** Much longer than a failover, so that only a group without a majority gives up its slot. */
    static final Duration UNAVAILABILITY_TIMEOUT = Duration.ofSeconds(10);

    boolean isUnavailable(Instant now) {
        return failure != null && lastContact.plus(UNAVAILABILITY_TIMEOUT).isBefore(now);
    }

    boolean isUnfinished() {
        return migration != null && !migration.state().isFinished();
    }

    boolean isAwaitingCompletion() {
        return migration != null && migration.isAwaitingCompletion();
    }

    /** Returns whether the migration waits for something other than its build. */
    boolean isIdle() {
        return migration != null
                && (migration.state() == GroupMigration.State.BLOCKED
                        || migration.state() == GroupMigration.State.QUEUED);
    }
}
