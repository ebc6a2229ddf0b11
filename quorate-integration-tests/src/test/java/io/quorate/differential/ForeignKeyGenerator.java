package io.quorate.differential;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Generates three tables with random foreign keys among them, and writes and schema changes on a few key values. */
final class ForeignKeyGenerator {
    static final List<String> TABLES = List.of("p", "q", "r");

    private static final List<String> ACTIONS =
            List.of("RESTRICT", "NO ACTION", "CASCADE", "CASCADE", "CASCADE", "SET NULL");
    private static final List<String> COLUMNS = List.of("id", "u", "a", "b", "c");

    private final Random random;
    private int nameCount;

    ForeignKeyGenerator(Random random) {
        this.random = random;
    }

    /** Returns the statements that create the tables. A key can reference any table, so the checks are off meanwhile. */
    List<String> generateSetup() {
        List<String> statements = new ArrayList<>(List.of("SET foreign_key_checks = 0"));
        for (String table : TABLES) {
            String keys = IntStream.range(0, random.nextInt(1, 3))
                    .mapToObj(_ -> ", " + generateForeignKey())
                    // MySQL refuses a column that references itself.
                    .filter(key -> !key.contains("(u) REFERENCES " + table + " (u)"))
                    .collect(joining());
            statements.add(
                    "CREATE TABLE %s (id INT NOT NULL, u INT, a INT, b INT, c INT, %s (id), UNIQUE KEY uk (u), UNIQUE KEY pair (id, u)%s)"
                            .formatted(table, random.nextInt(4) == 0 ? "UNIQUE KEY ik" : "PRIMARY KEY", keys));
        }
        statements.add("SET foreign_key_checks = 1");
        return statements;
    }

    private String generateForeignKey() {
        String name = random.nextBoolean() ? "" : "CONSTRAINT fk" + ++nameCount + " ";
        String columns = choose(List.of("a", "b", "c", "a", "b", "u", "a, b", "b, c"));
        String referenced = columns.contains(",") ? "id, u" : choose(List.of("id", "id", "u"));
        return "%sFOREIGN KEY (%s) REFERENCES %s (%s) ON DELETE %s ON UPDATE %s"
                .formatted(name, columns, choose(TABLES), referenced, choose(ACTIONS), choose(ACTIONS));
    }

    /** The rows of a statement are in the order of the primary key, on which the outcome of a cascade depends. */
    String generateWrite() {
        String table = choose(TABLES);
        String ignore = random.nextInt(3) == 0 ? "IGNORE " : "";
        String rows = IntStream.range(0, random.nextInt(1, 4))
                .mapToObj(_ -> "(%d, %s, %s, %s, %s)"
                        .formatted(
                                generateKey(), generateValue(4), generateValue(2), generateValue(2), generateValue(2)))
                .collect(joining(", "));
        String selection = " WHERE id %s %d ORDER BY id%s"
                .formatted(
                        choose(List.of("=", "=", ">=", "<")), generateKey(), random.nextInt(4) == 0 ? " LIMIT 2" : "");
        return switch (random.nextInt(10)) {
            case 0, 1, 2 -> "INSERT IGNORE INTO %s VALUES %s".formatted(table, rows);
            case 3 -> "%s INTO %s VALUES %s".formatted(choose(List.of("INSERT", "REPLACE")), table, rows);
            case 4 ->
                "INSERT %sINTO %s VALUES %s ON DUPLICATE KEY UPDATE %s"
                        .formatted(ignore, table, rows, generateAssignment());
            case 5 -> "DELETE %sFROM %s%s".formatted(ignore, table, selection);
            default -> "UPDATE %s%s SET %s%s".formatted(ignore, table, generateAssignment(), selection);
        };
    }

    String generateAlteration() {
        String table = choose(TABLES);
        String column = choose(COLUMNS.subList(2, 5));
        return "ALTER TABLE " + table + " "
                + switch (random.nextInt(9)) {
                    case 0, 1, 2 -> "ADD " + generateForeignKey();
                    case 3 ->
                        "DROP FOREIGN KEY "
                                + (random.nextBoolean() ? table + "_ibfk_1" : "fk" + random.nextInt(1, nameCount + 2));
                    case 4 -> "ADD KEY k%d (%s, id)".formatted(++nameCount, column);
                    case 5 -> "DROP KEY " + choose(List.of(column, "uk", "pair", "fk" + nameCount));
                    case 6 -> "MODIFY " + column + " " + choose(List.of("INT", "INT DEFAULT 1"));
                    case 7 -> "ADD " + generateForeignKey() + ", FORCE";
                    default -> "FORCE";
                };
    }

    private String generateAssignment() {
        String column = choose(COLUMNS);
        return column + " = " + (column.equals("id") ? String.valueOf(generateKey()) : generateValue(5));
    }

    private int generateKey() {
        return random.nextInt(1, 7);
    }

    /** One in {@code nullDivisor} values is NULL. */
    private String generateValue(int nullDivisor) {
        return random.nextInt(nullDivisor) == 0 ? "NULL" : String.valueOf(generateKey());
    }

    private String choose(List<String> options) {
        return options.get(random.nextInt(options.size()));
    }
}
