package io.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.TestEngine;
import io.quorate.sql.TestSession;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the definitions whose outcome depends on whether the session has the {@code sql_mode} of a dump. */
class SqlModeDdlTest {
    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '"', textBlock = """
            (id INT KEY) ENGINE=MyISAM                # error 1235 # Warning|1266|Using storage engine InnoDB
            (id INT KEY) ENGINE=BLACKHOLE             # error 1235 # Error|1235|
            (id INT KEY, d DATE DEFAULT '0000-00-00') # error 1067 # Error|1235|
            """)
    void substitutesEngineButAdjustsNoDefinition(
            String definition, String expectedDefaultReply, String expectedDumpCondition, @TempDir Path directory) {
        try (TestEngine engine = new TestEngine(directory)) {
            TestSession session = engine.openSession();
            assertThat(session.execute("CREATE TABLE t " + definition)).isEqualTo(expectedDefaultReply);

            session.executeAll("SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'");
            session.execute("CREATE TABLE t " + definition);

            assertThat(session.execute("SHOW WARNINGS")).startsWith(expectedDumpCondition);
        }
    }
}
