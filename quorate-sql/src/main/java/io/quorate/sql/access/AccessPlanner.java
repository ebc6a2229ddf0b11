package io.quorate.sql.access;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Expression;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.KeyPart;
import io.quorate.transaction.RowLocker;
import io.quorate.transaction.TableLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses an index by the shape of the predicate, and leaves the choices that depend on the data to {@link IndexProbe}.
 */
public final class AccessPlanner {
    private static final double ASSUMED_ROW_COUNT = 1_000_000;
    private static final double ASSUMED_LIMIT = 50;
    private static final double EQUALITY_SELECTIVITY = 0.001;

    /** An equality with an outer column usually follows a foreign key, and so beats one with a constant. */
    private static final double CORRELATED_SELECTIVITY = 0.000_01;

    private static final double SMALL_DOMAIN_SELECTIVITY = 0.1;
    private static final double CLOSED_RANGE_SELECTIVITY = 0.01;
    private static final double OPEN_RANGE_SELECTIVITY = 0.2;
    private static final double NOT_NULL_SELECTIVITY = 0.9;
    private static final double COVERING_ENTRY_COST = 0.7;
    private static final double PREFIX_ENTRIES_PER_MATCH = 1.1;
    private static final int MAX_PROBE_ENTRIES = 100_000;

    /** A scan that stops at a LIMIT may be short however large its ranges are. */
    private static final int MAX_LIMITED_PROBE_ENTRIES = 250;

    private final TableLayout table;
    private final AccessRequest request;
    private final Expression filter;
    private final @Nullable ConstantCondition constantCondition;
    private final List<Column> nullTestedColumns;
    private final List<List<KeyCondition>> alternatives;

    private AccessPlanner(TableLayout table, ScanBindings bindings, AccessRequest request) {
        ExpressionBinder binder = bindings.getBinder();
        this.table = table;
        this.request = request;
        ConstantCondition.shareSideEffects(request.where(), binder);
        Node predicate =
                request.where() == null ? null : WideColumnComparisons.rewritePredicate(request.where(), binder);
        filter = binder.bindCondition(predicate);
        constantCondition = ConstantCondition.deriveCondition(request.where(), binder);
        nullTestedColumns = constantCondition == null || request.where() == null
                ? List.of()
                : Contradictions.listNullTestedColumns(request.where(), table.getDefinition());
        alternatives = new ConditionAnalyzer(bindings).listAlternatives(addResidual(predicate, request));
    }

    public static AccessPath planAccess(TableLayout table, ScanBindings bindings, AccessRequest request) {
        return new AccessPlanner(table, bindings, request).choosePath();
    }

    private static @Nullable Node addResidual(@Nullable Node predicate, AccessRequest request) {
        Node residual = request.residual();
        return residual == null ? predicate : predicate == null ? residual : Node.Call.of("AND", predicate, residual);
    }

    /** Returns null if {@code path}, the plan of {@code request}, looks up values and therefore excludes keys. */
    public static @Nullable KeyRestriction planRestriction(
            AccessPath path, ScanBindings bindings, AccessRequest request) {
        Node predicate = Objects.requireNonNullElse(addResidual(request.where(), request), Node.Literal.of(1L));
        if (path.getTemplates().stream()
                        .noneMatch(template -> template.equalities().isEmpty())
                && !predicate.containsNode(
                        node -> KeyRestriction.isRowComparisonWithoutRanges(node, path.getTable()))) {
            return null;
        }
        return new KeyRestriction(path.getTable(), listAllowedIndexes(path.getTable(), request), predicate, bindings);
    }

