package io.quorate.language.syntax;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An operand of FROM. */
public sealed interface TableSource {
    /** Returns the tables and derived tables of this operand in the order of the text. */
    default List<TableSource> listTables() {
        return this instanceof Join join
                ? Stream.concat(join.left().listTables().stream(), join.right().listTables().stream())
                        .toList()
                : List.of(this);
    }

    /** A table; {@code alias} equals {@code name} unless {@code aliased}. */
    record Named(@Nullable String database, String name, String alias, boolean aliased, List<IndexHint> hints)
            implements TableSource {}

    /**
     * A join of two operands.
     *
     * @param isNatural whether it compares the columns that both operands have, in place of {@code usingColumns}
     * @param isStraight whether the tables of the preserved operand, or else of the left one, must be read first
     */
    record Join(
            TableSource left,
            TableSource right,
            JoinKind kind,
            @Nullable Node condition,
            List<String> usingColumns,
            boolean isNatural,
            boolean isStraight)
            implements TableSource {}

    /** Which operand of a join keeps its rows without a match. */
    enum JoinKind {
        INNER,
        LEFT,
        RIGHT
    }

    /**
     * The union of one or more queries, without duplicates among the first {@code distinctBranchCount}.
     *
     * @param columnNames empty if the columns have the labels of the first query
     * @param queryName the name of the WITH query that this refers to, or empty
     */
    record Derived(
            List<Statement.Select> branches,
            int distinctBranchCount,
            String alias,
            List<String> columnNames,
            DerivedKind kind,
            String queryName)
            implements TableSource {}

    /** Which columns of other tables a derived table can read. */
    enum DerivedKind {
        /** Those of enclosing queries. */
        PLAIN,
        /** Also those of the tables that precede it. */
        LATERAL,
        /** A reference to a query of WITH, which reads none. */
        COMMON
    }

    /** IGNORE INDEX if {@code ignore} is set; otherwise USE INDEX or FORCE INDEX. */
    record IndexHint(boolean ignore, List<String> indexNames) {}
}
