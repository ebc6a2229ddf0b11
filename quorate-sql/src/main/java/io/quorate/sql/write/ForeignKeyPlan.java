package io.quorate.sql.write;

import static java.util.Objects.requireNonNull;

import io.quorate.language.syntax.TableReference;
import io.quorate.schema.Column;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.plan.PlanningContext;
import io.quorate.sql.plan.TableUse;
import io.quorate.store.catalog.Catalog;
import io.quorate.transaction.TableLayout;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The foreign keys that the writes of one statement can check or cascade through, and their tables. Immutable once planned. */
final class ForeignKeyPlan {
    /**
     * The work for one foreign key when a row of one of its two tables changes.
     *
     * @param link null if the parent does not exist
     * @param isParent whether the changed row is the parent
     * @param indexNumber the key's index in the table of the changed row
     */
    record Step(ForeignKey key, @Nullable ForeignKeyLink link, boolean isParent, int indexNumber) {
        /** Returns the table that the step reads. */
        TableDefinition getOtherTable() {
            return isParent
                    ? requireNonNull(link).child()
                    : requireNonNull(link).parent();
        }

        int getOtherIndexNumber() {
            return isParent
                    ? requireNonNull(link).childIndex()
                    : requireNonNull(link).parentIndex();
        }
    }

    /** InnoDB changes one index after another, and removes the old entry before it adds the new one. */
    private static final Comparator<Step> STEP_ORDER = Comparator.comparingInt(Step::indexNumber)
            .thenComparing(step -> !step.isParent())
            .thenComparing(step -> step.isParent() ? step.getOtherTable().database() : "")
            .thenComparing(step -> step.key().name());

    /** A change of the columns with {@code columnIds} in a table, or a deletion if that is empty. */
    private record Change(long tableId, Set<Integer> columnIds) {}

    /** The changes that a statement can make to its target. */
    record Writes(boolean inserts, boolean deletes, List<ColumnAssignment> assignments) {}

    private final Map<Long, List<Step>> stepsByTableId = new HashMap<>();
    private final Map<Long, TableUse> usesByTableId = new HashMap<>();
    private final boolean isTargetReferenced;
    private final boolean cascadesToTarget;

    /** Adds the related tables to those of the statement. Call it after all other planning. */
    ForeignKeyPlan(TableUse target, Writes writes, PlanningContext planning) {
        Catalog catalog = planning.catalog();
        TableDefinition table = target.table().getDefinition();
        Traversal traversal = new Traversal(catalog);
        if (catalog.hasForeignKeys()) {
            traversal.visitTarget(table, writes);
        }
        traversal.steps.forEach((tableId, steps) -> stepsByTableId.put(tableId, List.copyOf(steps)));
        traversal.isExclusiveByTableId.forEach((tableId, exclusive) -> usesByTableId.put(
                tableId,
                tableId == table.id()
                        ? target
                        : planning.tables()
                                .addRelatedUse(
                                        new TableLayout(catalog, requireNonNull(catalog.findTable(tableId))),
                                        exclusive)));
        isTargetReferenced = !catalog.listChildren(table).isEmpty();
        cascadesToTarget = traversal.isExclusiveByTableId.getOrDefault(table.id(), false);
    }

    boolean isEmpty() {
        return stepsByTableId.isEmpty();
    }

    /** Returns the steps in InnoDB's order. */
    List<Step> listSteps(TableLayout table) {
        return stepsByTableId.getOrDefault(table.getDefinition().id(), List.of());
    }

    TableUse getOtherUse(Step step) {
        return requireNonNull(usesByTableId.get(step.getOtherTable().id()));
    }

    boolean isTargetReferenced() {
        return isTargetReferenced;
    }

    /** Returns whether a cascade can change rows of {@code other}, a table other than the target. */
    boolean cascadesTo(TableUse other) {
        TableUse use = usesByTableId.get(other.getTableId());
        return use != null && use.getMode() == TableReference.Mode.EXCLUSIVE;
    }

