package io.quorate.differential;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates joins, subqueries and unions on tables with few distinct values, whose results depend on no plan. */
final class JoinGenerator {
    static final List<String> TABLES = List.of("t0", "t1", "t2", "t3");

    /** The columns that are compared with one another. */
    private static final List<List<String>> COLUMN_FAMILIES = List.of(
            List.of("id", "a", "b"),
            List.of("id", "a", "b"),
            List.of("a", "b", "u", "m", "f"),
            List.of("s", "e"),
            List.of("d", "w"));

    private static final List<String> INDEXES = List.of(
            "KEY (a)",
            "KEY (b, a)",
            "KEY (a DESC, s)",
            "UNIQUE KEY (b, id)",
            "KEY (u)",
            "KEY (m)",
            "KEY (f)",
            "KEY (s)",
            "KEY (s(1))",
            "KEY (e)",
            "KEY (d)",
            "KEY (w)");
    private static final int MAX_DEPTH = 2;

    /** The text of a FROM clause or of one of its operands, and the aliases of its tables. */
    private record Source(String text, List<String> aliases) {}

    private final Random random;
    private int aliasCount;

    /** The table of a write, which its queries do not read. */
    private String target = "";

    JoinGenerator(Random random) {
        this.random = random;
    }

    List<String> generateSetup() {
        List<String> statements = new ArrayList<>();
        for (String table : TABLES) {
            statements.add("""
                    CREATE TABLE %s (id INT NOT NULL, a INT, b SMALLINT, u BIGINT UNSIGNED, m DECIMAL(4,1), f DOUBLE, \
                    s VARCHAR(4), e ENUM('c', 'b', 'a'), d DATE, w DATETIME, %s%s)""".formatted(
                            table,
                            chooseFrom("PRIMARY KEY (id)", "PRIMARY KEY (id)", "KEY (id)"),
                            INDEXES.stream()
                                    .filter(_ -> random.nextInt(3) == 0)
                                    .map(index -> ", " + index)
                                    .collect(joining())));
            int rowCount = random.nextInt(8) == 0 ? 0 : random.nextInt(1, 9);
            IntStream.range(0, rowCount).forEach(id -> statements.add(generateInsert(table, id)));
        }
        return statements;
    }

    private String generateInsert(String table, int id) {
        return Stream.of(
                        generateInteger(),
                        generateInteger(),
                        generateInteger(),
                        generateInteger() + chooseFrom("", ".5"),
                        generateInteger() + chooseFrom("", ".5"),
                        chooseFrom("'a'", "'A'", "'b'", "'ab'", "'c'", "''"),
                        chooseFrom("'a'", "'b'", "'c'"),
                        chooseFrom("'2024-01-01'", "'2024-01-02'"),
                        chooseFrom("'2024-01-01'", "'2024-01-02'", "'2024-01-01 10:00'"))
                .map(value -> random.nextInt(5) == 0 ? "NULL" : value)
                .collect(joining(", ", "INSERT INTO %s VALUES (%d, ".formatted(table, id), ")"));
    }

    String generateQuery() {
        aliasCount = 0;
        target = "";
        if (random.nextInt(12) == 0) {
            return "SELECT * FROM t%d x %s JOIN t%d y USING (%s) ORDER BY x.id, y.id"
                    .formatted(
                            random.nextInt(4),
                            chooseFrom("", "LEFT", "RIGHT"),
                            random.nextInt(4),
                            chooseFrom("a", "b, a", "id", "m"));
        }
        Source source = generateSource(random.nextInt(1, 5), List.of(), 0);
        List<String> aliases = source.aliases();
        String body = " FROM " + source.text() + generateWhere(aliases, List.of(), 0);
        String ids = aliases.stream().map(alias -> alias + ".id").collect(joining(", "));
        String column = generateIntegerColumn(aliases);
        return switch (random.nextInt(8)) {
            case 0 ->
                "SELECT %s k, COUNT(*) n, SUM(%s) total%s GROUP BY k ORDER BY k%s"
                        .formatted(
                                column,
                                generateIntegerColumn(aliases),
                                body,
                                chooseFrom("", " DESC", " LIMIT 2", " DESC LIMIT 1, 2"));
            case 1 -> "SELECT DISTINCT %s k%s ORDER BY k".formatted(column, body);
            case 2 ->
                "SELECT %s k%s %s %s ORDER BY k"
                        .formatted(
                                column, body, chooseFrom("UNION", "UNION ALL"), generateSubquery(List.of(), 1, false));
            case 3 ->
                "SELECT %s, (%s) x, %s y%s ORDER BY %1$s"
                        .formatted(
                                ids,
                                generateSubquery(aliases, 1, true),
                                generatePredicate(aliases, List.of(), 0),
                                body);
            case 4 ->
                "SELECT %s k%s ORDER BY k%s LIMIT %d"
                        .formatted(column, body, chooseFrom("", " DESC"), random.nextInt(5));
            default ->
                "SELECT %s%s%s ORDER BY %2$s%s"
                        .formatted(
                                chooseFrom("", "", "STRAIGHT_JOIN "),
                                ids,
                                body,
                                chooseFrom("", "", "", " FOR UPDATE", " FOR SHARE"));
        };
    }

