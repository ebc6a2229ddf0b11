package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.RandomSchemas;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.sql.metadata.DefinitionFormatter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Adds random generated columns and CHECK constraints to a table with rows, and compares writes and ALTERs under them. */
final class StoredExpressionRun {
    private static final int ROUND_COUNT = 4;
    private static final int WRITES_PER_ROUND = 6;

    private static final Map<Character, List<String>> TYPES_BY_CATEGORY = new TreeMap<>(Map.of(
            ExpressionGenerator.NUMBER, List.of("BIGINT", "DECIMAL(50,4)", "DOUBLE"),
            ExpressionGenerator.STRING, List.of("VARCHAR(200) CHARACTER SET utf8mb4", "VARBINARY(700)"),
            ExpressionGenerator.DATE_TIME, List.of("DATE", "DATETIME(3)", "CHAR(30)"),
            ExpressionGenerator.TIME, List.of("TIME(2)"),
            ExpressionGenerator.PREDICATE, List.of("BOOL")));

    private final Connection quorate;
    private final Connection mysql;
    private final ServerPair servers;
    private final Random random;
    private final RandomSchemas schemas;
    private final long seed;
    private String definition = "";

    StoredExpressionRun(Connection quorate, Connection mysql, long seed, ComparisonReport report) {
        this.quorate = quorate;
        this.mysql = mysql;
        this.seed = seed;
        servers = new ServerPair(quorate, mysql, "stored" + seed, report);
        random = Seeds.createRandom(seed);
        schemas = new RandomSchemas(random);
    }

    void compareServers() throws SQLException {
        if (compareChange(DefinitionFormatter.formatTable(schemas.generateTable(), 1, ZoneOffset.UTC))) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                TableDefinition table = readTable();
                compareWrites(table);
                boolean addsCheck = random.nextInt(3) == 0;
                if (compareChange("ALTER TABLE t ADD " + (addsCheck ? generateCheck(table) : generateColumn(table)))) {
                    checkPrintedDefinitions();
                    compareWrites(table);
                    compareTypeChange(table);
                    compareChange("ALTER TABLE t DROP " + (addsCheck ? "CHECK g" : "g"));
                }
            }
        }
        servers.compareStatement("DROP DATABASE stored" + seed, false, "");
    }

    private String generateCheck(TableDefinition table) {
        return "CONSTRAINT g CHECK (" + generateExpression(table, ExpressionGenerator.PREDICATE) + ")";
    }

    private String generateColumn(TableDefinition table) {
        char category = schemas.chooseElement(List.copyOf(TYPES_BY_CATEGORY.keySet()));
        return "g %s AS (%s) %s"
                .formatted(
                        schemas.chooseElement(TYPES_BY_CATEGORY.get(category)),
                        generateExpression(table, category),
                        schemas.chooseElement(List.of("STORED", "VIRTUAL", "STORED UNIQUE", "VIRTUAL, ADD KEY (g)")));
    }

    private String generateExpression(TableDefinition table, char category) {
        return new ExpressionGenerator(table, schemas, random).generateExpression(category, random.nextInt(1, 3));
    }

    private void compareWrites(TableDefinition table) {
        DataStatementGenerator statements = new DataStatementGenerator(table, random);
        // The reference copies the table in every ALTER, and would fail on a warning that IGNORE has let pass.
        Stream.generate(statements::generateWrite)
                .filter(write -> !write.contains(" IGNORE "))
                .limit(WRITES_PER_ROUND)
                .forEach(write -> {
                    compareChange(write);
                    compareChange(statements.getFullScan());
                });
    }

    private void compareTypeChange(TableDefinition table) {
        Column column = schemas.chooseElement(table.columns());
        compareChange("ALTER TABLE t MODIFY "
                + DefinitionFormatter.formatColumn(
                        column.withType(schemas.generateSimilarType(column.type())),
                        Collation.DEFAULT,
                        ZoneOffset.UTC));
        compareChange(new DataStatementGenerator(table, random).getFullScan());
    }

    /** Dumps and imports create a table from the output of SHOW CREATE TABLE. MySQL rejects some of its own. */
    private void checkPrintedDefinitions() throws SQLException {
        assertThat(DefinitionFormatter.formatTable(readTable(), 1, ZoneOffset.UTC))
                .isEqualTo(definition);
        String reference = readDefinition(mysql);
        assertThat(DdlParser.listErrors(reference))
                .as(reference)
                .allMatch(error -> error.getCode() == ErrorCode.NOT_SUPPORTED
                        || Outcome.executeStatement(mysql, reference.replaceFirst("`t`", "`copy`"))
                                .hasErrorCode(error.getCode().getNumber()));
    }

    private TableDefinition readTable() throws SQLException {
        definition = readDefinition(quorate);
        return ((CreateTable) DdlParser.parseStatement(definition, "test"))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
    }

    private static String readDefinition(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SHOW CREATE TABLE t")) {
            assertThat(result.next()).isTrue();
            return result.getString(2);
        }
    }

    /** Returns whether both servers have made a change. After a difference, it skips the statement. */
    private boolean compareChange(String sql) {
        return servers.getDifferenceCount() == 0
                && servers.compareStatement(sql, false, "table of seed " + seed + ": " + definition.replace("\n ", ""))
                        instanceof Outcome.Update
                && servers.getDifferenceCount() == 0;
    }
}
