package io.quorate.node.migration;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.importer.ImportHost;
import io.quorate.migration.BuildEstimate;
import io.quorate.migration.Controls;
import io.quorate.migration.CounterHistory;
import io.quorate.migration.DataLossPolicy;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Migrations;
import io.quorate.migration.Stage;
import io.quorate.replication.Member;
import io.quorate.schema.ForeignKeyMode;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Binary;
import io.quorate.sql.ddl.AlterPlan;
import io.quorate.sql.ddl.AlterTable;
import io.quorate.sql.ddl.CheckNames;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.sql.ddl.ForeignKeyRules;
import io.quorate.sql.ddl.Overtaking;
import io.quorate.store.Cursor;
import io.quorate.store.GroupVersion;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogBudget;
import io.quorate.transaction.InternalDatabase;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Plans a migration against the current catalog, and checks that it can run. Failures are {@code SqlException}s. */
final class MigrationPlanner {
    /** The time in which the other nodes drop the same files, measure their disks and report the result. */
    private static final Duration SPACE_REPORT_DELAY = Duration.ofSeconds(5);

    private final Store store;
    private final Supplier<Migrations> migrations;
    private final ReportExchange reports;
    private final LocalBuilds builds;

    MigrationPlanner(Store store, Supplier<Migrations> migrations, ReportExchange reports, LocalBuilds builds) {
        this.builds = builds;
        this.store = store;
        this.migrations = migrations;
        this.reports = reports;
    }

    /** Returns the specification of an operator's {@code statement}, which is evaluated in UTC. */
    MigrationSpec createSpec(String id, String database, String statement, boolean waitOnConflict) {
        AlterTable alter = DdlParser.parseAlterTable(statement, database);
        TableDefinition table = store.getCatalog()
                .getTable(alter.table().database(), alter.table().name());
        return new MigrationSpec(
                id,
                table.id(),
                table.database(),
                table.name(),
                statement,
                database,
                ZoneOffset.UTC,
                null,
                waitOnConflict);
    }

    /**
     * Like {@link #planChange}, and also refuses a numbering that needs a later group version, and a build
     * that does not fit on the disks of a majority.
     */
    MigrationPlan planStart(MigrationSpec spec, Instant time) {
        MigrationPlan plan = planChange(spec, time);
        CatalogBudget.PROCESS.checkChange(
                store.getCatalog(), migrations.get().listTargets(), plan.source(), plan.target());
        findCutOverDeadlock(plan, Long.MAX_VALUE).ifPresent(deadlock -> {
            throw new SqlException(ErrorCode.LOCK_NOWAIT, "cannot start migration " + spec.id() + ": " + deadlock);
        });
        if (plan.usesRowNumbers()) {
            planNumbering(plan);
        }
        findDiskShortage(estimateBuild(plan, spec, 0)).ifPresent(shortage -> {
            throw new SqlException(ErrorCode.DISK_FULL, "cannot start migration " + spec.id() + ": " + shortage);
        });
        return plan;
    }

    /** Returns the entry that completes {@code spec} before the running migration of its table, if that is possible. */
    Optional<MigrationEntry> findOvertaking(MigrationSpec spec, Controls controls, Instant time) {
        List<Migration> queue = migrations.get().listQueue(spec.tableId());
        return queue.size() == 1 ? findOvertaking(queue.getFirst(), spec, controls, time) : Optional.empty();
    }

    /** {@code head} is the only unfinished migration of the table that precedes {@code spec}. */
    Optional<MigrationEntry> findOvertaking(Migration head, MigrationSpec spec, Controls controls, Instant time) {
        if (!store.getGroupVersion().isAtLeast(GroupVersion.V4)
                || spec.revertedId() != null
                || isImportMigration(spec)
                || !controls.allowsCutOver()
                || !(head.stage() instanceof Stage.Running(long buildId, MigrationPlan running))
                || !running.hasRule(MigrationPlan.Rule.VERSION_3_CONVERSION)
                // That validation follows the log in one layout.
                || head.validatesForeignKeys()) {
            return Optional.empty();
        }

        AlterTable alter = DdlParser.parseAlterTable(spec.statement(), spec.defaultDatabase());
        GroupVersion groupVersion = store.getGroupVersion();
        return Overtaking.planOvertaking(
                        new TableChange(running.source(), running.target()),
                        layout -> alter.planChange(layout, time, spec.zone(), groupVersion))
                .map(overtaking -> {
                    List<TableDefinition> targets = migrations.get().listTargets();
                    CatalogBudget.PROCESS.checkChange(
                            store.getCatalog(), targets, running.source(), overtaking.source());
                    CatalogBudget.PROCESS.checkChange(
                            store.getCatalog(), targets, running.target(), overtaking.target());
                    MigrationPlan plan = new MigrationPlan(
                                    running.layoutVersion(), running.source(), overtaking.source(), 0)
                            .withRule(MigrationPlan.Rule.VERSION_3_CONVERSION);
                    return new MigrationEntry.Overtake(
                            new MigrationEntry.Submit(spec, controls, time, plan), buildId, overtaking.target());
                });
    }

