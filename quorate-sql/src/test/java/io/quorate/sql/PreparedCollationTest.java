package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.value.Text;
import io.quorate.sql.api.PreparedStatement;
import org.junit.jupiter.api.Test;

/** Changes the connection's collation between the preparation of a statement and its execution. */
class PreparedCollationTest extends EngineTestBase {
    @Test
    void keepsCollationOfPreparation() {
        PreparedStatement query =
                first.prepare("SELECT 'a' = 'A', ? = 'A', CAST('a' AS CHAR) = 'A', @@collation_connection");
        first.executeAll("SET NAMES utf8mb4 COLLATE utf8mb4_bin");

        assertThat(first.execute(query, Text.of("a"))).isEqualTo("1|1|1|utf8mb4_bin");
    }

    @Test
    void storesLiteralAndParameterInOwnCharacterSets() {
        first.executeAll("CREATE TABLE p (id SERIAL PRIMARY KEY, a BLOB, b BLOB)");
        PreparedStatement insert = first.prepare("INSERT INTO p (a, b) VALUES ('é', ?)");
        PreparedStatement query = first.prepare("SELECT id, HEX(a), HEX(b) FROM p WHERE b = ?");
        first.execute(insert, Text.of("é"));
        assertThat(first.execute(query, Text.of("é"))).isEqualTo("1|C3A9|C3A9");

        first.executeAll("SET NAMES latin1");
        first.execute(insert, Text.of("é"));

        assertThat(first.execute(query, Text.of("é"))).isEqualTo("2|C3A9|E9");
    }

    @Test
    void acceptsParameterOutsideCharacterSetOfPreparation() {
        first.executeAll("CREATE TABLE p (s VARCHAR(9) PRIMARY KEY)", "SET NAMES latin1");
        PreparedStatement insert = first.prepare("INSERT INTO p VALUES (?)");
        PreparedStatement query = first.prepare("SELECT s FROM p WHERE s = ?");
        first.executeAll("SET NAMES utf8mb4");

        assertThat(first.execute(insert, Text.of("я"))).isEqualTo("ok 1");
        assertThat(first.execute(query, Text.of("я"))).isEqualTo("я");
    }

    @Test
    void keepsCharacterSetsOfUserVariables() {
        PreparedStatement assignment = first.prepare("SET @prepared = 'é'");
        PreparedStatement query = first.prepare("SELECT HEX(@current)");
        first.executeAll("SET NAMES latin1", "SET @current = 'é'");
        first.execute(assignment);

        assertThat(first.execute(query)).isEqualTo("E9");
        assertThat(first.execute("SELECT HEX(@prepared)")).isEqualTo("C3A9");
    }
}
