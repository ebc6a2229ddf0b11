package io.quorate.cli.schema;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.SqlException;
import io.quorate.language.parse.LexicalMode;
import io.quorate.language.parse.NormalizedStatement;
import io.quorate.language.parse.StatementNormalizer;
import io.quorate.language.parse.StatementParser;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.value.Text;
import io.quorate.sql.ddl.DdlParser;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs the statements of a dump through the server's parsers, and collects their errors. */
final class DumpChecker {
    /** An error of the statement that starts at {@code line} with the text {@code statement}. */
    record Problem(long line, String statement, int errorCode, String message) {}

    record Report(long statementCount, List<Problem> problems) {}

    private static final int MAX_EXCERPT_LENGTH = 60;
    private static final Pattern STORED_PROGRAM =
            Pattern.compile("(?i)(/\\*!\\d*\\s*)?CREATE\\b[^(]*?\\s(TRIGGER|PROCEDURE|FUNCTION|EVENT)\\s");
    private static final Pattern ZERO_DATE =
            Pattern.compile("\\d{4}-(00-\\d\\d|\\d\\d-00)( \\d\\d:\\d\\d:\\d\\d(\\.\\d+)?)?");

    private final Set<Problem> problems = new LinkedHashSet<>();
    private final Set<String> insertsWithZeroDates = new HashSet<>();
    private long statementCount;

    private DumpChecker() {}

    static Report checkDump(InputStream input) throws IOException {
        DumpChecker checker = new DumpChecker();
        new ScriptReader(checker::checkStatement).readScript(input);
        return new Report(checker.statementCount, List.copyOf(checker.problems));
    }

    private void checkStatement(byte[] text, long line) {
        statementCount++;
        String excerpt = createExcerpt(text);
        for (SqlException error : listErrors(text, excerpt)) {
            problems.add(new Problem(line, excerpt, error.getCode().getNumber(), error.getMessage()));
        }
    }

    private List<SqlException> listErrors(byte[] text, String excerpt) {
        try {
            if (STORED_PROGRAM.matcher(new String(text, ISO_8859_1)).lookingAt()) {
                // The body of a stored program has semicolons, which would give a syntax error instead of error 1235.
                return DdlParser.listErrors(new String(text, UTF_8).replace(';', ','));
            }
            NormalizedStatement normalized =
                    StatementNormalizer.extractLiterals(text, 0, text.length, LexicalMode.DEFAULT);
            if (StatementParser.parseStatement(normalized.text()).statement() instanceof Statement.Ddl(String sql)) {
                return DdlParser.listErrors(sql);
            }
            return containsZeroDate(normalized) && insertsWithZeroDates.add(excerpt)
                    ? List.of(SqlException.unsupported("zero dates in DATE, DATETIME and TIMESTAMP columns"))
                    : List.of();
        } catch (SqlException e) {
            return List.of(e);
        }
    }

    private static boolean containsZeroDate(NormalizedStatement statement) {
        return Stream.concat(
                        Arrays.stream(statement.parameters()),
                        statement.additionalRows().stream().flatMap(Arrays::stream))
                .anyMatch(value -> value instanceof Text text
                        && ZERO_DATE.matcher(text.toString()).matches());
    }

    /** Returns the start of the statement up to its first parenthesis, without the markers of versioned comments. */
    private static String createExcerpt(byte[] text) {
        String start = new String(text, 0, Math.min(text.length, 4 * MAX_EXCERPT_LENGTH), UTF_8);
        String excerpt = start.replaceAll("(?s)/\\*!\\d*|\\*/|\\(.*", " ")
                .replaceAll("\\s+", " ")
                .strip();
        return excerpt.substring(0, Math.min(excerpt.length(), MAX_EXCERPT_LENGTH));
    }
}
