package io.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.testing.ExpectedFailure;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OvertakingTest {
    private final AtomicLong keyspaceIds = new AtomicLong();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FORCE                              | ADD x INT, ADD y TEXT FIRST, ALGORITHM=INSTANT | true
            ADD c INT, FORCE                   | ADD x DATETIME DEFAULT CURRENT_TIMESTAMP       | true
            DROP PRIMARY KEY                   | ADD x INT NOT NULL DEFAULT 1                   | true
            ADD KEY (a)                        | ADD x INT                                      | true
            MODIFY a VARCHAR(20)               | ALTER a SET DEFAULT 5                          | true
            ADD c INT, ADD KEY (a)             | MODIFY b INT DEFAULT 5                         | true
            ADD c INT, ADD KEY (a)             | ADD x INT                                      | false
            ADD x INT, FORCE                   | ADD x BIGINT                                   | false
            ADD c INT, FORCE                   | ADD x INT AFTER c                              | false
            DROP a, FORCE                      | ADD x INT AFTER a                              | false
            CHARSET latin1, FORCE              | ADD x VARCHAR(5)                               | false
            MODIFY a VARCHAR(20)               | MODIFY a INT DEFAULT 5                         | false
            CHANGE a b INT, CHANGE b a INT, FORCE | ALTER a SET DEFAULT 5                       | false
            FORCE                              | ADD x INT, ALGORITHM=COPY                      | false
            FORCE                              | ADD x INT, AUTO_INCREMENT=9                    | false
            FORCE                              | ADD x INT AS (a + 1)                           | false
            FORCE                              | ADD x INT CHECK (x > 0)                        | false
            FORCE                              | ADD x INT UNIQUE                               | false
            FORCE                              | ADD x DATE NOT NULL                            | false
            FORCE                              | ADD x INT, DROP a                              | false
            FORCE                              | MODIFY a BIGINT                                | false
            FORCE                              | ADD x INT, RENAME TO u                         | false
            """)
    void acceptsOnlyAddedColumnsAndDefaultsThatSuitBothLayouts(String running, String later, boolean isExpected) {
        assertThat(planOvertaking(running, later).isPresent()).isEqualTo(isExpected);
    }

    @Test
    void endsWithTheLayoutOfTheSubmissionOrder() {
        Overtaking overtaking = planOvertaking("ADD c INT, FORCE", "ADD x INT").orElseThrow();

        assertThat(overtaking.source().columns()).extracting(Column::name).containsExactly("id", "a", "b", "x");
        assertThat(overtaking.target().columns()).extracting(Column::name).containsExactly("id", "a", "b", "c", "x");
        assertThat(overtaking.source().columns().getLast())
                .isEqualTo(overtaking.target().columns().getLast());
    }

    @Test
    void keepsExactDefaultOfColumnThatTheMigrationAdds() {
        Overtaking overtaking = planOvertaking("ADD c FLOAT DEFAULT 99999.99, FORCE", "ADD x INT")
                .orElseThrow();

        Column added = overtaking.target().columns().get(3);
        assertThat(added.initialValue()).isEqualTo(99999.99f);
        assertThat(added.defaultValue()).isEqualTo(new ColumnDefault.Constant(99999.99f));
    }

    @Test
    void overtakesIndexBuildAfterCancelledNumbering() {
        TableDefinition source = RowNumberColumn.addTo(createTable(), "cancelled");
        TableDefinition target = planChange(RowNumberColumn.removeFrom(source), "ADD KEY (a)")
                .target()
                .assignKeyspaceIds(keyspaceIds::incrementAndGet);

        Optional<Overtaking> overtaking =
                Overtaking.planOvertaking(new TableChange(source, target), layout -> planChange(layout, "ADD x INT"));

        ExpectedFailure.assertStillFails(
                "bug-cancelled-numbering-prevents-overtaking",
                () -> assertThat(overtaking).isPresent());
    }

    private TableDefinition createTable() {
        return ((CreateTable) DdlParser.parseStatement("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)", "shop"))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC)
                .assignKeyspaceIds(keyspaceIds::incrementAndGet);
    }

    private Optional<Overtaking> planOvertaking(String running, String later) {
        TableDefinition source = createTable();
        TableDefinition target = planChange(source, running).target().assignKeyspaceIds(keyspaceIds::incrementAndGet);
        return Overtaking.planOvertaking(new TableChange(source, target), layout -> planChange(layout, later));
    }

    private static AlterPlan planChange(TableDefinition table, String clauses) {
        return DdlParser.parseAlterTable("ALTER TABLE t " + clauses, "shop")
                .planChange(table, Instant.ofEpochSecond(1), ZoneOffset.UTC);
    }
}
