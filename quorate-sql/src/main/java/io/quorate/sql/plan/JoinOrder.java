package io.quorate.sql.plan;

import io.quorate.transaction.RowLocker;
import io.quorate.transaction.TableLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the tables of a join greedily, from each of several first tables. It knows their sizes and indexes, and nothing
 * about their values. Costs are in units of one scanned row.
 */
final class JoinOrder {
    private static final double ASSUMED_COMPUTED_ROW_COUNT = 1000;
    private static final double MIN_ROW_COUNT = 10;
    private static final double ASSUMED_LIMIT = 50;
    private static final double ASSUMED_LIST_SIZE = 10;
    private static final double EQUALITY_SELECTIVITY = 0.1;
    private static final double OTHER_SELECTIVITY = 0.3;
    private static final double HASH_BUILD_COST = 3;

    /** The number of outer rows for which the optional operand of an outer join is ordered. */
    private static final double ASSUMED_OUTER_ROW_COUNT = 100;

    private static final int MAX_FIRST_TABLE_COUNT = 8;

    /** An order of some members, the cost of joining them, and the number of resulting rows. */
    private record Prefix(List<JoinGraph.Member> members, long tables, double cost, double rowCount) {
        /** Each row will cost at least one lookup in the next table. */
        double getRank() {
            return cost + RowLocker.LOOKUP_WORK * rowCount;
        }
    }

    /** A comparison of the column at {@code position} of a table with a value that does not read that table. */
    private record KeyUse(int position, Conjunct.Inputs value, String operator) {
        boolean isEquality() {
            return operator.equals("=") || operator.equals("IN");
        }

        boolean isCorrelated() {
            return value.tables() != 0 || value.readsOuterQuery();
        }
    }

    /** One read of a table: the rows that it visits, its cost, and whether outer rows supply its keys. */
    private record Lookup(double rowCount, double cost, boolean isCorrelated) {}

    private final FromClause from;
    private final double[] rowCounts;
    private final IdentityHashMap<JoinGraph, Prefix> optionalOrders = new IdentityHashMap<>();

    JoinOrder(FromClause from) {
        this.from = from;
        PlanningContext planning = from.getScope().getPlanning();
        rowCounts = from.getRelations().stream()
                .mapToDouble(relation -> relation instanceof Relation.UserTable table
                                && from.getRelations().size() > 1
                        ? Math.max(MIN_ROW_COUNT, (double) planning.estimateRowCount(table.use()))
                        : ASSUMED_COMPUTED_ROW_COUNT)
                .toArray();
    }

    /** Orders the whole join. If one of {@code streamingTables} comes first, a LIMIT ends the join early. */
    List<JoinGraph.Member> orderMembers(JoinGraph graph, long streamingTables) {
        return findOrder(graph, new Prefix(List.of(), 0, 0, 1), streamingTables).members();
    }

    List<JoinGraph.Member> orderOptionalMembers(JoinGraph graph) {
        return getOptionalOrder(graph).members();
    }

    private Prefix getOptionalOrder(JoinGraph graph) {
        Prefix order = optionalOrders.get(graph);
        if (order == null) {
            order = findOrder(graph, new Prefix(List.of(), ~graph.getTables(), 0, ASSUMED_OUTER_ROW_COUNT), 0);
            optionalOrders.put(graph, order);
        }
        return order;
    }

    private Prefix findOrder(JoinGraph graph, Prefix start, long streamingTables) {
        List<Prefix> orders = listExtensions(graph, start)
                .sorted(Comparator.comparingDouble(
                        prefix -> prefix.getRank() * estimateReadFraction(prefix, streamingTables, prefix.rowCount())))
                .limit(MAX_FIRST_TABLE_COUNT)
                .map(prefix -> completeOrder(graph, prefix))
                .toList();
        // All orders have the same result. An order that reads a condition's index estimates it best, and lowest.
        double resultRowCount =
                orders.stream().mapToDouble(Prefix::rowCount).min().orElseThrow();
        return Collections.min(
                orders,
                Comparator.comparingDouble(
                        order -> order.cost() * estimateReadFraction(order, streamingTables, resultRowCount)));
    }

    /** Returns the fraction of its rows that {@code order} reads before a LIMIT ends it. */
    private static double estimateReadFraction(Prefix order, long streamingTables, double resultRowCount) {
        return (order.members().getFirst().tables() & streamingTables) == 0
                ? 1
                : Math.min(1, ASSUMED_LIMIT / resultRowCount);
    }

    private Prefix completeOrder(JoinGraph graph, Prefix first) {
        Prefix prefix = first;
        while (prefix.members().size() < graph.members().size()) {
            prefix = listExtensions(graph, prefix)
                    .min(Comparator.comparingDouble(Prefix::getRank))
                    .orElseThrow();
        }
        return prefix;
    }

    private Stream<Prefix> listExtensions(JoinGraph graph, Prefix prefix) {
        return graph.members().stream()
                .filter(member ->
                        (member.tables() & prefix.tables()) == 0 && (member.predecessors() & ~prefix.tables()) == 0)
                .map(member -> extendPrefix(graph, prefix, member));
    }

    private Prefix extendPrefix(JoinGraph graph, Prefix prefix, JoinGraph.Member member) {
        from.getScope()
                .getPlanning()
                .binding()
                .recordComparisons(graph.conjuncts().size());
        long tables = prefix.tables() | member.tables();
        Lookup step;
        if (member.optional() == null) {
            step = estimateStep(member, graph.listReadyConjuncts(prefix.tables(), tables), prefix.rowCount());
        } else {
            Prefix optional = getOptionalOrder(member.optional());
            step = new Lookup(
                    Math.max(1, optional.rowCount() / ASSUMED_OUTER_ROW_COUNT),
                    prefix.rowCount() * optional.cost() / ASSUMED_OUTER_ROW_COUNT,
                    true);
        }
        return new Prefix(
                Stream.concat(prefix.members().stream(), Stream.of(member)).toList(),
                tables,
                prefix.cost() + step.cost(),
                Math.clamp(prefix.rowCount() * step.rowCount(), 1, Float.MAX_VALUE));
    }

