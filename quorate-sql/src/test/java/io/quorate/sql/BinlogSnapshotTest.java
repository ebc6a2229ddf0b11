package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.language.runtime.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a dump reads must belong to the position of the binary log that it records. */
class BinlogSnapshotTest extends EngineTestBase {
    private static final String BEGIN = "START TRANSACTION WITH CONSISTENT SNAPSHOT";

    @BeforeEach
    void enableBinaryLog() {
        engine.enableBinaryLog();
    }

    @Test
    void refusesDefinitionWithLaterColumns() {
        first.executeAll(BEGIN);
        changeMetadata(EngineTestBase::addColumn);

        assertThat(first.execute("SHOW CREATE TABLE t")).isEqualTo("error 1412");
        first.executeAll("COMMIT");
        assertThat(first.execute("SHOW CREATE TABLE t")).contains("added3");
    }

    @Test
    void showsIndexesOfSnapshot() {
        String expected = first.execute("SHOW CREATE TABLE t");
        first.executeAll(BEGIN);
        changeMetadata(table -> table.withIndexes(table.indexes().subList(0, 1)));

        assertThat(first.execute("SHOW CREATE TABLE t")).isEqualTo(expected);
        assertThat(first.execute("SELECT * FROM t")).isEqualTo("1|a|0; 2|b|0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE TABLE u (id INT PRIMARY KEY)", "DROP TABLE t", "RENAME TABLE t TO u"})
    void listsTablesOfReplicaSnapshot(String ddl) {
        engine.stepDown();
        TestSession dump = engine.openSession();
        dump.executeAll("FLUSH LOCAL TABLES WITH READ LOCK", BEGIN, "UNLOCK TABLES");
        log.startNextEpoch();
        second.executeAll(ddl);

        assertThat(dump.execute("SHOW TABLES")).isEqualTo("t");
        assertThat(dump.execute("SHOW TABLE STATUS")).startsWith("t|");
        assertThat(dump.execute("SELECT table_name FROM information_schema.tables WHERE table_schema = DATABASE()"))
                .isEqualTo("t");
    }

    @Test
    void showsCurrentDefinitionToAccountWithoutPosition() {
        TestSession reader = engine.openSession(Role.READER);
        reader.executeAll(BEGIN);
        changeMetadata(EngineTestBase::addColumn);

        assertThat(reader.execute("SHOW CREATE TABLE t")).contains("added3");
        assertThat(reader.execute("SELECT * FROM t WHERE id = 1")).isEqualTo("1|a|0|NULL");
    }

    @Test
    void refusesExecutedGtidsOnUnconfirmedPrimary() {
        log.loseMajority();

        assertThat(first.execute("SELECT @@gtid_executed")).isEqualTo("error 1290");
    }
}
