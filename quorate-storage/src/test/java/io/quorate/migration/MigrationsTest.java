package io.quorate.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MigrationsTest {
    private static final long TABLE_ID = 1;

    @Test
    void loadsAnOvertakingChangeOnlyAtTheAccessToItsLongStatement() {
        Stage completed = new Stage.Completed(
                1,
                Instant.EPOCH,
                new CompletedBuild(1, MigrationPlan.Method.METADATA, false, 0, null),
                1,
                List.of(),
                0);
        Migration head = createMigration(1, "ADD KEY (a)", new Stage.Queued());
        Migration shortChange = createMigration(2, "ALTER b SET DEFAULT 1", completed);
        Migration longChange = createMigration(3, "ALTER b SET DEFAULT '" + "x".repeat(3000) + "'", completed);
        List<String> loadedIds = new ArrayList<>();
        Migrations migrations =
                Migrations.fromSummaries(List.of(head, shortChange.summarize(), longChange.summarize()), id -> {
                    loadedIds.add(id);
                    return Optional.of(id.equals(longChange.getId()) ? longChange : shortChange);
                });

        List<MigrationSpec> specs = migrations.listSpecs(migrations.listQueueWithOvertakingChanges(TABLE_ID));

        assertThat(loadedIds).isEmpty();
        assertThat(new ArrayList<>(specs)).containsExactly(head.spec(), shortChange.spec(), longChange.spec());
        assertThat(loadedIds).containsExactly(longChange.getId());
    }

    private static Migration createMigration(long index, String clause, Stage stage) {
        MigrationSpec spec = new MigrationSpec(
                "m" + index, TABLE_ID, "shop", "t", "ALTER TABLE t " + clause, "shop", ZoneOffset.UTC, null, false);
        return new Migration(spec, 1, index, Instant.EPOCH, Controls.DEFAULT, stage, false, List.of());
    }
}
