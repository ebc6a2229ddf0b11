package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.shadow.ShadowProgress.Phase;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.ValueCheck;
import io.quorate.store.KeyspaceName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Builds random changes of random tables on real RocksDB, under random writes and crashes, and compares the result with
 * a reference model. A seed fixes the layouts and limits; thread timing adds variation. The system properties {@code
 * shadow.first.seed} and {@code shadow.seed.count} select other seeds.
 */
class ShadowBuilderPropertyTest {
    @TempDir
    Path directory;

    private Random random;
    private BuildScenario scenario;
    private BuildLimits limits;
    private int workerCount;
    private int maxStepsPerCrash;
    private CrashTrigger crashTrigger;
    private int crashCount;
    private int remainingExports;
    private long maxRowsPerSecond;
    private boolean movesKeys;
    private boolean replaysSlowly;

    static LongStream generateSeeds() {
        long firstSeed = Long.getLong("shadow.first.seed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("shadow.seed.count", 40));
    }

    static LongStream generateFewSeeds() {
        return generateSeeds().filter(seed -> seed % 5 == 0);
    }

    static LongStream generateValidationSeeds() {
        return generateSeeds().filter(seed -> seed % 40 < 12);
    }

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void matchesModelWithRandomCrashes(long seed) throws IOException {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        workerCount = 3;
        maxStepsPerCrash = 300;
        runMigration(random.nextBoolean());
    }

    @ParameterizedTest
    @MethodSource("generateFewSeeds")
    void matchesModelWithCrashAfterEveryDurableStep(long seed) throws IOException {
        random = new Random(-seed * 0x9E3779B97F4A7C15L);
        workerCount = 1;
        maxStepsPerCrash = 1;
        runMigration(true);
        assertThat(crashCount).isGreaterThan(5);
    }

    @ParameterizedTest
    @MethodSource("generateFewSeeds")
    void matchesModelWhenItContinuesFromExports(long seed) throws IOException {
        random = new Random((seed << 32) ^ 0x9E3779B97F4A7C15L);
        workerCount = 3;
        maxStepsPerCrash = 300;
        remainingExports = 4;

        runMigration(random.nextBoolean());
    }

    /** Tasks run, and the node crashes again, while the files of earlier tasks are ahead of the source. */
    @ParameterizedTest
    @MethodSource("generateFewSeeds")
    void matchesModelWhenReplayIsSlow(long seed) throws IOException {
        random = new Random((seed << 24) ^ 0x9E3779B97F4A7C15L);
        workerCount = 2;
        maxStepsPerCrash = 20;
        replaysSlowly = true;
        movesKeys = seed % 2 == 0;
        runMigration(random.nextBoolean());
    }

    /** Under a row limit, the copy continues while the earlier ranges are verified again. */
    @ParameterizedTest
    @MethodSource("generateFewSeeds")
    void matchesModelWhenItContinuesFromExportsUnderARowLimit(long seed) throws IOException {
        random = new Random((seed << 16) ^ 0x9E3779B97F4A7C15L);
        workerCount = 3;
        maxStepsPerCrash = 30;
        remainingExports = 4;
        maxRowsPerSecond = random.nextBoolean() ? 2000 : 100_000;
        runMigration(random.nextBoolean());
    }

    /** The seed selects crashes after every step, exports or a slow replay, each with and without a new index. */
    @ParameterizedTest
    @MethodSource("generateValidationSeeds")
    void matchesModelWhenRowsAreOnlyValidated(long seed) throws IOException {
        random = new Random((seed << 40) ^ 0x9E3779B97F4A7C15L);
        workerCount = seed % 3 == 0 ? 1 : 3;
        maxStepsPerCrash = seed % 3 == 0 ? 2 : 20;
        remainingExports = seed % 3 == 1 ? 4 : 0;
        replaysSlowly = seed % 3 == 2;
        movesKeys = seed % 4 < 2;
        RandomLayouts layouts = new RandomLayouts(random);

        runMigration(
                random.nextBoolean(),
                layouts.generateSource(),
                source -> layouts.generateValidatedTarget(source, seed % 2 == 0));

        assertThat(scenario.plan.validatesRows()).isTrue();
    }

    /** Few unrestricted changes leave an index identical. */
    @ParameterizedTest
    @MethodSource("generateFewSeeds")
    void matchesModelWhenAnIndexIsCopied(long seed) throws IOException {
        runMigrationWithIdenticalIndex(seed, false);
    }

    @ParameterizedTest
    @MethodSource("generateFewSeeds")
    void matchesModelWhenAnIndexIsKept(long seed) throws IOException {
        runMigrationWithIdenticalIndex(seed, true);
    }

    @ParameterizedTest
    @MethodSource("generateFewSeeds")
    void matchesModelWhenKeysMove(long seed) throws IOException {
        configureKeyMoves(seed);
        runMigration(random.nextBoolean());
    }

    @ParameterizedTest
    @MethodSource("generateFewSeeds")
    void matchesModelWhenRowNumbersBecomeThePrimaryKey(long seed) throws IOException {
        configureKeyMoves(seed + (1 << 20));
        runAlteration(
                RowNumberColumn.addTo(new RandomLayouts(random).generateSource(), "m1"),
                "DROP PRIMARY KEY, ADD id BIGINT AUTO_INCREMENT PRIMARY KEY FIRST, ADD UNIQUE (c0, c1, c2)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | false | false | DROP PRIMARY KEY
            2 | false | false | DROP PRIMARY KEY, DROP c0, ADD KEY (c1)
            3 | true  | false | ADD PRIMARY KEY (c1, c0)
            4 | true  | false | ADD UNIQUE (c3), FORCE
            5 | false | true  | ADD id BIGINT AUTO_INCREMENT UNIQUE
            6 | false | true  | DROP PRIMARY KEY, ADD id BIGINT AUTO_INCREMENT, ADD KEY (id)
            7 | false | true  | DROP PRIMARY KEY, ADD id BIGINT AUTO_INCREMENT UNIQUE
            8 | false | true  | DROP PRIMARY KEY, ADD id BIGINT AUTO_INCREMENT, ADD PRIMARY KEY (id, c1)
            9 | true  | true  | ADD id BIGINT AUTO_INCREMENT PRIMARY KEY
            """)
    void matchesModelWithHiddenColumns(long seed, boolean hasRowIds, boolean hasRowNumbers, String clauses)
            throws IOException {
        configureKeyMoves(seed + (Long.getLong("shadow.first.seed", 1) << 24));
        TableDefinition generated = new RandomLayouts(random).generateSource();
        TableDefinition table = generated.withIndexes(List.of(generated.primaryKey()));
        table = hasRowIds ? TestAlterations.alterTable(table, "DROP PRIMARY KEY") : table;
        runAlteration(hasRowNumbers ? RowNumberColumn.addTo(table, "m1") : table, clauses);
    }

    @ParameterizedTest
    @MethodSource("generateFewSeeds")
    void matchesModelWhenRowNumbersReplaceAFormerKey(long seed) throws IOException {
        configureKeyMoves(seed + (1 << 21));
        TableDefinition generated = new RandomLayouts(random).generateSource();
        TableDefinition table = generated.withIndexes(List.of(generated.primaryKey()));
        boolean hasRowIds = seed % 2 == 0;
        table = TestAlterations.alterTable(table, (hasRowIds ? "DROP PRIMARY KEY, " : "") + "ADD KEY (c1)");
        runAlteration(RowNumberColumn.addForRowIds(table, "m1"), hasRowIds ? "FORCE" : "DROP PRIMARY KEY, DROP c0");
    }

    @ParameterizedTest
    @MethodSource("generateFewSeeds")
    void matchesModelWhenNumberedRowIdsAreReverted(long seed) throws IOException {
        configureKeyMoves(seed + (1 << 22));
        TableDefinition generated = new RandomLayouts(random).generateSource();
        TableDefinition original = TestAlterations.alterTable(
                generated.withIndexes(List.of(generated.primaryKey())), "DROP PRIMARY KEY, ADD KEY (c1)");
        TableDefinition numbered = RowNumberColumn.addForRowIds(original, "m1");
        runMigration(
                random.nextBoolean(),
                RowNumberColumn.linkRowIdColumn(numbered, RowNumberColumn.removeFrom(numbered)),
                source -> TestAlterations.planInverse(original, source));
    }

    @ParameterizedTest
    @MethodSource("generateFewSeeds")
    void matchesModelWhenANewAutoIncrementColumnReplacesAFormerKey(long seed) throws IOException {
        configureKeyMoves(seed + (1 << 23));
        TableDefinition generated = new RandomLayouts(random).generateSource();
        boolean hasRowIds = seed % 2 == 0;
        TableDefinition table = TestAlterations.alterTable(
                generated.withIndexes(List.of(generated.primaryKey())),
                (hasRowIds ? "DROP PRIMARY KEY, " : "") + "ADD KEY (c1)");
        String clauses =
                (hasRowIds ? "" : "DROP PRIMARY KEY, ") + "DROP c0, ADD id BIGINT AUTO_INCREMENT, ADD KEY (id)";
        runMigration(
                random.nextBoolean(),
                RowNumberColumn.addTo(table, "m1"),
                source -> TestAlterations.planNumberedRowIds(source, clauses));
    }

    private void configureKeyMoves(long seed) {
        random = new Random((seed << 8) * 0x9E3779B97F4A7C15L);
        workerCount = 3;
        maxStepsPerCrash = 100;
        remainingExports = random.nextInt(2);
        movesKeys = true;
    }

    private void runAlteration(TableDefinition table, String clauses) throws IOException {
        runMigration(random.nextBoolean(), table, source -> TestAlterations.planTarget(source, clauses));
    }

    private void runMigrationWithIdenticalIndex(long seed, boolean keepsIndexes) throws IOException {
        random = new Random(~seed * 0x9E3779B97F4A7C15L);
        workerCount = 1;
        maxStepsPerCrash = 10;
        RandomLayouts layouts = new RandomLayouts(random);
        TableDefinition table = Stream.generate(layouts::generateSource)
                .filter(source -> source.indexes().size() > 1)
                .findFirst()
                .orElseThrow();
        runMigration(
                random.nextBoolean(),
                table,
                source -> Stream.generate(() -> layouts.generateTarget(source))
                        .filter(target -> ShadowLayout.fromPlan(new ShadowPlan(
                                        1, source, target, ZoneOffset.UTC, ValueCheck.NONE, ConversionVersion.LATEST))
                                .parts()
                                .stream()
                                .anyMatch(part -> part.identicalIndex() != null))
                        .map(target -> assignIdenticalIndexes(source, target, keepsIndexes))
                        .findFirst()
                        .orElseThrow());
    }

    /** Gives each unchanged index of a rewrite the source's keyspace if {@code keepsIndexes}, and otherwise a new one. */
    private static TableDefinition assignIdenticalIndexes(
            TableDefinition source, TableDefinition target, boolean keepsIndexes) {
        List<IndexDefinition> indexes = new ArrayList<>(target.indexes());
        for (Part part : ShadowLayout.fromPlan(
                        new ShadowPlan(1, source, target, ZoneOffset.UTC, ValueCheck.NONE, ConversionVersion.LATEST))
                .parts()) {
            if (part.identicalIndex() instanceof KeyspaceName.Index(long sourceId)
                    && target.primaryKey().keyspaceId() != source.primaryKey().keyspaceId()) {
                boolean isAvailable =
                        part.isKept() || indexes.stream().noneMatch(index -> index.keyspaceId() == sourceId);
                indexes.set(
                        part.indexNumber(),
                        indexes.get(part.indexNumber())
                                .withKeyspaceId(keepsIndexes && isAvailable ? sourceId : 10_000L + part.number()));
            }
        }
        return target.withIndexes(indexes);
    }

    private void runMigration(boolean queuesSuspectsEarly) throws IOException {
        RandomLayouts layouts = new RandomLayouts(random);
        runMigration(queuesSuspectsEarly, layouts.generateSource(), layouts::generateTarget);
    }

    private void runMigration(boolean queuesSuspectsEarly, TableDefinition table, UnaryOperator<TableDefinition> change)
            throws IOException {
        scenario = new BuildScenario(directory, random, table, change, random.nextBoolean());
        limits = new BuildLimits(
                8 << 10,
                4 << 10,
                16 << 10,
                2 + random.nextInt(4),
                random.nextBoolean() ? 4 : 1000,
                queuesSuspectsEarly ? 2 : 1000,
                random.nextBoolean() ? 3 : 1000,
                table.columns().size() % 2 == 0 ? 0 : Long.MAX_VALUE);
        scenario.node.setTaskRunner(new RepeatingTaskRunner(directory.resolve("attempts")));
        if (movesKeys) {
            scenario.writer.enableKeyMoves();
        }
        scenario.writer.insertRows(random.nextInt(10) == 0 ? 0 : 800);
        scenario.node.getStore().flush();
        openBuilder();

        runUntil(
                true,
                () -> List.of(Phase.READY, Phase.BLOCKED)
                        .contains(scenario.node.getBuilder().getProgress().phase()));
        resolveConflictsAndCompare();
        for (int i = 0; i < 200; i++) {
            scenario.writer.writeTransaction();
        }
        restartNode();
        resolveConflictsAndCompare();
    }

    private void resolveConflictsAndCompare() throws IOException {
        TestNode node = scenario.node;
        var conflictingRows = scenario.findConflictingRows();
        try (ConflictScan dryRun =
                new ConflictScan(node.getStore(), new Pacer(2), directory.resolve("scan"), scenario.plan, 5, _ -> {})) {
            assertThat(dryRun.continueScan(() -> true).orElseThrow().isEmpty()).isEqualTo(conflictingRows.isEmpty());
        }
        if (!conflictingRows.isEmpty()) {
            // Leave one conflict, which the build must find even if its conflict set overflowed.
            var lastConflict = conflictingRows.remove(random.nextInt(conflictingRows.size()));
            scenario.writer.deleteRows(conflictingRows);
            runUntil(false, () -> {
                assertThat(node.confirmReady()).isFalse();
                return !node.submit(_ -> node.getBuilder().findConflicts(1))
                        .join()
                        .isEmpty();
            });
            scenario.writer.deleteRows(List.of(lastConflict));
        }
        runUntil(false, node::confirmReady);
        scenario.assertShadowMatchesModel();
    }

    private void runUntil(boolean writes, BooleanSupplier condition) throws IOException {
        while (!condition.getAsBoolean()) {
            assertThat(scenario.node.getBuilder().getProgress().failure()).isNull();
            if (writes) {
                scenario.writer.writeTransaction();
            }
            if (crashTrigger.hasFired()) {
                restartNode();
            } else if (remainingExports > 0 && random.nextInt(60) == 0) {
                remainingExports--;
                scenario.node.replaceStoreWithExport();
                openBuilder();
            }
            scenario.sleepBriefly();
        }
        assertThat(scenario.node.getBuilder().getProgress().failure()).isNull();
    }

    private void restartNode() throws IOException {
        if (random.nextBoolean()) {
            scenario.node.getStore().flush();
        }
        boolean tearsRecord = crashTrigger.hasFired() && workerCount == 1 && random.nextInt(3) == 0;
        scenario.node.crashAndReopenStore();
        if (tearsRecord) {
            crashTrigger.tearLastRecord();
        }
        crashCount++;
        openBuilder();
    }

    private void openBuilder() throws IOException {
        Throttle throttle = new Throttle(new Pacer(workerCount));
        throttle.setControls(false, maxRowsPerSecond, maxRowsPerSecond == 0);
        crashTrigger =
                new CrashTrigger(scenario.node.getBuildDirectory(), throttle, 1 + random.nextInt(maxStepsPerCrash));
        scenario.node.openBuilderWithoutReplay(scenario.plan, limits, throttle, crashTrigger);
        while (replaysSlowly && scenario.node.applyEntries(random.nextInt(4))) {
            scenario.sleepBriefly();
            if (crashTrigger.hasFired()) {
                restartNode();
            }
        }
        scenario.node.applyLog();
    }
}
