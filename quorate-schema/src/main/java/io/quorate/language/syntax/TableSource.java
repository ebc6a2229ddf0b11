package io.quorate.language.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operand of FROM. */
public sealed interface TableSource {
    /** A table; {@code alias} equals {@code name} unless {@code aliased}. */
    record Named(@Nullable String database, String name, String alias, boolean aliased, List<IndexHint> hints)
            implements TableSource {}

    /** An inner or left outer join. */
    record Join(
            TableSource left,
            TableSource right,
            boolean outer,
            @Nullable Node condition,
            List<String> usingColumns) implements TableSource {}

    /** The union of one or more queries, without duplicates among the first {@code distinctBranchCount}. */
    record Derived(List<Statement.Select> branches, int distinctBranchCount, String alias) implements TableSource {}

    /** IGNORE INDEX if {@code ignore} is set; otherwise USE INDEX or FORCE INDEX. */
    record IndexHint(boolean ignore, List<String> indexNames) {}
}