    /** See {@link QueuedStatementCheck}. */
    void checkQueuedStatement(MigrationSpec spec) {
        List<Migration> queue = migrations.get().listQueue(spec.tableId());
        TableDefinition current = store.getCatalog().findTable(spec.tableId());
        // A concurrent copy of the request may have completed the change.
        if (current != null && migrations.get().findById(spec.id()).isEmpty()) {
            new QueuedStatementCheck(store.getGroupVersion()).checkStatement(spec, current, queue);
        }
    }

    /** Returns whether the build does not fit, but may once the nodes have deleted dropped data and reported that. */
    boolean isAwaitingSpace(MigrationSpec spec) {
        return store.hasRecentDrop(SPACE_REPORT_DELAY)
                && findDiskShortage(estimateBuild(planChange(spec, Instant.now()), spec, 0))
                        .isPresent();
    }

    /** Returns whether the start of {@code plan} would keep a node behind. See {@link CatchUpTracker}. */
    boolean isAwaitingCatchUp(MigrationPlan plan) {
        return plan.getMethod() != MigrationPlan.Method.METADATA && reports.isVoterCatchingUp();
    }

    /**
     * Returns {@code spec} with the policy for an operator's start, retry or revert. The log cannot record one before group
     * version 4, so a change that may lose data is then refused unless that is accepted.
     */
    MigrationSpec selectDataLossPolicy(MigrationSpec spec, boolean acceptDataLoss) {
        MigrationSpec selected = withDataLossPolicy(spec, acceptDataLoss);
        if (!acceptDataLoss && selected.dataLossPolicy() == DataLossPolicy.DEFAULT) {
            for (TableDefinition source : predictLayouts(spec.tableId())) {
                predictTarget(spec, source)
                        .flatMap(target -> DataLossRules.findUnprotectedColumn(new TableChange(source, target), spec))
                        .ifPresent(column -> {
                            throw MigrationApi.createUncheckedLossRefusal(spec.id(), column.name());
                        });
            }
        }
        return selected;
    }

    /** Like {@link #selectDataLossPolicy}, but refuses nothing. An earlier acceptance remains valid for a retry. */
    MigrationSpec withDataLossPolicy(MigrationSpec spec, boolean acceptDataLoss) {
        if (!store.getGroupVersion().isAtLeast(GroupVersion.V4) || spec.dataLossPolicy() == DataLossPolicy.ACCEPT) {
            return spec;
        }
        return spec.withDataLossPolicy(acceptDataLoss ? DataLossPolicy.ACCEPT : DataLossPolicy.REJECT);
    }

    /** Returns {@code spec} with the mode of a session. Before group version 4 there are no foreign keys, and the log has no mode. */
    MigrationSpec selectForeignKeyMode(MigrationSpec spec, ForeignKeyMode mode) {
        return store.getGroupVersion().isAtLeast(GroupVersion.V4) ? spec.withForeignKeyMode(mode) : spec;
    }

    /** Returns whether foreign keys make the cut-over of {@code plan} more than a change of one table's metadata. */
    boolean involvesOtherTables(MigrationSpec spec, MigrationPlan plan) {
        return !spec.listValidatedKeys(plan).isEmpty()
                || !findRelatedTables(spec, plan).equals(RelatedTables.NONE);
    }

