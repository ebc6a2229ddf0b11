package io.quorate.sql.plan;

import io.quorate.sql.access.AccessPath;
import org.jspecify.annotations.Nullable;

/** An immutable, executable form of a statement, which sessions share. */
public interface Plan {
    /** How a plan reads its user table, for EXPLAIN. */
    record Access(String tableAlias, AccessPath path, boolean filters, boolean usesHashTable, boolean sorts) {}

    @Nullable
    Access getAccess();
}
