package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.ValueCheck;
import io.quorate.testing.SeededDefect;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replaces the primary key of {@code t(position)} with row numbers, while a transaction shifts every position. */
class RowNumberKeyTest {
    private static final int ROW_COUNT = 100;
    private static final String OVERWRITE_FAILURE = "the entry of another source row";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsEveryRow(boolean isDescending) {
        try (BuildScenario scenario = buildShadowTable(directory)) {
            shiftPositions(scenario, isDescending);

            scenario.waitUntil(scenario.node::confirmReady);

            assertThat(scenario.node.getBuilder().getProgress().failure()).isNull();
            assertHasShiftedRows(scenario, scenario.plan.target());
        }
    }

    @Test
    void discardsTheBuildOfAnEarlierReleaseOnce() {
        try (BuildScenario scenario = buildShadowTable(directory)) {
            // This build has stored its state under the same key as an earlier release.
            List<String> firstAttempt = listAttempts(scenario);

            List<String> secondAttempt = resumeWithVersion2(scenario);

            assertThat(secondAttempt).hasSize(1).isNotEqualTo(firstAttempt);
            assertThat(resumeWithVersion2(scenario)).isEqualTo(secondAttempt);
        }
    }

    /** The defect needs a process of its own, because RocksDB cannot be loaded twice. */
    @Test
    void failsVerificationWithoutKeyOwners() throws Exception {
        Path overlay = directory.resolve("overlay");
        new SeededDefect(ShadowLayout.class.getName(), "rewritesRows && keyEffect == KeyEffect.MAY_COLLIDE", "false")
                .compileOverlay(overlay);
        Path output = directory.resolve("output");

        int exitCode = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        overlay + File.pathSeparator + System.getProperty("java.class.path"),
                        DefectiveBuild.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start()
                .waitFor();

        assertThat(exitCode).as(Files.readString(output)).isZero();
    }

    /** Exits with 0 if the first attempt fails its verification, and no row is lost. */
    static final class DefectiveBuild {
        private DefectiveBuild() {}

        static void main(String[] arguments) {
            try (BuildScenario scenario = buildShadowTable(Path.of(arguments[0]))) {
                ShadowBuilder builder = scenario.node.getBuilder();
                builder.setControls(true, 0, false);
                shiftPositions(scenario, true);

                assertThat(scenario.node.confirmReady()).isFalse();
                scenario.waitUntil(() -> builder.getProgress().failure() != null);
                assertThat(builder.getProgress().failure()).contains(OVERWRITE_FAILURE);
                assertHasShiftedRows(scenario, scenario.plan.source());
                builder.setControls(false, 0, false);
                scenario.waitUntil(scenario.node::confirmReady);
                assertHasShiftedRows(scenario, scenario.plan.target());
            }
        }
    }

    private static BuildScenario buildShadowTable(Path directory) {
        TableDefinition table = new TableDefinition(
                0,
                TestNode.DATABASE,
                "t",
                List.of(Column.of(0, "position", ColumnType.INT, false)),
                List.of(new IndexDefinition(
                        IndexDefinition.UNASSIGNED, IndexDefinition.PRIMARY_NAME, true, List.of(0))),
                1,
                Collation.UTF8MB4_BIN,
                "");
        BuildScenario scenario = new BuildScenario(
                directory,
                new Random(1),
                RowNumberColumn.addTo(table, "m1"),
                source -> TestAlterations.planTarget(
                        source, "DROP PRIMARY KEY, ADD id BIGINT AUTO_INCREMENT PRIMARY KEY, ADD UNIQUE (position)"),
                true);
        for (int position = 0; position < ROW_COUNT; position++) {
            scenario.writer.addChange(null, encodeRow(scenario, position, position + 1));
        }
        scenario.writer.commitChanges();
        openBuilder(scenario, scenario.plan);
        return scenario;
    }

    private static void openBuilder(BuildScenario scenario, ShadowPlan plan) {
        scenario.node.openBuilder(plan, BuildLimits.createDefault(2), new Throttle(new Pacer(2)), () -> {});
        scenario.waitUntil(scenario.node::confirmReady);
    }

    private static List<String> resumeWithVersion2(BuildScenario scenario) {
        scenario.node.getStore().flush();
        scenario.node.crashAndReopenStore();
        ShadowPlan plan = scenario.plan;
        openBuilder(
                scenario,
                new ShadowPlan(
                        plan.migrationId(),
                        plan.source(),
                        plan.target(),
                        plan.zone(),
                        ValueCheck.NONE,
                        ConversionVersion.V2));
        return listAttempts(scenario);
    }

    private static List<String> listAttempts(BuildScenario scenario) {
        return List.of(scenario.node.getBuildDirectory().toFile().list());
    }

    /** Commits the net change of each key for {@code UPDATE t SET position = position + 1}. */
    private static void shiftPositions(BuildScenario scenario, boolean isDescending) {
        for (int index = 0; index <= ROW_COUNT; index++) {
            int position = isDescending ? ROW_COUNT - index : index;
            scenario.writer.addChange(
                    position == ROW_COUNT ? null : encodeRow(scenario, position, position + 1),
                    position == 0 ? null : encodeRow(scenario, position, position));
        }
        scenario.writer.commitChanges();
    }

    private static void assertHasShiftedRows(BuildScenario scenario, TableDefinition layout) {
        new ModelTable(layout)
                .assertStoreHasRows(
                        scenario.node.getStore(),
                        IntStream.rangeClosed(1, ROW_COUNT)
                                .mapToObj(position -> createRow(position, position))
                                .toList());
    }

    private static byte[] encodeRow(BuildScenario scenario, int position, int number) {
        return new ModelTable(scenario.plan.source()).encodeRow(createRow(position, number));
    }

    private static Map<Integer, String> createRow(int position, int number) {
        return Map.of(0, String.valueOf(position), 1, String.valueOf(number));
    }
}