    private AccessPath choosePath() {
        List<AccessPath> candidates = new ArrayList<>(listAllowedIndexes(table, request).stream()
                .map(number -> createPath(number, alternatives))
                .filter(path -> !path.isFullScan()
                        || path.isCovering()
                        || (path.isOrdered() && !request.order().isEmpty()))
                .toList());
        if (candidates.isEmpty() || request.hints().stream().allMatch(TableSource.IndexHint::ignore)) {
            candidates.add(createPath(TableLayout.PRIMARY, List.of(List.of())));
        }
        double resultRowCount =
                candidates.stream().mapToDouble(this::estimateRowCount).min().orElseThrow();
        AccessPath cheapest =
                Collections.min(candidates, Comparator.comparingDouble(path -> estimateCost(path, resultRowCount)));
        cheapest.setCandidates(
                candidates.stream().filter(path -> mayBeSmaller(path, cheapest)).toList(),
                request.limited() && cheapest.isOrdered() ? MAX_LIMITED_PROBE_ENTRIES : MAX_PROBE_ENTRIES);
        return cheapest;
    }

    /** Returns whether {@code path} can replace {@code chosen} and uses a condition that the latter does not. */
    private static boolean mayBeSmaller(AccessPath path, AccessPath chosen) {
        // A probe for each outer row would cost more than it saves.
        return !chosen.isUniqueLookup()
                && !chosen.isCorrelated()
                && !path.isFullScan()
                && listConditions(path).stream().allMatch(condition -> condition.candidates() == null)
                && (path.isOrdered() || !chosen.isOrdered())
                && !listConditions(chosen).containsAll(listConditions(path));
    }

    private static Set<KeyCondition> listConditions(AccessPath path) {
        return path.getTemplates().stream()
                .flatMap(template -> Stream.concat(template.equalities().stream(), template.bounds().stream()))
                .collect(Collectors.toSet());
    }

    private boolean @Nullable [] listConditionColumns() {
        Node where = request.where();
        if (where == null || where.containsNode(Node::isSubquery)) {
            return null;
        }
        boolean[] columns = new boolean[table.getColumnCount()];
        for (int position = 0; position < columns.length; position++) {
            String name = table.getColumn(position).name();
            columns[position] = where.containsNode(node ->
                    node instanceof Node.ColumnName column && column.name().equalsIgnoreCase(name));
        }
        return Arrays.equals(columns, request.columns()) ? null : columns;
    }

    private static List<Integer> listAllowedIndexes(TableLayout table, AccessRequest request) {
        Set<Integer> named = new HashSet<>();
        Set<Integer> ignored = new HashSet<>();
        TableDefinition definition = table.getDefinition();
        for (TableSource.IndexHint hint : request.hints()) {
            for (String name : hint.indexNames()) {
                IndexDefinition index = definition
                        .findIndex(name)
                        .filter(IndexDefinition::visible)
                        .orElseThrow(() -> new SqlException(
                                ErrorCode.UNKNOWN_KEY,
                                "Key '" + name + "' doesn't exist in table '" + definition.name() + "'"));
                (hint.ignore() ? ignored : named).add(definition.indexes().indexOf(index));
            }
        }
        boolean restricted = !request.hints().stream().allMatch(TableSource.IndexHint::ignore);
        return IntStream.range(0, table.getIndexCount())
                .filter(number -> table.getIndex(number).visible())
                .filter(number -> !ignored.contains(number) && (!restricted || named.contains(number)))
                .boxed()
                .toList();
    }

    private AccessPath createPath(int indexNumber, List<List<KeyCondition>> conjunctions) {
        List<RangeTemplate> templates = conjunctions.stream()
                .map(conditions -> RangeTemplate.of(table, indexNumber, conditions))
                .distinct()
                .toList();
        boolean fullScan = templates.stream().anyMatch(RangeTemplate::isUnrestricted);
        return new AccessPath(
                table,
                indexNumber,
                templates,
                new RowFilter(
                        filter,
                        constantCondition,
                        nullTestedColumns,
                        request.columns(),
                        fullScan ? listConditionColumns() : null),
                findDirection(indexNumber));
    }

