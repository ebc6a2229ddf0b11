package io.quorate.sql.session;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.parse.ParsedStatement;
import io.quorate.language.parse.StatementDigest;
import io.quorate.language.parse.StatementParser;
import io.quorate.language.parse.StatementText;
import io.quorate.language.runtime.SqlMode;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.StatementWalker;
import io.quorate.language.syntax.TableReference;
import io.quorate.schema.Collation;
import io.quorate.sql.plan.Plan;
import io.quorate.sql.plan.PlanningContext;
import io.quorate.sql.plan.QueryPlanner;
import io.quorate.sql.plan.StatementPlan;
import io.quorate.sql.write.DeletePlan;
import io.quorate.sql.write.InsertPlan;
import io.quorate.sql.write.JoinDeletePlan;
import io.quorate.sql.write.JoinUpdatePlan;
import io.quorate.sql.write.UpdatePlan;
import io.quorate.sql.write.WritePlan;
import io.quorate.store.catalog.Catalog;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A syntax tree and its most recent plans. Thread-safe. */
final class CachedStatement {
    private static final int MAX_PLAN_COUNT = 8;
    private static final int OVERHEAD_BYTES = 2048;
    private static final int BYTES_PER_TOKEN = 64;
    /** The text, and the values of its literals. */
    private static final int BYTES_PER_CHARACTER = 2;

    /** The size of the layouts of small tables, which {@link #OVERHEAD_BYTES} includes. */
    private static final int INCLUDED_LAYOUT_BYTES = 1024;

    /**
     * A plan with everything that planning depended on.
     *
     * @param layoutBytes the size of its tables' layouts, which counts only in the cache so that a point read needs no shared memory
     */
    record Variant(
            StatementPlan plan,
            long bytes,
            long layoutBytes,
            long schemaVersion,
            @Nullable String database,
            Collation collation,
            boolean onlyFullGroupBy,
            boolean isPrepared,
            List<Binding.TypeGuard> guards,
            List<Consumer<EvaluationContext>> literalChecks) {
        long getCachedBytes() {
            return bytes + layoutBytes;
        }

        StatementPlan getCheckedPlan(Execution execution) {
            if (execution.invocation.source() == null && !literalChecks.isEmpty()) {
                if (plan.root() instanceof WritePlan
                        && execution.getStatement() instanceof Statement.DataStatement write
                        && !DataStatementExecutor.hasIgnore(write)) {
                    execution.enforceStrictMode();
                }
                for (Consumer<EvaluationContext> check : literalChecks) {
                    check.accept(execution);
                }
            }
            return plan;
        }

        boolean isValid(Catalog catalog, Execution execution) {
            if (schemaVersion != catalog.getSchemaVersion()
                    || isPrepared != execution.isPreparedStatement()
                    || !Objects.equals(database, execution.getDatabase())
                    || collation != execution.getSessionAccess().getConnectionCollation()
                    || onlyFullGroupBy != execution.hasSqlMode(SqlMode.ONLY_FULL_GROUP_BY)) {
                return false;
            }
            execution.recordEvaluations(guards.size());
            for (Binding.TypeGuard guard : guards) {
                if (!guard.isSatisfied(execution)) {
                    return false;
                }
            }
            return true;
        }
    }

    private final StatementText text;
    private final ParsedStatement parsed;
    private final List<TableReference> tableReferences;
    private final StatementDigest digest;
    private volatile List<Variant> variants = List.of();

    CachedStatement(StatementText text) {
        this.text = text;
        this.parsed = StatementParser.parseStatement(text);
        tableReferences = StatementWalker.listTables(parsed.statement());
        digest = StatementDigest.of(text);
    }

    StatementDigest getDigest() {
        return digest;
    }

    List<TableReference> getTableReferences() {
        return tableReferences;
    }

    StatementText getText() {
        return text;
    }

    ParsedStatement getParsed() {
        return parsed;
    }

    /** Returns approximately the memory of the syntax tree and its plans. */
    int estimateBytes() {
        return Math.clamp(
                estimateTreeBytes()
                        + variants.stream().mapToLong(Variant::getCachedBytes).sum(),
                0,
                Integer.MAX_VALUE);
    }

    int estimateTreeBytes() {
        return OVERHEAD_BYTES + BYTES_PER_TOKEN * parsed.tokenCount() + BYTES_PER_CHARACTER * text.bytes().length;
    }

    /** Returns a plan of {@code statement}, which is this statement or the one that it explains. */
    StatementPlan getPlan(Statement.DataStatement statement, Catalog catalog, Execution execution) {
        StatementMemory memory = execution.getStatementMemory();
        for (Variant variant : variants) {
            if (variant.isValid(catalog, execution)) {
                // The plans of a prepared statement are accounted for until it is closed; others can be evicted.
                memory.addAttemptBytes(execution.invocation.source() == null ? variant.bytes() : 0);
                return variant.getCheckedPlan(execution);
            }
        }
        long previousBytes = memory.getAttemptBytes();
        PlanningContext planning = execution.createPlanningContext(catalog);
        StatementPlan plan = StatementPlan.of(createPlan(statement, planning, execution), planning);
        planning.binding().finishBinding();
        long layoutBytes = planning.tables().listUses().stream()
                .mapToLong(use -> use.table().estimateBytes())
                .sum();
        Variant added = new Variant(
                plan,
                memory.getAttemptBytes() - previousBytes,
                Math.max(layoutBytes - INCLUDED_LAYOUT_BYTES, 0),
                catalog.getSchemaVersion(),
                planning.database(),
                planning.binding().getConnectionCollation(),
                planning.onlyFullGroupBy(),
                execution.isPreparedStatement(),
                planning.binding().getGuards(),
                planning.binding().getLiteralChecks());
        execution.session.services.statements.addPlan(this, added);
        return added.getCheckedPlan(execution);
    }

    private static Plan createPlan(Statement.DataStatement statement, PlanningContext planning, Execution execution) {
        if (!(statement instanceof Statement.Select)) {
            planning.binding().recordNeedForJsonTypes();
        }
        try {
            return switch (statement) {
                case Statement.Select select -> QueryPlanner.planQuery(select, planning);
                case Statement.Insert insert -> InsertPlan.of(insert, planning);
                case Statement.Update update -> new UpdatePlan(update, planning);
                case Statement.Delete delete -> new DeletePlan(delete, planning);
                case Statement.JoinUpdate update -> new JoinUpdatePlan(update, planning);
                case Statement.JoinDelete delete -> new JoinDeletePlan(delete, planning);
            };
        } catch (SqlException e) {
            // Planning is not strict, and a strict write fails on the warning that precedes this error.
            boolean failsOnWarning = e.getCode() == ErrorCode.INCORRECT_VALUE
                    && !(statement instanceof Statement.Select)
                    && !DataStatementExecutor.hasIgnore(statement)
                    && execution.isStrictMode();
            throw failsOnWarning ? new SqlException(ErrorCode.TRUNCATED_INCORRECT_VALUE, e.getMessage(), e) : e;
        }
    }

    /** Called under the monitor of the {@link StatementCache}. */
    void removeVariantsBefore(long schemaVersion) {
        variants = variants.stream()
                .filter(variant -> variant.schemaVersion() >= schemaVersion)
                .toList();
    }

    /** Called under the monitor of the {@link StatementCache}. */
    void addVariant(Variant added) {
        removeVariantsBefore(added.schemaVersion());
        variants = Stream.concat(Stream.of(added), variants.stream())
                .limit(MAX_PLAN_COUNT)
                .toList();
    }
}
