package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.ConversionVersion;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.ValueCheck;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** One migration on a {@link TestNode}, with the reference model of its outcome. */
final class BuildScenario implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    final TestNode node;
    final ShadowPlan plan;
    final RandomWriter writer;
    private final ModelTable source;
    private final ModelTable target;
    private final Instant deadline = Instant.now().plus(TIMEOUT);

    BuildScenario(
            Path directory,
            Random random,
            TableDefinition table,
            UnaryOperator<TableDefinition> change,
            boolean writesUnfitRows) {
        node = new TestNode(directory, table);
        TableDefinition changed = change.apply(node.getSource());
        boolean keepsRows = changed.primaryKey().keyspaceId()
                == node.getSource().primaryKey().keyspaceId();
        plan = new ShadowPlan(
                1,
                node.getSource(),
                changed,
                ZoneOffset.UTC,
                ValueCheck.NONE,
                ConversionVersion.LATEST,
                keepsRows && new TableChange(node.getSource(), changed).requiresRewrite());
        source = new ModelTable(plan.source());
        target = new ModelTable(plan.target());
        writer = new RandomWriter(
                random,
                plan.source(),
                node::getLayoutVersion,
                node::commitPayload,
                row -> writesUnfitRows || target.convertRow(source, row).isPresent());
    }

    List<Map<Integer, String>> findConflictingRows() {
        return writer.findConflictingRows(plan.target());
    }

    void sleepBriefly() {
        assertThat(Instant.now())
                .as(() -> "timeout with progress " + node.getBuilder().getProgress())
                .isBefore(deadline);
        LockSupport.parkNanos(500_000);
    }

    void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            sleepBriefly();
        }
    }

    /** Asserts that every index of the target holds exactly the entries of the model's converted rows. */
    void assertShadowMatchesModel() {
        target.assertStoreHasRows(
                node.getStore(),
                writer.getRows().stream()
                        .map(row -> target.convertRow(source, row).orElseThrow())
                        .toList());
    }

    @Override
    public void close() {
        node.close();
    }
}