    /** Returns an unfinished migration of a child whose definition the cut-over of {@code plan} changes. Apply would refuse that. */
    Optional<Migration> findDependentMigration(MigrationPlan plan) {
        return RelatedTables.listDependentIds(store.getCatalog(), store.getGroupVersion(), plan).stream()
                .flatMap(tableId -> migrations.get().findQueueHead(tableId).stream())
                .findFirst();
    }

    /**
     * Describes a cycle of {@link #findDependentMigration} waits through {@code plan} and builds before {@code buildId}. Only
     * the last build of a cycle finds it, so the others can complete.
     */
    Optional<String> findCutOverDeadlock(MigrationPlan plan, long buildId) {
        Catalog catalog = store.getCatalog();
        Migrations current = migrations.get();
        Deque<Long> pendingTableIds =
                new ArrayDeque<>(RelatedTables.listDependentIds(catalog, store.getGroupVersion(), plan));
        Set<Long> visitedTableIds = new HashSet<>();
        while (!pendingTableIds.isEmpty()) {
            long tableId = pendingTableIds.remove();
            Migration head = current.findQueueHead(tableId).orElse(null);
            if (visitedTableIds.add(tableId)
                    && head != null
                    && head.stage() instanceof Stage.Running running
                    && running.buildId() < buildId) {
                List<Long> dependentIds =
                        RelatedTables.listDependentIds(catalog, store.getGroupVersion(), running.plan());
                if (dependentIds.contains(plan.source().id())) {
                    return Optional.of(
                            "its cut-over and that of migration %s would wait for each other, because each changes a foreign key in a cycle of tables; run it again after %1$s has ended"
                                    .formatted(head.getId()));
                }
                pendingTableIds.addAll(dependentIds);
            }
        }
        return Optional.empty();
    }

    RelatedTables findRelatedTables(MigrationSpec spec, MigrationPlan plan) {
        return RelatedTables.findTables(store.getCatalog(), store.getGroupVersion(), spec, plan);
    }

    /** Returns the layouts that the table may have at the start of a new migration, since each earlier one can roll back. */
    private List<TableDefinition> predictLayouts(long tableId) {
        List<MigrationSpec> queue = migrations.get().listQueue(tableId).stream()
                .map(Migration::spec)
                .toList();
        List<TableDefinition> layouts = new ArrayList<>();
        Optional.ofNullable(store.getCatalog().findTable(tableId))
                .map(RowNumberColumn::removeFrom)
                .ifPresent(layouts::add);
        for (MigrationSpec spec : layouts.isEmpty() ? List.<MigrationSpec>of() : queue) {
            predictTarget(spec, layouts.getLast()).ifPresent(layouts::add);
        }
        return layouts;
    }

    /** Returns nothing if {@code spec} is invalid for {@code source}, or changes neither it nor its counter. */
    private Optional<TableDefinition> predictTarget(MigrationSpec spec, TableDefinition source) {
        try {
            if (spec.revertedId() != null) {
                return Optional.of(planInverse(spec.revertedId(), source)).filter(target -> !target.equals(source));
            }
            AlterPlan plan = DdlParser.parseAlterTable(spec.statement(), spec.defaultDatabase())
                    .planChange(source, Instant.now(), spec.zone(), store.getGroupVersion());
            return Optional.of(plan.target()).filter(target -> !target.equals(source) || plan.autoIncrement() != 0);
        } catch (SqlException e) {
            return Optional.empty();
        }
    }

    MigrationPlan planChange(MigrationSpec spec, Instant time) {
        // A parent's cut-over changes this table too, so both must come from the same catalog.
        Catalog catalog = store.getCatalog();
        MigrationPlan plan = planLayout(catalog, spec, time);
        TableDefinition target = new ForeignKeyRules(catalog, store.getGroupVersion(), spec.foreignKeyMode())
                .resolveChange(plan.source(), plan.target());
        new TableChange(plan.source(), target)
                .listAddedForeignKeys()
                .forEach(key -> checkDatabase(key.parent().database(), spec));
        MigrationPlan resolved =
                new MigrationPlan(plan.layoutVersion(), plan.source(), target, plan.autoIncrement(), plan.rules());

        MigrationPlan ruled = recordFormerKey(DataLossRules.addRules(resolved, spec));
        // A revert must restore the documents exactly, and version 5 would round their numbers.
        return spec.revertedId() != null && convertsToJson(resolved)
                ? ruled.withRule(MigrationPlan.Rule.VERSION_3_CONVERSION)
                : ruled.withConversionRules(store.getGroupVersion());
    }

