package io.quorate.node.migration;

import io.quorate.migration.DataLossPolicy;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationPlan.Rule;
import io.quorate.migration.MigrationSpec;
import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import java.util.Optional;

/** Translates the {@link DataLossPolicy} of a migration into the rules of its plan. */
final class DataLossRules {
    private DataLossRules() {}

    /** Returns {@code plan} unchanged if no row of any table could violate the policy of {@code spec}. */
    static MigrationPlan addRules(MigrationPlan plan, MigrationSpec spec) {
        TableChange change = new TableChange(plan.source(), plan.target());
        boolean isRevert = spec.revertedId() != null;
        return switch (spec.dataLossPolicy()) {
            case ACCEPT -> plan;
            case DEFAULT ->
                isRevert && plan.getMethod() == MigrationPlan.Method.REWRITE ? plan.withRule(Rule.EXACT_VALUES) : plan;
            case REJECT -> {
                if (isRevert && !change.listDroppedColumns().isEmpty()) {
                    yield checkEveryRow(plan).withRule(Rule.LOSSLESS_DROP);
                }
                yield change.findLossyColumn(spec.zone()).isPresent() ? plan.withRule(Rule.LOSSLESS_CONVERSION) : plan;
            }
        };
    }

    /** A rewrite keeps no index then, because a row that does not fit has an entry in it. */
    private static MigrationPlan checkEveryRow(MigrationPlan plan) {
        if (plan.getMethod() != MigrationPlan.Method.REWRITE) {
            return plan.withRule(Rule.VALIDATE_ROWS);
        }
        TableDefinition target = plan.target()
                .withIndexes(plan.target().indexes().stream()
                        .map(index -> index.withKeyspaceId(IndexDefinition.UNASSIGNED))
                        .toList());
        return new MigrationPlan(plan.layoutVersion(), plan.source(), target, plan.autoIncrement(), plan.rules());
    }

    /** Returns a column that can lose information in {@code change} under {@link DataLossPolicy#DEFAULT}. */
    static Optional<Column> findUnprotectedColumn(TableChange change, MigrationSpec spec) {
        return spec.revertedId() == null
                ? change.findLossyColumn(spec.zone())
                : change.listDroppedColumns().stream().findFirst();
    }
}
