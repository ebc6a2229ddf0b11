package io.quorate.workload.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;

class TableModelTest {
    private static final int ROW_COUNT = 10_000;
    private static final int ROW = 7;
    /** BIGINT, INT, TINYINT, DECIMAL(10,2), INT and DATETIME(3), as MySQL stores them. */
    private static final int FIXED_COLUMN_BYTES = 8 + 4 + 1 + 5 + 4 + 7;

    private final TableModel model = new TableModel(TableShape.ORDERS, TableChange.MAIN_JOB, ROW_COUNT, 1);
    private final TableLayout layout = model.getTargetLayout();
    private final WriteLedger ledger = model.getLedger();
    private final RowChecker checker = new RowChecker(model, layout);

    @Test
    void generatesRowsOf200BytesThatDoNotCompressToHalf() throws IOException {
        long rawSize = (long) FIXED_COLUMN_BYTES * ROW_COUNT;
        ByteArrayOutputStream compressedText = new ByteArrayOutputStream();
        try (OutputStream output = new DeflaterOutputStream(compressedText)) {
            for (int row = 0; row < ROW_COUNT; row++) {
                for (Object value : generateRow(row, 0, 0)) {
                    if (value instanceof String text) {
                        output.write(text.getBytes(StandardCharsets.UTF_8));
                        rawSize += text.length();
                    }
                }
            }
        }
        assertThat(rawSize / ROW_COUNT).isBetween(195L, 210L);
        assertThat(2L * compressedText.size()).isGreaterThan(rawSize);
    }

    @Test
    void detectsLostAndRepeatedUpdates() {
        int version = ledger.beginWrite(WriteKind.UPDATE_UNINDEXED, ROW);
        ledger.recordAcknowledged(WriteKind.UPDATE_UNINDEXED, ROW);

        assertThat(checker.findFinalMismatch(generateRow(ROW, version, 1))).isNull();
        assertThat(checker.findFinalMismatch(generateRow(ROW, 0, 0))).isEqualTo("revision=0, expected 1 to 1");
        assertThat(checker.findFinalMismatch(generateRow(ROW, version, 2))).isEqualTo("revision=2, expected 1 to 1");
        assertThat(checker.findFinalMismatch(generateRow(ROW, 0, 1))).contains("inserted values");
    }

    @Test
    void acceptsEitherOutcomeOfUnknownUpdate() {
        int version = ledger.beginWrite(WriteKind.UPDATE_UNINDEXED, ROW);
        ledger.recordUnknown(WriteKind.UPDATE_UNINDEXED, ROW);

        assertThat(checker.findFinalMismatch(generateRow(ROW, 0, 0))).isNull();
        assertThat(checker.findFinalMismatch(generateRow(ROW, version, 1))).isNull();
    }

    @Test
    void countsUpdatesAcrossVersionWraparound() {
        int version = 0;
        for (int update = 0; update < 1000; update++) {
            version = ledger.beginWrite(WriteKind.UPDATE_UNINDEXED, ROW);
            ledger.recordAcknowledged(WriteKind.UPDATE_UNINDEXED, ROW);
            assertThat(version).isBetween(1, WriteLedger.MAX_VERSION);
        }
        assertThat(checker.findFinalMismatch(generateRow(ROW, version, 1000))).isNull();
    }

    @Test
    void detectsDeletedRowsAndRefusedInserts() {
        assertThat(ledger.mustExist(ROW)).isTrue();
        ledger.recordAcknowledged(WriteKind.DELETE, ROW);

        assertThat(ledger.mustExist(ROW)).isFalse();
        assertThat(checker.findFinalMismatch(generateRow(ROW, 0, 0))).contains("delete was acknowledged");
        assertThat(checker.findFinalMismatch(generateRow(ledger.allocateRow(), 0, 0)))
                .contains("insert was refused");
    }

    @Test
    void detectsWrongValueInEveryColumn() {
        for (int position = 0; position < layout.columns().size(); position++) {
            Object[] values = generateRow(ROW, 0, 0);
            values[position] = -1L;
            assertThat(checker.findFinalMismatch(values))
                    .as("column %d", position)
                    .isNotNull();
        }
    }

    private Object[] generateRow(int row, int unindexedVersion, long revision) {
        return layout.columns().stream()
                .map(column -> switch (column.role()) {
                    case REVISION -> revision;
                    case UNINDEXED -> model.generateValue(column, row, unindexedVersion);
                    default -> model.generateValue(column, row, 0);
                })
                .toArray();
    }
}
