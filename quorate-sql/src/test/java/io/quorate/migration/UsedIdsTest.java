package io.quorate.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.SqlException;
import io.quorate.schema.Collation;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UsedIdsTest {
    private static final List<TableDefinition> LAYOUTS =
            List.of("TINYINT", "TINYINT UNSIGNED", "SMALLINT", "SMALLINT UNSIGNED", "INT").stream()
                    .map(type -> ((CreateTable) DdlParser.parseStatement(
                                    "CREATE TABLE t (id " + type + " AUTO_INCREMENT PRIMARY KEY)", "shop"))
                            .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC))
                    .toList();

    private UsedIds usedIds = UsedIds.INITIAL;
    private TableDefinition table = LAYOUTS.getFirst();
    private long counter = 1;

    @Test
    void raisesTheCounterAboveTheIdsThatTheNewTypeCanStore() {
        counter = 4;
        cutOver(new MigrationPlan(1, table, LAYOUTS.getLast(), 2000), false);
        counter = 2500;
        cutOver(new MigrationPlan(1, table, table, 40_000), false);

        changeType(LAYOUTS.getFirst(), true);
        assertThat(counter).isEqualTo(4);
        changeType(LAYOUTS.get(2), false);
        assertThat(counter).isEqualTo(2500);
        changeType(LAYOUTS.getLast(), false);
        assertThat(counter).isEqualTo(40_000);
    }

    @Test
    void repeatsNoIdInRandomSequencesOfChangesAndReverts() {
        int loweringCount = 0;
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            Set<Long> generatedIds = new HashSet<>();
            usedIds = UsedIds.INITIAL;
            table = LAYOUTS.getFirst();
            counter = 1;
            for (int step = 0; step < 12; step++) {
                long maxId = table.columns().getFirst().type().getMaxValue().longValue();
                for (int count = random.nextInt(60); count > 0 && counter <= maxId; count--) {
                    assertThat(generatedIds.add(counter++)).as("seed=%d", seed).isTrue();
                }
                long previousCounter = counter;
                if (random.nextInt(3) == 0) {
                    long highestId = generatedIds.stream().reduce(counter, Math::max);
                    cutOver(
                            new MigrationPlan(
                                    1,
                                    table,
                                    LAYOUTS.getLast(),
                                    highestId + 1 + random.nextInt(1 << random.nextInt(17))),
                            false);
                } else {
                    changeTypeUnlessRefused(LAYOUTS.get(random.nextInt(LAYOUTS.size())), random.nextBoolean());
                }
                loweringCount += counter < previousCounter ? 1 : 0;
            }
        }
        assertThat(loweringCount).isGreaterThan(500);
    }

    private void changeTypeUnlessRefused(TableDefinition target, boolean isRevert) {
        try {
            changeType(target, isRevert);
        } catch (SqlException e) {
            assertThat(e).hasMessageContaining("choose a wider type");
        }
    }

    private void changeType(TableDefinition target, boolean isRevert) {
        cutOver(usedIds.planCounter(new MigrationPlan(1, table, target, 0), isRevert, counter), isRevert);
    }

    private void cutOver(MigrationPlan plan, boolean isRevert) {
        if (UsedIds.replacesCounter(plan)) {
            usedIds =
                    UsedIds.decode(usedIds.applyCutOver(plan, isRevert, counter).encode());
        }
        counter = plan.hasRule(MigrationPlan.Rule.RESET_AUTO_INCREMENT)
                ? plan.autoIncrement()
                : Math.max(counter, plan.autoIncrement());
        table = plan.target();
    }
}
