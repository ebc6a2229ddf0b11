package io.quorate.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A {@link JoinGroup} whose conditions are bound, so that it knows which tables each needs. */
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
        List<Conjunct> conjuncts = group.conditions().stream()
                .map(condition -> Conjunct.of(condition, from))
                .toList();
        List<Member> members = new ArrayList<>();
        for (JoinGroup.Member member : group.members()) {
            JoinGraph optional = member.optional() == null ? null : of(member.optional(), from);
            long readTables = optional == null ? 0 : optional.getReadTables() & ~member.tables();
            members.add(new Member(member.tables(), optional, member.predecessors() | readTables));
        }
        return new JoinGraph(members, conjuncts);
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
        return LongStream.concat(
                        conjuncts.stream()
                                .mapToLong(conjunct -> conjunct.inputs().tables()),
                        members.stream().mapToLong(Member::predecessors))
                .reduce(0, (a, b) -> a | b);
    }
}
