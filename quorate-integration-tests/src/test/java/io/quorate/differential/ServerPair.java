package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.testing.SqlAssertions;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs statements on Quorate and on MySQL, and collects the differences between their outcomes. */
final class ServerPair {

    /** MySQL has crashed or closed its connection. */
    static final class ReferenceLostException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ReferenceLostException(String sql, Throwable cause) {
            super("lost the connection to MySQL in " + sql, cause);
        }
    }

    /** The errors that MySQL gives for some parameters but not for equal literals. Quorate treats both alike. */
    private static final Set<Integer> PARAMETER_ERRORS = Set.of(1264, 1267, 1364, 3854, 3988);

    private static final Pattern UPSERT =
            Pattern.compile("(?s)INSERT INTO t \\(.* ON DUPLICATE KEY UPDATE (\\w+) = .*");

    private static final Pattern SELECT_LIST_INTEGER = Pattern.compile("\\d{1,18}");
    private static final Pattern SELECT_LIST_STRING = Pattern.compile("'[\\p{ASCII}&&[^-:]]*'");

    /** The errors for a negative number in a BIGINT UNSIGNED, and for a binary string in a text or JSON column. */
    private static final Set<Integer> LITERAL_ERRORS = Set.of(1264, 1366, 3144);

    private final Connection quorate;
    private final Connection mysql;
    private final ComparisonReport report;
    private int differenceCount;

    /** Creates and selects {@code database} on both servers. */
    ServerPair(Connection quorate, Connection mysql, String database, ComparisonReport report) {
        this.report = report;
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
        return differenceCount;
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
        if (prepared && hasSelectListParameters(sql) && isSelectedForStringParameters(sql)) {
            compareExecution(sql, true, true, context);
        }
        return compareExecution(sql, prepared, false, context);
    }

    /** With {@code bindsStrings}, both servers get the plain strings of a select list as parameters. */
    private Outcome compareExecution(String sql, boolean prepared, boolean bindsStrings, String context) {
        Outcome actual = executeOnQuorate(sql, prepared, bindsStrings);
        if (actual.hasErrorCode(ErrorCode.NOT_SUPPORTED.getNumber())) {
            report.addRefusal(((Outcome.Failure) actual).message());
            return actual;
        }
        String referenceSql = removeMembershipLookups(removeIndexAccess(sql));
        boolean rejectedValue = prepared && LITERAL_ERRORS.stream().anyMatch(actual::hasErrorCode);
        Outcome expected = callReference(
                sql,
                () -> rejectedValue
                        ? executeAndRollBack(mysql, referenceSql, true)
                        : executeOnReference(referenceSql, prepared, bindsStrings));
        boolean rejectedParameter = PARAMETER_ERRORS.stream().anyMatch(expected::hasErrorCode);
        Exemption exemption = null;
        if (prepared && actual instanceof Outcome.Rows && expected.hasErrorCode(Outcome.Failure.UNREADABLE_ENUM)) {
            exemption = Exemption.UNREADABLE_BINARY_RESULT;
            actual = Outcome.executeStatement(quorate, sql);
            expected = callReference(sql, () -> Outcome.executeStatement(mysql, referenceSql));
        } else if (prepared && !expected.matches(actual) && (rejectedValue || rejectedParameter)) {
            exemption = rejectedParameter ? Exemption.PARAMETER_AS_LITERAL : Exemption.UNCHECKED_PARAMETER;
            expected = callReference(sql, () -> new ParameterizedStatement(referenceSql, List.of()).executeOn(mysql));
        } else if (isAlteration(sql)
                && expected instanceof Outcome.Update
                && actual.equals(new Outcome.Update(0))
                && !sql.contains("ALGORITHM=COPY")) {
            // The reference always copies the table and counts its rows. A change without a copy affects none.
            expected = new Outcome.Update(0);
        }
        boolean matches = expected.matches(actual);
        exemption = matches ? exemption : findExemption(sql, expected, actual);
        if (exemption == Exemption.OTHER_ROW_ERROR) {
            System.out.printf("other row error: %s%n  %s%n  %s%n  %s%n", sql, expected, actual, context);
        }
        if (exemption != null) {
            report.addExemption(exemption);
        } else if (matches) {
            report.addMatch();
        } else {
            addDifference((prepared ? "(prepared) " : "") + sql, expected, actual, context);
        }
        return actual;
    }

    /**
     * Compares the rows of a query without the descriptions of its columns, which in MySQL depend on whether the plan has
     * a temporary table or has turned an outer join into an inner one. Returns Quorate's outcome.
     */
    Outcome compareRows(String sql, boolean prepared, String context) {
        BiFunction<Connection, String, Outcome> execution = (connection, text) -> prepared
                ? ParameterizedStatement.extractLiterals(text).executeOn(connection)
                : Outcome.executeStatement(connection, text);
        Outcome actual = execution.apply(quorate, sql);
        Outcome expected = callReference(sql, () -> execution.apply(mysql, removeMembershipLookups(sql)));
        if ((expected instanceof Outcome.Rows first && actual instanceof Outcome.Rows second)
                ? first.rows().equals(second.rows())
                : expected.matches(actual)) {
            report.addMatch();
        } else {
            addDifference((prepared ? "(prepared) " : "") + sql, expected, actual, context);
        }
        return actual;
    }

    /** Sends the same parameters to both servers. A write is compared by the rows that it leaves, and rolled back. */
    void compareParameters(ParameterizedStatement statement, String context) {
        List<Outcome> actual = executeAndReadTable(quorate, statement);
        if (actual.getFirst().hasErrorCode(ErrorCode.NOT_SUPPORTED.getNumber())) {
            report.addRefusal(((Outcome.Failure) actual.getFirst()).message());
            return;
        }
        List<Outcome> expected = callReference(statement.text(), () -> executeAndReadTable(mysql, statement));
        if (expected.getFirst() instanceof Outcome.Failure failure && !failure.matches(actual.getFirst())) {
            if (isOverflow(failure) && isOverflow(actual.getFirst())) {
                report.addExemption(Exemption.OTHER_OVERFLOW_ERROR);
                return;
            }
            if (failure.message().contains("BIGINT UNSIGNED value is out of range in '-(")) {
                report.addExemption(Exemption.NEGATED_UNSIGNED_PARAMETER);
                return;
            }
        }
        IntStream.range(0, actual.size())
                .filter(index -> !expected.get(index).matches(actual.get(index)))
                .findFirst()
                .ifPresentOrElse(
                        index -> addDifference(
                                statement.text(),
                                expected.get(index),
                                actual.get(index),
                                "parameters: " + statement.values() + ", " + context),
                        report::addMatch);
    }

    private static boolean isOverflow(Outcome outcome) {
        return IntStream.of(1264, 1292, 1690).anyMatch(outcome::hasErrorCode);
    }

    private static List<Outcome> executeAndReadTable(Connection connection, ParameterizedStatement statement) {
        if (statement.text().startsWith("SELECT")) {
            return List.of(statement.executeOn(connection));
        }
        Outcome.executeStatement(connection, "BEGIN");
        List<Outcome> outcomes = List.of(
                statement.executeOn(connection), Outcome.executeStatement(connection, "SELECT * FROM t ORDER BY id"));
        Outcome.executeStatement(connection, "ROLLBACK");
        return outcomes;
    }

    /** Compares only whether the servers accept a statement, reject its syntax, or reject it for another reason. */
    void compareAcceptance(String sql, Outcome actual, Supplier<Outcome> reference) {
        if (actual.hasErrorCode(ErrorCode.NOT_SUPPORTED.getNumber())) {
            report.addExemption(Exemption.UNSUPPORTED_SYNTAX);
            return;
        }
        Outcome expected = callReference(sql, reference);
        int syntaxError = ErrorCode.PARSE_ERROR.getNumber();
        if ((expected instanceof Outcome.Failure) != (actual instanceof Outcome.Failure)
                || actual.hasErrorCode(ErrorCode.INTERNAL_ERROR.getNumber())) {
            addDifference(sql, expected, actual, "compared by acceptance");
        } else if (expected.hasErrorCode(syntaxError) != actual.hasErrorCode(syntaxError)) {
            System.out.printf("other first error: %s%n  %s%n  %s%n", sql, expected, actual);
            report.addExemption(Exemption.OTHER_FIRST_ERROR);
        } else {
            report.addMatch();
        }
    }

    static Outcome executeAndRollBack(Connection connection, String sql, boolean prepared) {
        Outcome.executeStatement(connection, "BEGIN");
        Outcome outcome = executeStatement(connection, sql, prepared);
        Outcome.executeStatement(connection, "ROLLBACK");
        return outcome;
    }

    private void addDifference(String sql, Outcome expected, Outcome actual, String context) {
        differenceCount++;
        report.addDifference("statement: %s%n  mysql:   %s%n  quorate: %s%n  %s"
                .formatted(
                        sql,
                        expected.describeDifference(actual),
                        actual.describeDifference(expected),
                        describeInputRow(sql, expected, actual) + context));
    }

    /** Returns the row of the table for which an expression has different values, if that is the difference. */
    private String describeInputRow(String sql, Outcome expected, Outcome actual) {
        int start = sql.lastIndexOf(" FROM t ORDER BY ");
        return start > 0
                        && expected instanceof Outcome.Rows first
                        && actual instanceof Outcome.Rows second
                        && Outcome.executeStatement(mysql, "SELECT *" + sql.substring(start))
                                instanceof Outcome.Rows table
                ? "input: %s%n  "
                        .formatted(table.rows().stream()
                                .skip(Math.max(
                                        0,
                                        Arrays.mismatch(
                                                first.rows().toArray(),
                                                second.rows().toArray())))
                                .findFirst()
                                .orElse(List.of()))
                : "";
    }

    /** An integer as a parameter of a select list must act as the literal that MySQL gets. */
    private Outcome executeOnQuorate(String sql, boolean prepared, boolean bindsStrings) {
        return prepared && hasSelectListParameters(sql)
                ? executeWithParameters(quorate, sql, bindsStrings ? SELECT_LIST_STRING : SELECT_LIST_INTEGER)
                : executeStatement(quorate, sql, prepared);
    }

    /** The literals whose text decides the type of the result stay. */
    private static boolean hasSelectListParameters(String sql) {
        return sql.contains(" AS e FROM t")
                && !sql.matches("(?s).*( AS \\w+|ROUND|TRUNCATE|FLOOR|CEIL|TIME|TIMESTAMP|TIMEDIFF|CONVERT_TZ)\\(.*");
    }

    /** Selects half of the select lists for an additional comparison with string parameters. */
    private static boolean isSelectedForStringParameters(String sql) {
        return sql.chars().filter(Character::isDigit).count() % 2 == 0;
    }

    private static Outcome executeWithParameters(Connection connection, String sql, Pattern literals) {
        return ParameterizedStatement.extractLiterals(
                        sql, literals.asMatchPredicate().negate())
                .executeOn(connection);
    }

    /** Under IGNORE, MySQL stores a negative parameter in an unsigned column as the maximum, but its literal as 0. */
    private Outcome executeOnReference(String sql, boolean prepared, boolean bindsStrings) {
        if (bindsStrings) {
            return executeWithParameters(mysql, sql, SELECT_LIST_STRING);
        }
        return prepared && sql.startsWith("INSERT IGNORE")
                ? ParameterizedStatement.extractLiterals(sql, literal -> literal.matches("-\\d+"))
                        .executeOn(mysql)
                : executeStatement(mysql, sql, prepared);
    }

    private <T> T callReference(String sql, Supplier<T> call) {
        try {
            return call.get();
        } catch (AssertionError driverError) {
            if (isReferenceLost()) {
                throw new ReferenceLostException(sql, driverError);
            }
            throw driverError;
        }
    }

    /** MySQL's index lookups contradict its {@code =} operator, for example on -0 and on prefixes of "ß" and "ss". */
    private static String removeIndexAccess(String sql) {
        return sql.matches("(?s)(SELECT .* FROM|DELETE FROM|UPDATE) t .*")
                ? sql.replaceFirst(" FORCE INDEX \\(\\w+\\)", "").replaceFirst(" ", " /*+ NO_INDEX(t) */ ")
                : sql;
    }

    /**
     * Negates the signed integer of each IN subquery of {@link JoinGenerator} twice. MySQL's lookup of a plain column in
     * the automatic index of a derived table can match rows that fail the subquery's conditions.
     */
    private static String removeMembershipLookups(String sql) {
        return sql.replaceAll(" IN \\(SELECT (x\\d+\\.)", " IN (SELECT - -$1");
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

    private static boolean isAlteration(String sql) {
        return sql.matches("(?is)(ALTER TABLE|CREATE (UNIQUE )?INDEX|DROP INDEX) .*");
    }

    private boolean isUpsertOfNullableColumn(String sql) {
        Matcher upsert = UPSERT.matcher(sql);
        if (!upsert.matches()) {
            return false;
        }
        String query = "SELECT COUNT(*) FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = DATABASE()"
                + " AND TABLE_NAME = 't' AND IS_NULLABLE = 'YES' AND COLUMN_NAME = '%s'".formatted(upsert.group(1));
        try {
            return SqlAssertions.queryLong(mysql, query) == 1;
        } catch (SQLException e) {
            throw new AssertionError("cannot read the nullability of column=" + upsert.group(1), e);
        }
    }

    /** Returns MySQL's COLUMN_TYPE, or an empty string if table t has no such column. */
    private String readColumnType(String columnName) {
        try (PreparedStatement query = mysql.prepareStatement("SELECT COLUMN_TYPE FROM information_schema.COLUMNS"
                + " WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = 't' AND COLUMN_NAME = ?")) {
            query.setString(1, columnName);
            try (ResultSet result = query.executeQuery()) {
                return result.next() ? result.getString(1) : "";
            }
        } catch (SQLException e) {
            throw new AssertionError("cannot read the type of column=" + columnName, e);
        }
    }

    private @Nullable Exemption findExemption(String sql, Outcome expected, Outcome actual) {
        if (expected instanceof Outcome.Update(long expectedCount, long _)
                && actual instanceof Outcome.Update(long actualCount, long _)
                && expectedCount > actualCount
                && isUpsertOfNullableColumn(sql)) {
            // The caller compares the whole table next.
            return Exemption.UNCHANGED_ROW_COUNTED;
        }
        if (EquivalentStatements.findEquivalent(sql, actual, this::readColumnType)
                .map(other -> callReference(other, () -> executeAndRollBack(mysql, removeIndexAccess(other), false)))
                .filter(actual::matches)
                .isPresent()) {
            return Exemption.REFERENCE_CONTRADICTION;
        }
        if (!isAlteration(sql)
                || !(expected instanceof Outcome.Failure && actual instanceof Outcome.Failure)
                || actual.hasErrorCode(ErrorCode.INTERNAL_ERROR.getNumber())
                || actual.hasErrorCode(ErrorCode.PARSE_ERROR.getNumber())) {
            return null;
        }
        if (expected.hasErrorCode(1265) && actual.hasErrorCode(1138)) {
            return Exemption.NULL_REPORTED_AS_TRUNCATION;
        }
        if (isValueError(expected) && isValueError(actual)) {
            return Exemption.OTHER_ROW_ERROR;
        }
        return sql.contains(DdlGenerator.ACTION_SEPARATOR) ? Exemption.OTHER_ACTION_ERROR : null;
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
