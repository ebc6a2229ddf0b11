package io.quorate.migration.cutover;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.BuildReport;
import io.quorate.migration.Controls;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Stage;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.store.StoreFixture;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MigrationControllerTest {
    @ParameterizedTest
    @CsvSource({"false,1,true", "false,2,false", "false,29,false", "true,1,true", "true,2,false"})
    void grantsAtMostOneMinuteOfGraceAfterALongCopy(
            boolean wasPostponed, long remainingMinutes, boolean expectedGrace) {
        Migration migration = createMigration(null, wasPostponed);
        List<VoterState> voters = List.of(
                createVoter("n1", ShadowProgress.Phase.READY, 0),
                createVoter("n2", ShadowProgress.Phase.READY, 0),
                createVoter("n3", ShadowProgress.Phase.MERGE, remainingMinutes));

        assertThat(decideFirstStep(migration, voters))
                .isEqualTo(expectedGrace ? new Decision.Wait("grace period for n3") : new Decision.Reconfirm(1));
    }

    @Test
    void rollsBackRevertThatDoesNotRequireExactValues() {
        assertThat(decideFirstStep(
                        createMigration("original", false), List.of(createVoter("n1", ShadowProgress.Phase.READY, 0))))
                .isInstanceOf(Decision.Rollback.class);
    }

    @Test
    void neverCutsOverAnOldPlanThatMayDamageTheTable() {
        TableDefinition source = RowNumberColumn.addTo(StoreFixture.ITEMS.assignKeyspaceIds(() -> 1), "m1");
        IndexDefinition key = new IndexDefinition(
                2,
                IndexDefinition.PRIMARY_NAME,
                true,
                List.of(source.columns().getLast().id()));
        Migration migration =
                createMigration(null, false, new MigrationPlan(1, source, source.withIndexes(List.of(key)), 0));
        MigrationController.Observation observation = new MigrationController.Observation(
                migration, List.of(createVoter("n1", ShadowProgress.Phase.READY, 0)), false, Duration.ZERO);

        assertThat(new MigrationController("n1", BuildOrder.ALL_NODES, () -> 1, 0).decideNextStep(observation, 0))
                .contains(new Decision.Requeue());
    }

    @Test
    void retriesFailedBuildsOnceBeforeItDiscardsTheOthers() {
        Migration migration = createMigration(null, false);
        MigrationController controller = new MigrationController("n1", BuildOrder.ALL_NODES, () -> 1, 0);
        List<VoterState> voters = List.of(
                createVoter("n1", ShadowProgress.Phase.READY, 0),
                createVoter("n2", ShadowProgress.Phase.FAILED, 0),
                new VoterState("n3", null, 0, Duration.ZERO));
        MigrationController.Observation observation =
                new MigrationController.Observation(migration, voters, false, Duration.ZERO);

        assertThat(controller.decideNextStep(observation, 0)).contains(new Decision.RetryBuilds());
        controller.onStepEnded(true, 0);
        assertThat(controller.decideNextStep(observation, SECONDS.toNanos(4))).containsInstanceOf(Decision.Wait.class);
        assertThat(controller.decideNextStep(observation, SECONDS.toNanos(5)))
                .containsInstanceOf(Decision.Rollback.class);
    }

    @ParameterizedTest
    @CsvSource({"0, 24", "24, 24"})
    void replacesASlowPrimaryDespiteAJumpOrOffsetOfItsClock(long initialHours, long laterHours) {
        Migration migration = createMigration(null, false);
        MigrationController controller = new MigrationController("n1", BuildOrder.ALL_NODES, () -> 1, 0);
        VoterState primary = createVoter("n1", ShadowProgress.Phase.MERGE, 10);
        List<VoterState> voters = List.of(
                primary,
                createVoter("n2", ShadowProgress.Phase.READY, 0),
                createVoter("n3", ShadowProgress.Phase.READY, 0));
        MigrationController.Observation first =
                new MigrationController.Observation(migration, List.of(primary), false, Duration.ofHours(initialHours));
        MigrationController.Observation later =
                new MigrationController.Observation(migration, voters, false, Duration.ofHours(laterHours));

        assertThat(controller.decideNextStep(first, 0)).containsInstanceOf(Decision.Wait.class);
        assertThat(controller.decideNextStep(later, SECONDS.toNanos(40))).containsInstanceOf(Decision.Wait.class);
        assertThat(controller.decideNextStep(later, SECONDS.toNanos(55))).contains(new Decision.Switchover("n2"));
    }

    @Test
    void keepsANewPrimaryWithAFailedBuildForTwoSeconds() {
        Migration migration = createMigration(null, false);
        MigrationController controller = new MigrationController("n1", BuildOrder.ALL_NODES, () -> 1, 0);
        List<VoterState> voters = List.of(
                createVoter("n1", ShadowProgress.Phase.FAILED, 0),
                createVoter("n2", ShadowProgress.Phase.READY, 0),
                createVoter("n3", ShadowProgress.Phase.READY, 0));
        MigrationController.Observation observation =
                new MigrationController.Observation(migration, voters, false, Duration.ZERO);

        assertThat(controller.decideNextStep(observation, SECONDS.toNanos(1))).containsInstanceOf(Decision.Wait.class);
        assertThat(controller.decideNextStep(observation, SECONDS.toNanos(2))).contains(new Decision.Switchover("n2"));
    }

    private static Decision decideFirstStep(Migration migration, List<VoterState> voters) {
        return new MigrationController("n1", BuildOrder.ALL_NODES, () -> 1, 0)
                .decideNextStep(new MigrationController.Observation(migration, voters, false, Duration.ofHours(10)), 0)
                .orElseThrow();
    }

    private static VoterState createVoter(String node, ShadowProgress.Phase phase, long remainingMinutes) {
        ShadowProgress progress = new ShadowProgress(phase, 0, 0, 0, null, 0, null);
        return new VoterState(
                node, new BuildReport(1, progress, Duration.ofMinutes(remainingMinutes)), 0, Duration.ZERO);
    }

    private static Migration createMigration(String revertedId, boolean wasPostponed) {
        return createMigration(
                revertedId,
                wasPostponed,
                new MigrationPlan(1, StoreFixture.ITEMS.assignKeyspaceIds(() -> 1), StoreFixture.ITEMS, 0));
    }

    private static Migration createMigration(String revertedId, boolean wasPostponed, MigrationPlan plan) {
        MigrationSpec spec = new MigrationSpec(
                "m1", 1, "shop", "items", "ALTER TABLE items FORCE", "shop", ZoneOffset.UTC, revertedId, false);

        return new Migration(
                spec, 1, 1, Instant.EPOCH, Controls.DEFAULT, new Stage.Running(1, plan), wasPostponed, List.of());
    }
}
