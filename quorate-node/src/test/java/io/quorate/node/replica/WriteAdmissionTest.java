package io.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.replication.budget.DiskDecision;
import io.quorate.replication.budget.StorageReport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every entry is empty, and expands to 1 MiB in the tables. */
class WriteAdmissionTest {
    private static final long TABLE_BYTES = 1 << 20;
    private static final byte[] PAYLOAD = {};

    private final WriteAdmission admission = new WriteAdmission();

    @BeforeEach
    void setEstimator() {
        admission.setTableBytesEstimator(_ -> TABLE_BYTES);
    }

    @Test
    void chargesAWriteAgainstEveryMeasurementUntilItIsApplied() {
        measureDisk(TABLE_BYTES);
        admission.reserveSpace(PAYLOAD, true);
        admission.recordAppend(7);

        admission.recordApply(6, false);
        measureDisk(TABLE_BYTES);
        assertRefusal(true);

        admission.recordApply(7, false);
        measureDisk(TABLE_BYTES);
        admission.reserveSpace(PAYLOAD, true);
    }

    @Test
    void releasesTheSpaceOfAWriteThatWasNeverAppended() {
        measureDisk(TABLE_BYTES);
        admission.reserveSpace(PAYLOAD, true);

        admission.recordApply(0, true);
        measureDisk(TABLE_BYTES);
        assertRefusal(true);

        admission.recordApply(0, false);
        measureDisk(TABLE_BYTES);
        admission.reserveSpace(PAYLOAD, true);
    }

    @Test
    void chargesADeletionForItsTombstones() {
        measureDisk(TABLE_BYTES - 1);
        assertRefusal(false);
    }

    @Test
    void admitsOnlyAFewSmallDeletionsBetweenMeasurementsOfADiskWithoutSpace() {
        admission.setTableBytesEstimator(_ -> 200_000);
        measureDisk(-1);
        admission.reserveSpace(PAYLOAD, false);
        admission.reserveSpace(PAYLOAD, false);
        assertRefusal(false);

        admission.recordApply(0, false);
        measureDisk(-1);
        admission.reserveSpace(PAYLOAD, false);
    }

    @Test
    void limitsASeriesOfDeletionsButNotOneLargeDeletion() {
        admission.setDeletionBurstBytes(2 * TABLE_BYTES);
        measureDisk(-1, 12 * TABLE_BYTES);
        admission.reserveSpace(PAYLOAD, false);
        admission.reserveSpace(PAYLOAD, false);
        assertRefusal(false);

        admission.recordApply(0, false);
        measureDisk(-1, 12 * TABLE_BYTES);
        admission.setTableBytesEstimator(_ -> 3 * TABLE_BYTES);
        admission.reserveSpace(PAYLOAD, false);
    }

    private void assertRefusal(boolean addsData) {
        assertThatThrownBy(() -> admission.reserveSpace(PAYLOAD, addsData)).hasMessageContaining("Disk full");
    }

    private void measureDisk(long availableBytes) {
        measureDisk(availableBytes, availableBytes);
    }

    private void measureDisk(long growthBytes, long deletionBytes) {
        admission.setLimits(
                new DiskDecision(
                        new StorageReport(0, growthBytes),
                        0,
                        false,
                        false,
                        0,
                        0,
                        false,
                        growthBytes,
                        deletionBytes,
                        Long.MAX_VALUE,
                        DiskDecision.Participation.NORMAL),
                admission.getAppliedBytes());
    }
}
