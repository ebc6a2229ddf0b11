package io.quorate.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A {@link JoinGroup} with analyzed conditions, and without the outer joins that those turn into inner joins. */
record JoinGraph(List<Member> members, List<Conjunct> conjuncts) {
    /**
     * One table, or the optional operand of an outer join.
     *
     * @param predecessors the tables that must be read earlier
     */
    record Member(long tables, @Nullable JoinGraph optional, long predecessors) {
        int getTableIndex() {
            return Long.numberOfTrailingZeros(tables);
        }
    }

    static JoinGraph of(JoinGroup group, FromClause from) {
        List<Conjunct> conjuncts = analyzeConditions(group, from);
        List<Member> members = new ArrayList<>();
        List<JoinGroup.Member> remaining = new ArrayList<>(group.members());
        for (int index = 0; index < remaining.size(); index++) {
            JoinGroup.Member member = remaining.get(index);
            JoinGroup optional = member.optional();
            if (optional != null && conjuncts.stream().anyMatch(conjunct -> conjunct.rejectsNulls(member.tables()))) {
                remaining.remove(index);
                remaining.addAll(
                        index,
                        new JoinGroup(List.of(), List.of())
                                .joinWith(optional, member.predecessors())
                                .members());
                conjuncts.addAll(analyzeConditions(optional, from));
                // Its conditions can reject the NULLs of an earlier member.
                index = -1;
            }
        }
        for (JoinGroup.Member member : remaining) {
            JoinGraph optional = member.optional() == null ? null : of(member.optional(), from);
            long readTables = optional == null ? 0 : optional.getReadTables() & ~member.tables();
            members.add(new Member(member.tables(), optional, member.predecessors() | readTables));
        }
        return new JoinGraph(members, conjuncts);
    }

    private static List<Conjunct> analyzeConditions(JoinGroup group, FromClause from) {
        return group.conditions().stream()
                .map(condition -> Conjunct.of(condition, from))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    long getTables() {
        return members.stream().mapToLong(Member::tables).reduce(0, (first, second) -> first | second);
    }

    /** Returns the conjuncts that can be evaluated with {@code tables} but not with {@code earlierTables} alone. */
    List<Conjunct> listReadyConjuncts(long earlierTables, long tables) {
        return conjuncts.stream()
                .filter(conjunct -> isReady(conjunct, tables) && !isReady(conjunct, earlierTables))
                .toList();
    }

    /** A volatile conjunct is evaluated once for each joined row. */
    boolean isReady(Conjunct conjunct, long tables) {
        return ((conjunct.inputs().tables() | (conjunct.inputs().isVolatile() ? getTables() : 0)) & ~tables) == 0;
    }

    private long getReadTables() {
        return conjuncts.stream()
                .mapToLong(conjunct -> conjunct.inputs().tables())
                .reduce(0, (a, b) -> a | b);
    }
}
