package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.api.PreparedStatement;
import io.quorate.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that can match no row. The expected replies are those of MySQL 8.4. */
class EmptyScanTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t WHERE 1 = 0",
                "SELECT MAX(id) FROM t WHERE @unset",
                "SELECT COUNT(*) FROM t WHERE (n = 0 AND 0) OR 1 = 2",
                "SELECT * FROM t WHERE id IN (NULL)",
                "SELECT * FROM t WHERE n BETWEEN 5 AND 3"
            })
    void takesNoSnapshot(String query) {
        first.executeAll("BEGIN", query);
        second.executeAll("UPDATE t SET n = 5");

        assertThat(first.execute("SELECT SUM(n) FROM t")).isEqualTo("10");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t WHERE 1 = 0 FOR UPDATE",
                "UPDATE t SET n = 1 WHERE id = 1 AND 1 != 1",
                "DELETE FROM t WHERE 1 = 0",
                "INSERT INTO t SELECT * FROM t WHERE 0"
            })
    void locksNoRow(String statement) {
        first.executeAll("BEGIN", statement);

        assertThat(second.execute("SELECT id FROM t FOR UPDATE NOWAIT")).isEqualTo("1; 2");
    }

    @Test
    void evaluatesConstantInEachExecution() {
        PreparedStatement query = first.prepare("SELECT COUNT(*) FROM t WHERE (? AND id = 1) OR (? AND n = 0)");

        assertThat(first.execute(query, 0L, 0L)).isEqualTo("0");
        assertThat(first.execute(query, 1L, 0L)).isEqualTo("1");
        assertThat(first.execute(query, 0L, 1L)).isEqualTo("2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            (@v := 2) AND 0 = 1;                 2|0|0
            ((@v := 2) OR n) AND 0 = 1;          2|0|0
            (n = 0 AND (@v := 2)) AND @flag = 1; 2|0|0
            GET_LOCK('z', 0) AND @flag = 1;      7|1|0
            0 = 1 AND (@v := 2);                 7|0|0
            (@v := @v + 1) AND 0 = 1;            7|0|0
            (@v := n) AND 0 = 1;                 7|0|0
            GET_LOCK('z', 0) AND 0 = 1;          7|0|0
            LAST_INSERT_ID(5) AND 0 = 1;         7|0|0
            """)
    void appliesSideEffectsThatPrecedeFalseConstant(String predicate, String expected) {
        first.executeAll("SET @v = 7, @flag = LAST_INSERT_ID(0)", "SELECT id FROM t WHERE " + predicate);

        assertThat(first.execute("SELECT @v, RELEASE_ALL_LOCKS() > 0, LAST_INSERT_ID()"))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET_LOCK('z', 0)",
                "GET_LOCK('z', 0) AND @unset",
                "n = 9 AND GET_LOCK('z', 0)",
                "NOT (n = 0 OR GET_LOCK('z', 0))"
            })
    void evaluatesLockFunctionOnce(String predicate) {
        first.executeAll("SELECT MIN(id), MAX(id) FROM t WHERE " + predicate);

        assertThat(first.execute("SELECT RELEASE_ALL_LOCKS()")).isEqualTo("1");
    }

    @Test
    void acquiresLockBeforeFalseParameterInEachExecution() {
        PreparedStatement query = first.prepare("SELECT COUNT(*) FROM t WHERE GET_LOCK('z', 0) AND ? = 1");

        assertThat(first.execute(query, 0L)).isEqualTo("0");
        assertThat(first.execute(query, 0L)).isEqualTo("0");
        assertThat(first.execute("SELECT RELEASE_ALL_LOCKS()")).isEqualTo("2");
    }

    @Test
    void incrementsVariableForEachRow() {
        first.executeAll("SET @v = 0");

        assertThat(first.execute("SELECT id FROM t WHERE (@v := @v + 1) = 2")).isEqualTo("2");
    }

    @Test
    void reportsErrorThatPrecedesFalseConstant() {
        assertThat(first.execute("DELETE FROM t WHERE 2 = 2 AND '2x' AND 2 = 0"))
                .isEqualTo("error 1292");
        assertThat(first.execute("SELECT id FROM t WHERE ~0 + 1 AND 0 = 1")).isEqualTo("error 1690");
    }

    @Test
    void assignsVariableAfterFalseVariable() {
        first.executeAll("SET @flag = 0, @v = 1", "SELECT id FROM t WHERE @flag = 1 AND (@v := 2)");
        String value = first.execute("SELECT @v");

        assertThat(value).isEqualTo("2");
    }

    @Test
    void skipsAssignmentOfColumnBeforeFalseVariable() {
        first.executeAll("SET @flag = 0, @v = 7", "SELECT id FROM t WHERE (@v := n) AND @flag = 1");
        String value = first.execute("SELECT @v");

        assertThat(value).isEqualTo("7");
    }

    @Test
    void readsAssignedVariableOfAnyCaseForEachRow() {
        first.executeAll("SET @count = 0, @step = 1");

        assertThat(first.execute("SELECT id FROM t WHERE (@`COUNT` := @count + @step) AND @Count = 2"))
                .isEqualTo("2");
    }

    @Test
    void reportsWarningOfConstantOnce() {
        assertThat(first.execute("SELECT COUNT(*) FROM t WHERE '1a'")).isEqualTo("2");

        assertThat(first.execute("SHOW WARNINGS")).containsOnlyOnce("1292");
    }

    @Test
    void acceptsTableThatIsNewerThanSnapshot() {
        first.executeAll("BEGIN", "SELECT * FROM t");
        second.executeAll("CREATE TABLE u (id INT PRIMARY KEY)");

        assertThat(first.execute("SELECT COUNT(*) FROM u WHERE 1 = 0")).isEqualTo("0");
        assertThat(first.execute("DELETE FROM u WHERE 1 = 0")).isEqualTo("ok 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WHERE 1 = 0", "LIMIT 0"})
    void beginsTransactionAfterWaitingForWriteLock(String clause) {
        second.executeAll("LOCK TABLES t WRITE");
        first.executeAll("SET autocommit = 0");

        var reply = first.startStatement("SELECT * FROM t " + clause);

        assertNoReply(reply);
        second.executeAll("UNLOCK TABLES");
        assertThat(reply.join().error()).isNull();
        assertThat(first.execute("SET TRANSACTION READ ONLY")).isEqualTo("error 1568");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WHERE n = 1 AND n = 2", "WHERE id IS NULL", "WHERE NOT (1 OR n)", "HAVING 0"})
    void takesNoSnapshotForContradiction(String clause) {
        first.executeAll("BEGIN", "SELECT * FROM t " + clause);
        second.executeAll("UPDATE t SET n = 5");
        String sum = first.execute("SELECT SUM(n) FROM t");

        assertThat(sum).isEqualTo("10");
    }

    @Test
    void checksContradictionInEachExecution() {
        PreparedStatement query = first.prepare("SELECT COUNT(*) FROM t WHERE id = ? AND id = ?");

        assertThat(first.execute(query, 1L, 2L)).isEqualTo("0");
        assertThat(first.execute(query, 2L, 2L)).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n = 0 AND n = '0.0'",
                "NOT (n = 1 AND n = 2)",
                "NOT id IS NULL",
                "NOT (NULL AND n)",
                "(n = 1 AND n = 2) OR n = 0"
            })
    void returnsRowsOfSatisfiablePredicate(String predicate) {
        assertThat(first.execute("SELECT COUNT(*) FROM t WHERE " + predicate)).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"name = 'a' AND name = 'b'", "n + 0 = 1 AND n + 0 = 2"})
    void takesNoSnapshotForContradictionOfStringsOrExpressions(String predicate) {
        first.executeAll("BEGIN", "SELECT * FROM t WHERE " + predicate);
        second.executeAll("UPDATE t SET n = 5");
        String sum = first.execute("SELECT SUM(n) FROM t");

        ExpectedFailure.assertStillFails(
                "bug-contradiction-takes-snapshot", () -> assertThat(sum).isEqualTo("10"));
    }
}
