package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.MigrationSpec;
import io.quorate.schema.Collation;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares a statement with a migration of the same text that was started in UTC and the database {@code shop}. */
class StatementEquivalenceTest {
    private static final TableDefinition TABLE = ((CreateTable) DdlParser.parseStatement(
                    "CREATE TABLE t (id INT PRIMARY KEY, local DATETIME, instant TIMESTAMP NULL, s TEXT)", "shop"))
            .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            MODIFY local TIMESTAMP NULL                   | shop    | +05:00 | false | false
            MODIFY local TIMESTAMP NULL                   | archive | UTC    | true  | true
            MODIFY instant VARCHAR(30)                    | shop    | +05:00 | false | false
            MODIFY s DATETIME                             | shop    | +05:00 | false | false
            ADD c DATETIME DEFAULT CURRENT_TIMESTAMP      | shop    | +05:00 | false | false
            ADD c TIMESTAMP DEFAULT '2020-01-01 00:00:00' | shop    | +05:00 | false | false
            ADD KEY (instant), MODIFY local DATE          | archive | +05:00 | false | true
            ADD KEY (instant)                             | shop    | +05:00 | true  | false
            FORCE, RENAME TO u                            | archive | UTC    | false | false
            FORCE, RENAME TO shop.u                       | archive | UTC    | false | true
            """)
    void attachesOnlyIfTheSessionCannotChangeTheResult(
            String clauses, String database, ZoneId zone, boolean isQueued, boolean expectedAttachment) {
        assertThat(StatementEquivalence.haveSameEffect(
                        createSpec(clauses, "shop", ZoneOffset.UTC),
                        createSpec(clauses, database, zone),
                        isQueued ? null : TABLE))
                .isEqualTo(expectedAttachment);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MODIFY s LONGTEXT                            | MODIFY s TINYTEXT   | true
            MODIFY s LONGTEXT                            | ADD c INT           | false
            MODIFY s LONGTEXT                            | MODIFY absent INT   | false
            MODIFY id BIGINT                             | ADD KEY (local)     | false
            MODIFY id BIGINT                             | MODIFY id SMALLINT  | true
            ADD c INT                                    | DROP c              | true
            ADD c INT                                    | ADD KEY (c)         | false
            ADD c DATETIME DEFAULT CURRENT_TIMESTAMP     | ADD KEY (c)         | false
            DROP s                                       | ADD s INT           | true
            ADD KEY k (local)                            | DROP KEY k          | true
            ADD KEY (local)                              | DROP KEY local      | true
            ADD KEY (local)                              | ADD KEY (instant)   | false
            DROP PRIMARY KEY, ADD PRIMARY KEY (id, local) | ADD KEY (instant)   | false
            ADD UNIQUE (local)                           | DROP KEY local, ADD KEY local (local) | true
            ADD UNIQUE (local)                           | MODIFY id BIGINT    | false
            ADD CHECK (id > 0)                           | DROP CHECK t_chk_1  | true
            ADD CHECK (id > 0)                           | ALTER CHECK t_chk_1 NOT ENFORCED | true
            ADD CHECK (id > 0)                           | ADD CHECK (id < 9)  | false
            ADD CHECK (id > 0)                           | ADD c INT           | false
            MODIFY id BIGINT UNIQUE                      | MODIFY id INT       | true
            MODIFY id INT UNIQUE                         | MODIFY id BIGINT    | true
            MODIFY id BIGINT UNIQUE                      | ADD c INT           | false
            ADD KEY (local), COMMENT = "a"               | COMMENT = "b"       | true
            DROP s, ADD s BIGINT                         | MODIFY s INT        | true
            DROP s, ADD s BIGINT                         | ADD c INT           | false
            FORCE                                        | ADD KEY (instant)   | false
            AUTO_INCREMENT = 1000                        | AUTO_INCREMENT = 50 | true
            AUTO_INCREMENT = 1000                        | ADD c INT           | false
            ADD KEY (local), AUTO_INCREMENT = 1000       | ADD c INT, AUTO_INCREMENT = 1000 | false
            AUTO_INCREMENT = 1000                        | MODIFY id INT AUTO_INCREMENT; MODIFY id INT | true
            MODIFY id BIGINT                             | MODIFY id SMALLINT; MODIFY id BIGINT, ADD UNIQUE (local) | true
            MODIFY id BIGINT, ADD c INT                  | MODIFY id SMALLINT  | true
            MODIFY id BIGINT, ADD c INT                  | ADD d INT FIRST; DROP s | false
            ADD UNIQUE u (local)                         | DROP KEY u, ADD KEY u (local) | true
            ADD UNIQUE u (instant)                       | ADD d INT FIRST; DROP local; MODIFY id BIGINT; FORCE | false
            ADD CONSTRAINT c CHECK (id > 0)              | ADD d INT FIRST; MODIFY id BIGINT | false
            DROP s, ADD c INT                            | ADD s INT           | true
            DROP s, ADD c INT                            | ADD d INT           | false
            MODIFY s TEXT FIRST, ADD c INT               | MODIFY s TEXT AFTER id | true
            MODIFY id INT, ADD c INT                     | MODIFY id SMALLINT  | true
            MODIFY id INT, ADD c INT, ADD KEY (c)        | ADD d INT           | false
            """)
    void detectsLaterMigrationThatUndoesTheChange(String clauses, String laterClauses, boolean expected) {
        List<MigrationSpec> queue = Stream.of(
                        String.join(";", "ADD first INT", clauses, laterClauses).split(";", -1))
                .map(text -> createSpec(text, "shop", ZoneOffset.UTC))
                .toList();

        assertThat(StatementEquivalence.isUndoneLater(TABLE, queue, 1)).isEqualTo(expected);
    }

    private static MigrationSpec createSpec(String clauses, String defaultDatabase, ZoneId zone) {
        return new MigrationSpec(
                "m1", 1, "shop", "t", "ALTER TABLE shop.t " + clauses, defaultDatabase, zone, null, false);
    }
}
