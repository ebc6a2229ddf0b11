package io.quorate.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.RandomSchemas;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.CollationKeys;
import io.quorate.schema.value.BitAndYearValues;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.ColumnConversion;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import io.quorate.sql.metadata.DefinitionFormatter;
import io.quorate.testing.MysqlServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares collations, coercion and column conversion with a real MySQL server, without a cluster. */
class ValueDifferentialIT {
    @RegisterExtension
    static final MysqlServer MYSQL = new MysqlServer();

    private final ComparisonReport report = new ComparisonReport();
    private Connection connection;

    @BeforeEach
    void openDatabase() throws SQLException {
        connection = MYSQL.openConnection();
        executeAll("DROP DATABASE IF EXISTS test", "CREATE DATABASE test", "USE test", "SET NAMES utf8mb4");
    }

    @AfterEach
    void closeConnection() throws SQLException {
        connection.close();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "BINARY")
    void ordersStringsAsMysql(Collation collation) {
        Random random = Seeds.createRandom(Seeds.listSeeds().findFirst().orElseThrow());
        RandomSchemas schemas = new RandomSchemas(random);
        Stream<String> characters = IntStream.concat(IntStream.range(0, 0x2200), random.ints(5_000, 0, 0x30000))
                .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
                .mapToObj(Character::toString);
        List<String> strings = Stream.concat(
                        characters, Stream.generate(schemas::generateString).limit(3_000))
                .filter(string -> string.codePoints().allMatch(collation.getCharacterSet()::containsCodePoint))
                .sorted(Comparator.comparing(string -> string.getBytes(UTF_8), CollationKeys.of(collation)::compare))
                .toList();
        String pairs = IntStream.range(1, strings.size())
                .mapToObj(i -> "(%s, %s, %d)"
                        .formatted(
                                SqlQuoting.quoteString(strings.get(i - 1)),
                                SqlQuoting.quoteString(strings.get(i)),
                                Integer.signum(CollationKeys.of(collation)
                                        .compare(
                                                strings.get(i - 1).getBytes(UTF_8),
                                                strings.get(i).getBytes(UTF_8)))))
                .collect(joining(","));
        executeAll(
                "CREATE TEMPORARY TABLE pairs (a TEXT, b TEXT, expected INT) COLLATE " + collation.getSqlName(),
                "INSERT INTO pairs VALUES " + pairs);

        assertThat(readRows("SELECT HEX(a), HEX(b), expected FROM pairs WHERE STRCMP(a, b) <> expected"))
                .isEmpty();
    }

    @Test
    void coercesValuesAsMysql() {
        Seeds.listSeeds().forEach(this::compareCoercions);

        report.assertAgreement();
    }

    private void compareCoercions(long seed) {
        Random random = Seeds.createRandom(seed);
        SqlLiterals literals = new SqlLiterals(new RandomSchemas(random), random);
        for (TypeKind kind : TypeKind.values()) {
            Column column = createTable(literals.schemas().generateType(kind));
            for (int i = 0; i < 30; i++) {
                Object generated = literals.generateValue(column.type());
                Object value = generated instanceof Float number
                        ? Double.valueOf(number)
                        : generated instanceof EnumValue enumValue ? enumValue.label() : generated;
                boolean ignore = random.nextInt(3) == 0;
                compareStoredValue(
                        column,
                        "INSERT %sINTO t VALUES (%s)"
                                .formatted(ignore ? "IGNORE " : "", SqlLiterals.formatLiteral(value)),
                        formatColumn(column),
                        () -> ignore
                                ? Coercion.coerceIgnoringErrors(value, column, ZoneOffset.UTC, 1, warning -> {})
                                : Coercion.coerce(value, column, ZoneOffset.UTC, 1));
                executeAll("DELETE FROM t");
            }
        }
    }

    @Test
    void convertsColumnsAsMysql() {
        Seeds.listSeeds().forEach(this::compareConversions);

        report.assertAgreement();
    }

