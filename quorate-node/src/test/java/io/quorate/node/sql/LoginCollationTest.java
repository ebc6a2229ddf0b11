package io.quorate.node.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.Role;
import io.quorate.mysql.auth.Login;
import io.quorate.schema.CharacterSet;
import io.quorate.sql.TestEngine;
import io.quorate.sql.api.Session;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoginCollationTest {
    private TestEngine engine;

    @BeforeEach
    void startEngine(@TempDir Path directory) {
        engine = new TestEngine(directory);
    }

    @AfterEach
    void stopEngine() {
        engine.close();
    }

    /** big5, sjis, gbk, latin1_general_ci, cp1251 and utf8mb4_0900_as_cs. */
    @ParameterizedTest
    @ValueSource(ints = {1, 13, 28, 48, 51, 278})
    void refusesCollationThatOnlyMysqlSupports(int collationId) {
        assertThatThrownBy(() -> openSession(collationId))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.getCode()).isEqualTo(ErrorCode.NOT_SUPPORTED));
    }

    @ParameterizedTest
    @CsvSource({"8, LATIN1", "33, UTF8MB3", "0, UTF8MB4", "2304, UTF8MB4"})
    void usesCharacterSetThatMysqlUses(int collationId, CharacterSet expected) {
        try (Session session = openSession(collationId)) {
            assertThat(session.getClientCharset()).isEqualTo(expected);
        }
    }

    private Session openSession(int collationId) {
        var backend = new SqlListener.Backend(engine.getEngine(), null, null, null, null, null, null, null, null, null);
        return new ListenerContext(backend, null, null, null, null, null, null)
                .openSession(
                        new Login(1, "admin", "localhost", "", 0, collationId), Role.ADMIN, Runnable::run, () -> {});
    }
}
