package io.quorate.migration;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.ForeignKeyMode;
import io.quorate.schema.TableChange;
import java.time.ZoneId;
import java.util.List;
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
        DataLossPolicy dataLossPolicy,
        ForeignKeyMode foreignKeyMode) {
    public MigrationSpec(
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
                dataLossPolicy,
                ForeignKeyMode.OPERATOR);
    }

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
                id,
                tableId,
                database,
                table,
                statement,
                defaultDatabase,
                zone,
                revertedId,
                waitOnConflict,
                policy,
                foreignKeyMode);
    }

    MigrationSpec withStatement(String newStatement) {
        return new MigrationSpec(
                id,
                tableId,
                database,
                table,
                newStatement,
                defaultDatabase,
                zone,
                revertedId,
                waitOnConflict,
                dataLossPolicy,
                foreignKeyMode);
    }

    /** The log can store a mode other than {@link ForeignKeyMode#OPERATOR} from group version 4 on. */
    public MigrationSpec withForeignKeyMode(ForeignKeyMode mode) {
        return new MigrationSpec(
                id,
                tableId,
                database,
                table,
                statement,
                defaultDatabase,
                zone,
                revertedId,
                waitOnConflict,
                dataLossPolicy,
                mode);
    }

    /** Returns the foreign keys of {@code plan} that every row must satisfy before the cut-over. */
    public List<ForeignKey> listValidatedKeys(MigrationPlan plan) {
        return foreignKeyMode == ForeignKeyMode.UNCHECKED
                ? List.of()
                : new TableChange(plan.source(), plan.target()).listUnprovenForeignKeys();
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