    /** Returns a write of {@code table}, which keeps its ids distinct. */
    String generateWrite(String table) {
        aliasCount = 0;
        target = table;
        List<String> aliases = List.of(table);
        String selection = " WHERE " + generateSubqueryPredicate(aliases, 1)
                + chooseFrom("", " AND " + generatePredicate(aliases, List.of(), 0))
                + chooseFrom("", " ORDER BY id LIMIT 2", " ORDER BY a DESC, id LIMIT 1");
        return switch (random.nextInt(4)) {
            case 0 -> "DELETE FROM " + table + selection;
            case 1 -> {
                Source source = generateSource(2, List.of(), 0);
                yield "INSERT INTO %s (id, a, b) SELECT 99, COUNT(*), MAX(%s) FROM %s%s"
                        .formatted(
                                table,
                                generateIntegerColumn(source.aliases()),
                                source.text(),
                                generateWhere(source.aliases(), List.of(), 0));
            }
            default -> "UPDATE %s SET a = (%s)%s".formatted(table, generateSubquery(aliases, 1, true), selection);
        };
    }

    /**
     * Returns an UPDATE or DELETE of a join of {@code table}. A new value reads only its own row, or a row that a
     * grouped table determines, because any of several matches can supply it.
     */
    String generateJoinWrite(String table) {
        aliasCount = 0;
        target = table;
        String other =
                chooseFrom(TABLES.stream().filter(name -> !name.equals(table)).toList());
        Source joined = generateSource(random.nextInt(1, 3), List.of(), 0);
        List<String> aliases = concatenate(List.of("y"), joined.aliases());
        String from = "%s y %s %s ON %s"
                .formatted(
                        table,
                        chooseFrom("JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "STRAIGHT_JOIN"),
                        joined.aliases().size() == 1 ? joined.text() : "(" + joined.text() + ")",
                        generateComparison(List.of("y"), joined.aliases()));
        String where = generateWhere(aliases, List.of(), 0);
        String pair = "%s y %s %s z ON %s"
                .formatted(
                        table,
                        chooseFrom("JOIN", "LEFT JOIN", "RIGHT JOIN"),
                        random.nextInt(4) == 0 ? table : other,
                        generateComparison(List.of("y"), List.of("z")));
        String pairWhere = generateWhere(List.of("y", "z"), List.of(), MAX_DEPTH);
        boolean isSelfJoin = pair.contains(table + " z");
        return switch (random.nextInt(6)) {
            case 0 -> chooseFrom("DELETE y FROM ", "DELETE FROM y USING ") + from + where;
            case 1 -> "DELETE %s FROM %s%s".formatted(isSelfJoin ? "z" : "y, z", pair, pairWhere);
            case 2 ->
                "UPDATE %s SET y.a = y.b + 1%s%s"
                        .formatted(pair, isSelfJoin ? "" : ", z.b = z.b + 1, z.s = 'n'", pairWhere);
            case 3 ->
                "UPDATE %s y %s (SELECT a, SUM(b) total FROM %s GROUP BY a) g ON g.a = y.%s SET y.u = y.m, y.m = g.total"
                        .formatted(
                                table,
                                chooseFrom("JOIN", "LEFT JOIN"),
                                chooseFrom(table, other),
                                chooseFrom("id", "a", "b"));
            default ->
                "UPDATE %s SET %s%s"
                        .formatted(from, chooseFrom("y.a = y.a + 1", "y.id = y.id + 10", "y.s = NULL, y.b = 2"), where);
        };
    }

    private Source generateSource(int tableCount, List<String> outerAliases, int depth) {
        if (tableCount == 1) {
            return generateTable(depth);
        }
        int leftCount = random.nextInt(3) == 0 ? random.nextInt(1, tableCount) : tableCount - 1;
        Source left = generateSource(leftCount, outerAliases, depth);
        Source right = generateSource(tableCount - leftCount, outerAliases, depth);
        List<String> aliases = concatenate(left.aliases(), right.aliases());
        String rightText = right.aliases().size() == 1 ? right.text() : "(" + right.text() + ")";
        if (random.nextInt(8) == 0) {
            return new Source("(" + left.text() + chooseFrom(", ", " CROSS JOIN ") + rightText + ")", aliases);
        }
        String condition = random.nextInt(6) == 0
                ? generatePredicate(aliases, outerAliases, depth)
                : generateComparison(left.aliases(), right.aliases());
        return new Source(
                "%s %s %s ON %s%s"
                        .formatted(
                                left.text(),
                                chooseFrom("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "STRAIGHT_JOIN"),
                                rightText,
                                condition,
                                random.nextInt(3) == 0
                                        ? " AND " + generatePredicate(aliases, outerAliases, depth)
                                        : ""),
                aliases);
    }

    private Source generateTable(int depth) {
        String alias = "x" + aliasCount++;
        String table =
                chooseFrom(TABLES.stream().filter(name -> !name.equals(target)).toList());
        if (depth < MAX_DEPTH && random.nextInt(8) == 0) {
            table = "(SELECT * FROM %s%s%s)"
                    .formatted(
                            table,
                            generateWhere(List.of(table), List.of(), depth + 1),
                            chooseFrom("", " ORDER BY id LIMIT 4"));
        }
        return new Source(table + " " + alias, List.of(alias));
    }

    private String generateWhere(List<String> aliases, List<String> outerAliases, int depth) {
        List<String> conjuncts = new ArrayList<>();
        if (!outerAliases.isEmpty()) {
            conjuncts.add(generateComparison(aliases, outerAliases));
        }
        IntStream.range(0, random.nextInt(conjuncts.isEmpty() ? 3 : 2))
                .forEach(_ -> conjuncts.add(generatePredicate(aliases, outerAliases, depth)));
        return conjuncts.isEmpty() ? "" : " WHERE " + String.join(" AND ", conjuncts);
    }

    private String generatePredicate(List<String> ownAliases, List<String> outerAliases, int depth) {
        List<String> aliases = random.nextInt(4) == 0 ? concatenate(ownAliases, outerAliases) : ownAliases;
        String column = generateIntegerColumn(aliases);
        return switch (random.nextInt(depth < MAX_DEPTH ? 10 : 7)) {
            case 0 -> column + chooseFrom(" IS NULL", " IS NOT NULL");
            case 1, 2 -> column + chooseFrom(" = ", " < ", " >= ", " <> ") + generateInteger();
            case 3 ->
                "%s %s"
                        .formatted(
                                column,
                                chooseFrom("IN (1, %s)", "BETWEEN 1 AND %s", "= %s + 1")
                                        .formatted(generateIntegerColumn(aliases)));
            case 4 -> generateComparison(aliases, aliases);
            case 5 -> "COALESCE(%s, 0) < %s".formatted(column, generateInteger());
            case 6 ->
                "(%s OR %s)"
                        .formatted(
                                generatePredicate(aliases, List.of(), depth + 1),
                                generatePredicate(aliases, List.of(), depth + 1));
            default -> generateSubqueryPredicate(aliases, depth + 1);
        };
    }

    private String generateSubqueryPredicate(List<String> aliases, int depth) {
        List<String> visible = random.nextBoolean() ? aliases : List.of();
        String column = generateIntegerColumn(aliases);
        return switch (random.nextInt(4)) {
            case 0 -> "%sEXISTS (%s)".formatted(chooseFrom("", "NOT "), generateSubquery(aliases, depth, false));
            case 1 ->
                "%s %s (%s)".formatted(column, chooseFrom("=", "<", ">="), generateSubquery(visible, depth, true));
            default ->
                "%s %s (%s)"
                        .formatted(column, chooseFrom("IN", "IN", "NOT IN"), generateSubquery(visible, depth, false));
        };
    }

    private String generateSubquery(List<String> outerAliases, int depth, boolean isScalar) {
        Source source = generateSource(random.nextInt(4) == 0 ? 2 : 1, outerAliases, depth);
        String column = generateIntegerColumn(source.aliases());
        String body = " FROM " + source.text() + generateWhere(source.aliases(), outerAliases, depth);
        return !isScalar
                ? "SELECT " + column + body
                : random.nextInt(4) == 0
                        ? "SELECT %s%s ORDER BY 1%s LIMIT 1".formatted(column, body, chooseFrom("", " DESC"))
                        : "SELECT %s(%s)%s".formatted(chooseFrom("MIN", "MAX", "COUNT"), column, body);
    }

    private String generateComparison(List<String> leftAliases, List<String> rightAliases) {
        List<String> family = chooseFrom(COLUMN_FAMILIES);
        return "%s.%s %s %s.%s"
                .formatted(
                        chooseFrom(leftAliases),
                        chooseFrom(family),
                        chooseFrom("=", "=", "=", "=", "=", "<=>", "<", ">="),
                        chooseFrom(rightAliases),
                        chooseFrom(family));
    }

    private String generateIntegerColumn(List<String> aliases) {
        return chooseFrom(aliases) + "." + chooseFrom("id", "a", "b");
    }

    private String generateInteger() {
        return Integer.toString(random.nextInt(5));
    }

    private static List<String> concatenate(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private String chooseFrom(String... options) {
        return chooseFrom(List.of(options));
    }

    private <T> T chooseFrom(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
