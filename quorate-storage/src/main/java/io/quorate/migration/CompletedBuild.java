package io.quorate.migration;

import io.quorate.schema.TableDefinition;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The build of a completed migration.
 *
 * @param replacesCounter see {@link UsedIds#replacesCounter}
 * @param targetHash valid in this process only
 * @param retainedPlan null in a {@linkplain Migration#summarize summary}
 */
public record CompletedBuild(
        long buildId,
        MigrationPlan.Method method,
        boolean replacesCounter,
        int targetHash,
        @Nullable MigrationPlan retainedPlan) {
    static CompletedBuild fromStage(Stage.Running running) {
        MigrationPlan plan = running.plan();
        return new CompletedBuild(
                running.buildId(), plan.getMethod(), UsedIds.replacesCounter(plan), hashLayout(plan.target()), plan);
    }

    /** Throws for a summary. */
    public MigrationPlan plan() {
        return Objects.requireNonNull(retainedPlan, "the summary of a migration has no plan");
    }

    /** Returns false only if {@code table} has changed since the cut-over. */
    public boolean mayHaveTarget(TableDefinition table) {
        return targetHash == hashLayout(table);
    }

    CompletedBuild omitPlan() {
        return new CompletedBuild(buildId, method, replacesCounter, targetHash, null);
    }

    private static int hashLayout(TableDefinition table) {
        return Objects.hash(
                table.name(),
                table.comment(),
                table.columns().stream().filter(column -> !column.isHidden()).toList());
    }
}
