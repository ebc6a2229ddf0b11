package io.quorate.sql.write;

import io.quorate.sql.plan.DerivedRead;
import io.quorate.sql.plan.ExecutionContext;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides from which row on an UPDATE defers its writes, so that derived tables of its target do not see them.
 *
 * <p>MySQL materializes each derived table when its subquery first runs or, as an inner table, when its join first reaches it, and a WITH query
 * once for all references. Here they can read later, so the writes are deferred once all are open. Until then, the open ones that can still read are materialized.
 */
final class WriteDeferral {
    /** Remains in the slot of a subquery until that runs. */
    private static final @Nullable Object[] NOT_RUN = new Object[0];

    private final int selectionUseCount;
    private final List<DerivedRead> assignmentReads;

    /** The references to each WITH query that has several, of which one is in an assignment. */
    private final List<List<DerivedRead>> sharedReads;

    /** {@code reads} are those of the target. The first {@code selectionUseCount} table uses precede the assignments. */
    WriteDeferral(List<DerivedRead> reads, int selectionUseCount) {
        this.selectionUseCount = selectionUseCount;
        assignmentReads = reads.stream().filter(this::isInAssignment).toList();
        Map<String, List<DerivedRead>> readsByQueryName = reads.stream()
                .filter(read -> !read.queryName().isEmpty())
                .collect(Collectors.groupingBy(DerivedRead::queryName));
        sharedReads = readsByQueryName.values().stream()
                .filter(references ->
                        references.size() > 1 && references.stream().anyMatch(this::isInAssignment))
                .toList();
    }

    /** Call it before the first row's assignments. */
    void resetSlots(ExecutionContext context) {
        assignmentReads.forEach(read -> context.setOuterRow(read.runSlot(), NOT_RUN));
    }

    /** Call it between a row's assignments and its write. If it returns false, that write changes no open derived table. */
    boolean isRequired(ExecutionContext context) {
        List<DerivedRead> openReferences = sharedReads.stream()
                .filter(references -> references.stream().anyMatch(read -> isOpen(read, context)))
                .flatMap(List::stream)
                .filter(this::isInAssignment)
                .toList();
        if (assignmentReads.stream()
                .allMatch(read -> !read.isCorrelated() && (isOpen(read, context) || openReferences.contains(read)))) {
            return true;
        }
        openReferences.forEach(read -> read.table().materializeRows(context));
        // A subquery that has read its derived table keeps the rows or its result.
        assignmentReads.stream()
                .filter(read -> !read.isCorrelated()
                        && isOpen(read, context)
                        && !read.table().hasRun(context))
                .forEach(read -> read.table().materializeRows(context));
        return false;
    }

    private boolean isOpen(DerivedRead read, ExecutionContext context) {
        return !isInAssignment(read)
                || (read.isInnerTable()
                        ? read.table().hasRun(context)
                        : context.getOuterRow(read.runSlot()) != NOT_RUN);
    }

    private boolean isInAssignment(DerivedRead read) {
        return read.firstUseIndex() >= selectionUseCount;
    }
}