    private static boolean convertsToJson(MigrationPlan plan) {
        return plan.target().columns().stream()
                .filter(column -> column.type().kind() == TypeKind.JSON)
                .flatMap(column -> plan.source().findColumnById(column.id()).stream())
                .anyMatch(column -> column.type().kind() != TypeKind.JSON);
    }

    private MigrationPlan planLayout(Catalog catalog, MigrationSpec spec, Instant time) {
        TableDefinition source = catalog.findTable(spec.tableId());
        if (source == null) {
            throw spec.createMissingTableError();
        }
        checkDatabase(source.database(), spec);
        long layoutVersion = catalog.getLayoutVersion(spec.tableId());
        if (spec.revertedId() != null) {
            TableDefinition inverse = planInverse(spec.revertedId(), RowNumberColumn.removeFrom(source));
            checkConstraintNames(source, inverse);
            MigrationPlan plan = new MigrationPlan(layoutVersion, source, inverse, 0);
            return CounterHistory.planCounter(
                    store, migrations.get(), findValidation(plan).orElse(plan), true);
        }
        if (!source.hasName(spec.database(), spec.table())) {
            throw new SqlException(
                    ErrorCode.NO_SUCH_TABLE,
                    "Table '%s.%s' of migration %s was renamed to '%s'"
                            .formatted(spec.database(), spec.table(), spec.id(), source.getQualifiedName()));
        }
        AlterTable alter = DdlParser.parseAlterTable(spec.statement(), spec.defaultDatabase());
        GroupVersion groupVersion = store.getGroupVersion();
        AlterPlan plan = alter.planChange(RowNumberColumn.removeFrom(source), time, spec.zone(), groupVersion);
        checkDatabase(plan.target().database(), spec);
        checkNameIsAvailable(catalog, plan.target());
        checkConstraintNames(source, plan.target());
        // ALTER TABLE rounds FLOAT defaults, and an import only adds indexes.
        MigrationPlan unnumbered = new MigrationPlan(
                layoutVersion,
                source,
                isImportMigration(spec) ? plan.target().withColumns(source.columns()) : plan.target(),
                plan.autoIncrement());
        Optional<MigrationPlan> validation = alter.forcesRewrite() ? Optional.empty() : findValidation(unnumbered);
        if (validation.isPresent()) {
            return planCounter(validation.get());
        }

        TableChange change = new TableChange(source, plan.target());
        boolean addsAutoIncrement = change.addsFirstAutoIncrementColumn();
        boolean numbersRowIds = needsNumberedRowIds(change);
        if (addsAutoIncrement || numbersRowIds) {
            TableDefinition numbered = addsAutoIncrement
                    ? RowNumberColumn.addTo(source, spec.id())
                    : RowNumberColumn.addForRowIds(source, spec.id());
            // Other new columns must not get the id of the row number column.
            TableDefinition target = alter.planChange(
                            RowNumberColumn.removeFrom(numbered), time, spec.zone(), groupVersion)
                    .target();
            if (addsAutoIncrement) {
                TableDefinition linked = RowNumberColumn.linkAutoIncrementColumn(numbered, target);
                return new MigrationPlan(
                        layoutVersion,
                        numbered,
                        numbersRowIds ? RowNumberColumn.numberRowIds(numbered, linked) : linked,
                        plan.autoIncrement());
            }
            TableDefinition linked = RowNumberColumn.linkRowIdColumn(numbered, target);
            return planCounter(new MigrationPlan(layoutVersion, numbered, linked, plan.autoIncrement()));
        }
        return planCounter(unnumbered);
    }

    private Optional<MigrationPlan> findValidation(MigrationPlan plan) {
        return store.getGroupVersion().isAtLeast(GroupVersion.V4) ? plan.findValidation() : Optional.empty();
    }

    private MigrationPlan planCounter(MigrationPlan plan) {
        return restartsCounter(plan)
                ? resetCounter(plan)
                : CounterHistory.planCounter(store, migrations.get(), plan, false);
    }

