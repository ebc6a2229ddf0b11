package io.quorate.workload.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.workload.Findings;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ChangeReplayTest {
    private static final int ROW_COUNT = 10;

    private final TableModel model = new TableModel(TableShape.ORDERS, TableChange.MAIN_JOB, ROW_COUNT, 1);
    private final Findings findings = new Findings();
    private final ChangeReplay replay = new ChangeReplay(model, findings);
    private TableLayout layout = model.getSourceLayout();

    @Test
    void acceptsChangesAcrossMigration() {
        replay.applyChange(createImage(3, 0), createImage(3, 1));
        replay.applyChange(createImage(4, 0), null);
        replay.applyMigration();
        layout = model.getTargetLayout();
        replay.applyChange(createImage(3, 1), createImage(3, 2));
        replay.compareRow(createRow(3, 2));
        replay.compareRow(createRow(5, 0));
        replay.compareRowCount(ROW_COUNT - 1);
        assertThat(findings.summarize().examples()).isEmpty();
    }

    @Test
    void findsLostChangeThatLaterOneOverwrites() {
        replay.applyChange(createImage(3, 1), createImage(3, 2));
        replay.compareRow(createRow(3, 2));
        assertThat(findings.summarize().examples()).singleElement().asString().contains("old image of row 3");
    }

    @Test
    void findsRepeatedInsert() {
        int row = model.getLedger().allocateRow();
        replay.applyChange(null, createImage(row, 0));
        replay.applyChange(null, createImage(row, 0));
        assertThat(findings.summarize().examples()).singleElement().asString().contains("new image of row 10");
    }

    @Test
    void findsLostLastUpdateAndLostDelete() {
        replay.compareRow(createRow(3, 1));
        replay.compareRowCount(ROW_COUNT - 1);
        assertThat(findings.summarize().count()).isEqualTo(2);
    }

    private @Nullable Object[] createRow(int row, int version) {
        return layout.columns().stream()
                .map(column -> model.generateValue(column, row, version))
                .toArray();
    }

    private @Nullable Object[] createImage(int row, int version) {
        return Arrays.stream(createRow(row, version))
                .map(value -> value instanceof String text
                        ? text.getBytes(UTF_8)
                        : value instanceof LocalDateTime time
                                ? time.toInstant(ZoneOffset.UTC).toEpochMilli()
                                : value)
                .toArray();
    }
}
