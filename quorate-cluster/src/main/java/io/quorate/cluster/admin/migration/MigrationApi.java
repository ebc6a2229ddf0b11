package io.quorate.cluster.admin.migration;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The migration operations of one group, answered by its primary. An unknown id fails with {@code NOT_FOUND}. */
public final class MigrationApi {
    /** Returns once the start is committed. Repeating an id with the same statement returns the existing migration. */
    public static final Endpoint<MigrationRequest, GroupMigration> START =
            Endpoint.ofCommand("migration/start", MigrationRequest.class, GroupMigration.class);

    public static final Endpoint<MigrationRequest, DryRunReport> DRY_RUN =
            Endpoint.ofQuery("migration/dry-run", MigrationRequest.class, DryRunReport.class);

    public static final Endpoint<ShowRequest, GroupMigration> SHOW =
            Endpoint.ofQuery("migration/show", ShowRequest.class, GroupMigration.class);

    public static final Endpoint<Empty, MigrationList> LIST =
            Endpoint.ofQuery("migration/list", Empty.class, MigrationList.class);

    /** Returns the migration after the control is committed; for {@code REVERT}, the inverse migration. */
    public static final Endpoint<ControlRequest, GroupMigration> CONTROL =
            Endpoint.ofCommand("migration/control", ControlRequest.class, GroupMigration.class);

    public static final Endpoint<ControlRequest, DryRunReport> DRY_RUN_REVERT =
            Endpoint.ofQuery("migration/dry-run-revert", ControlRequest.class, DryRunReport.class);

    /** Unlike a dry run, it reads no rows. */
    public static final Endpoint<EstimateRequest, Estimate> ESTIMATE =
            Endpoint.ofQuery("migration/estimate", EstimateRequest.class, Estimate.class);

    /**
     * Makes the group reject the requests of a rollout that have a lower revision, and returns the highest revision that
     * it has received.
     */
    public static final Endpoint<Fence, Fence> FENCE = Endpoint.ofCommand("migration/fence", Fence.class, Fence.class);

    /** A group with this many migrations removes the oldest finished one for each new one. */
    public static final int MAX_RETAINED_MIGRATION_COUNT = 1_000;

    /** The expected restore id of a group that was never restored or recovered. */
    public static final String NO_RESTORE_ID = "none";

    private static final String REVERT_ID_SUFFIX = "-revert";

    private MigrationApi() {}

    /**
     * Rejects a request that a coordinator computed before the last restore of the group. A {@link #FENCE} cannot, because
     * it is restored too.
     *
     * @param expectedRestoreId null accepts any {@code restoreId}
     */
    public static void checkRestoreId(@Nullable String expectedRestoreId, @Nullable String restoreId) {
        String actual = Objects.requireNonNullElse(restoreId, NO_RESTORE_ID);
        if (expectedRestoreId != null && !expectedRestoreId.equals(actual)) {
            // A coordinator would record a refusal as the outcome of the migration.
            throw OperationException.ofFailure("outdated request of a rollout: expected_restore_id=%s, restore_id=%s"
                    .formatted(expectedRestoreId, actual));
        }
    }

    /** Returns the refusal of a change that may lose values of {@code column}, in a group that cannot check that yet. */
    public static OperationException createUncheckedLossRefusal(String id, String column) {
        return OperationException.ofRefusal(
                "cannot start migration %s: it may round or drop values of column '%s', and checking that needs group version=4; upgrade every node of the group, or pass --accept-data-loss"
                        .formatted(id, column));
    }

    /** Returns the id of the migration that reverts migration {@code id}. It is the same in every group. */
    public static String getRevertId(String id) {
        return id + REVERT_ID_SUFFIX;
    }

    /** The inverse of {@link #getRevertId}. */
    static Optional<String> findRevertedId(String revertId) {
        return revertId.endsWith(REVERT_ID_SUFFIX)
                ? Optional.of(revertId.substring(0, revertId.length() - REVERT_ID_SUFFIX.length()))
                : Optional.empty();
    }

    /** An operator control. Repeating one that is already in effect succeeds and changes nothing. */
    public enum Action {
        PAUSE,
        RESUME,
        THROTTLE,
        CANCEL,
        /** Ends the postponement of the cut-over. */
        COMPLETE,
        /** Runs a rolled-back migration again under the same id. */
        RETRY,
        /** Starts the inverse of a completed migration under {@link #getRevertId}. */
        REVERT
    }

    public record ShowRequest(String id) {}

    /** {@code revision} increases with each change of what rollout {@code id} requires of the group. */
    public record Fence(String id, long revision) {}

    /** Oldest first. */
    public record MigrationList(List<GroupMigration> migrations) {}

    /**
     * One control of migration {@code id}.
     *
     * @param maxRowsPerSecond applies to {@code THROTTLE} only; 0 removes the limit
     * @param expectedAttempt if not 0, the request has no effect on any other attempt
     * @param revertOptions applies to {@code REVERT} only
     * @param acceptDataLoss applies to {@code RETRY} and {@code REVERT}; see {@link MigrationRequest}
     * @param rolloutRevision see {@link #FENCE}; 0 if the request is not a rollout's
     * @param expectedRestoreId see {@link #checkRestoreId}
     */
    public record ControlRequest(
            String id,
            Action action,
            long maxRowsPerSecond,
            int expectedAttempt,
            @Nullable RevertOptions revertOptions,
            boolean acceptDataLoss,
            long rolloutRevision,
            @Nullable String expectedRestoreId) {
        public ControlRequest(String id, Action action, long maxRowsPerSecond) {
            this(id, action, maxRowsPerSecond, 0);
        }

        public ControlRequest(String id, Action action, long maxRowsPerSecond, int expectedAttempt) {
            this(id, action, maxRowsPerSecond, expectedAttempt, null, false, 0, null);
        }

        public ControlRequest withAcceptDataLoss(boolean isAccepted) {
            return new ControlRequest(
                    id,
                    action,
                    maxRowsPerSecond,
                    expectedAttempt,
                    revertOptions,
                    isAccepted,
                    rolloutRevision,
                    expectedRestoreId);
        }

        public RevertOptions getRevertOptions() {
            return Objects.requireNonNullElse(revertOptions, new RevertOptions(null, null));
        }
    }

    /** A null setting is inherited from the reverted migration. */
    public record RevertOptions(
            @Nullable Long maxRowsPerSecond, @Nullable Boolean postponeCutOver) {
        public long selectRate(long inherited) {
            return Objects.requireNonNullElse(maxRowsPerSecond, inherited);
        }

        public boolean selectPostponement(boolean inherited) {
            return Objects.requireNonNullElse(postponeCutOver, inherited);
        }
    }

    /** Asks about {@code migration}, or about the revert of {@code revertedId} if that is not null. */
    public record EstimateRequest(
            MigrationRequest migration, @Nullable String revertedId) {}

    /** {@code buildSeconds} assumes no rate limit. Both values are 0 for a metadata-only change. */
    public record Estimate(long rowCount, double buildSeconds) {
        public double computeSeconds(long maxRowsPerSecond) {
            return maxRowsPerSecond == 0 ? buildSeconds : Math.max(buildSeconds, (double) rowCount / maxRowsPerSecond);
        }
    }
}
