package io.quorate.differential;

import static java.util.stream.Collectors.joining;

import io.quorate.schema.ErrorCode;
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
    private static final Pattern FRACTION_QUERY = Pattern.compile(QUERY.replace("%s", "(\\w+) ([<=>]+ -?\\d+\\.\\d+)"));
    private static final Pattern INSERT = Pattern.compile(
            "(?s)((?:INSERT|REPLACE) INTO t \\([\\w, ]+)\\) VALUES (.*?)\\)( ON DUPLICATE KEY UPDATE .*|)");
    private static final Pattern OMITTED_COLUMN = Pattern.compile("Field '(\\w+)'");

    /** The types for which MySQL's IN is known to contradict its equalities. */
    private static final String LIST_TYPES = "bigint unsigned|time(\\(\\d\\))?";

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
        if (fraction.matches() && columnTypes.apply(fraction.group(2)).matches(EXACT_NUMERIC_TYPES)) {
            return Optional.of(fraction.replaceFirst("$1$2 + 0 $3$4"));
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
