package io.quorate.cli.migration;

import io.quorate.base.OperationException;
import io.quorate.base.SqlException;
import io.quorate.cli.common.GroupResults;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.AlterTable;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.GroupVersion;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Refuses a change that may lose data in a group below version 4. Such a group can have a primary of release 0.2.0, which
 * ignores {@link MigrationRequest#acceptDataLoss} and would round values silently.
 */
record UncheckedLossGuard(ClusterClient client, List<GroupConfig> groups, Duration timeout) {
    /** Short, because a rollout also starts while a group does not answer. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    void checkStatement(String id, String database, String statement) {
        checkGroups(id, database, statement, this::findLossyColumn);
    }

    /** {@code statement} is that of the reverted migration. A revert of release 0.2.0 never rounds. */
    void checkRevert(String revertId, String database, String statement) {
        checkGroups(revertId, database, statement, (_, alter) -> alter.findAddedColumn());
    }

    private void checkGroups(
            String id,
            String database,
            String statement,
            BiFunction<GroupConfig, AlterTable, Optional<String>> columnFinder) {
        GroupResults<Optional<String>> columns = GroupResults.callGroups(groups, group -> {
            try {
                return hasVersion4(group)
                        ? Optional.<String>empty()
                        : columnFinder.apply(group, DdlParser.parseAlterTable(statement.strip(), database));
            } catch (SqlException _) {
                // The group reports an invalid statement itself.
                return Optional.<String>empty();
            }
        });
        if (groups.size() == 1) {
            columns.throwIfAllFailed();
        }
        columns.results()
                .values()
                .forEach(column -> column.ifPresent(name -> {
                    throw MigrationApi.createUncheckedLossRefusal(id, name);
                }));
    }

    private Duration getProbeTimeout() {
        return groups.size() == 1 ? timeout : PROBE_TIMEOUT;
    }

    private boolean hasVersion4(GroupConfig group) {
        NodeStatus.Versions versions = client.callPrimary(group, NodeApi.STATUS, Empty.INSTANCE, getProbeTimeout())
                .groupVersion();
        return versions != null && versions.applied() >= GroupVersion.V4.getNumber();
    }

    private Optional<String> findLossyColumn(GroupConfig group, AlterTable alter) {
        String database = alter.table().database();
        // The dry run of a metadata change reads no rows, and reports the table's definition.
        MigrationRequest probe = new MigrationRequest(
                "probe",
                database,
                "ALTER TABLE %s COMMENT ''"
                        .formatted(SqlQuoting.quoteIdentifier(alter.table().name())),
                false,
                0,
                MigrationRequest.OnConflict.ROLLBACK);
        String definition;
        try {
            definition = client.callPrimary(group, MigrationApi.DRY_RUN, probe, timeout)
                    .currentDefinition();
        } catch (OperationException e) {
            if (e.getKind() != OperationException.Kind.REFUSED) {
                throw e;
            }
            // The group refuses the start too, for example because the table does not exist.
            return Optional.empty();
        }
        TableDefinition source = ((CreateTable) DdlParser.parseStatement(definition, database))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
        TableDefinition target =
                alter.planChange(source, Instant.now(), ZoneOffset.UTC).target();
        return new TableChange(source, target).findLossyColumn(ZoneOffset.UTC).map(Column::name);
    }
}
