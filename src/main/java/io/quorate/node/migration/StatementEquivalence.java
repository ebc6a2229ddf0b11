package io.quorate.node.migration;

import io.quorate.migration.MigrationSpec;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.SqlException;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.AlterTable;
import io.quorate.sql.ddl.DdlParser;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Decides whether a statement may attach to a migration. The same text can mean another change in another session. */
final class StatementEquivalence {
    private StatementEquivalence() {}

    /** {@code source} is the layout that {@code existing} changes, or null while an earlier migration may change that. */
    static boolean haveSameEffect(MigrationSpec existing, MigrationSpec requested, @Nullable TableDefinition source) {
        if (!existing.hasSameChange(requested)) {
            return false;
        }
        AlterTable alter = parseStatement(existing);
        if (!alter.resolveTargetName().equals(parseStatement(requested).resolveTargetName())) {
            return false;
        }
        if (existing.zone().normalized().equals(requested.zone().normalized())) {
            return true;
        }
        if (source == null) {
            return false;
        }
        TableDefinition table = RowNumberColumn.removeFrom(source);
        Instant now = Instant.now();
        try {
            TableDefinition target =
                    alter.planChange(table, now, existing.zone()).target();
            return target.equals(alter.planChange(table, now, requested.zone()).target())
                    && !new TableChange(table, target).dependsOnTimeZone();
        } catch (SqlException _) {
            // The statement gets its own error when it is planned.
            return false;
        }
    }

    private static AlterTable parseStatement(MigrationSpec spec) {
        return DdlParser.parseAlterTable(spec.statement(), spec.defaultDatabase());
    }
}
