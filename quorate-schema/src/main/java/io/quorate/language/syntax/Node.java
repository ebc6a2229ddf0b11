package io.quorate.language.syntax;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An expression before name resolution. */
public sealed interface Node {
    default List<Node> getChildren() {
        return List.of();
    }

    /** Returns whether this node or a descendant matches {@code predicate}, without entering subqueries. */
    default boolean containsNode(Predicate<Node> predicate) {
        if (predicate.test(this)) {
            return true;
        }
        for (Node child : getChildren()) {
            if (child.containsNode(predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Returns this node and its descendants, parents first, without entering subqueries. */
    default List<Node> listNodes() {
        List<Node> nodes = new ArrayList<>(List.of(this));
        for (int index = 0; index < nodes.size(); index++) {
            nodes.addAll(nodes.get(index).getChildren());
        }
        return nodes;
    }

    /** Returns the query of a scalar, EXISTS, IN or ANY subquery, and null for any other node. */
    default Statement.@Nullable Select findQuery() {
        return switch (this) {
            case ScalarSubquery scalar -> scalar.query();
            case Exists exists -> exists.query();
            case InSubquery in -> in.query();
            case AnySubquery any -> any.query();
            default -> null;
        };
    }

    default boolean isSubquery() {
        return findQuery() != null;
    }

    /** Returns the conjunction of {@code operands}, or null if there are none. */
    static @Nullable Node combineConjuncts(List<Node> operands) {
        return operands.isEmpty() ? null : operands.size() == 1 ? operands.getFirst() : new Call("AND", operands);
    }

    /** Returns whether MySQL treats the value as a truth value, and not as any other integer. */
    default boolean isPredicate() {
        return this instanceof Call call
                ? Call.PREDICATES.contains(call.name())
                : equals(Literal.TRUE) || equals(Literal.FALSE);
    }

    /** Returns the operands if this is a call of the associative {@code operator}, and otherwise this node. */
    default List<Node> splitOperands(String operator) {
        return this instanceof Call call && call.name().equals(operator)
                ? call.arguments().stream()
                        .flatMap(operand -> operand.splitOperands(operator).stream())
                        .toList()
                : List.of(this);
    }

    /** A constant; {@code type} is null where the value implies it. */
    record Literal(@Nullable Object value, @Nullable ColumnType type) implements Node {
        public static final Literal NULL = new Literal(null, null);

        /** The NULL of a CASE without ELSE. */
        public static final Literal OMITTED = new Literal(null, ColumnType.of(TypeKind.VARBINARY));

        // Unlike an integer, a literal with a type is not a column position in ORDER BY.
        public static final Literal TRUE = new Literal(1L, ColumnType.ofComputedInteger(1, false));
        public static final Literal FALSE = new Literal(0L, TRUE.type);

        public static Literal of(Object value) {
            return new Literal(value, null);
        }

        public static Literal ofText(String text) {
            return of(Text.of(text));
        }
    }

    /** A hexadecimal or bit literal: a number in a numeric context, and a byte string elsewhere. */
    record HexLiteral(Binary value, boolean isBitLiteral) implements Node {}

    record Parameter(int index) implements Node {}

    record ColumnName(@Nullable String database, @Nullable String table, String name) implements Node {
        public String getQualifiedName() {
            return (database == null ? "" : database + ".") + (table == null ? "" : table + ".") + name;
        }
    }

    /** {@code *} or {@code table.*} in a select list. */
    record AllColumns(@Nullable String database, @Nullable String table) implements Node {}

    /** A function or an operator, by its upper-case name. */
    record Call(String name, List<Node> arguments) implements Node {
        public static final Map<String, String> NEGATED_COMPARISONS =
                Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");

        private static final Set<String> PREDICATES = Set.of("""
    =, <>, <, <=, >, >=, <=>, BETWEEN, IN, AND, OR, XOR, NOT, ISNULL, IS TRUE, IS FALSE, LIKE, REGEXP_LIKE,
    STRCMP, JSON_VALID, JSON_CONTAINS, JSON_CONTAINS_PATH""".split(",\\s+"));

        /** Marks the expansion of a comparison of rows as an {@code AND} with one operand, which no statement can have. */
        public static Call ofRowComparison(Node expansion) {
            return of("AND", expansion);
        }

        public boolean isRowComparison() {
            return name.equals("AND") && arguments.size() == 1;
        }

        public static Call of(String name, Node... arguments) {
            return new Call(name, List.of(arguments));
        }

        @Override
        public List<Node> getChildren() {
            return arguments;
        }
    }

    /** An aggregate function; {@code COUNT(*)} has no arguments, and only GROUP_CONCAT uses the last two components. */
    record Aggregate(
            String name, boolean distinct, List<Node> arguments, List<Statement.OrderItem> orderBy, Text separator)
            implements Node {
        @Override
        public List<Node> getChildren() {
            return arguments;
        }
    }

    /** A call of a ranking, value or aggregate function with OVER; {@code COUNT(*)} has no arguments. */
    record WindowCall(String name, List<Node> arguments, Window window) implements Node {
        @Override
        public List<Node> getChildren() {
            return Stream.of(
                            arguments.stream(),
                            window.partitionBy().stream(),
                            window.orderBy().stream().map(Statement.OrderItem::expression))
                    .flatMap(Function.identity())
                    .toList();
        }

        public SqlException createContextError() {
            return new SqlException(
                    ErrorCode.INVALID_WINDOW_FUNCTION_USE,
                    "You cannot use the window function '%s' in this context."
                            .formatted(name.toLowerCase(Locale.ROOT)));
        }
    }

    /** CAST or CONVERT. A string type has length -1 if none is given. If {@code usesConnectionCollation}, the collation of {@code type} says only whether the BINARY attribute is present. */
    record Cast(Node operand, ColumnType type, boolean usesConnectionCollation) implements Node {
        @Override
        public List<Node> getChildren() {
            return List.of(operand);
        }
    }

    record Collate(Node operand, Collation collation) implements Node {
        @Override
        public List<Node> getChildren() {
            return List.of(operand);
        }
    }

    record UserVariable(String name) implements Node {}

    record SystemVariable(String name, VariableScope scope) implements Node {}

    /** The scope that a statement names for a system variable. */
    enum VariableScope {
        GLOBAL,
        /** SESSION or LOCAL, or an assignment without {@code @@}. */
        SESSION,
        /** {@code @@name}. */
        UNSPECIFIED
    }

    /** The keyword DEFAULT as the value of an assignment. */
    record Default() implements Node {}

    record ScalarSubquery(Statement.Select query) implements Node {}

    record Exists(Statement.Select query) implements Node {}

    /** {@code operand operator ANY (query)}, for the operators {@code <}, {@code <=}, {@code >}, {@code >=} and {@code <>}. */
    record AnySubquery(Node operand, String operator, Statement.Select query) implements Node {
        @Override
        public List<Node> getChildren() {
            return List.of(operand);
        }
    }

    record InSubquery(Node operand, Statement.Select query) implements Node {
        @Override
        public List<Node> getChildren() {
            return List.of(operand);
        }
    }
}
