package io.quorate.cluster.admin.migration;

/**
 * The operator's statement at the start of a chain of reverts.
 *
 * @param revertCount 0 for that migration itself, 1 for its revert, 2 for the revert of that, and so on
 */
public record MigrationOrigin(String statement, int revertCount) {}
