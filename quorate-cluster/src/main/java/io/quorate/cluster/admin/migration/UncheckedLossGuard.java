package io.quorate.cluster.admin.migration;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import java.util.List;
import java.util.Optional;

/**
 * Refuses a change that may lose data in a group below version 4. Such a group can have a primary of release 0.2.0, which
 * ignores {@link MigrationRequest#acceptDataLoss} and would round values silently. Whoever sends a start, retry or revert
 * without that option calls this first. A check throws if the group does not answer.
 */
public record UncheckedLossGuard(Primary primary, LossClassifier classifier) {
    private static final int CHECKING_GROUP_VERSION = 4;

    /** Calls the primary of one group. */
    public interface Primary {
        <Q, R> R call(Endpoint<Q, R> endpoint, Q request);
    }

    /** Checks the start or the retry of migration {@code id}. */
    public void checkStatement(String id, String database, String statement) {
        if (isCheckedByGroup()) {
            return;
        }
        List<GroupMigration> migrations =
                primary.call(MigrationApi.LIST, Empty.INSTANCE).migrations();
        boolean isRepetition = migrations.stream()
                .anyMatch(other -> other.id().equals(id) && other.state() != GroupMigration.State.ROLLED_BACK);
        if (!isRepetition) {
            refuseColumn(id, classifier.findLossyColumn(database, statement, (tableDatabase, table) -> {
                checkEmptyQueue(id, tableDatabase, table, migrations);
                return readDefinition(tableDatabase, table);
            }));
        }
    }

    /** Checks the start or the retry of the revert of {@code revertedId}. A revert of release 0.2.0 never rounds. */
    public void checkRevert(String revertedId) {
        if (isCheckedByGroup()) {
            return;
        }
        GroupMigration original = showMigration(revertedId);
        boolean undoesOriginal = true;
        while (original.findRevertedId().isPresent()) {
            original = showMigration(original.findRevertedId().orElseThrow());
            undoesOriginal = !undoesOriginal;
        }
        if (undoesOriginal) {
            refuseColumn(
                    MigrationApi.getRevertId(revertedId),
                    classifier.findAddedColumn(original.database(), original.statement()));
        }
    }

    private boolean isCheckedByGroup() {
        NodeStatus.Versions versions =
                primary.call(NodeApi.STATUS, Empty.INSTANCE).groupVersion();
        return versions != null && versions.applied() >= CHECKING_GROUP_VERSION;
    }

    private GroupMigration showMigration(String id) {
        return primary.call(MigrationApi.SHOW, new MigrationApi.ShowRequest(id));
    }

    private static void refuseColumn(String id, Optional<String> column) {
        if (column.isPresent()) {
            throw MigrationApi.createUncheckedLossRefusal(id, column.get());
        }
    }

    /** A queued migration converts a layout that does not exist yet. */
    private static void checkEmptyQueue(String id, String database, String table, List<GroupMigration> migrations) {
        for (GroupMigration other : migrations) {
            if (!other.state().isFinished() && other.database().equals(database) && table.equals(other.table())) {
                throw OperationException.ofRefusal(
                        "cannot start migration %s: it may round values after the unfinished migration %s, and checking that needs group version=4; repeat it after that migration, or pass --accept-data-loss"
                                .formatted(id, other.id()));
            }
        }
    }

    /** The dry run of a metadata change reads no rows, and reports the table's definition. */
    private String readDefinition(String database, String table) {
        MigrationRequest probe = new MigrationRequest(
                "probe",
                database,
                "ALTER TABLE `%s` COMMENT ''".formatted(table.replace("`", "``")),
                false,
                0,
                MigrationRequest.OnConflict.ROLLBACK);
        return primary.call(MigrationApi.DRY_RUN, probe).currentDefinition();
    }
}