    /** A rewrite removes the values of every dropped column, so it must not copy them into the row ids. */
    private boolean needsNumberedRowIds(TableChange change) {
        boolean isRewrite = change.target().primaryKey().keyspaceId() == IndexDefinition.UNASSIGNED;
        return change.hidesDroppedKeyColumn()
                || (isRewrite && (RowIdColumn.holdsDroppedColumn(change.target()) || mayHoldUnrecordedColumn(change)));
    }

    /** Nothing records the columns of a key that was hidden before group version 3, so any dropped column may be one. */
    private boolean mayHoldUnrecordedColumn(TableChange change) {
        TableDefinition source = change.source();
        TableDefinition target = change.target();
        if (!RowIdColumn.isIn(source)
                || !RowIdColumn.isIn(target)
                || !RowIdColumn.listFormerKeyColumnIds(target).isEmpty()
                || target.columns().size() == target.nextColumnId()) {
            return false;
        }
        try (ReadView view = store.openLatestView()) {
            // A cut-over may have replaced the layout of the source meanwhile.
            TableDefinition stored = view.getCatalog().findTable(source.id());
            return stored != null && RowIdColumn.isIn(stored) && hasRowWithFormerKey(stored, view);
        }
    }

    /** Reads one row, because the ids with a former key precede all others. */
    private static boolean hasRowWithFormerKey(TableDefinition table, ReadView view) {
        int position = table.columns().indexOf(RowIdColumn.findIn(table).orElseThrow());
        try (Cursor cursor = view.openCursor(table.primaryKey().keyspaceId(), null, null, false)) {
            return cursor.next()
                    && new RowCodec(table).decodeRow(cursor.getValue())[position] instanceof Binary id
                    && RowIdColumn.decodeNumber(id) == 0;
        }
    }

    private MigrationPlan recordFormerKey(MigrationPlan plan) {
        TableDefinition source = plan.source();
        TableDefinition target = plan.target();
        boolean hidesKey = RowIdColumn.isIn(target)
                && !RowIdColumn.isIn(source)
                && !new TableChange(source, target).containsRowNumber(target.primaryKey());
        return hidesKey
                ? new MigrationPlan(
                        plan.layoutVersion(),
                        source,
                        RowIdColumn.recordFormerKey(target, source.primaryKey().columnIds()),
                        plan.autoIncrement(),
                        plan.rules())
                : plan;
    }

    private static boolean isImportMigration(MigrationSpec spec) {
        return spec.id().startsWith(ImportHost.MIGRATION_ID_PREFIX);
    }

    /** Throws error 1044 unless the migration may change {@code database}. */
    void checkDatabase(String database, MigrationSpec spec) {
        InternalDatabase.checkUserDatabase(database);
        if (!isImportMigration(spec)) {
            store.getImportTargets().checkWriteAccess(database);
        }
    }

    /** Returns the change that adds the row number column, or keeps it if an earlier attempt has added it. */
    MigrationPlan planNumbering(MigrationPlan plan) {
        TableDefinition table = plan.source();
        boolean usesCounter = !RowNumberColumn.isForRowIds(table);
        MigrationPlan preparation = new MigrationPlan(
                plan.layoutVersion(), RowNumberColumn.removeFrom(table), table, usesCounter ? plan.autoIncrement() : 0);
        return !usesCounter || keepsRowNumbers(table) ? preparation : resetCounter(preparation);
    }

    /** Returns whether the stored table already has the row number column of {@code numbered}. */
    boolean keepsRowNumbers(TableDefinition numbered) {
        return Optional.ofNullable(store.getCatalog().findTable(numbered.id()))
                .flatMap(RowNumberColumn::findIn)
                .equals(RowNumberColumn.findIn(numbered));
    }

    /** As in MySQL, a counter ends with its column, and the AUTO_INCREMENT option replaces it. */
    private static boolean restartsCounter(MigrationPlan plan) {
        boolean keepsColumn = plan.source().columns().stream()
                .anyMatch(column -> column.isAutoIncrement()
                        && plan.target().findColumnById(column.id()).isPresent());
        return plan.target().findAutoIncrementPosition() >= 0 && (plan.autoIncrement() != 0 || !keepsColumn);
    }

    private static MigrationPlan resetCounter(MigrationPlan plan) {
        return plan.withRule(MigrationPlan.Rule.RESET_AUTO_INCREMENT);
    }

