package io.quorate.sql.access;

import static java.util.Objects.requireNonNull;

import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.schema.Column;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.transaction.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An index, the ranges to read from it and the predicate that rows must satisfy. Immutable once planned. */
public final class AccessPath {
    /** The scan direction that produces the requested order, if any does. */
    enum Direction {
        ASCENDING,
        DESCENDING,
        UNORDERED
    }

    private final TableLayout table;
    private final int indexNumber;
    private final List<RangeTemplate> templates;
    private final RowFilter filter;
    private final Direction direction;
    private final boolean covering;
    private final boolean uniqueLookup;
    private final boolean uniqueKeyLookup;

    /** This path and the others that an execution probes before it chooses one, or empty. Set during planning. */
    private List<AccessPath> candidates = List.of();

    private int maxProbeEntryCount;

    AccessPath(
            TableLayout table, int indexNumber, List<RangeTemplate> templates, RowFilter filter, Direction direction) {
        this.table = table;
        this.indexNumber = indexNumber;
        this.templates = templates;
        this.filter = filter;
        boolean[] columns = filter.outputColumns();
        List<Integer> keyPositions = listKeyPositions(table, indexNumber);
        covering = indexNumber != TableLayout.PRIMARY
                && columns != null
                && IntStream.range(0, columns.length)
                        .allMatch(position -> !columns[position]
                                || (keyPositions.contains(position)
                                        && KeyCodec.isDecodable(
                                                table.getColumn(position).type())));
        uniqueLookup = templates.stream().allMatch(RangeTemplate::unique);
        uniqueKeyLookup = uniqueLookup
                && templates.stream()
                        .allMatch(template ->
                                template.equalities().size() == table.getColumnPositions(indexNumber).length);
        this.direction = uniqueLookup && hasSinglePrefix() ? Direction.ASCENDING : direction;
    }

    /** Returns the column position of each part of a stored key. */
    static List<Integer> listKeyPositions(TableLayout table, int indexNumber) {
        return IntStream.of(indexNumber, TableLayout.PRIMARY)
                .distinct()
                .flatMap(number -> Arrays.stream(table.getColumnPositions(number)))
                .boxed()
                .toList();
    }

    public TableLayout getTable() {
        return table;
    }

    /** Returns whether rows come in the requested order. */
    public boolean isOrdered() {
        return direction != Direction.UNORDERED;
    }

    public boolean isDescending() {
        return direction == Direction.DESCENDING;
    }

    /** Returns whether the index keys hold every column that the statement uses. */
    public boolean isCovering() {
        return covering;
    }

    public boolean isFullScan() {
        return templates.stream().anyMatch(RangeTemplate::isUnrestricted);
    }

    public int getIndexNumber() {
        return indexNumber;
    }

    /** Returns the join type as MySQL's EXPLAIN names it. */
    public String getAccessType() {
        if (isFullScan()) {
            return indexNumber == TableLayout.PRIMARY ? "ALL" : "index";
        }
        if (hasSinglePrefix() && templates.getFirst().bounds().isEmpty()) {
            return !uniqueLookup ? "ref" : isCorrelated() ? "eq_ref" : "const";
        }
        return "range";
    }

    /** Returns whether an outer row supplies a value for an equality in each alternative of the predicate. */
    public boolean hasCorrelatedEquality() {
        return templates.stream().allMatch(RangeTemplate::hasCorrelatedEquality);
    }

    /** Returns whether the ranges depend on an outer row. */
    public boolean isCorrelated() {
        return !isFullScan() && templates.stream().anyMatch(RangeTemplate::isCorrelated);
    }

    public boolean hasAtMostOneRow() {
        return uniqueLookup && hasSinglePrefix();
    }

    /** Returns whether every execution reads one row by its primary key, and nothing else. */
    public boolean isSingleRowLookup() {
        return isPrimaryLookup() && hasSinglePrefix() && !hasCandidates();
    }

    boolean isUniqueLookup() {
        return uniqueLookup;
    }

    /** Returns whether the path looks up values of exactly the columns of a unique index. */
    boolean isUniqueKeyLookup() {
        return uniqueKeyLookup;
    }

    boolean hasCandidates() {
        return !candidates.isEmpty();
    }

    boolean isPrimaryLookup() {
        return uniqueLookup && indexNumber == TableLayout.PRIMARY;
    }

    boolean hasSinglePrefix() {
        return templates.size() == 1 && templates.getFirst().hasSinglePrefix();
    }

    List<RangeTemplate> getTemplates() {
        return templates;
    }

    public Expression getFilter() {
        return filter.condition();
    }

    void setCandidates(List<AccessPath> otherPaths, int maxEntryCount) {
        candidates = otherPaths.isEmpty()
                ? List.of()
                : Stream.concat(Stream.of(this), otherPaths.stream()).toList();
        maxProbeEntryCount = maxEntryCount;
    }

    AccessPath selectCandidate(ReadView view, EvaluationContext context) {
        return candidates.isEmpty() ? this : IndexProbe.findSmallest(candidates, maxProbeEntryCount, view, context);
    }

    Cursor openCursor(ReadView view, KeyRange range, EvaluationContext context) {
        return view.openCursor(
                table.getIndex(indexNumber).keyspaceId(),
                range.start(),
                range.end(),
                isDescending(),
                context.findMoveToWorker());
    }

    @Nullable
    Object @Nullable [] decodeIfMatching(byte[] image, EvaluationContext context) {
        return filter.decodeIfMatching(table.getRowCodec(), image, context);
    }

    @Nullable
    Object[] decodeKey(byte[] key) {
        return table.getKeyCodec(indexNumber).decodeColumns(key, requireNonNull(filter.outputColumns()));
    }

    /** Returns disjoint ranges in the order of the scan. */
    List<KeyRange> buildRanges(EvaluationContext context) {
        return buildRanges(context, _ -> {});
    }

    /** {@code omissionListener} gets each column for which a searched value has no range, because the column cannot store it. */
    List<KeyRange> buildRanges(EvaluationContext context, Consumer<Column> omissionListener) {
        if (filter.constantCondition() != null && filter.constantCondition().isFalse(context)) {
            filter.nullTestedColumns().forEach(omissionListener);
            return List.of();
        }
        List<KeyRange> ranges = new ArrayList<>(templates.size());
        IntConsumer positionListener = position -> omissionListener.accept(table.getColumn(position));
        for (RangeTemplate template : templates) {
            template.appendRanges(context, ranges, positionListener);
        }

        List<KeyRange> merged = KeyRange.mergeRanges(ranges);
        return isDescending() ? merged.reversed() : merged;
    }
}
