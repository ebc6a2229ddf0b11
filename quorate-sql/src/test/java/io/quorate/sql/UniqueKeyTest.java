package io.quorate.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Uniqueness with enough inserts that the filter of the index is built, fills up and is built again. */
class UniqueKeyTest extends EngineTestBase {
    private static String formatInsert(int firstNumber, int rowCount) {
        return IntStream.range(firstNumber, firstNumber + rowCount)
                .mapToObj(number -> "('name" + number + "')")
                .collect(joining(",", "INSERT IGNORE INTO t (name) VALUES ", ""));
    }

    @Test
    void findsDuplicatesThatAnEarlierPrimaryWrote() {
        for (int number = 0; number < 25_000; number += 1000) {
            first.executeAll(formatInsert(number, 1000));
        }
        engine.stepDown();
        log.startNextEpoch();

        for (int number = 0; number < 50_000; number += 1000) {
            assertThat(first.execute(formatInsert(number % 25_000, 1000))).isEqualTo("ok 0");
        }
    }

    @Test
    void findsDuplicatesThatWereUncommittedDuringTheBuild() {
        second.executeAll("BEGIN", formatInsert(0, 100));
        for (int number = 100; number < 3000; number += 100) {
            first.executeAll(formatInsert(number, 100));
        }
        second.executeAll("COMMIT");

        assertThat(first.execute(formatInsert(0, 3001))).isEqualTo("ok 1");
    }

    @Test
    void findsDuplicatesAcrossALayoutChangeThatKeepsTheIndex() {
        for (int number = 0; number < 20_000; number += 1000) {
            first.executeAll(formatInsert(number, 1000));
            if (number % 4000 == 0) {
                cutOver(EngineTestBase::addColumn);
            }
        }

        assertThat(first.execute(formatInsert(0, 20_001))).isEqualTo("ok 1");
    }

    @Test
    void insertsEachKeyOnceFromConcurrentSessions() {
        for (int number = 0; number < 20_000; number += 50) {
            String statement = formatInsert(Math.max(0, number - 50), 100);
            List<CompletableFuture<TestSession.Reply>> replies = Stream.of(first, second, third)
                    .map(session -> session.startStatement(statement))
                    .toList();
            assertThat(replies).extracting(EngineTestBase::getSummary).allMatch(summary -> summary.startsWith("ok"));
        }

        assertThat(first.execute("SELECT COUNT(*), COUNT(DISTINCT name) FROM t"))
                .isEqualTo("20002|20002");
    }

    /** The expected rows are those of MySQL 8.4. */
    @Test
    void findsBothRowsOfReinsertedUniqueKeyForUnionOrNullTest() {
        first.executeAll(
                "CREATE TABLE q (id INT PRIMARY KEY, u INT, UNIQUE (u))",
                "INSERT INTO q VALUES (5, 50), (6, 60)",
                "BEGIN",
                "SELECT * FROM q");
        second.executeAll("DELETE FROM q WHERE id = 5");
        first.executeAll("INSERT INTO q VALUES (9, 50)");

        assertThat(first.execute("SELECT id FROM q WHERE u IN (SELECT 50 UNION SELECT 60) ORDER BY id"))
                .isEqualTo("5; 6; 9");
        assertThat(first.execute("SELECT id FROM q WHERE u = 50 OR u IS NULL ORDER BY id"))
                .isEqualTo("5; 9");
    }

    /** The expected rows are those of MySQL 8.4. */
    @Test
    void findsOneRowForUniqueKeyThatWasDeletedSinceSnapshot() {
        first.executeAll("INSERT INTO t VALUES (9, 'c', 0), (10, 'd', 0)", "BEGIN", "SELECT * FROM t");
        second.executeAll("DELETE FROM t WHERE id IN (1, 9)");
        first.executeAll("INSERT INTO t VALUES (3, 'a', 1), (4, 'c', 1), (5, 'e', 1)");
        first.executeAll("UPDATE t SET name = 'f' WHERE id = 10", "UPDATE t SET name = 'd' WHERE id = 2");

        assertThat(first.execute("SELECT id FROM t WHERE name = 'a'")).isEqualTo("1");
        assertThat(first.execute("SELECT (SELECT id FROM t WHERE name = 'c')")).isEqualTo("4");
        assertThat(first.execute("SELECT COUNT(*) FROM t WHERE name = 'a' AND n + 0 = 1"))
                .isEqualTo("0");
        assertThat(first.execute("SELECT id FROM t WHERE name IN ('a', 'b', 'c', 'd', 'e') ORDER BY name DESC"))
                .isEqualTo("5; 2; 4; 1");
        assertThat(first.execute("SELECT id FROM t WHERE name = 'a' FOR UPDATE"))
                .isEqualTo("3");
        assertThat(first.execute("SELECT id FROM t WHERE name < 'b' ORDER BY id"))
                .isEqualTo("1; 3");
    }
}
