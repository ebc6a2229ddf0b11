package io.quorate.differential;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates writes and locking reads of a table with so few keys that transactions often conflict. */
record LockingStatementGenerator(Random random) {
    static final String READ_TABLE = "SELECT * FROM t ORDER BY id";
    private static final int KEY_COUNT = 30;
    private static final int INITIAL_ROW_COUNT = 14;

    String[] generateSetup() {
        return new String[] {
            "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY, k INT, u INT, v INT, KEY k (k), UNIQUE KEY u (u))",
            "DELETE FROM t",
            "INSERT IGNORE INTO t VALUES " + generateRows(INITIAL_ROW_COUNT)
        };
    }

    String generateStatement() {
        String column = chooseFrom("id", "id", "id", "k", "k", "k", "u", "u", "v");
        // Which rows a statement locks depends on its index, so both servers must use the same one.
        String source = "t FORCE INDEX (%s)".formatted(List.of("k", "u").contains(column) ? column : "PRIMARY");
        String where = " WHERE " + generatePredicate(column);
        // In a descending scan of an IN list, MySQL returns the rows with one value in ascending order of their ids.
        String direction = where.contains("k IN") ? "" : chooseFrom("", "", " DESC");
        String order = " ORDER BY " + (column.equals("id") ? "" : column + direction + ", ") + "id" + direction;
        String limit = chooseFrom("", "", "", " LIMIT 1", " LIMIT 2");
        String locking = chooseFrom(" FOR UPDATE", " FOR SHARE");
        return switch (random.nextInt(12)) {
            case 0, 1 -> "SELECT * FROM " + source + where + order + limit + locking;
            case 2 -> "SELECT COUNT(*), SUM(v) FROM " + source + where + locking;
            case 3, 4 -> "UPDATE " + source + " SET v = v + 1" + where + (limit.isEmpty() ? "" : order + limit);
            case 5 ->
                "UPDATE %s SET %s = %d".formatted(source, chooseFrom("id", "k", "k", "u"), generateKey())
                        + where
                        + order
                        + limit;
            case 6 -> "DELETE FROM t" + where + order + limit;
            case 7, 8 -> chooseFrom("INSERT", "INSERT IGNORE") + " INTO t VALUES " + generateRows(random.nextInt(1, 3));
            case 9 -> "INSERT INTO t VALUES " + generateRows(1) + " ON DUPLICATE KEY UPDATE v = v + 1";
            case 10 -> "REPLACE INTO t VALUES " + generateRows(1);
            default ->
                "INSERT INTO t SELECT %d, COUNT(*), NULL, SUM(v) %% 30 FROM ".formatted(generateKey()) + source + where
                        + " FOR SHARE";
        };
    }

    private String generatePredicate(String column) {
        int key = generateKey();
        return column
                + switch (random.nextInt(6)) {
                    case 0, 1, 2 -> " = " + key;
                    case 3 -> " IN (%d, %d)".formatted(key, generateKey());
                    case 4 -> " BETWEEN %d AND %d".formatted(key, key + random.nextInt(1, 6));
                    default -> key < KEY_COUNT / 2 ? " < " + key : " > " + key;
                };
    }

    private String generateRows(int rowCount) {
        return Stream.generate(() -> "(%d, %d, %s, %d)"
                        .formatted(
                                generateKey(),
                                generateKey(),
                                random.nextInt(3) == 0 ? "NULL" : generateKey(),
                                generateKey()))
                .limit(rowCount)
                .collect(Collectors.joining(", "));
    }

    private int generateKey() {
        return random.nextInt(KEY_COUNT);
    }

    String chooseFrom(String... options) {
        return options[random.nextInt(options.length)];
    }
}
