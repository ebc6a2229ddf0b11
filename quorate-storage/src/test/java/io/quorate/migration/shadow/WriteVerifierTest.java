package io.quorate.migration.shadow;

import static io.quorate.migration.shadow.Frontier.ALL_KEYS;
import static io.quorate.migration.shadow.Frontier.NO_KEYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.migration.shadow.BuildState.PartState;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.ValueCheck;
import io.quorate.store.Batch;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Seeds defects into the recording of one update of {@code t(id, value)}, which gains a unique index on {@code value}. */
class WriteVerifierTest {
    private static final PartState VERIFIED = new PartState(ALL_KEYS, ALL_KEYS, ALL_KEYS);
    private static final PartState REPLAYING = new PartState(ALL_KEYS, NO_KEYS, ALL_KEYS);

    private TestNode node;
    private ShadowLayout layout;
    private ShadowKeyspaces keyspaces;
    private ChangeRecorder recorder;
    private WriteVerifier verifier;
    private BuildState state = createState(VERIFIED);

    private enum Defect {
        LOST_CHANGE,
        LOST_DELETION,
        LOST_INSERTION,
        REPEATED_CHANGE,
        SWAPPED_IMAGES,
        WRONG_VALUE,
        WRONG_DESTINATION,
        MISSING_UNIQUENESS_CHECK
    }

    @BeforeEach
    void createVerifier(@TempDir Path directory) {
        IndexDefinition primaryKey =
                new IndexDefinition(IndexDefinition.UNASSIGNED, IndexDefinition.PRIMARY_NAME, true, List.of(0));
        node = new TestNode(
                directory,
                new TableDefinition(
                        0,
                        TestNode.DATABASE,
                        "t",
                        List.of(
                                Column.of(0, "id", ColumnType.INT, false),
                                Column.of(1, "value", ColumnType.INT, false)),
                        List.of(primaryKey),
                        2,
                        Collation.UTF8MB4_BIN,
                        ""));
        TableDefinition target = node.getSource()
                .withIndexes(List.of(
                        primaryKey.withKeyspaceId(100), new IndexDefinition(101, "by_value", true, List.of(1))));
        layout = ShadowLayout.fromPlan(
                new ShadowPlan(1, node.getSource(), target, ZoneOffset.UTC, ValueCheck.NONE, ConversionVersion.LATEST));
        keyspaces = ShadowKeyspaces.open(node.getStore(), layout);
        verifier = new WriteVerifier(layout, keyspaces, () -> state);
        keyspaces.parts().forEach(keyspace -> keyspace.setWriteTracker(verifier.createTracker(keyspace)));
        recorder = new ChangeRecorder(
                layout, keyspaces, new ConflictSet(node.getStore(), layout, keyspaces, verifier, 1)::addSuspect);
    }

    @AfterEach
    void closeNode() {
        keyspaces.close();
        node.close();
    }

    @ParameterizedTest
    @EnumSource
    void detectsDefectInADirectWrite(Defect defect) {
        assertDefectIsDetected(defect, REPLAYING);
    }

    @ParameterizedTest
    @EnumSource
    void detectsDefectDuringLogReplay(Defect defect) {
        state = createState(REPLAYING);
        assertDefectIsDetected(defect, VERIFIED);
    }

    @Test
    void detectsATombstoneThatTheDrainAfterLogReplayLoses() {
        state = createState(REPLAYING);
        verifyUpdate(1, 2, batch -> recorder.recordChange(state, convertRow(1), convertRow(2), batch));

        verifyDrainOfNewEntry(0);
        assertThatThrownBy(() -> verifyDrainOfNewEntry(1)).hasMessageContainingAll("index/101", "entry_count=1");
    }

    private void assertDefectIsDetected(Defect defect, PartState otherState) {
        verifyUpdate(0, 1, batch -> recorder.recordChange(state, convertRow(0), convertRow(1), batch));

        assertThatThrownBy(() -> verifyUpdate(1, 2, batch -> recordWithDefect(defect, otherState, batch)))
                .hasMessageContaining(
                        defect == Defect.MISSING_UNIQUENESS_CHECK ? "missing_count=1" : "verification of the writes");
    }

    private void recordWithDefect(Defect defect, PartState otherState, Batch batch) {
        RowEntries before = convertRow(1);
        RowEntries after = convertRow(2);
        switch (defect) {
            case LOST_CHANGE -> {}
            case LOST_DELETION -> recorder.recordChange(state, null, after, batch);
            case LOST_INSERTION -> recorder.recordChange(state, before, null, batch);
            case REPEATED_CHANGE -> {
                recorder.recordChange(state, before, after, batch);
                recorder.recordChange(state, before, after, batch);
            }
            case SWAPPED_IMAGES -> recorder.recordChange(state, after, before, batch);
            case WRONG_VALUE -> recorder.recordChange(state, before, convertRow(3), batch);
            case WRONG_DESTINATION -> recorder.recordChange(createState(otherState), before, after, batch);
            case MISSING_UNIQUENESS_CHECK ->
                recorder.recordChange(
                        createState(new PartState(ALL_KEYS, state.getDirectFrontier(1), NO_KEYS)),
                        before,
                        after,
                        batch);
        }
    }

    private void verifyUpdate(int oldValue, int newValue, Consumer<Batch> writer) {
        verifyWrites(writer.andThen(_ -> verifier.expectChange(convertRow(oldValue), convertRow(newValue))));
    }

    private void verifyDrainOfNewEntry(int partNumber) {
        verifyWrites(batch -> {
            convertRow(2).putEntry(partNumber, keyspaces.parts().get(partNumber), batch);
            verifier.expectDrain(partNumber, ALL_KEYS, node.getStore());
        });
    }

    private void verifyWrites(Consumer<Batch> writer) {
        node.submit(batch -> {
                    writer.accept(batch);
                    verifier.checkWrites();
                    return true;
                })
                .join();
    }

    private RowEntries convertRow(int value) {
        RowEntries entries = new RowEntries(layout);
        byte[] row = new ModelTable(node.getSource()).encodeRow(Map.of(0, "7", 1, String.valueOf(value)));
        assertThat(entries.convertRow(new byte[0], row)).isNull();
        return entries;
    }

    private static BuildState createState(PartState partState) {
        return new BuildState(1, ALL_KEYS, List.of(partState, partState));
    }
}
