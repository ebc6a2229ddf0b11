package io.quorate.mysql.statement;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.CharacterSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementScannerTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ';'",
                "SELECT \";\"",
                "SELECT `;\\`",
                "SELECT 'a\\';'",
                "SELECT 'a'';'",
                "SELECT /* ; ' */ 1",
                "SELECT -- ;'\n 1",
                "SELECT # ;\n 1",
                "SELECT 1 --\1 ; DELETE FROM t\n",
                "SELECT 1 --\177 ;\n",
                "SELECT 1 /*!99999 /* a */ ; SELECT 3 */",
                "SELECT 1 /* /* a */",
                "SELECT 1--1",
                "SELECT 4/2",
                "/*!40000 SELECT '*/;' */",
                "SELECT /*! 2 */* 3",
                "SELECT 2*/* ; */3",
                "SELECT /*! 1; */ + 1",
                "SELECT /*!90000 ' */ 1"
            })
    void endsStatementAtFirstSemicolonOutsideQuotesAndComments(String statement) {
        byte[] text = (statement + "; SELECT ';'").getBytes(UTF_8);
        int end = StatementScanner.findStatementEnd(text, 0, true, false);
        assertThat(end).isEqualTo(statement.length());
        assertThat(StatementScanner.findNextStatement(text, end)).isEqualTo(end + 2);
    }

    @Test
    void treatsBackslashAsTextInIdentifierUnderAnsiQuotes() {
        byte[] text = "SELECT \"a\\\"; SELECT 1".getBytes(UTF_8);
        assertThat(StatementScanner.findStatementEnd(text, 0, true, true)).isEqualTo(11);
        assertThat(StatementScanner.findStatementEnd(text, 0, true, false)).isEqualTo(text.length);
    }

    @Test
    void treatsBackslashAsTextUnderNoBackslashEscapes() {
        byte[] text = "SELECT 'a\\'; SELECT 1".getBytes(UTF_8);
        assertThat(StatementScanner.findStatementEnd(text, 0, false, false)).isEqualTo(11);
        assertThat(StatementScanner.findStatementEnd(text, 0, true, false)).isEqualTo(text.length);
    }

    @ParameterizedTest
    @CsvSource({
        "KILL 7, 7",
        "/* x */ kill  query 1048577;, 1048577",
        "KILL CONNECTION 3, 3",
        "/*!50000 KILL QUERY 5 */, 5",
        "/*!90000 KILL 5 */, -1",
        "KILL @id, -1",
        "SELECT 1, -1"
    })
    void findsKillTarget(String statement, long expectedId) {
        assertThat(StatementScanner.findKillTarget(statement.getBytes(UTF_8), 0).orElse(-1))
                .isEqualTo(expectedId);
    }

    @Test
    void convertsLatin1ExceptInBinaryLiterals() {
        byte[] converted = StatementScanner.convertStatement(
                "SELECT 'é', _binary 'é' AS é".getBytes(ISO_8859_1),
                CharacterSet.LATIN1,
                CharacterSet.LATIN1,
                true,
                false);
        assertThat(new String(converted, ISO_8859_1)).isEqualTo("SELECT 'Ã©', _binary 'é' AS Ã©");
    }

    @Test
    void keepsBytesOfBinaryLiteralInVersionedComment() {
        byte[] converted = StatementScanner.convertStatement(
                "SELECT /*!40000 _binary'é', 'é' */".getBytes(ISO_8859_1),
                CharacterSet.LATIN1,
                CharacterSet.LATIN1,
                true,
                false);
        assertThat(new String(converted, ISO_8859_1)).isEqualTo("SELECT /*!40000 _binary'é', 'Ã©' */");
    }

    @Test
    void keepsBytesOfNationalAndContinuedLiterals() {
        byte[] converted = StatementScanner.convertStatement(
                "SELECT N'é', _binary'é''é' 'é', 'é' IN'é'".getBytes(ISO_8859_1),
                CharacterSet.LATIN1,
                CharacterSet.LATIN1,
                true,
                false);
        assertThat(new String(converted, ISO_8859_1)).isEqualTo("SELECT N'é', _binary'é''é' 'é', 'Ã©' IN'Ã©'");
    }
}
