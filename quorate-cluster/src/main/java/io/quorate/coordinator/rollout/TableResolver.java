package io.quorate.coordinator.rollout;

import java.util.Set;

/** Finds the table of a migration. The coordinator has no SQL parser of its own. */
public interface TableResolver {
    /** Returns the qualified names of the table before and after {@code statement}, or none if that is invalid. */
    Set<String> resolveTables(String database, String statement);
}
