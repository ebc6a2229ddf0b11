package io.quorate.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.LexicalMode;
import io.quorate.language.parse.StatementNormalizer;
import io.quorate.language.parse.StatementParser;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.SqlQuoting;
import io.quorate.sql.ddl.DdlParser;
import java.io.IOException;
import java.sql.Connection;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Compares operator precedence, rare clauses and malformed statements on Quorate and MySQL. */
final class SyntaxRun {
    private static final int ROUNDS_PER_SEED = 50;

    private final Connection quorate;
    private final Connection mysql;
    private final ServerPair servers;
    private final StatementGrammar grammar = new StatementGrammar();

    SyntaxRun(Connection quorate, Connection mysql, ComparisonReport report) throws IOException {
        this.quorate = quorate;
        this.mysql = mysql;
        servers = new ServerPair(quorate, mysql, "syntax", report);
        executeOnBoth("CREATE TABLE g (id INT PRIMARY KEY, n INT, s VARCHAR(20), d DATE, KEY k (n))");
        executeOnBoth(
                "INSERT INTO g VALUES (1, 0, 'a', '2024-01-31'), (2, 1, 'A', '2024-02-29'), (3, NULL, NULL, NULL), (4, 3, 'b%', '2023-12-31')");
    }

    void compareServers(long seed) {
        Random random = Seeds.createRandom(seed);
        String context = "seed " + seed;
        for (int round = 0; round < ROUNDS_PER_SEED; round++) {
            servers.compareStatement(grammar.generateText("calculation", random), false, context);
            servers.compareStatement(grammar.generateText("query", random), false, context);
            String write = grammar.generateText("write", random);
            executeOnBoth("BEGIN");
            servers.compareStatement(write, false, context);
            servers.compareStatement("SELECT * FROM g ORDER BY id", false, "last change: " + write);
            executeOnBoth("ROLLBACK");
            for (String rule : List.of("calculation", "query", "write")) {
                compareExecution(grammar.mutateText(grammar.generateText(rule, random), random));
            }
            Stream.of("rare", "show")
                    .flatMap(rule -> generateWithMutation(rule, random))
                    .forEach(this::compareExecution);
            Stream.of("ddl", "session")
                    .flatMap(rule -> generateWithMutation(rule, random))
                    .forEach(this::compareParsing);
        }
    }

    private Stream<String> generateWithMutation(String rule, Random random) {
        String sql = grammar.generateText(rule, random);
        return Stream.of(sql, grammar.mutateText(sql, random));
    }

    private void compareExecution(String sql) {
        servers.compareAcceptance(
                sql,
                ServerPair.executeAndRollBack(quorate, sql, false),
                () -> ServerPair.executeAndRollBack(mysql, sql, false));
    }

    /** Compares a statement that cannot be undone. Only a syntax error, or an error on both sides, is a rejection. */
    private void compareParsing(String sql) {
        Outcome actual = parseStatement(sql);
        Outcome expected = Outcome.executeStatement(mysql, "PREPARE parsed FROM " + SqlQuoting.quoteString(sql));
        boolean bothFail = actual instanceof Outcome.Failure && expected instanceof Outcome.Failure;
        UnaryOperator<Outcome> classify = outcome ->
                bothFail || outcome.hasErrorCode(ErrorCode.PARSE_ERROR.getNumber()) ? outcome : new Outcome.Update(0);
        servers.compareAcceptance(
                sql,
                actual.hasErrorCode(ErrorCode.NOT_SUPPORTED.getNumber()) ? actual : classify.apply(actual),
                () -> classify.apply(expected));
    }

    private static Outcome parseStatement(String sql) {
        byte[] text = sql.getBytes(UTF_8);
        try {
            if (StatementParser.parseStatement(
                                    StatementNormalizer.removeComments(text, 0, text.length, LexicalMode.DEFAULT))
                            .statement()
                    instanceof Statement.Ddl(String ddl)) {
                DdlParser.parseStatement(ddl, "syntax");
            }
            return new Outcome.Update(0);
        } catch (SqlException e) {
            return new Outcome.Failure(e.getCode().getNumber(), e.getMessage());
        }
    }

    private void executeOnBoth(String sql) {
        for (Connection connection : List.of(quorate, mysql)) {
            assertThat(Outcome.executeStatement(connection, sql)).as(sql).isInstanceOf(Outcome.Update.class);
        }
    }
}
