package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.commit.CommitService;
import io.quorate.language.parse.ExpressionDeclaration;
import io.quorate.language.parse.StatementParser;
import io.quorate.language.stored.PortableExpression;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.StoredExpression;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.GroupVersion;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored expression of an earlier release keeps its meaning, so that an upgrade rejects no write. */
class StoredYearUpgradeTest extends EngineTestBase {
    @BeforeEach
    void raiseToVersion2() {
        CommitService.adaptCallback(
                        callback -> log.submit(log.getWritableEpoch(), GroupVersion.V2.encodeEntry(), callback))
                .join();
    }

    @Test
    void acceptsNegativeDifferenceAfterUpgrade() {
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, d DATE, n INT AS (YEAR(d) - 2000))",
                "CREATE TABLE v (d DATE CHECK (YEAR(d) - 2000 < 50))",
                "INSERT INTO u (id, d) VALUES (1, '1970-01-01')",
                "INSERT INTO v VALUES ('1970-01-01')");
        engine.raiseGroupVersion();

        assertThat(first.execute("INSERT INTO u (id, d) VALUES (2, '1970-01-01')"))
                .isEqualTo("ok 1");
        assertThat(first.execute("INSERT INTO v VALUES ('1970-01-01')")).isEqualTo("ok 1");
        assertThat(first.execute("UPDATE u SET id = 3 WHERE id = 1")).isEqualTo("ok 1");
        assertThat(first.execute("SELECT id, n FROM u")).isEqualTo("2|-30; 3|-30");
    }

    @Test
    void keepsResultsOfOldExpressionsAfterUpgrade() {
        first.executeAll(
                "CREATE TABLE u (s CHAR(20), n INT, c CHAR(20) AS (n * 1.000), CHECK (TIMEDIFF(s, '890:00:00') > 0))");
        engine.raiseGroupVersion();

        assertThat(first.execute("INSERT INTO u (s, n) VALUES ('900:00:00', 0)"))
                .isEqualTo("ok 1");
        assertThat(first.execute("SELECT c FROM u")).isEqualTo("0.000");
    }

    @Test
    void keepsDateInOldIntegerColumnAfterUpgradeAndReload() {
        first.executeAll(
                "CREATE TABLE u (d DATE, n INT AS (d), m INT AS (COALESCE(d)), CHECK (d IS NOT NULL OR n IN (1 / 0, 2.0)))");
        engine.raiseGroupVersion();
        first.executeAll("INSERT INTO u (d) VALUES ('2024-01-31')");
        assertThat(first.execute("SELECT n, m FROM u")).isEqualTo("20240131|20240131");

        String definition = readDefinition();
        first.executeAll("DROP TABLE u", definition, "INSERT INTO u (d) VALUES ('2024-01-31')");

        assertThat(first.execute("SELECT n, m FROM u")).isEqualTo("20240131|20240131");
    }

    @Test
    void rejectsNegativeDifferenceInNewTable() {
        engine.raiseGroupVersion();
        first.executeAll("CREATE TABLE u (d DATE, n INT AS (YEAR(d) - 2000))");
        String reply = first.execute("INSERT INTO u (d) VALUES ('1970-01-01')");

        assertThat(reply).isEqualTo("error 1690");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void printsDefinitionThatAcceptsTheRowsOfAnOldTable(boolean keepsVersionComment) {
        first.executeAll(
                "CREATE TABLE u (d DATE, y INT AS (YEAR(d)), n INT AS (YEAR(d) - 2000), CHECK (YEAR(d) - 2000 < 50))");
        engine.raiseGroupVersion();
        String definition = readDefinition();
        first.executeAll(
                "DROP TABLE u",
                prepareDefinition(definition, keepsVersionComment),
                "INSERT INTO u (d) VALUES ('1970-01-01')");

        assertThat(first.execute("SELECT n FROM u")).isEqualTo("-30");
        assertThat(definition).contains("AS (year(`d`) /*!999999 QUORATE_EXPRESSION_V2 */)");
    }

    @Test
    void keepsReadingStringsOfOldExpressionsAfterUpgrade() {
        String columns = " (s CHAR(20), d DATE AS (CONCAT(s, ' ')), CHECK (DATE(CONCAT(s, ' ')) IS NOT NULL))";
        first.executeAll("CREATE TABLE u" + columns, "CREATE TABLE v (d DATE CHECK (d > '20200101 '))");
        engine.raiseGroupVersion();
        first.executeAll("CREATE TABLE w" + columns);

        assertThat(first.execute("INSERT INTO u (s) VALUES ('20200102')")).isEqualTo("ok 1");
        assertThat(first.execute("INSERT INTO v VALUES ('2020-01-02')")).isEqualTo("ok 1");
        assertThat(first.execute("INSERT INTO w (s) VALUES ('20200102')")).isEqualTo("error 1292");
    }

    @Test
    void opensTableWhoseConstantOverflowsInVersion3() {
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, n INT AS (id + -(YEAR('1970-01-01') - 2000)))",
                "INSERT INTO u (id) VALUES (1)");
        engine.raiseGroupVersion();
        first.executeAll("INSERT INTO u (id) VALUES (2)");

        assertThat(first.execute("SELECT n FROM u")).isEqualTo("31; 32");
    }

    @Test
    void parsesStoredTimeLiteralOutOfRange() {
        Node.Literal literal = (Node.Literal) StatementParser.parseExpression("TIME'900:00:00'");

        assertThat(literal.value()).isEqualTo(Duration.ofHours(900));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void printsConstantsWithTheirOldMeaning(boolean keepsVersionComment) {
        reloadAfterUpgrade(
                "d DATE, s VARCHAR(9), n BIGINT AS (ABS(0x20000000000001) + LENGTH(s)), CHECK (d > '19700101\\r'), CHECK (s <> '1\\r')",
                keepsVersionComment);

        assertThat(first.execute("INSERT INTO u (d, s) VALUES ('1970-01-01', '1')"))
                .isEqualTo("error 3819");
        assertThat(first.execute("INSERT INTO u (d, s) VALUES ('1970-01-02', '1')"))
                .isEqualTo("ok 1");
        assertThat(first.execute("SELECT n FROM u")).isEqualTo("9007199254740994");
    }

    @Test
    void reloadsComparisonWithTimeOutOfRange() {
        List<Column> columns = ((CreateTable) DdlParser.parseStatement("CREATE TABLE u (t TIME(1))", "test"))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC)
                .columns();
        StoredExpression condition =
                new StoredExpression("(`t` between TIME'-00:00:00.5' and TIME'839:00:00')", List.of(0));
        engine.raiseGroupVersion();
        first.executeAll(
                "CREATE TABLE u (t TIME(1), CHECK (" + PortableExpression.formatText(condition, columns) + "))");

        assertThat(first.execute("INSERT INTO u (t) VALUES ('838:59:59'), ('-00:00:00.5')"))
                .isEqualTo("ok 2");
        assertThat(first.execute("INSERT INTO u (t) VALUES ('-00:00:00.6')")).isEqualTo("error 3819");
    }

    @Test
    void reloadsComparisonWithZeroDate() {
        reloadAfterUpgrade(
                "d DATE, CHECK (d NOT IN ('0000-00-00', '1970-01-01')), CHECK (d BETWEEN '0000-00-00' AND '2100-01-01')");

        assertThat(first.execute("INSERT INTO u VALUES ('2020-01-01')")).isEqualTo("ok 1");
        assertThat(first.execute("INSERT INTO u VALUES ('1970-01-01')")).isEqualTo("error 3819");
    }

    @Test
    void reloadsDateThatWasGeneratedFromTextWithWhiteSpace() {
        reloadAfterUpgrade("s VARCHAR(20), d DATE AS (DATE(s)) STORED");
        first.executeAll("SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'", "INSERT INTO u (s) VALUES ('20200102\\r')");
        String reply = first.execute("SELECT d FROM u");

        assertThat(reply).isEqualTo("2020-01-02");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reloadsListWithInvalidDates(boolean keepsVersionComment) {
        reloadAfterUpgrade(
                "id INT, d DATE, CHECK (id > 0 OR d IN ('2020-02-30', '', '2020-00-00', '2020-01-02'))",
                keepsVersionComment);

        assertThat(first.execute("INSERT INTO u VALUES (1, '2020-03-01'), (0, '2020-01-02')"))
                .isEqualTo("ok 2");
        assertThat(first.execute("INSERT INTO u VALUES (0, '2020-03-01')")).isEqualTo("error 3819");
    }

    @Test
    void reloadsPositionThatWasGeneratedFromLatin1Text() {
        reloadAfterUpgrade("s CHAR(3) CHARSET latin1, n INT AS (FIND_IN_SET(s, 'e')) STORED");
        first.executeAll("INSERT INTO u (s) VALUES ('é')");
        String reply = first.execute("SELECT n FROM u");

        assertThat(reply).isEqualTo("0");
    }

    @Test
    void reloadsTimeOutOfRangeOutsideComparison() {
        StoredExpression expression = new StoredExpression("hour(TIME'839:00:00')", List.of());
        engine.raiseGroupVersion();
        first.executeAll("CREATE TABLE v (id INT, n INT AS (hour(TIME'838:00:00')))");
        String reply = first.execute("CREATE TABLE u (id INT, n INT AS ("
                + PortableExpression.formatVersionedText(expression, List.of()) + "))");

        assertThat(reply).isEqualTo("ok 0");
    }

    @Test
    void reloadsListBesideComputedDate() {
        reloadAfterUpgrade("d DATE, CHECK (d + INTERVAL 0 DAY IN ('20200103\\r', '2020-01-04'))");

        assertThat(first.execute("INSERT INTO u VALUES ('2020-01-03')")).isEqualTo("ok 1");
        assertThat(first.execute("INSERT INTO u VALUES ('2020-01-05')")).isEqualTo("error 3819");
    }

    @Test
    void reloadsEachExpressionWithItsOwnVersion() {
        first.executeAll("CREATE TABLE u (d DATE, a INT AS (YEAR(d) - 2000), CHECK (YEAR(d) > 1))");
        engine.raiseGroupVersion();
        String mixedDefinition =
                readDefinition().replace("\n)", ", b INT AS (YEAR(d) - 1960), CONSTRAINT c CHECK (YEAR(d) > 2))");
        first.executeAll("DROP TABLE u", mixedDefinition);
        String definition = readDefinition();
        first.executeAll("DROP TABLE u", definition);

        assertThat(readDefinition())
                .isEqualTo(definition)
                .contains("> 1) /*!999999 QUORATE_EXPRESSION_V2 */)", "- 2000) /*!999999", "> 2))", "- 1960))");
        assertThat(first.execute("INSERT INTO u (d) VALUES ('1970-01-01')")).isEqualTo("ok 1");
        assertThat(first.execute("INSERT INTO u (d) VALUES ('1950-01-01')")).isEqualTo("error 1690");
    }

    /** An earlier release prints no version comment. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            s VARCHAR(20), g DATE AS (DATE(s)) STORED                      | '20200102\\r' | 2020-01-02
            s CHAR(3) CHARSET latin1, g INT AS (FIND_IN_SET(s, 'e')) STORED | 'é'          | 0
            s TIME, g INT AS (s < TIME'839:00:00')                         | '01:00:00'    | 1
            s DATE, g INT AS (s IS NULL OR s IN ('2020-02-30', '2020-01-02')) | NULL       | 1
            s DATE, g INT AS (s IN ('20200103\\r', '2020-01-04'))          | '2020-01-03'  | 1
            s DATE, g INT AS (YEAR(s) - 2000)                              | '1970-01-01'  | -30
            s INT, g BIGINT AS (ABS(0x20000000000001) + s)                 | 0             | 9007199254740993
            """)
    void reloadsDumpOfEarlierRelease(String elements, String operand, String expected) {
        String create = "CREATE TABLE u (" + elements + ")";
        String insert = "INSERT INTO u (s) VALUES (" + operand + ")";
        engine.raiseGroupVersion();
        first.executeAll("SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO', quorate_expression_v2 = ON", create, insert);
        assertThat(first.execute("SELECT g FROM u")).isEqualTo(expected);
        assertThat(readDefinition()).contains(ExpressionDeclaration.VERSION_2_COMMENT);

        first.executeAll(
                "SET quorate_expression_v2 = DEFAULT",
                "DROP TABLE u",
                create.replaceFirst("\\)( STORED)?\\)$", " /*!999999 QUORATE_EXPRESSION_V2 */$0"),
                insert);
        assertThat(first.execute("SELECT g FROM u")).isEqualTo(expected);
    }

    @Test
    void selectsVersion2OnlyInSessionWithVariable() {
        engine.raiseGroupVersion();
        first.executeAll(
                "SET quorate_expression_v2 = ON",
                "CREATE TABLE u (d DATE CHECK (YEAR(d) - 2000 < 50))",
                "INSERT INTO u (d) VALUES ('1970-01-01')");
        second.executeAll("CREATE TABLE v (d DATE CHECK (YEAR(d) - 2000 < 50))");

        assertThat(first.execute("INSERT INTO v (d) VALUES ('1970-01-01')")).isEqualTo("error 3819");
    }

    private String readDefinition() {
        return first.execute("SHOW CREATE TABLE u").substring("u|".length());
    }

    /** MySQL ignores the version comment, so the printed expression must also keep its meaning without it. */
    private static String prepareDefinition(String definition, boolean keepsVersionComment) {
        String comment = " " + ExpressionDeclaration.VERSION_2_COMMENT;
        assertThat(definition).contains(comment);
        return keepsVersionComment ? definition : definition.replace(comment, "");
    }

    private void reloadAfterUpgrade(String elements) {
        reloadAfterUpgrade(elements, true);
    }

    /** Creates table u at group version 2, and again from its printed definition at the latest version. */
    private void reloadAfterUpgrade(String elements, boolean keepsVersionComment) {
        first.executeAll("CREATE TABLE u (" + elements + ")");
        engine.raiseGroupVersion();
        String definition = readDefinition();
        first.executeAll("DROP TABLE u", prepareDefinition(definition, keepsVersionComment));
    }
}