    /** Returns the matches of each outer row, and the cost for all {@code outerRowCount} of them. */
    private Lookup estimateStep(JoinGraph.Member member, List<Conjunct> conjuncts, double outerRowCount) {
        int table = member.getTableIndex();
        List<KeyUse> keys = listKeyUses(table, conjuncts);
        Lookup lookup = findBestLookup(table, keys);
        double localRowCount = rowCounts[table];
        double joinSelectivity = 1;
        boolean hasHashKey = false;
        for (Conjunct conjunct : conjuncts) {
            int hashOperand = conjunct.findHashOperand(member.tables());
            if (hashOperand >= 0) {
                hasHashKey = true;
                joinSelectivity = Math.min(
                        joinSelectivity,
                        1
                                / estimateValueCount(
                                        table,
                                        conjunct.operands().get(1 - hashOperand).inputs()));
            } else if (conjunct.inputs().isLocalTo(member.tables())) {
                localRowCount *= conjunct.getOperator().equals("=") ? EQUALITY_SELECTIVITY : OTHER_SELECTIVITY;
            }
        }
        double matchCount = Math.min(lookup.rowCount(), localRowCount * joinSelectivity);
        if (lookup.isCorrelated() || outerRowCount <= 1) {
            return new Lookup(matchCount, outerRowCount * lookup.cost(), lookup.isCorrelated());
        }
        double keptRowCount = Math.min(lookup.rowCount(), localRowCount);
        double probeCost = 1 + (hasHashKey ? matchCount : keptRowCount);
        return new Lookup(
                matchCount, 2 * lookup.cost() + HASH_BUILD_COST * keptRowCount + outerRowCount * probeCost, false);
    }

    /** Assumes that an equality follows a foreign key, whose values are the keys of the smaller table. */
    private double estimateValueCount(int table, Conjunct.Inputs value) {
        return value.tables() == 0
                ? rowCounts[table]
                : Math.min(rowCounts[table], rowCounts[Long.numberOfTrailingZeros(value.tables())]);
    }

    private List<KeyUse> listKeyUses(int table, List<Conjunct> conjuncts) {
        List<KeyUse> keys = new ArrayList<>();
        for (Conjunct conjunct : conjuncts) {
            List<Conjunct.Operand> operands = conjunct.operands();
            for (int index = 0; index < operands.size(); index++) {
                Conjunct.Operand column = operands.get(index);
                Conjunct.Inputs value = operands.get(1 - index).inputs();
                if (column.position() >= 0
                        && column.inputs().tables() == 1L << table
                        && (value.tables() & 1L << table) == 0
                        && !value.isVolatile()
                        && !conjunct.getOperator().equals("<>")) {
                    keys.add(new KeyUse(column.position() - from.getOffset(table), value, conjunct.getOperator()));
                }
            }
        }
        return keys;
    }

    private Lookup findBestLookup(int table, List<KeyUse> keys) {
        Lookup best = new Lookup(rowCounts[table], rowCounts[table], false);
        if (from.getRelations().get(table) instanceof Relation.UserTable userTable) {
            TableLayout layout = userTable.use().table();
            for (int number = 0; number < layout.getIndexCount(); number++) {
                Lookup lookup = layout.getIndex(number).visible() ? estimateLookup(table, layout, number, keys) : null;
                best = lookup != null && lookup.cost() <= best.cost() ? lookup : best;
            }
        }
        return best;
    }

    /** Assumes that each column of an index has equally many values. Returns null if no key restricts the index. */
    private @Nullable Lookup estimateLookup(int table, TableLayout layout, int indexNumber, List<KeyUse> keys) {
        int[] positions = layout.getColumnPositions(indexNumber);
        int partCount = positions.length + (layout.getIndex(indexNumber).unique() ? 0 : 1);
        double valuesPerPart = Math.pow(rowCounts[table], 1.0 / partCount);
        double rowCount = rowCounts[table];
        double rangeCount = 1;
        boolean isCorrelated = false;
        int equalityCount = 0;
        for (int position : positions) {
            List<KeyUse> uses =
                    keys.stream().filter(key -> key.position() == position).toList();
            KeyUse equality =
                    uses.stream().filter(KeyUse::isEquality).findFirst().orElse(null);
            if (equality == null) {
                if (uses.isEmpty() && equalityCount == 0) {
                    return null;
                }
                for (KeyUse bound : uses) {
                    rowCount *= bound.operator().equals("BETWEEN") ? EQUALITY_SELECTIVITY : OTHER_SELECTIVITY;
                    isCorrelated |= bound.isCorrelated();
                }
                break;
            }
            boolean followsForeignKey = equalityCount == 0 && equality.value().tables() != 0;
            rowCount /= followsForeignKey ? estimateValueCount(table, equality.value()) : valuesPerPart;
            rangeCount *= equality.operator().equals("IN") ? ASSUMED_LIST_SIZE : 1;
            isCorrelated |= equality.isCorrelated();
            equalityCount++;
        }
        rowCount = rangeCount * (equalityCount == partCount ? 1 : Math.max(1, rowCount));
        double rowCost = indexNumber == TableLayout.PRIMARY ? 1 : RowLocker.LOOKUP_WORK;
        return new Lookup(rowCount, rangeCount * RowLocker.LOOKUP_WORK + rowCount * rowCost, isCorrelated);
    }
}