    /** Returns whether a check or a cascade can access {@code other}. */
    boolean accessesTable(TableUse other) {
        return usesByTableId.containsKey(other.getTableId());
    }

    /** Returns whether a cascade can change other rows of the statement's target. */
    boolean cascadesToTarget() {
        return cascadesToTarget;
    }

    /** Follows the cascades through the catalog. */
    private static final class Traversal {
        final Map<Long, SortedSet<Step>> steps = new HashMap<>();
        final Map<Long, Boolean> isExclusiveByTableId = new TreeMap<>();

        private final Catalog catalog;
        private final Set<Change> seenChanges = new HashSet<>();
        private final Deque<Change> pendingChanges = new ArrayDeque<>();

        Traversal(Catalog catalog) {
            this.catalog = catalog;
        }

        void visitTarget(TableDefinition table, Writes writes) {
            if (writes.inserts()) {
                table.foreignKeys().forEach(key -> addParentCheck(table, key));
            }
            if (writes.deletes()) {
                addChange(new Change(table.id(), Set.of()));
            }
            if (!writes.assignments().isEmpty()) {
                addUpdate(
                        table,
                        Stream.concat(
                                        writes.assignments().stream()
                                                .map(assignment ->
                                                        table.columns().get(assignment.position())),
                                        table.columns().stream().filter(Column::onUpdateCurrentTimestamp))
                                .map(Column::id));
            }
            while (!pendingChanges.isEmpty()) {
                visitChange(pendingChanges.removeFirst());
            }
        }

        private void addUpdate(TableDefinition table, Stream<Integer> columnIds) {
            Stream<Integer> generatedIds =
                    table.columns().stream().filter(Column::isGenerated).map(Column::id);
            addChange(new Change(
                    table.id(), Stream.concat(columnIds, generatedIds).collect(Collectors.toSet())));
        }

        private void addChange(Change change) {
            if (seenChanges.add(change)) {
                pendingChanges.add(change);
            }
        }

        private void visitChange(Change change) {
            TableDefinition table = requireNonNull(catalog.findTable(change.tableId()));
            boolean isDeletion = change.columnIds().isEmpty();
            boolean movesRow =
                    !Collections.disjoint(change.columnIds(), table.primaryKey().columnIds());
            for (ForeignKey key : table.foreignKeys()) {
                if (movesRow
                        || !Collections.disjoint(
                                change.columnIds(),
                                table.indexes().get(key.findChildIndex(table)).columnIds())) {
                    addParentCheck(table, key);
                }
            }
            for (ForeignKeyLink link : catalog.listLinksTo(table)) {
                if (isDeletion
                        || !Collections.disjoint(
                                change.columnIds(),
                                table.indexes().get(link.parentIndex()).columnIds())) {
                    ForeignKey.Action action =
                            isDeletion ? link.key().onDelete() : link.key().onUpdate();
                    addStep(table, new Step(link.key(), link, true, link.parentIndex()), action.changesChildRows());
                    if (isDeletion && action == ForeignKey.Action.CASCADE) {
                        addChange(new Change(link.child().id(), Set.of()));
                    } else if (action.changesChildRows()) {
                        addUpdate(link.child(), link.key().columnIds().stream());
                    }
                }
            }
        }

        private void addParentCheck(TableDefinition child, ForeignKey key) {
            addStep(child, new Step(key, catalog.findLink(child, key), false, key.findChildIndex(child)), false);
        }

        private void addStep(TableDefinition table, Step step, boolean writesOtherTable) {
            steps.computeIfAbsent(table.id(), _ -> new TreeSet<>(STEP_ORDER)).add(step);
            if (step.link() != null) {
                isExclusiveByTableId.merge(step.getOtherTable().id(), writesOtherTable, Boolean::logicalOr);
            }
        }
    }
}