    private void compareConversions(long seed) {
        Random random = Seeds.createRandom(seed);
        RandomSchemas schemas = new RandomSchemas(random);
        for (int i = 0; i < 200; i++) {
            Column source = createTable(schemas.generateType());
            Column target = source.withType(
                    random.nextBoolean() ? schemas.generateType() : schemas.generateSimilarType(source.type()));
            Object value = source.type().kind().isString() && random.nextBoolean()
                    ? Coercion.coerceIgnoringErrors(
                            Text.of(ValueFormat.format(
                                    new SqlLiterals(schemas, random).generateValue(target.type()), 3, ZoneOffset.UTC)),
                            source,
                            ZoneOffset.UTC,
                            1,
                            warning -> {})
                    : schemas.generateValue(source.type());
            executeAll("INSERT INTO t VALUES (" + SqlLiterals.formatLiteral(value) + ")");
            compareStoredValue(
                    target,
                    "ALTER TABLE t MODIFY " + formatColumn(target),
                    formatColumn(source) + " holding " + SqlLiterals.formatLiteral(value),
                    () -> ColumnConversion.convertValue(
                            value, source.type(), target, ZoneOffset.UTC, ConversionVersion.LATEST));
        }
    }

    @ParameterizedTest
    @CsvSource({"60, 8", "255, 8", "255, 64"})
    void shortensVarcharAsMysql(int sourceLength, int targetLength) {
        Column source = createTable(ColumnType.ofVarchar(sourceLength, Collation.DEFAULT));
        Column target = source.withType(ColumnType.ofVarchar(targetLength, Collation.DEFAULT));
        Text value = Text.of("x".repeat(sourceLength));
        executeAll("INSERT INTO t VALUES (" + SqlLiterals.formatLiteral(value) + ")");

        compareStoredValue(
                target,
                "ALTER TABLE t MODIFY " + formatColumn(target),
                formatColumn(source),
                () -> ColumnConversion.convertValue(
                        value, source.type(), target, ZoneOffset.UTC, ConversionVersion.LATEST));

        report.assertAgreement();
    }

    private void compareStoredValue(Column column, String sql, String context, Supplier<Object> computation) {
        Outcome outcome = Outcome.executeStatement(connection, sql);
        String expected = outcome instanceof Outcome.Failure failure
                ? "error " + failure.errorCode()
                : readRows("SELECT c FROM t").getFirst().getFirst();
        String actual;
        try {
            Object value = computation.get();
            actual = Outcome.describeValue(
                    column.type().kind().isBitOrYear()
                            ? BitAndYearValues.toBytes((Number) value, column.type())
                            : ValueFormat.toBytes(value, column.type().scale(), ZoneOffset.UTC));
        } catch (SqlException e) {
            if (e.getCode() == ErrorCode.NOT_SUPPORTED) {
                report.addExemption(sql.startsWith("ALTER") ? Exemption.UNSUPPORTED_CONVERSION : Exemption.UNSUPPORTED);
                return;
            }
            actual = "error " + e.getCode().getNumber();
        }
        if (actual.equals(expected)) {
            report.addMatch();
        } else {
            report.addDifference("%s: %s: mysql=%s quorate=%s".formatted(context, sql, expected, actual));
        }
    }

    private Column createTable(ColumnType type) {
        Column column = Column.of(0, "c", type, false);
        executeAll("DROP TEMPORARY TABLE IF EXISTS t", "CREATE TEMPORARY TABLE t (" + formatColumn(column) + ")");
        return column;
    }

    private static String formatColumn(Column column) {
        return DefinitionFormatter.formatColumn(column, Collation.DEFAULT, ZoneOffset.UTC);
    }

    private List<List<String>> readRows(String query) {
        return ((Outcome.Rows) Outcome.executeStatement(connection, query)).rows();
    }

    private void executeAll(String... statements) {
        for (String sql : statements) {
            assertThat(Outcome.executeStatement(connection, sql))
                    .as("%.200s", sql)
                    .isInstanceOf(Outcome.Update.class);
        }
    }
}
