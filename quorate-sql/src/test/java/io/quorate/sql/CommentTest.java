package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommentTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {"---- one row\nWHERE id = 1", "--#123\nWHERE id = 1", "--/* a */ WHERE id = 1", "---- all rows"})
    void refusesDashesBeforeComment(String suffix) {
        assertThat(first.execute("DELETE FROM t\n" + suffix)).isEqualTo("error 1064");
    }

    @Test
    void readsDashesBeforeCommentAsOperators() {
        assertThat(first.execute("UPDATE t SET n = 9--/* a */5 WHERE id = 1")).isEqualTo("ok 1");
        assertThat(first.execute(first.prepare("UPDATE t SET n = 9--/*!6*/ WHERE id = 2")))
                .isEqualTo("ok 1");

        assertThat(first.execute("SELECT n FROM t ORDER BY id")).isEqualTo("14; 15");
    }
}
