package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.Collation;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the statements of one seed on Quorate and on MySQL, and collects the differences. */
final class DifferentialRun {
    record Result(List<String> differences, int comparedCount, int unsupportedCount) {}

    private static final int ROUND_COUNT = 8;
    private static final int WRITES_PER_ROUND = 10;
    private static final int QUERIES_PER_ROUND = 30;

    private static final List<String> METADATA_QUERIES = List.of("SHOW FULL COLUMNS FROM t", """
            SELECT column_name, data_type, character_maximum_length, character_octet_length, numeric_precision, numeric_scale,
              datetime_precision, character_set_name
            FROM information_schema.columns WHERE table_schema = DATABASE() ORDER BY ordinal_position""", """
            SELECT index_name, seq_in_index, column_name, non_unique, nullable
            FROM information_schema.statistics WHERE table_schema = DATABASE() ORDER BY 1, 2""");

    private final Connection quorate;
    private final Connection mysql;
    private final long seed;
    private final Random random;
    private final List<String> differences = new ArrayList<>();
    private String tableStatement = "";
    private String lastChange = "";
    private boolean hasDiverged;
    private int comparedCount;
    private int unsupportedCount;

    DifferentialRun(Connection quorate, Connection mysql, long seed) {
        this.quorate = quorate;
        this.mysql = mysql;
        this.seed = seed;
        random = Seeds.createRandom(seed);
    }

    Result compareServers() throws SQLException {
        // The reference uses its simplest algorithms: it copies the table in every ALTER, and reads no index ranges.
        // InnoDB's ranges miss rows of a CHAR column where a bound has a character below the space.
        assertThat(Outcome.executeStatement(mysql, "SET old_alter_table = ON, range_optimizer_max_mem_size = 1"))
                .isInstanceOf(Outcome.Update.class);
        DdlGenerator ddl = new DdlGenerator(random);
        Stream.of(
                        "CREATE DATABASE seed" + seed,
                        "USE seed" + seed,
                        "SET NAMES utf8mb4",
                        "SET time_zone = '%s'".formatted(random.nextBoolean() ? "+00:00" : "+05:30"))
                .forEach(this::compareChange);
        if (compareChange(ddl.generateCreateTable()) instanceof Outcome.Update) {
            for (int round = 0; round < ROUND_COUNT && !hasDiverged; round++) {
                TableDefinition table = readTable();
                runDataStatements(new DataStatementGenerator(table, random));
                compareChange(ddl.generateAlterTable(table));
                METADATA_QUERIES.forEach(this::compareChange);
                compareChange(new DataStatementGenerator(readTable(), random).getFullScan());
            }
        }
        compareStatement("DROP DATABASE seed" + seed);
        return new Result(differences, comparedCount, unsupportedCount);
    }

    private void runDataStatements(DataStatementGenerator statements) {
        for (int i = 0; i < WRITES_PER_ROUND; i++) {
            compareChange(statements.generateWrite());
            compareChange(statements.getFullScan());
        }
        for (int i = 0; i < QUERIES_PER_ROUND && !hasDiverged; i++) {
            compareStatement(statements.generateQuery());
        }
    }

    private TableDefinition readTable() throws SQLException {
        try (Statement statement = quorate.createStatement();
                ResultSet result = statement.executeQuery("SHOW CREATE TABLE t")) {
            assertThat(result.next()).isTrue();
            tableStatement = result.getString(2);
            return ((CreateTable) DdlParser.parseStatement(tableStatement, "test"))
                    .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
        }
    }

    /** Compares a statement that changes or reads the whole state; after a difference in one, the rest are skipped. */
    private @Nullable Outcome compareChange(String sql) {
        if (hasDiverged) {
            return null;
        }
        int differenceCount = differences.size();
        Outcome outcome = compareStatement(sql);
        hasDiverged = differences.size() > differenceCount;
        if (!(outcome instanceof Outcome.Rows)) {
            lastChange = sql;
        }
        return outcome;
    }

    private Outcome compareStatement(String sql) {
        Outcome actual = Outcome.executeStatement(quorate, sql);
        if (actual.hasErrorCode(ErrorCode.NOT_SUPPORTED.getNumber())) {
            unsupportedCount++;
            return actual;
        }
        comparedCount++;
        Outcome expected = Outcome.executeStatement(mysql, sql);
        if (!expected.matches(actual)
                && !isAcceptedConversion(expected, actual)
                && !(sql.startsWith("ALTER") && areEquivalentAlterOutcomes(sql, expected, actual))) {
            differences.add("seed %d: %s%n  mysql:   %s%n  quorate: %s%n  last change: %s%n  table: %s"
                    .formatted(
                            seed,
                            sql,
                            expected.describeDifference(actual),
                            actual.describeDifference(expected),
                            lastChange,
                            tableStatement.replace("\n ", "")));
        }
        return actual;
    }

    /** MySQL refuses to convert a computed string to a smaller character set; Quorate checks each value instead. */
    private static boolean isAcceptedConversion(Outcome expected, Outcome actual) {
        return expected instanceof Outcome.Failure failure
                && failure.message().matches("Illegal mix of collations.*COERCIBLE.*")
                && actual instanceof Outcome.Rows;
    }

    /** Only MySQL counts copied rows, and either server may report any one of several invalid actions. */
    private static boolean areEquivalentAlterOutcomes(String sql, Outcome expected, Outcome actual) {
        if (expected instanceof Outcome.Update || actual instanceof Outcome.Update) {
            return expected.getClass() == actual.getClass();
        }
        return (isValueError(expected) && isValueError(actual))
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
