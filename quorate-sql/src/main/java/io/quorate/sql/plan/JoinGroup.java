package io.quorate.sql.plan;

import io.quorate.language.syntax.Node;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tables that are joined by inner joins, in any order that their {@link Member#predecessors} allow, and the conditions
 * that their joined rows must satisfy. A set of tables is a mask with one bit for each index in the FROM clause.
 */
record JoinGroup(List<Member> members, List<Condition> conditions) {
    /** An operand of AND in a WHERE or ON clause, and the scope of that clause. */
    record Condition(Node node, Scope scope, String clause) {
        private static final Set<String> BINARY_OPERATORS = Set.of("=", "<", "<=", ">", ">=", "<>");
        private static final Set<String> LIST_OPERATORS = Set.of("IN", "BETWEEN", "LIKE");

        boolean isBinaryComparison() {
            return node instanceof Node.Call call && BINARY_OPERATORS.contains(call.name());
        }

        /** Returns whether this compares its first operand with a list, a subquery, two bounds or a pattern. */
        boolean isListComparison() {
            return node instanceof Node.InSubquery
                    || (node instanceof Node.Call call && LIST_OPERATORS.contains(call.name()));
        }

        /** Returns whether the condition is never true if all columns of {@code tables} are NULL. */
        boolean rejectsNulls(long tables, FromClause from) {
            List<Node> operands = isBinaryComparison()
                    ? node.getChildren()
                    : isListComparison() ? node.getChildren().subList(0, 1) : listNotNullOperands();
            return operands.stream()
                    .mapToInt(scope::findPosition)
                    .anyMatch(position -> position >= 0 && (tables & 1L << from.findTableIndex(position)) != 0);
        }

        private List<Node> listNotNullOperands() {
            return node instanceof Node.Call negation
                            && negation.name().equals("NOT")
                            && negation.arguments().getFirst() instanceof Node.Call test
                            && test.name().equals("ISNULL")
                    ? test.arguments()
                    : List.of();
        }

        static List<Condition> splitPredicate(@Nullable Node predicate, Scope scope, String clause) {
            return predicate == null
                    ? List.of()
                    : predicate.splitOperands("AND").stream()
                            .map(node -> new Condition(node, scope, clause))
                            .toList();
        }
    }

    /**
     * One table, or the operand of an outer join whose columns are NULL where it has no match.
     *
     * @param optional that operand with the ON clause, or null for one table
     * @param predecessors the tables that STRAIGHT_JOIN puts first, or that a lateral table reads
     */
    record Member(long tables, @Nullable JoinGroup optional, long predecessors) {}

    static JoinGroup ofTable(int index, long predecessors) {
        return new JoinGroup(List.of(new Member(1L << index, null, predecessors)), List.of());
    }

    long getTables() {
        return members.stream().mapToLong(Member::tables).reduce(0, (first, second) -> first | second);
    }

    JoinGroup addConditions(List<Condition> added) {
        return new JoinGroup(
                members, Stream.concat(conditions.stream(), added.stream()).toList());
    }

    /** Returns the inner join of this group with {@code other}, whose members follow {@code predecessors}. */
    JoinGroup joinWith(JoinGroup other, long predecessors) {
        Stream<Member> added = other.members.stream()
                .map(member -> new Member(member.tables, member.optional, member.predecessors | predecessors));
        return new JoinGroup(Stream.concat(members.stream(), added).toList(), conditions)
                .addConditions(other.conditions);
    }

    /** Returns a group whose only member is this one as the optional operand of an outer join. */
    JoinGroup makeOptional() {
        return new JoinGroup(List.of(new Member(getTables(), this, 0)), List.of());
    }

    /** Replaces each outer join whose NULLs a condition rejects with an inner join, at every depth. */
    JoinGroup simplifyOuterJoins(FromClause from) {
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            if (member.optional != null
                    && conditions.stream().anyMatch(condition -> condition.rejectsNulls(member.tables, from))) {
                // The conditions of its ON clause can now reject the NULLs of other members.
                return new JoinGroup(members.subList(0, index), conditions)
                        .joinWith(member.optional, member.predecessors)
                        .joinWith(new JoinGroup(members.subList(index + 1, members.size()), List.of()), 0)
                        .simplifyOuterJoins(from);
            }
        }
        return new JoinGroup(
                members.stream()
                        .map(member -> member.optional == null
                                ? member
                                : new Member(
                                        member.tables, member.optional.simplifyOuterJoins(from), member.predecessors))
                        .toList(),
                conditions);
    }
}
