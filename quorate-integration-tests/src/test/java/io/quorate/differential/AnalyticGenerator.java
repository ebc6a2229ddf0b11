package io.quorate.differential;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Generates WITH, LATERAL, window functions, ANY and ALL, JSON constructors and STR_TO_DATE on the tables of {@link
 * JoinGenerator}. No result depends on the order of rows with equal keys.
 */
record AnalyticGenerator(Random random) {
    String generateQuery() {
        return switch (random.nextInt(10)) {
            case 0 ->
                "WITH c (k, n) AS (SELECT %s g, COUNT(*) FROM %s GROUP BY g), t0 AS (SELECT * FROM c WHERE n %s (SELECT MIN(n) FROM c)) SELECT x.id, t0.k, t0.n FROM %s x %s t0 ON t0.k = x.%s WHERE x.id < 7 ORDER BY x.id, t0.k"
                        .formatted(
                                chooseInteger(),
                                chooseTable(),
                                chooseOperator(),
                                chooseFrom("t1", "t2"),
                                chooseFrom("JOIN", "LEFT JOIN", "RIGHT JOIN"),
                                chooseInteger());
            case 1, 2 -> generateLateralJoin();
            case 3 -> {
                String column = chooseFrom("a", "b", "m", "f", "s", "d", "w");
                yield "SELECT id, x.%s %s %s (SELECT y.%1$s FROM %s y WHERE y.id %s %s) v FROM %s x WHERE id < 9 ORDER BY id"
                        .formatted(
                                column,
                                chooseOperator(),
                                chooseFrom("ANY", "ALL"),
                                chooseTable(),
                                chooseOperator(),
                                chooseFrom("2", "x.id", "x.a"),
                                chooseTable());
            }
            case 4 -> "SELECT id, %s v FROM %s WHERE id < 9 ORDER BY id".formatted(generateJson(0), chooseTable());
            case 5 -> generateDateParsing();
            case 6 ->
                "SELECT a, RANK() OVER (ORDER BY SUM(b) DESC) r, SUM(COUNT(*)) OVER (ORDER BY a) n, JSON_OBJECTAGG(id, %s) j FROM %s WHERE id < 9 GROUP BY a ORDER BY a"
                        .formatted(chooseFrom(chooseColumn(), generateJson(1)), chooseTable());
            default ->
                "SELECT id, %s v, %s x FROM %s WHERE id <> %d ORDER BY id%s"
                        .formatted(
                                generateWindowCall(),
                                generateWindowCall(),
                                chooseTable(),
                                random.nextInt(9),
                                chooseFrom("", "", " DESC LIMIT 3"));
        };
    }

    private String generateLateralJoin() {
        String condition =
                "y.%s %s %s.%s".formatted(chooseInteger(), chooseOperator(), chooseFrom("x", "z"), chooseInteger());
        String query = chooseFrom(
                        "SELECT y.id FROM %s y WHERE %s ORDER BY y.a DESC, y.id LIMIT 2",
                        "SELECT COUNT(*) id FROM %s y WHERE %s", "SELECT y.id FROM %s y WHERE %s UNION SELECT x.b")
                .formatted(chooseTable(), condition);
        return "SELECT x.id, z.id, l.id FROM %s x %s %s z ON z.a = x.%s %s LATERAL (%s) l ON %s WHERE x.id < 9 ORDER BY x.id, z.id, l.id"
                .formatted(
                        chooseTable(),
                        chooseFrom("JOIN", "LEFT JOIN"),
                        chooseTable(),
                        chooseInteger(),
                        chooseFrom("JOIN", "LEFT JOIN"),
                        query,
                        chooseFrom("TRUE", "l.id > 1", "l.id <> x.a"));
    }