    /** A cut-over moves a layout from the targets to the catalog, so they are read in this order. */
    private void checkConstraintNames(TableDefinition source, TableDefinition target) {
        CheckNames.checkNewNames(source, target, migrations.get().listTargets());
        CheckNames.checkNewNames(source, target, store.getCatalog().listTables());
    }

    /** The cut-over checks this too, but only after the whole build. */
    private static void checkNameIsAvailable(Catalog catalog, TableDefinition target) {
        TableDefinition existing =
                catalog.findTable(catalog.getDatabase(target.database()).name(), target.name());
        if (existing != null && existing.id() != target.id()) {
            throw new SqlException(ErrorCode.TABLE_EXISTS, "Table '" + target.name() + "' already exists");
        }
    }

    private TableDefinition planInverse(String id, TableDefinition current) {
        if (!(migrations.get().findById(id).map(Migration::stage).orElse(null) instanceof Stage.Completed completed)) {
            throw createRevertRefusal(
                    id, "it is not completed; 'quorate migration cancel " + id + "' stops an unfinished one");
        }
        MigrationPlan original = completed.build().plan();
        InternalDatabase.checkUserDatabase(original.source().database());
        if (!removeLayoutIdentity(current).equals(removeLayoutIdentity(original.target()))) {
            throw createRevertRefusal(
                    id, "table " + current.getQualifiedName() + " has changed since; revert the later changes first");
        }
        TableChange change = new TableChange(RowNumberColumn.removeFrom(original.source()), current);
        change.findDataLoss().ifPresent(loss -> {
            throw createRevertRefusal(id, loss);
        });
        return change.planInverse()
                .withName(original.source().database(), original.source().name());
    }

    /** Removes the ids in which two equal layouts differ after a change and its revert. */
    private static TableDefinition removeLayoutIdentity(TableDefinition table) {
        List<IndexDefinition> indexes = table.indexes().stream()
                .map(index -> index.withKeyspaceId(IndexDefinition.UNASSIGNED))
                .toList();
        return new TableDefinition(
                table.id(),
                table.database(),
                table.name(),
                RowIdColumn.omitFormerKey(table),
                indexes,
                0,
                table.collation(),
                table.comment(),
                table.checks(),
                table.editForeignKeys(key -> key.withWidened(false)).foreignKeys());
    }

    private static SqlException createRevertRefusal(String id, String reason) {
        return new SqlException(ErrorCode.INVALID_ARGUMENTS, "cannot revert migration " + id + ": " + reason);
    }

    BuildEstimate estimateBuild(MigrationPlan plan, MigrationSpec spec, long maxRowsPerSecond) {
        return builds.estimateBuild(plan, spec.zone(), maxRowsPerSecond);
    }

    Optional<String> findDiskShortage(BuildEstimate estimate) {
        List<Member> voters = reports.listVoters();
        Map<Long, BuildEstimate> runningBuilds = estimateRunningBuilds();
        Map<String, Long> availableBytes = new HashMap<>();
        for (Member voter : voters) {
            reports.findReport(voter)
                    .ifPresent(report -> availableBytes.put(
                            voter.id().name(), report.availableDiskBytes() - sumRemainingBytes(runningBuilds, report)));
        }
        return estimate.findDiskShortage(availableBytes, voters.size());
    }

    /** Returns the estimate of each running migration by its build id. */
    private Map<Long, BuildEstimate> estimateRunningBuilds() {
        Map<Long, BuildEstimate> estimates = new HashMap<>();
        for (Migration migration : migrations.get().listUnfinished()) {
            if (migration.stage() instanceof Stage.Running(long buildId, MigrationPlan plan)) {
                estimates.put(buildId, estimateBuild(plan, migration.spec(), 0));
            }
        }
        return estimates;
    }

    /** Returns the space that the running builds have yet to take on the node that sent {@code report}. */
    private static long sumRemainingBytes(Map<Long, BuildEstimate> runningBuilds, MigrationMessage.Report report) {
        return runningBuilds.entrySet().stream()
                .mapToLong(entry -> entry.getValue()
                        .getRemainingBytes(report.findBuild(entry.getKey())
                                .map(build -> build.progress().fraction())
                                .orElse(0.0)))
                .sum();
    }
}
