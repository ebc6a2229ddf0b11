package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.Collation;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.Session;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParameterTest extends EngineTestBase {
    @Test
    void keepsColumnForNullAfterExecutionWithOtherType() {
        first.executeAll(
                "CREATE TABLE p (id INT PRIMARY KEY, b BIGINT, f FLOAT)",
                "INSERT INTO p VALUES (1, 0, 0), (2, 1234567890123456789, 1234567.5)");
        String update = "UPDATE p SET b = COALESCE(?, b), f = IFNULL(?, f) WHERE id = ?";

        assertThat(first.execute(first.prepare(update), 5.0, Text.of("1.5"), 1L))
                .isEqualTo("ok 1");
        assertThat(second.execute(second.prepare(update), null, null, 2L)).isEqualTo("ok 0");

        assertThat(first.execute("SELECT b, f + 0e0 FROM p ORDER BY id"))
                .isEqualTo("5|1.5; 1234567890123456789|1234567.5");
    }

    @Test
    void storesLatin1BytesInBinaryDefaults() {
        first.executeAll(
                "SET NAMES latin1",
                "CREATE TABLE p (id SERIAL PRIMARY KEY, v VARBINARY(2) DEFAULT '‰ÿ', b BLOB DEFAULT ('‰ÿ'), s CHAR(2) DEFAULT '‰ÿ')",
                "INSERT INTO p VALUES ()");

        assertThat(first.execute("SELECT HEX(v), HEX(b), HEX(s) FROM p")).isEqualTo("89FF|89FF|E280B0C3BF");
    }

    @Test
    void storesNoReplacementCharacterForInvalidText() {
        first.executeAll("CREATE TABLE p (id SERIAL PRIMARY KEY, s VARCHAR(20))");
        for (String function : List.of("TRIM", "UPPER", "JSON_QUOTE", "REVERSE")) {
            PreparedStatement insert = first.prepare("INSERT INTO p (s) VALUES (" + function + "(?))");

            assertThat(first.execute(insert, new Text(new byte[] {'a', -1})))
                    .as(function)
                    .isEqualTo("error 1235");
            assertThat(first.execute(insert, Text.of("a\uFFFD"))).as(function).isEqualTo("ok 1");
        }
    }

    @Test
    void storesNoReplacementCharacterInJsonDocument() {
        first.executeAll("CREATE TABLE p (id SERIAL PRIMARY KEY, doc JSON)");
        for (String value :
                List.of("?", "CAST(? AS JSON)", "JSON_EXTRACT(?, '$')", "JSON_SET('{}', CONCAT('$.', ?), 1)")) {
            PreparedStatement insert = first.prepare("INSERT INTO p (doc) VALUES (" + value + ")");

            assertThat(first.execute(insert, new Text(new byte[] {'"', -1, '"'})))
                    .as(value)
                    .isEqualTo("error 1235");
            assertThat(first.execute(insert, Text.of("\"\uFFFD\""))).as(value).isEqualTo("ok 1");
        }
    }

    @Test
    void validatesJsonWithInvalidUtf8() {
        PreparedStatement query = first.prepare("SELECT JSON_VALID(?)");

        assertThat(first.execute(query, new Text(new byte[] {'c', -1}))).isEqualTo("0");
        assertThat(first.execute(query, new Text(new byte[] {'"', -1, '"'}))).isEqualTo("1");
    }

    @Test
    void restoresServerCharacterSetAtReset() {
        first.updateSession(session -> session.setConnectionCollation(Collation.LATIN1_SWEDISH_CI));
        assertThat(first.execute("SELECT @@character_set_client")).isEqualTo("latin1");

        first.updateSession(Session::reset);
        assertThat(first.execute("SELECT @@character_set_client, @@collation_connection"))
                .isEqualTo("utf8mb4|utf8mb4_0900_ai_ci");
    }

    /** The protocol layer has already converted the bytes 0x89 and 0xFF to these characters. */
    @Test
    void storesLatin1BytesInBinaryColumns() {
        first.executeAll(
                "SET NAMES latin1",
                "CREATE TABLE p (id INT PRIMARY KEY, v VARBINARY(2), b BLOB, bits BIT(16))",
                "INSERT INTO p VALUES (1, '‰ÿ', '‰ÿ', '‰ÿ'), (2, '‰ÿ', '‰ÿ', '‰ÿ'), (3, '', '', '')",
                "UPDATE p SET v = '‰ÿ', b = '‰ÿ', bits = '‰ÿ' WHERE id = 3");
        Text value = Text.of("‰ÿ");
        assertThat(first.execute(first.prepare("INSERT INTO p VALUES (4, ?, ?, ?)"), value, value, value))
                .isEqualTo("ok 1");

        assertThat(first.execute("SELECT HEX(v), HEX(b), bits + 0, COUNT(*) FROM p WHERE v = '‰ÿ' GROUP BY 1, 2, 3"))
                .isEqualTo("89FF|89FF|35327|4");
    }
}
