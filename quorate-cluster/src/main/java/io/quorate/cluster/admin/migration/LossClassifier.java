package io.quorate.cluster.admin.migration;

import java.util.Optional;
import java.util.function.BinaryOperator;

/** The questions of {@link UncheckedLossGuard} that need a SQL parser. An invalid statement has no such column. */
public interface LossClassifier {
    /**
     * Returns a column whose values {@code statement} may round.
     *
     * @param definitionReader returns the {@code CREATE TABLE} statement for a database and a table; called only if the
     *     answer depends on it
     */
    Optional<String> findLossyColumn(String database, String statement, BinaryOperator<String> definitionReader);

    /** Returns a column that {@code statement} adds, and whose values its revert therefore drops. */
    Optional<String> findAddedColumn(String database, String statement);
}
