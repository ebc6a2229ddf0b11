package io.quorate.sql.plan;

import org.jspecify.annotations.Nullable;

/** An immutable, executable form of a statement, which sessions share. */
public interface Plan {
    /** Returns the tree that produces the rows of a query, or those that a write selects; null if there is none. */
    @Nullable
    PlanNode getTree();
}
