package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.language.runtime.Role;
import io.quorate.schema.value.Text;
import org.junit.jupiter.api.Test;

/** The digests of executed statements, as administrators read them. */
class StatementDigestTest extends EngineTestBase {
    private static final String QUERY = "SELECT digest_text, count_star, sum_errors, sum_rows_sent, sum_rows_affected"
            + " FROM performance_schema.events_statements_summary_by_digest WHERE digest_text LIKE ";

    @Test
    void addsTextAndPreparedExecutions() {
        first.executeAll("SELECT id FROM t WHERE name IN ('a', 'b')", "select id from t where name in ('secret')");
        assertThat(second.execute(second.prepare("SELECT id FROM t WHERE name IN (?, ?, ?)"), Text.of("a"), null, null))
                .isEqualTo("1");
        assertThat(first.execute(QUERY + "'SELECT id%'")).isEqualTo("SELECT id FROM t WHERE name IN (...)|3|0|3|0");
    }

    @Test
    void countsErrorsAndAffectedRows() {
        first.executeAll("INSERT INTO t (name) VALUES ('c'), ('d')");
        assertThat(first.execute("INSERT INTO t (name) VALUES ('c')")).isEqualTo("error 1062");
        assertThat(first.execute("INSERT 'secret'")).isEqualTo("error 1064");
        assertThat(first.execute(QUERY + "'INSERT INTO t (name%'"))
                .isEqualTo("INSERT INTO t (name) VALUES (...)|2|1|0|2");
        assertThat(first.execute(QUERY + "'%' AND digest = 'other'")).endsWith("|1|1|0|0");
    }

    @Test
    void needsAdminRole() {
        assertThat(engine.openSession(Role.WRITER).execute(QUERY + "'%'")).isEqualTo("error 1142");
    }
}
