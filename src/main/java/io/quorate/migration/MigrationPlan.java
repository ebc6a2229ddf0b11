package io.quorate.migration;

import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The change from one layout of a table to the next.
 *
 * @param layoutVersion the layout version of {@code source}
 * @param target has the keyspace id of each source index that it reuses
 * @param autoIncrement the value to which the cut-over raises the table's counter, or 0
 */
public record MigrationPlan(
        long layoutVersion, TableDefinition source, TableDefinition target, long autoIncrement, Set<Rule> rules) {
    /** An input of the conversion or the cut-over. The log stores the name, from group version 2 on. */
    public enum Rule {
        /** A row does not fit if its conversion would change a value. */
        EXACT_VALUES,
        /** The table's counter restarts at {@code autoIncrement} or above the largest value, even if that lowers it. */
        RESET_AUTO_INCREMENT
    }

    public MigrationPlan(long layoutVersion, TableDefinition source, TableDefinition target, long autoIncrement) {
        this(layoutVersion, source, target, autoIncrement, Set.of());
    }

    public boolean hasRule(Rule rule) {
        return rules.contains(rule);
    }

    public MigrationPlan withRule(Rule rule) {
        Set<Rule> extended = EnumSet.of(rule);
        extended.addAll(rules);
        return new MigrationPlan(layoutVersion, source, target, autoIncrement, Set.copyOf(extended));
    }

    /** How much work a change needs. */
    public enum Method {
        /** Only the catalog changes. */
        METADATA,
        /** The rows stay, and some secondary indexes are built. */
        INDEX_BUILD,
        /** The rows and the indexes that change are built. */
        REWRITE
    }

    public Method getMethod() {
        List<IndexDefinition> builtIndexes = listBuiltIndexes();
        if (builtIndexes.isEmpty()) {
            return Method.METADATA;
        }
        return builtIndexes.getFirst().isPrimary() ? Method.REWRITE : Method.INDEX_BUILD;
    }

    /** Returns whether every row must have a value in the source's {@link RowNumberColumn} before the build starts. */
    public boolean usesRowNumbers() {
        return target.indexes().stream().anyMatch(new TableChange(source, target)::containsRowNumber);
    }

    public List<IndexDefinition> listBuiltIndexes() {
        return target.indexes().stream()
                .filter(index ->
                        source.indexes().stream().noneMatch(existing -> existing.keyspaceId() == index.keyspaceId()))
                .toList();
    }

    MigrationPlan assignKeyspaceIds(LongSupplier allocator) {
        return new MigrationPlan(layoutVersion, source, target.assignKeyspaceIds(allocator), autoIncrement, rules);
    }
}
