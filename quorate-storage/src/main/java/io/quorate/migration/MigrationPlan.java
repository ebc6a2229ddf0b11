package io.quorate.migration;

import io.quorate.migration.shadow.ShadowPlan;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.RowValidation;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.ValueCheck;
import io.quorate.store.GroupVersion;
import java.time.ZoneId;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The change from one layout of a table to the next.
 *
 * @param layoutVersion the layout version of {@code source}
 * @param target has the keyspace id of each source index that it reuses
 * @param autoIncrement the value to which the cut-over raises the table's counter, or 0
 * @param firstLaterColumnId under {@link Rule#OVERTAKEN}, the id from which both layouts have columns that the build does not know
 */
public record MigrationPlan(
        long layoutVersion,
        TableDefinition source,
        TableDefinition target,
        long autoIncrement,
        Set<Rule> rules,
        int firstLaterColumnId) {
    /** An input of the conversion or the cut-over. The log stores the name, from group version 2 on. */
    public enum Rule {
        /** A row does not fit if its conversion would change a value. */
        EXACT_VALUES,
        /** The table's counter restarts at {@code autoIncrement} or above the largest value, even if that lowers it. */
        RESET_AUTO_INCREMENT,
        /** Rows are converted under {@link ConversionVersion#V3}. Every plan made at group version 3 has this rule. */
        VERSION_3_CONVERSION,
        /** A row does not fit if a value would lose information. From group version 4 on. */
        LOSSLESS_CONVERSION,
        /** Like {@link #LOSSLESS_CONVERSION}, and also if a dropped column lacks its initial value. No index is kept. From group version 4 on. */
        LOSSLESS_DROP,
        /** The target keeps the source's rows, each of which must fit it. From group version 4 on. */
        VALIDATE_ROWS,
        /** Both layouts include changes that were made since the start. From group version 4 on. */
        OVERTAKEN,
        /** Rows are converted under {@link ConversionVersion#V5}. From group version 5 on. */
        VERSION_5_CONVERSION
    }

    public MigrationPlan(
            long layoutVersion, TableDefinition source, TableDefinition target, long autoIncrement, Set<Rule> rules) {
        this(layoutVersion, source, target, autoIncrement, rules, 0);
    }

    public MigrationPlan(long layoutVersion, TableDefinition source, TableDefinition target, long autoIncrement) {
        this(layoutVersion, source, target, autoIncrement, Set.of());
    }

    public boolean hasRule(Rule rule) {
        return rules.contains(rule);
    }

    public ValueCheck selectValueCheck() {
        if (hasRule(Rule.LOSSLESS_DROP)) {
            return ValueCheck.LOSSLESS_WITH_DROPPED_COLUMNS;
        }
        if (hasRule(Rule.LOSSLESS_CONVERSION)) {
            return ValueCheck.LOSSLESS;
        }
        return hasRule(Rule.EXACT_VALUES) ? ValueCheck.ROUND_TRIP : ValueCheck.NONE;
    }

    public MigrationPlan withRule(Rule rule) {
        Set<Rule> extended = EnumSet.of(rule);
        extended.addAll(rules);
        return new MigrationPlan(
                layoutVersion, source, target, autoIncrement, Set.copyOf(extended), firstLaterColumnId);
    }

    /** Returns this new plan with the conversion rules that every node of a group at {@code groupVersion} has. */
    public MigrationPlan withConversionRules(GroupVersion groupVersion) {
        MigrationPlan plan = withRule(Rule.VERSION_3_CONVERSION);
        return groupVersion.isAtLeast(GroupVersion.V5) ? plan.withRule(Rule.VERSION_5_CONVERSION) : plan;
    }

    /** Returns this running plan after another change has made {@code newSource} the table's layout. */
    MigrationPlan includeOvertaking(long newLayoutVersion, TableDefinition newSource, TableDefinition newTarget) {
        int firstId =
                hasRule(Rule.OVERTAKEN) ? firstLaterColumnId : Math.max(source.nextColumnId(), target.nextColumnId());
        return new MigrationPlan(newLayoutVersion, newSource, newTarget, autoIncrement, rules, firstId)
                .withRule(Rule.OVERTAKEN);
    }

    /** Returns the rules on which all nodes agree for a build that is opened at {@code groupVersion}. */
    public ConversionVersion selectConversionVersion(GroupVersion groupVersion) {
        if (hasRule(Rule.VERSION_5_CONVERSION)) {
            return ConversionVersion.V5;
        }
        if (hasRule(Rule.VERSION_3_CONVERSION)) {
            return ConversionVersion.V3;
        }
        return groupVersion.isAtLeast(GroupVersion.V2) ? ConversionVersion.V2 : ConversionVersion.V1;
    }

    /** Returns whether this plan predates group version 3, and it or the builds of an earlier release can damage the table. */
    public boolean mayDamageTable() {
        return !hasRule(Rule.VERSION_3_CONVERSION) && new TableChange(source, target).needsVersion3();
    }

    /**
     * Returns whether a group at {@code groupVersion} must plan the migration again before a cut-over. Besides damage, an
     * older plan can have the row numbers of another migration, or builds that print numbers in two ways.
     */
    public boolean needsReplacement(GroupVersion groupVersion) {
        return groupVersion.isAtLeast(GroupVersion.V3)
                && !hasRule(Rule.VERSION_3_CONVERSION)
                && (mayDamageTable() || usesRowNumbers() || new TableChange(source, target).printsDoubles());
    }

    /** How much work a change needs. */
    public enum Method {
        /** Only the catalog changes. */
        METADATA,
        /** The rows stay, and some secondary indexes are built. */
        INDEX_BUILD,
        /** The rows stay and are checked against the target, and any new secondary indexes are built. */
        VALIDATE,
        /** The rows and the indexes that change are built. */
        REWRITE
    }

    public Method getMethod() {
        if (hasRule(Rule.VALIDATE_ROWS)) {
            return Method.VALIDATE;
        }
        List<IndexDefinition> builtIndexes = listBuiltIndexes();
        if (builtIndexes.isEmpty()) {
            return Method.METADATA;
        }
        return builtIndexes.getFirst().isPrimary() ? Method.REWRITE : Method.INDEX_BUILD;
    }

    /** Returns the same change with {@link Method#VALIDATE}, if it would rewrite the rows only to check them. */
    public Optional<MigrationPlan> findValidation() {
        return new RowValidation(new TableChange(source, target))
                .planTarget()
                .map(validated -> new MigrationPlan(layoutVersion, source, validated, autoIncrement, rules)
                        .withRule(Rule.VALIDATE_ROWS));
    }

    /** Returns whether the target has a keyspace that each node must build before it can serve the cut-over. */
    public boolean buildsKeyspaces() {
        return !listBuiltIndexes().isEmpty();
    }

    /** Returns the inputs of the build {@code buildId}. They convert each row to the same bytes before and after an overtaking. */
    ShadowPlan createShadowPlan(long buildId, ZoneId zone, ConversionVersion conversionVersion) {
        return new ShadowPlan(
                buildId,
                omitLaterColumns(source),
                omitLaterColumns(target),
                zone,
                selectValueCheck(),
                conversionVersion,
                hasRule(Rule.VALIDATE_ROWS));
    }

    private TableDefinition omitLaterColumns(TableDefinition layout) {
        return hasRule(Rule.OVERTAKEN) ? layout.omitColumnsFrom(firstLaterColumnId) : layout;
    }

    /** Returns whether every row must have a value in the source's {@link RowNumberColumn} before the build starts. */
    public boolean usesRowNumbers() {
        return target.indexes().stream().anyMatch(new TableChange(source, target)::containsRowNumber);
    }

    /** Returns whether the start reserves names, which must then be checked and committed under the schema lock. */
    public boolean reservesCheckNames() {
        TableChange change = new TableChange(source, target);
        return !change.listChecksWithNewNames().isEmpty()
                || !change.listForeignKeysWithNewNames().isEmpty();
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
