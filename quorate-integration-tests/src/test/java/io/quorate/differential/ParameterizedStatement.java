package io.quorate.differential;

import static java.util.Objects.requireNonNullElse;

import com.mysql.cj.jdbc.JdbcConnection;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A statement for the binary protocol: its text with placeholders, and their values. */
record ParameterizedStatement(String text, List<Object> values) {
    /**
     * The literals that {@link SqlLiterals} prints. A number after BY is a column position, and a string in double
     * quotes stays a literal.
     */
    private static final Pattern LITERAL = Pattern.compile(
            "\"[^\"]*\"|(?:(?<type>DATE |TIME |TIMESTAMP |_binary x))?'(?<string>(?:[^'\\\\]++|''|\\\\.)*+)'"
                    + "|(?<![\\w.]|BY )(?<number>-?\\d+(?:\\.\\d+)?(?:e-?\\d+)?)|(?<!IS |NOT )\\bNULL\\b");

    /** Replaces each literal of {@code sql} with a placeholder. */
    static ParameterizedStatement extractLiterals(String sql) {
        return extractLiterals(sql, _ -> false);
    }

    /** Replaces each literal of {@code sql} with a placeholder, unless {@code isKept} accepts its text. */
    static ParameterizedStatement extractLiterals(String sql, Predicate<String> isKept) {
        List<Object> values = new ArrayList<>();
        String text = LITERAL.matcher(sql).replaceAll(literal -> {
            if (literal.group().startsWith("\"") || isKept.test(literal.group())) {
                return Matcher.quoteReplacement(literal.group());
            }
            values.add(parseLiteral(literal));
            return "?";
        });
        return new ParameterizedStatement(text, values);
    }

    Outcome executeOn(Connection connection) {
        try (PreparedStatement statement =
                connection.unwrap(JdbcConnection.class).serverPrepareStatement(text)) {
            for (int i = 0; i < values.size(); i++) {
                statement.setObject(i + 1, values.get(i));
            }
            return statement.execute()
                    ? Outcome.readBinaryRows(statement.getResultSet())
                    : Outcome.Update.of(statement);
        } catch (SQLException e) {
            return Outcome.Failure.of(text, e);
        }
    }

    private static Object parseLiteral(MatchResult literal) {
        if (literal.group("string") == null) {
            return literal.group("number") == null ? null : parseNumber(literal.group("number"));
        }
        String text = literal.group("string");
        return switch (requireNonNullElse(literal.group("type"), "")) {
            case "DATE " -> LocalDate.parse(text);
            case "TIME " -> text.matches("([01]\\d|2[0-3]):.*") ? LocalTime.parse(text) : text;
            case "TIMESTAMP " -> LocalDateTime.parse(text.replace(' ', 'T'));
            case "_binary x" -> HexFormat.of().parseHex(text);
            default ->
                text.replace("''", "'")
                        .replace("\\0", "\0")
                        .replace("\\_", "\\\\_")
                        .translateEscapes();
        };
    }

    private static Number parseNumber(String text) {
        if (text.contains("e")) {
            return Double.valueOf(text);
        }
        BigDecimal number = new BigDecimal(text);
        return number.scale() == 0 && number.toBigInteger().bitLength() < Long.SIZE
                ? (Number) number.longValue()
                : number;
    }
}
