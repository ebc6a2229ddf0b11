package io.quorate.node.migration;

import io.quorate.cluster.Names;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.RowSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result set of SHOW MIGRATIONS. */
final class MigrationRows {
    private static final ColumnType TEXT_TYPE = ColumnType.ofVarchar(16_383, Collation.UTF8MB4_BIN);
    private static final List<ResultColumn> COLUMNS = List.of(
            ResultColumn.of("id", TEXT_TYPE),
            ResultColumn.of("database", TEXT_TYPE),
            ResultColumn.of("table", TEXT_TYPE),
            ResultColumn.of("state", TEXT_TYPE),
            ResultColumn.of("progress", ColumnType.DOUBLE),
            ResultColumn.of("elapsed_seconds", ColumnType.DOUBLE),
            ResultColumn.of("eta_seconds", ColumnType.DOUBLE),
            ResultColumn.of("wait_reason", TEXT_TYPE),
            ResultColumn.of("error", TEXT_TYPE),
            ResultColumn.of("statement", TEXT_TYPE));

    private MigrationRows() {}

    static RowSet createRowSet(List<GroupMigration> migrations) {
        return new RowSet(
                COLUMNS, migrations.stream().map(MigrationRows::createRow).toList());
    }

    private static @Nullable Object[] createRow(GroupMigration migration) {
        return Stream.<@Nullable Object>of(
                        migration.id(),
                        migration.database(),
                        migration.table(),
                        Names.formatConstant(migration.state()),
                        migration.progress(),
                        migration.elapsedSeconds(),
                        migration.etaSeconds(),
                        migration.waitReason(),
                        migration.error(),
                        migration.statement())
                .map(value -> value instanceof String text ? Text.of(text) : value)
                .toArray();
    }
}
