package io.quorate.node.migration;

import io.quorate.migration.MigrationSpec;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.SqlException;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.AlterTable;
import io.quorate.sql.ddl.DdlParser;
import java.time.Instant;
import java.util.List;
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

    /**
     * Returns whether the migrations after {@code queue.get(index)} undo any of its change, so that a repetition of its
     * statement must follow them. {@code source} is the layout before the first migration of {@code queue}.
     */
    static boolean isUndoneLater(TableDefinition source, List<MigrationSpec> queue, int index) {
        if (index == queue.size() - 1) {
            return false;
        }
        List<MigrationSpec> repetition = List.of(queue.get(index));
        TableDefinition before = predictLayout(RowNumberColumn.removeFrom(source), queue.subList(0, index));
        TableDefinition after = predictLayout(before, repetition);
        TableDefinition last = predictLayout(after, queue.subList(index + 1, queue.size()));
        if (predictLayout(after, repetition).equals(after)) {
            return !predictLayout(last, repetition).equals(last);
        }
        // Each repetition changes the layout, as one that adds an index without a name does.
        return listIndexNames(after).stream()
                .anyMatch(name -> !listIndexNames(before).contains(name)
                        && !listIndexNames(last).contains(name));
    }

    /** Skips the changes that cannot be planned, because their migrations roll back. */
    private static TableDefinition predictLayout(TableDefinition source, List<MigrationSpec> changes) {
        TableDefinition layout = source;
        for (MigrationSpec change : changes) {
            try {
                layout = parseStatement(change)
                        .planChange(layout, Instant.EPOCH, change.zone())
                        .target();
            } catch (SqlException _) {
                // A revert has no statement to parse either.
            }
        }
        return layout;
    }

    private static List<String> listIndexNames(TableDefinition table) {
        return table.indexes().stream().map(IndexDefinition::name).toList();
    }

    private static AlterTable parseStatement(MigrationSpec spec) {
        return DdlParser.parseAlterTable(spec.statement(), spec.defaultDatabase());
    }
}
