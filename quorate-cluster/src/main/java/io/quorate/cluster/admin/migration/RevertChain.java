package io.quorate.cluster.admin.migration;

import io.quorate.cluster.admin.migration.GroupMigration.RevertState;
import java.util.Optional;
import java.util.function.Function;

/** A migration of one group, its revert, the revert of that, and so on. Each of them runs at most once. */
public final class RevertChain {
    private RevertChain() {}

    /**
     * Returns the migration to revert in place of {@code id}, if the revert of {@code id} was itself reverted.
     *
     * @param finder returns the group's migration with a given id
     */
    public static Optional<String> findReapplyingId(String id, Function<String, Optional<GroupMigration>> finder) {
        String latestId = id;
        while (finder.apply(MigrationApi.getRevertId(latestId))
                .filter(revert -> revert.revertState() == RevertState.COMPLETED)
                .isPresent()) {
            latestId = MigrationApi.getRevertId(MigrationApi.getRevertId(latestId));
        }
        return latestId.equals(id) ? Optional.empty() : Optional.of(latestId);
    }

    /** Returns the reason for refusing a revert in {@code groups}, which {@code reapplyingId} has changed again. */
    public static String describeRefusal(String reapplyingId, String groups) {
        return "%s has applied it again in groups=%s; run 'quorate migration revert %1$s --groups %2$s'"
                .formatted(reapplyingId, groups);
    }
}
