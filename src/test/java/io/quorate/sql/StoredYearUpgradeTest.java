package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.store.GroupVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stored expression of an earlier release keeps its meaning, so that an upgrade rejects no write. */
class StoredYearUpgradeTest extends EngineTestBase {
    @BeforeEach
    void raiseToVersion2() {
        CommitService.adaptCallback(
                        callback -> log.submit(log.getWritableEpoch(), GroupVersion.V2.encodeEntry(), callback))
                .join();
    }

    @Test
    void acceptsNegativeDifferenceAfterUpgrade() {
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, d DATE, n INT AS (YEAR(d) - 2000))",
                "CREATE TABLE v (d DATE CHECK (YEAR(d) - 2000 < 50))",
                "INSERT INTO u (id, d) VALUES (1, '1970-01-01')",
                "INSERT INTO v VALUES ('1970-01-01')");
        engine.raiseGroupVersion();

        assertThat(first.execute("INSERT INTO u (id, d) VALUES (2, '1970-01-01')"))
                .isEqualTo("ok 1");
        assertThat(first.execute("INSERT INTO v VALUES ('1970-01-01')")).isEqualTo("ok 1");
        assertThat(first.execute("UPDATE u SET id = 3 WHERE id = 1")).isEqualTo("ok 1");
        assertThat(first.execute("SELECT id, n FROM u")).isEqualTo("2|-30; 3|-30");
    }

    @Test
    void rejectsNegativeDifferenceInNewTable() {
        engine.raiseGroupVersion();
        first.executeAll("CREATE TABLE u (d DATE, n INT AS (YEAR(d) - 2000))");
        String reply = first.execute("INSERT INTO u (d) VALUES ('1970-01-01')");

        assertThat(reply).isEqualTo("error 1690");
    }

    @Test
    void printsDefinitionThatAcceptsTheRowsOfAnOldTable() {
        first.executeAll(
                "CREATE TABLE u (d DATE, y INT AS (YEAR(d)), n INT AS (YEAR(d) - 2000), CHECK (YEAR(d) - 2000 < 50))");
        engine.raiseGroupVersion();
        String definition = first.execute("SHOW CREATE TABLE u").substring("u|".length());
        first.executeAll("DROP TABLE u", definition, "INSERT INTO u (d) VALUES ('1970-01-01')");

        assertThat(first.execute("SELECT n FROM u")).isEqualTo("-30");
        assertThat(definition).contains("AS (year(`d`))");
    }

    @Test
    void keepsReadingStringsOfOldExpressionsAfterUpgrade() {
        String columns = " (s CHAR(20), d DATE AS (CONCAT(s, ' ')), CHECK (DATE(CONCAT(s, ' ')) IS NOT NULL))";
        first.executeAll("CREATE TABLE u" + columns, "CREATE TABLE v (d DATE CHECK (d > '20200101 '))");
        engine.raiseGroupVersion();
        first.executeAll("CREATE TABLE w" + columns);

        assertThat(first.execute("INSERT INTO u (s) VALUES ('20200102')")).isEqualTo("ok 1");
        assertThat(first.execute("INSERT INTO v VALUES ('2020-01-02')")).isEqualTo("ok 1");
        assertThat(first.execute("INSERT INTO w (s) VALUES ('20200102')")).isEqualTo("error 1292");
    }

    @Test
    void opensTableWhoseConstantOverflowsInVersion3() {
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, n INT AS (id + -(YEAR('1970-01-01') - 2000)))",
                "INSERT INTO u (id) VALUES (1)");
        engine.raiseGroupVersion();
        first.executeAll("INSERT INTO u (id) VALUES (2)");

        assertThat(first.execute("SELECT n FROM u")).isEqualTo("31; 32");
    }
}
