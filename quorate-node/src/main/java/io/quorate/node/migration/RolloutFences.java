package io.quorate.node.migration;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.StoredMigrations;
import io.quorate.node.replica.Replica;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rejects the requests that a coordinator has computed from an outdated read of its rollout. Thread-safe. */
record RolloutFences(StoredMigrations migrations, EntryCommitter committer, Replica replica) {
    /** Returns 0 if {@code id} belongs to no rollout. */
    long findRevision(String id) {
        return migrations.readRolloutRevision(id);
    }

    /** Implements {@link MigrationApi#FENCE}. */
    MigrationApi.Fence raiseFence(long epoch, MigrationApi.Fence fence) {
        if (migrations.readRolloutRevision(fence.id()) < fence.revision()) {
            committer
                    .commitPayload(epoch, new MigrationEntry.Fence(fence.id(), fence.revision()).encode())
                    .join();
        }
        return new MigrationApi.Fence(fence.id(), migrations.readRolloutRevision(fence.id()));
    }

    /** Implements {@link MigrationApi#checkRestoreId}. The result holds for every entry of {@code epoch}. */
    void checkRestoreId(long epoch, @Nullable String expectedRestoreId) {
        if (expectedRestoreId != null) {
            String groupId =
                    NodeStatus.formatGroupId(replica.fetchStatus().join().groupId());
            MigrationApi.checkRestoreId(expectedRestoreId, NodeStatus.computeRestoreId(epoch, groupId));
        }
    }

    /** Gives {@code request} the function that fences its entry. A {@code revision} of 0 means no rollout. */
    <T> T runFenced(String id, long revision, Function<UnaryOperator<MigrationEntry>, T> request) {
        if (revision == 0) {
            return request.apply(UnaryOperator.identity());
        }
        try {
            return request.apply(entry -> new MigrationEntry.Fenced(id, revision, entry));
        } catch (RuntimeException e) {
            long current = migrations.readRolloutRevision(id);
            // A coordinator would record a refusal as the outcome of the migration.
            throw current > revision
                    ? OperationException.ofFailure("outdated request of rollout %s: revision=%d, expected at least %d"
                            .formatted(id, revision, current))
                    : e;
        }
    }
}
