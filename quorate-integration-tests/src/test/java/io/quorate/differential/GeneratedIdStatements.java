package io.quorate.differential;

import static java.util.stream.Collectors.joining;

import java.util.Random;
import java.util.stream.Stream;

/** Random writes whose rows all get a generated id, and often conflict on another key. */
final class GeneratedIdStatements {
    private static final int WRITE_COUNT = 12;

    private GeneratedIdStatements() {}

    static void compareServers(ServerPair servers, long seed) {
        Random random = Seeds.createRandom(seed);
        String context = "seed " + seed;
        servers.compareStatement("DROP TABLE IF EXISTS t", false, context);
        servers.compareStatement(
                "SET auto_increment_increment = "
                        + chooseText(random, "1, auto_increment_offset = 1", "5, auto_increment_offset = 2"),
                false,
                context);
        servers.compareStatement(
                "CREATE TABLE t (id INT AUTO_INCREMENT, k INT NOT NULL, v INT NOT NULL, %s)"
                        .formatted(chooseText(
                                random,
                                "PRIMARY KEY (id), UNIQUE (k)",
                                "PRIMARY KEY (k), UNIQUE (id)",
                                "PRIMARY KEY (k), KEY (id)")),
                false,
                context);
        for (int i = 0; i < WRITE_COUNT; i++) {
            if (servers.compareStatement(generateWrite(random), false, context) instanceof Outcome.Failure) {
                // MySQL leaves the value undefined after an error.
                servers.compareStatement("DO LAST_INSERT_ID(0)", false, context);
            }
            servers.compareStatement("SELECT id, k, v, LAST_INSERT_ID() FROM t ORDER BY k", false, context);
        }
    }

    private static String generateWrite(Random random) {
        Stream<String> rows = Stream.generate(() -> "%s, %d, %d"
                        .formatted(chooseText(random, "NULL", "0"), random.nextInt(10), random.nextInt(100)))
                .limit(random.nextInt(1, 5));
        String source = random.nextBoolean()
                ? rows.collect(joining("), (", "VALUES (", ")"))
                : rows.collect(joining(" UNION ALL SELECT ", "SELECT ", ""));
        return random.nextBoolean()
                ? chooseText(random, "INSERT IGNORE", "REPLACE") + " INTO t " + source
                : "INSERT INTO t " + source + " ON DUPLICATE KEY UPDATE "
                        + chooseText(
                                random,
                                "v = VALUES(v)",
                                "id = VALUES(id), v = VALUES(v)",
                                "id = LAST_INSERT_ID(id), v = v + 1");
    }

    private static String chooseText(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
