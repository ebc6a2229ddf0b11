package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The expected replies are those of MySQL 8.4. */
class RareStatementTest extends EngineTestBase {
    @Test
    void ignoresTrailingNul() {
        String reply = first.execute("SELECT 1\0");

        ExpectedFailure.assertStillFails(
                "bug-rare-statement-differences", () -> assertThat(reply).isEqualTo("1"));
    }

    @Test
    void refusesMissingDefaultDespiteIgnore() {
        first.executeAll("CREATE TABLE u (id INT PRIMARY KEY, n INT)", "INSERT INTO u VALUES (1, 1)");

        assertThat(first.execute("UPDATE IGNORE u SET n = DEFAULT(id)")).isEqualTo("error 1364");
    }

    @Test
    void takesSnapshotAtMetadataQuery() {
        first.executeAll("BEGIN");
        assertThat(first.execute("SHOW TABLES")).isEqualTo("t");
        second.executeAll("DELETE FROM t");
        String rowCount = first.execute("SELECT COUNT(*) FROM t");

        ExpectedFailure.assertStillFails(
                "bug-rare-statement-differences", () -> assertThat(rowCount).isEqualTo("2"));
    }
}
