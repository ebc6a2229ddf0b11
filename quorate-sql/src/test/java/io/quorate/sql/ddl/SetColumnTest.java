package io.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.TestEngine;
import io.quorate.sql.TestSession;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetColumnTest {
    @Test
    void createsATableWithASetColumn(@TempDir Path directory) {
        try (TestEngine engine = new TestEngine(directory)) {
            TestSession session = engine.openSession();
            String statement = "CREATE TABLE t (id INT PRIMARY KEY, flags SET('a', 'b'))";
            engine.raiseGroupVersion();
            assertThat(session.execute(statement)).isEqualTo("ok 0");
        }
    }
}
