package io.quorate.migration;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * What a migration was asked to do.
 *
 * @param database the table's database at submission
 * @param defaultDatabase resolves the unqualified table names in {@code statement}
 * @param zone the time zone of conversions to and from TIMESTAMP
 * @param revertedId the completed migration that this one undoes; {@code statement} is then only a description
 * @param waitOnConflict whether rows that do not fit block the migration instead of rolling it back
 */
public record MigrationSpec(
        String id,
        long tableId,
        String database,
        String table,
        String statement,
        String defaultDatabase,
        ZoneId zone,
        @Nullable String revertedId,
        boolean waitOnConflict,
        DataLossPolicy dataLossPolicy) {
    public MigrationSpec(
            String id,
            long tableId,
            String database,
            String table,
            String statement,
            String defaultDatabase,
            ZoneId zone,
            @Nullable String revertedId,
            boolean waitOnConflict) {
        this(
                id,
                tableId,
                database,
                table,
                statement,
                defaultDatabase,
                zone,
                revertedId,
                waitOnConflict,
                DataLossPolicy.DEFAULT);
    }

    public MigrationSpec withDataLossPolicy(DataLossPolicy policy) {
        return new MigrationSpec(
                id, tableId, database, table, statement, defaultDatabase, zone, revertedId, waitOnConflict, policy);
    }

    /** Returns whether {@code other} asks for the same change of the same table. */
    public boolean hasSameChange(MigrationSpec other) {
        return tableId == other.tableId && statement.equals(other.statement);
    }

    /** Returns the specification of the migration that reverts this one. */
    public MigrationSpec createInverse(String inverseId) {
        return new MigrationSpec(
                inverseId,
                tableId,
                database,
                table,
                "REVERT MIGRATION " + id,
                defaultDatabase,
                zone,
                id,
                waitOnConflict);
    }

    public SqlException createMissingTableError() {
        return new SqlException(
                ErrorCode.NO_SUCH_TABLE,
                "Table '%s.%s' of migration %s was dropped or truncated".formatted(database, table, id));
    }
}
