package io.quorate.differential;

import static java.util.stream.Collectors.joining;

import io.quorate.base.ErrorCode;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the few forms of generated statements for which MySQL can answer an equivalent statement differently. */
final class EquivalentStatements {
    private static final String LITERAL =
            "(?:[^'\", ()]|(?<=DATE|TIME|TIMESTAMP|_binary) " + "|'(?:[^'\\\\]|\\\\.)*+'|\"(?:[^\"\\\\]|\\\\.)*+\")++";
    private static final Pattern LIST_ELEMENT = Pattern.compile(LITERAL, Pattern.DOTALL);
    private static final String QUERY = "(?s)(SELECT \\* FROM t(?: FORCE INDEX \\(\\w+\\))? WHERE )%s( ORDER BY [^']*)";
    private static final Pattern LIST_QUERY =
            Pattern.compile(QUERY.replace("%s", "(\\w+) IN \\(((?:" + LITERAL + "(?:, )?)++)\\)"));
    private static final Pattern FRACTION_QUERY =
            Pattern.compile(QUERY.replace("%s", "(\\w+) ([<=>]+ -?\\d+(?:\\.\\d+(?:e-?\\d+)?|e-\\d+))"));
    private static final Pattern EQUAL_DATES_QUERY =
            Pattern.compile(QUERY.replace("%s", "(\\w+) BETWEEN ((?:DATE|TIMESTAMP) '[^']*') AND \\3"));
    private static final Pattern DISTINCT_COUNT_QUERY = Pattern.compile(
            "(?s)(SELECT COUNT\\(\\*\\) a, COUNT\\((\\w+)\\) b, )COUNT\\(DISTINCT \\2\\)( c.*? FROM t WHERE (.*))");
    private static final Pattern INSERT = Pattern.compile(
            "(?s)((?:INSERT|REPLACE) INTO t \\([\\w, ]+)\\) VALUES (.*?)\\)( ON DUPLICATE KEY UPDATE .*|)");
    private static final Pattern OMITTED_COLUMN = Pattern.compile("Field '(\\w+)'");

    private static final String TIME_TYPES = "time(\\(\\d\\))?";

    /** The types for which MySQL's IN is known to contradict its equalities. */
    private static final String LIST_TYPES = "bigint unsigned|" + TIME_TYPES;

    /** The types that {@code column + 0} compares like {@code column}, which DATETIME, YEAR and JSON do not. */
    private static final String EXACT_NUMERIC_TYPES = "(decimal|(tiny|small|medium|big)?int)\\b.*";

    private EquivalentStatements() {}

    /** Returns a statement with the meaning of {@code sql}, to which Quorate has answered {@code actual}. {@code columnTypes} maps a column name to its COLUMN_TYPE. */
    static Optional<String> findEquivalent(String sql, Outcome actual, UnaryOperator<String> columnTypes) {
        // MySQL converts the values of a list to one type, but the operands of each equality separately.
        Matcher list = LIST_QUERY.matcher(sql);
        if (list.matches() && columnTypes.apply(list.group(2)).matches(LIST_TYPES)) {
            return Optional.of(LIST_ELEMENT
                    .matcher(list.group(3))
                    .results()
                    .map(value -> list.group(2) + " = " + value.group())
                    .collect(joining(" OR ", list.group(1), list.group(4))));
        }
        // MySQL's optimizer fits the constant to the scale of the column, and loses the sign of -0.4.
        Matcher fraction = FRACTION_QUERY.matcher(sql);
        if (fraction.matches()
                && columnTypes
                        .apply(fraction.group(2))
                        .matches(fraction.group(3).contains("e") ? "decimal.*" : EXACT_NUMERIC_TYPES)) {
            return Optional.of(fraction.replaceFirst("$1$2 + 0 $3$4"));
        }
        // With one date as both bounds, MySQL can find a TIME both BETWEEN and NOT BETWEEN them.
        Matcher range = EQUAL_DATES_QUERY.matcher(sql);
        if (range.matches() && columnTypes.apply(range.group(2)).matches(TIME_TYPES)) {
            return Optional.of(range.replaceFirst("$1($2 NOT BETWEEN $3 AND $3) = 0$4"));
        }
        // MySQL's hash table separates some strings that its = operator and its sort find equal.
        Matcher count = DISTINCT_COUNT_QUERY.matcher(sql);
        if (count.matches() && columnTypes.apply(count.group(2)).endsWith("text")) {
            String groups =
                    "SELECT /*+ NO_INDEX(t) */ SQL_BIG_RESULT COUNT(%1$s) n FROM t WHERE %2$s GROUP BY %1$s HAVING n > 0"
                            .formatted(count.group(2), count.group(4));
            return Optional.of(count.group(1) + "(SELECT COUNT(*) FROM (" + groups + ") g)" + count.group(3));
        }
        // MySQL computes generated columns from the zero value of an omitted column before it reports that column.
        Matcher insert = INSERT.matcher(sql);
        if (actual.hasErrorCode(ErrorCode.NO_DEFAULT_VALUE.getNumber()) && insert.matches()) {
            return OMITTED_COLUMN
                    .matcher(((Outcome.Failure) actual).message())
                    .results()
                    .findFirst()
                    .map(column -> "%s, %s) VALUES %s, DEFAULT)%s"
                            .formatted(
                                    insert.group(1),
                                    column.group(1),
                                    insert.group(2).replace("), (", ", DEFAULT), ("),
                                    insert.group(3)));
        }
        return Optional.empty();
    }
}
