package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.ErrorCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs statements on Quorate and on MySQL, and collects the differences between their outcomes. */
final class ServerPair {
    /**
     * {@code versionChangeCount} is the number of queries whose rows differed as {@link Mysql9Changes} allows, and
     * {@code uncheckedParameterCount} that of writes in which MySQL rejected a value only as a literal.
     */
    record Result(
            List<String> differences,
            int comparedCount,
            int unsupportedCount,
            int versionChangeCount,
            int uncheckedParameterCount,
            boolean lostReference) {}

    /** MySQL has crashed or closed its connection. */
    static final class ReferenceLostException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ReferenceLostException(String sql, Throwable cause) {
            super("lost the connection to MySQL in " + sql, cause);
        }
    }

    /** The errors that MySQL gives for some parameters but not for equal literals. Quorate treats both alike. */
    private static final Set<Integer> PARAMETER_ERRORS = Set.of(1264, 1267, 1364, 3854, 3988);

    /** The errors for a negative number in a BIGINT UNSIGNED, and for a binary string in a text or JSON column. */
    private static final Set<Integer> LITERAL_ERRORS = Set.of(1264, 1366, 3144);

    private final Connection quorate;
    private final Connection mysql;
    private final List<String> differences = new ArrayList<>();
    private int comparedCount;
    private int unsupportedCount;
    private int versionChangeCount;
    private int uncheckedParameterCount;

    /** Creates and selects {@code database} on both servers. */
    ServerPair(Connection quorate, Connection mysql, String database) {
        this.quorate = quorate;
        this.mysql = mysql;
        // The reference uses its simplest algorithms: it copies the table in every ALTER, and reads no index ranges.
        // InnoDB's ranges miss rows of a CHAR column where a bound has a character below the space.
        assertThat(Outcome.executeStatement(mysql, "SET old_alter_table = ON, range_optimizer_max_mem_size = 1"))
                .isInstanceOf(Outcome.Update.class);
        Stream.of("CREATE DATABASE " + database, "USE " + database, "SET NAMES utf8mb4")
                .forEach(sql -> compareStatement(sql, false, database));
    }

    /** Returns queries that describe the columns and indexes of {@code table}. */
    static List<String> listMetadataQueries(String table) {
        String filter = "WHERE table_schema = DATABASE() AND table_name = '" + table + "'";
        return List.of("SHOW FULL COLUMNS FROM " + table, """
                SELECT column_name, data_type, character_maximum_length, character_octet_length, numeric_precision,
                numeric_scale, datetime_precision, character_set_name
                FROM information_schema.columns %s ORDER BY ordinal_position""".formatted(filter), """
                SELECT index_name, seq_in_index, column_name, non_unique, nullable, collation, sub_part, is_visible
                FROM information_schema.statistics %s ORDER BY 1, 2""".formatted(filter));
    }

    int getDifferenceCount() {
        return differences.size();
    }

    Result getResult() {
        return new Result(
                List.copyOf(differences),
                comparedCount,
                unsupportedCount,
                versionChangeCount,
                uncheckedParameterCount,
                isReferenceLost());
    }

    private boolean isReferenceLost() {
        try {
            return !mysql.isValid(0);
        } catch (SQLException e) {
            throw new AssertionError("cannot check the connection to MySQL", e);
        }
    }

    /**
     * Returns Quorate's outcome. MySQL does not run a statement that Quorate refuses with error 1235.
     *
     * @param context is added to the description of a difference
     */
    Outcome compareStatement(String sql, boolean prepared, String context) {
        return compareStatement(sql, prepared, false, context);
    }

    /** If {@code rowsDependOnVersion}, result sets that differ only in their rows are counted instead of reported. */
    Outcome compareStatement(String sql, boolean prepared, boolean rowsDependOnVersion, String context) {
        Outcome actual = executeStatement(quorate, sql, prepared);
        if (actual.hasErrorCode(ErrorCode.NOT_SUPPORTED.getNumber())) {
            unsupportedCount++;
            return actual;
        }
        comparedCount++;
        Outcome expected = callReference(
                sql,
                () -> prepared && LITERAL_ERRORS.stream().anyMatch(actual::hasErrorCode)
                        ? executeRejectedWrite(removeIndexAccess(sql), actual)
                        : executeStatement(mysql, removeIndexAccess(sql), prepared));
        if (prepared && actual instanceof Outcome.Rows && expected.hasErrorCode(Outcome.Failure.UNREADABLE_ENUM)) {
            return compareStatement(sql, false, rowsDependOnVersion, context);
        }
        if (prepared && !expected.matches(actual) && PARAMETER_ERRORS.stream().anyMatch(expected::hasErrorCode)) {
            expected = callReference(
                    sql, () -> new ParameterizedStatement(removeIndexAccess(sql), List.of()).executeOn(mysql));
        }
        if (rowsDependOnVersion && differOnlyInRows(expected, actual)) {
            versionChangeCount++;
        } else if (!expected.matches(actual)
                && !isAcceptedConversion(expected, actual)
                && !areEquivalentDdlOutcomes(sql, expected, actual)) {
            differences.add("statement: %s%s%n  mysql:   %s%n  quorate: %s%n  %s"
                    .formatted(
                            prepared ? "(prepared) " : "",
                            sql,
                            expected.describeDifference(actual),
                            actual.describeDifference(expected),
                            context));
        }
        return actual;
    }

    /**
     * MySQL stores some invalid values if they are parameters. Quorate must then give MySQL's error for the literals.
     */
    private Outcome executeRejectedWrite(String sql, Outcome actual) {
        Outcome.executeStatement(mysql, "BEGIN");
        Outcome expected = executeStatement(mysql, sql, true);
        Outcome.executeStatement(mysql, "ROLLBACK");
        if (expected.matches(actual) || PARAMETER_ERRORS.stream().anyMatch(expected::hasErrorCode)) {
            return expected;
        }
        uncheckedParameterCount++;
        return Outcome.executeStatement(mysql, sql);
    }

    private Outcome callReference(String sql, Supplier<Outcome> call) {
        try {
            return call.get();
        } catch (AssertionError driverError) {
            if (isReferenceLost()) {
                throw new ReferenceLostException(sql, driverError);
            }
            throw driverError;
        }
    }

    private static boolean differOnlyInRows(Outcome expected, Outcome actual) {
        return expected instanceof Outcome.Rows first
                && actual instanceof Outcome.Rows second
                && first.columns().equals(second.columns())
                && !first.equals(second);
    }

    /** MySQL's index lookups contradict its {@code =} operator, for example on -0 and on prefixes of "ß" and "ss". */
    private static String removeIndexAccess(String sql) {
        return sql.matches("(?s)(SELECT .* FROM|DELETE FROM|UPDATE) t .*")
                ? sql.replaceFirst(" FORCE INDEX \\(\\w+\\)", "").replaceFirst(" ", " /*+ NO_INDEX(t) */ ")
                : sql;
    }

    /**
     * The literals of a select list stay: MySQL derives the type of a placeholder there from its context, not its
     * value.
     */
    private static Outcome executeStatement(Connection connection, String sql, boolean prepared) {
        if (!prepared) {
            return Outcome.executeStatement(connection, sql);
        }
        int start = sql.startsWith("SELECT") ? sql.lastIndexOf(" FROM t") : 0;
        ParameterizedStatement suffix = ParameterizedStatement.extractLiterals(sql.substring(start));
        return new ParameterizedStatement(sql.substring(0, start) + suffix.text(), suffix.values())
                .executeOn(connection);
    }

    /** MySQL refuses to convert a computed string to a smaller character set; Quorate checks each value instead. */
    private static boolean isAcceptedConversion(Outcome expected, Outcome actual) {
        return expected instanceof Outcome.Failure failure
                && failure.message().matches("Illegal mix of collations.*COERCIBLE.*")
                && actual instanceof Outcome.Rows;
    }

    /** Only MySQL counts copied rows, and either server may report any one of several invalid actions. */
    private static boolean areEquivalentDdlOutcomes(String sql, Outcome expected, Outcome actual) {
        if (!sql.matches("(?is)(ALTER|CREATE INDEX|DROP INDEX) .*")) {
            return false;
        }
        if (expected instanceof Outcome.Update || actual instanceof Outcome.Update) {
            return expected.getClass() == actual.getClass();
        }
        // MySQL has two codes for a default that a new character set cannot hold.
        return (expected.hasErrorCode(3854) && actual.hasErrorCode(ErrorCode.INVALID_DEFAULT.getNumber()))
                || (isValueError(expected) && isValueError(actual))
                || (sql.contains(DdlGenerator.ACTION_SEPARATOR)
                        && !actual.hasErrorCode(ErrorCode.INTERNAL_ERROR.getNumber()));
    }

    /**
     * Returns whether a row did not fit. Which of several such rows or columns is reported depends on the algorithm;
     * {@link ValueDifferentialIT} compares the exact code for single values.
     */
    private static boolean isValueError(Outcome outcome) {
        return IntStream.of(1062, 1138, 1264, 1265, 1292, 1366, 1406, 3140, 3144)
                .anyMatch(outcome::hasErrorCode);
    }
}