    private String generateWindowCall() {
        String partition = chooseFrom("", "", "PARTITION BY a", "PARTITION BY s", "PARTITION BY b MOD 2, e");
        String keyColumn = chooseColumn();
        String key = keyColumn + chooseFrom("", " DESC");
        String number = chooseFrom("a", "u", "m", "f", "m / 3");
        // For MAX of the column that orders a window, MySQL can return NULL from a frame that has values.
        String aggregate = chooseFrom(
                "COUNT(*)",
                "COUNT(s)",
                "SUM(" + number + ")",
                "AVG(" + number + ")",
                "MIN(" + (keyColumn.equals(number) ? "COALESCE(" + number + ")" : number) + ")",
                keyColumn.equals("d") ? "MAX(COALESCE(d))" : "MAX(d)",
                "BIT_OR(a)");
        return switch (random.nextInt(4)) {
            case 0 ->
                "%s OVER (%s %s)"
                        .formatted(
                                chooseFrom("RANK()", "DENSE_RANK()", "PERCENT_RANK()", "CUME_DIST()", aggregate),
                                partition,
                                chooseFrom("", "ORDER BY " + key, "ORDER BY " + key));
            case 1 ->
                "%s OVER (%s ORDER BY %s RANGE BETWEEN %s AND %s)"
                        .formatted(
                                aggregate,
                                partition,
                                key,
                                chooseFrom("UNBOUNDED PRECEDING", "CURRENT ROW"),
                                chooseFrom("CURRENT ROW", "UNBOUNDED FOLLOWING"));
            case 2 ->
                "%s OVER (%s ORDER BY %s, id)"
                        .formatted(
                                chooseFrom(
                                        "ROW_NUMBER()",
                                        "NTILE(3)",
                                        "LAG(" + chooseColumn() + ")",
                                        "LEAD(" + number + ", 2, id)"),
                                partition,
                                key);
            default -> {
                List<String> bounds = List.of(
                        "UNBOUNDED PRECEDING",
                        "2 PRECEDING",
                        "1 PRECEDING",
                        "CURRENT ROW",
                        "1 FOLLOWING",
                        "3 FOLLOWING",
                        "UNBOUNDED FOLLOWING");
                int start = random.nextInt(bounds.size() - 1);
                yield "%s OVER (%s ORDER BY %s, id ROWS BETWEEN %s AND %s)"
                        .formatted(
                                chooseFrom(
                                        aggregate,
                                        aggregate,
                                        "FIRST_VALUE(" + chooseColumn() + ")",
                                        "LAST_VALUE(" + chooseColumn() + ")",
                                        "NTH_VALUE(" + number + ", 2)"),
                                partition,
                                key,
                                bounds.get(start),
                                bounds.get(random.nextInt(Math.max(start, 1), bounds.size())));
            }
        };
    }

    private String generateJson(int depth) {
        return switch (random.nextInt(depth == 0 ? 6 : 3)) {
            case 0 -> "JSON_ARRAY(%s, %s)".formatted(generateJsonValue(depth), generateJsonValue(depth));
            case 1, 2 ->
                "JSON_OBJECT('bb', %s, %s, %s)"
                        .formatted(
                                generateJsonValue(depth),
                                chooseFrom("'a'", "'bb'", "'c'", "id"),
                                generateJsonValue(depth));
            case 3 -> "JSON_REMOVE(%s, %s, %s)".formatted(generateJson(1), generatePath(), generatePath());
            default ->
                "%s(%s, %s, %s, %s, %s)"
                        .formatted(
                                chooseFrom("JSON_SET", "JSON_SET", "JSON_INSERT", "JSON_REPLACE"),
                                generateJson(1),
                                generatePath(),
                                generateJsonValue(1),
                                generatePath(),
                                generateJsonValue(2));
        };
    }

    private String generateJsonValue(int depth) {
        return depth < 2 && random.nextInt(3) == 0
                ? generateJson(depth + 1)
                : chooseFrom(chooseColumn(), chooseColumn(), "a > 1", "NULL", "'[1]'");
    }

    private String generatePath() {
        return IntStream.range(0, random.nextInt(1, 3))
                .mapToObj(_ -> chooseFrom(".a", ".bb", ".c", "[0]", "[1]", "[5]", "[last]", "[last - 2]"))
                .collect(joining("", "'$", "'"));
    }

    private String generateDateParsing() {
        List<String> sample = List.of(chooseFrom(
                        "2024-02-29|%Y-%m-%d",
                        "3/1/69|%c/%e/%y",
                        "20231130235959|%Y%m%d%H%i%s",
                        "May 7, 2021 11:05 PM|%M %e, %Y %h:%i %p",
                        "12 Dec 1999 01:02:03.045|%d %b %Y %T.%f",
                        "10:59:07|%H:%i:%S")
                .split("[|]", -1));
        StringBuilder text = new StringBuilder(sample.getFirst());
        int position = random.nextInt(1, text.length());
        switch (random.nextInt(4)) {
            case 0 ->
                text.setCharAt(position, chooseFrom("1", "3", "9", " ", "x").charAt(0));
            case 1 -> text.insert(position, chooseFrom("1", " "));
            case 2 -> text.setLength(position);
            default -> {}
        }
        return "SELECT STR_TO_DATE('%s', '%s') v".formatted(text, sample.getLast());
    }

    private String chooseTable() {
        return JoinGenerator.TABLES.get(random.nextInt(JoinGenerator.TABLES.size()));
    }

    private String chooseInteger() {
        return chooseFrom("id", "a", "b");
    }

    private String chooseColumn() {
        return chooseFrom("a", "b", "u", "m", "f", "s", "e", "d", "w");
    }

    private String chooseOperator() {
        return chooseFrom("=", "<>", "<", "<=", ">", ">=");
    }

    private String chooseFrom(String... options) {
        return options[random.nextInt(options.length)];
    }
}