    private AccessPath.Direction findDirection(int indexNumber) {
        Set<Integer> determined = alternatives.getFirst().stream()
                .filter(condition -> condition.hasSingleValue()
                        && alternatives.stream().allMatch(conditions -> conditions.contains(condition)))
                .map(KeyCondition::position)
                .collect(Collectors.toCollection(HashSet::new));
        List<Integer> keyPositions = AccessPath.listKeyPositions(table, indexNumber);
        KeyCodec keys = table.getKeyCodec(indexNumber);
        Deque<Integer> partNumbers =
                IntStream.range(0, keyPositions.size()).boxed().collect(Collectors.toCollection(ArrayDeque::new));
        Set<Boolean> directions = new HashSet<>();
        for (Statement.OrderItem item : request.order()) {
            int position = item.expression() instanceof Node.ColumnName column
                    ? table.getDefinition().findColumnPosition(column.name())
                    : -1;
            partNumbers.removeIf(number -> determined.contains(keyPositions.get(number))
                    && keys.getPart(number).isMonotonic());
            if (!partNumbers.isEmpty() && determined.add(position)) {
                int partNumber = partNumbers.removeFirst();
                KeyPart part = keys.getPart(partNumber);
                directions.add(item.descending() != part.isDescending());
                if (keyPositions.get(partNumber) != position || part.isPrefix() || directions.size() > 1) {
                    return AccessPath.Direction.UNORDERED;
                }
            }
        }
        return directions.contains(true) ? AccessPath.Direction.DESCENDING : AccessPath.Direction.ASCENDING;
    }

    private double estimateCost(AccessPath path, double resultRowCount) {
        if (path.isPrimaryLookup()
                && listConditions(path).stream().allMatch(condition -> condition.candidates() == null)) {
            return 0;
        }
        double entryCost = path.isCovering()
                ? COVERING_ENTRY_COST
                : path.getIndexNumber() == TableLayout.PRIMARY ? 1 : RowLocker.LOOKUP_WORK;
        boolean hasPrefixPart = table.getIndex(path.getIndexNumber()).hasPrefixPart();
        double scanCost = estimateRowCount(path) * entryCost * (hasPrefixPart ? PREFIX_ENTRIES_PER_MATCH : 1);
        if (!path.isOrdered()) {
            return scanCost + resultRowCount;
        }
        return request.limited() ? scanCost * Math.min(1, ASSUMED_LIMIT / resultRowCount) : scanCost;
    }

    private double estimateRowCount(AccessPath path) {
        return Math.min(
                ASSUMED_ROW_COUNT,
                path.getTemplates().stream().mapToDouble(this::estimateRowCount).sum());
    }

    private double estimateRowCount(RangeTemplate template) {
        double rowsPerPrefix = ASSUMED_ROW_COUNT * estimateSelectivity(template.bounds());
        double prefixCount = 1;
        for (KeyCondition equality : template.equalities()) {
            TypeKind kind = table.getColumn(equality.position()).type().kind();
            boolean smallDomain = kind == TypeKind.TINYINT
                    || kind == TypeKind.ENUM
                    || equality.operator() == KeyCondition.Operator.NULL_SAFE_EQUAL;
            rowsPerPrefix *= smallDomain
                    ? SMALL_DOMAIN_SELECTIVITY
                    : equality.isCorrelated() ? CORRELATED_SELECTIVITY : EQUALITY_SELECTIVITY;
            prefixCount *= equality.estimatedValueCount();
        }
        double rowCount = prefixCount * (template.unique() ? 1 : 2 + rowsPerPrefix);
        return template.equalities().isEmpty()
                ? rowCount
                : Math.min(rowCount, ASSUMED_ROW_COUNT * OPEN_RANGE_SELECTIVITY);
    }

    private static double estimateSelectivity(List<KeyCondition> bounds) {
        int boundCount = bounds.stream()
                .mapToInt(bound -> bound.operator() == KeyCondition.Operator.LIKE
                        ? 2
                        : bound.values().size())
                .sum();
        return switch (boundCount) {
            case 0 -> bounds.isEmpty() ? 1 : NOT_NULL_SELECTIVITY;
            case 1 -> OPEN_RANGE_SELECTIVITY;
            default -> CLOSED_RANGE_SELECTIVITY;
        };
    }
}
