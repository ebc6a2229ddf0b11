package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.schema.Collation;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.Applier;
import io.quorate.store.payload.WriteEntryBuilder;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gives all rows the same value of a new unique column, and corrects them. */
class RepeatedSuspectsTest {
    private static final int ROW_COUNT = 20_000;

    private final byte[][] rows = new byte[ROW_COUNT][];

    @ParameterizedTest
    @ValueSource(strings = {"ADD UNIQUE (u)", "DROP PRIMARY KEY, ADD PRIMARY KEY (u)"})
    void checksEqualSuspectsOnceAndFindsALaterDuplicate(String clauses, @TempDir Path directory) {
        TableDefinition table = ((CreateTable) DdlParser.parseStatement(
                        "CREATE TABLE t (id INT PRIMARY KEY, u INT NOT NULL)", TestNode.DATABASE))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
        try (BuildScenario scenario = new BuildScenario(
                directory, new Random(1), table, source -> TestAlterations.planTarget(source, clauses), true)) {
            TestNode node = scenario.node;
            node.openBuilder(scenario.plan, BuildLimits.createDefault(2), new Throttle(new Pacer(2)), () -> {});
            scenario.waitUntil(node::confirmReady);
            AtomicLong checkNanos = new AtomicLong();

            // In one task, so that the apply thread makes every check.
            List<Conflict> conflicts = node.submit(_ -> {
                        writeRows(node, ROW_COUNT, _ -> -1);
                        writeRows(node, ROW_COUNT, id -> id);
                        long startNanos = readProcessorNanos();
                        for (int stepCount = 0; !node.getBuilder().confirmReady(); stepCount++) {
                            assertThat(stepCount).isLessThan(ROW_COUNT);
                        }
                        checkNanos.set(readProcessorNanos() - startNanos);
                        writeRows(node, 2, _ -> -1);
                        return node.getBuilder().findConflicts(1);
                    })
                    .join();

            assertThat(conflicts).hasSize(1);
            assertThat(Duration.ofNanos(checkNanos.get())).isLessThan(Duration.ofSeconds(15));
        }
    }

    private static long readProcessorNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private void writeRows(TestNode node, int rowCount, IntUnaryOperator toValue) {
        ModelTable model = new ModelTable(node.getSource());
        WriteEntryBuilder entry = new WriteEntryBuilder();
        entry.startTable(node.getSource().id(), node.getLayoutVersion(), 0);
        for (int id = 0; id < rowCount; id++) {
            byte[] row = model.encodeRow(Map.of(0, String.valueOf(id), 1, String.valueOf(toValue.applyAsInt(id))));
            entry.addRowChange(rows[id], row);
            rows[id] = row;
        }
        Applier applier = node.getStore().getApplier();
        applier.apply(applier.getCurrentIndex(), entry.build(null));
        applier.writeBatch();
    }
}
