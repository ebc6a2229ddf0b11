package io.quorate.node.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.Collation;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;

class AlterQueryTest {
    private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");

    @Test
    void movesColumnsOnlyForward() {
        assertThat(deriveQuery("MODIFY Tax INT AFTER Id", true).text())
                .isEqualTo("ALTER TABLE `shop`.`t` CHANGE COLUMN `Tax` `Tax` int DEFAULT NULL AFTER `Id`");
    }

    @Test
    void releasesNameBeforeItIsTakenInAnotherCase() {
        assertThat(deriveQuery("CHANGE Qty old INT, CHANGE Price qty INT", true).text())
                .containsSubsequence("`Qty` TO `old`", "`Price` TO `qty`");
    }

    @Test
    void usesOffsetOfStartTime() {
        assertThat(deriveQuery("ADD seen DATETIME DEFAULT NOW()", true).zone()).isEqualTo(ZoneOffset.ofHours(2));
    }

    @Test
    void keepsEventsBelowGroupVersion5() {
        assertThat(deriveQuery("MODIFY Tax INT AFTER Id", false).text())
                .isEqualTo("ALTER TABLE `shop`.`t` CHANGE COLUMN `Price` `Price` int DEFAULT NULL AFTER `Tax`,"
                        + " CHANGE COLUMN `Qty` `Qty` int DEFAULT NULL AFTER `Price`");
        assertThat(deriveQuery("CHANGE Qty old INT, CHANGE Price qty INT", false)
                        .text())
                .containsSubsequence("`Price` `qty`", "`Qty` `old`");
        assertThat(deriveQuery("ADD seen DATETIME DEFAULT NOW()", false).zone()).isEqualTo(ZONE);
        assertThat(deriveQuery("ADD KEY longer (Qty, Tax)", false).text()).doesNotContain("DROP");
    }

    private static Query deriveQuery(String clauses, boolean isVersion5) {
        TableDefinition source = ((CreateTable) DdlParser.parseStatement(
                        "CREATE TABLE t (Id INT PRIMARY KEY, Price INT, Qty INT, Tax INT, KEY (Qty))", "shop"))
                .buildDefinition(Collation.DEFAULT, ZONE);
        TableDefinition target = DdlParser.parseAlterTable("ALTER TABLE t " + clauses, "shop")
                .planChange(source, Instant.parse("2024-07-01T12:00:00Z"), ZONE)
                .target();
        return new AlterQuery(source, target, ZONE, isVersion5).createQuery(0);
    }
}
