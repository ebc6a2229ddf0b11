package io.quorate.migration.cutover;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.Controls;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Stage;
import io.quorate.store.StoreFixture;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CutOverGuardTest {
    private static final long CUT_OVER_INDEX = 100;
    private static final List<String> FIRST_LEFT_OUT = List.of("n4", "n5");
    private static final List<String> SECOND_LEFT_OUT = List.of("n2", "n3");

    private final List<Migration> migrations = new ArrayList<>();
    private final CutOverGuard guard = new CutOverGuard(() -> migrations);
    private final Map<String, Long> servedIndexes =
            new HashMap<>(Map.of("n1", 99L, "n2", 99L, "n3", 99L, "n4", 99L, "n5", 99L));

    @Test
    void delaysACutOverWithAnotherMajorityUntilItsNodesServeTheFirst() {
        assertThat(guard.findWaitReason(FIRST_LEFT_OUT, servedIndexes)).isNull();
        CompletableFuture<Boolean> first = new CompletableFuture<>();
        guard.recordStart(FIRST_LEFT_OUT, first);
        assertThat(guard.findWaitReason(SECOND_LEFT_OUT, servedIndexes)).contains("is cutting over");

        migrations.add(createCompletedMigration());
        first.complete(true);
        servedIndexes.put("n4", CUT_OVER_INDEX);
        assertThat(guard.findWaitReason(SECOND_LEFT_OUT, servedIndexes)).contains("still left out");

        servedIndexes.put("n5", CUT_OVER_INDEX);
        assertThat(guard.findWaitReason(SECOND_LEFT_OUT, servedIndexes)).isNull();
    }

    @Test
    void allowsACutOverThatLeavesOutTheSameNodesOrNone() {
        migrations.add(createCompletedMigration());
        assertThat(guard.findWaitReason(FIRST_LEFT_OUT, servedIndexes)).isNull();

        guard.recordStart(FIRST_LEFT_OUT, new CompletableFuture<>());
        assertThat(guard.findWaitReason(List.of(), servedIndexes)).isNull();
    }

    @Test
    void delaysACutOverOnlyIfThoseInProgressTogetherLeaveItNoMajority() {
        guard.recordStart(List.of("n5"), new CompletableFuture<>());
        assertThat(guard.findWaitReason(List.of("n5"), servedIndexes)).isNull();
        assertThat(guard.findWaitReason(List.of("n4"), servedIndexes)).isNull();

        guard.recordStart(List.of("n4"), new CompletableFuture<>());
        assertThat(guard.findWaitReason(List.of("n3"), servedIndexes)).contains("is cutting over");
    }

    private static Migration createCompletedMigration() {
        MigrationSpec spec = new MigrationSpec(
                "m1", 1, "shop", "items", "ALTER TABLE items FORCE", "shop", ZoneOffset.UTC, null, false);
        MigrationPlan plan = new MigrationPlan(1, StoreFixture.ITEMS.assignKeyspaceIds(() -> 1), StoreFixture.ITEMS, 0);
        Stage stage =
                new Stage.Completed(CUT_OVER_INDEX, Instant.EPOCH, new Stage.Running(1, plan), 2, FIRST_LEFT_OUT, 0);
        return new Migration(spec, 1, 1, Instant.EPOCH, Controls.DEFAULT, stage, false, List.of());
    }
}
