package io.quorate.store;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.platform.CompactionPacer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionDeferralTest {
    private static final int DEFERRED_FILE_COUNT = MergePlanner.LEVEL_0_FILE_COUNT - 1;
    private static final long INTERVAL_NANOS = 100_000_000;
    private static final long SYNC_NANOS = 500_000;

    private StoreFixture fixture;
    private Keyspace rows;
    private CompactionDeferral deferral;
    private byte[] row;
    private int revision;

    @BeforeEach
    void fillLevel0(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
        try (ReadView view = fixture.getStore().openReadView()) {
            rows = view.getKeyspace(fixture.getTable().primaryKey().keyspaceId());
        }
        deferral = new CompactionDeferral(fixture.getStore(), List.of(rows), List.of(rows));
        deferral.updateKeyspaces(Long.MAX_VALUE);
        flushFiles(DEFERRED_FILE_COUNT);
    }

    @AfterEach
    void closeStore() {
        deferral.close();
        fixture.close();
    }

    @Test
    void mergesAtMoreThanTheUsualFileCountAndThenDefersAgain() {
        assertThat(rows.countLevel0Files()).isEqualTo(DEFERRED_FILE_COUNT);

        flushFiles(1);
        waitUntil("level 0 is compacted", () -> rows.countLevel0Files() == 0);

        deferral.updateKeyspaces(Long.MAX_VALUE);
        flushFiles(DEFERRED_FILE_COUNT);
        assertThat(rows.countLevel0Files()).isEqualTo(DEFERRED_FILE_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesWhenClosedOrWhenSpaceIsLow(boolean isClosed) {
        if (isClosed) {
            deferral.close();
        }
        deferral.updateKeyspaces(isClosed ? Long.MAX_VALUE : -1);

        waitUntil("level 0 is compacted", () -> rows.countLevel0Files() == 0);
    }

    @Test
    void limitsCompactionsAndBulkWritesUnlessSpaceIsLowOrTheControlIsClosed() {
        WriteRateControl control = new WriteRateControl(fixture.getStore());
        for (int index = 0; index < 2; index++) {
            flushFile();
        }

        assertThat(control.finishInterval(INTERVAL_NANOS, SYNC_NANOS, true, false))
                .isLessThan(64 << 20);
        assertThat(measureBulkWriteDelay()).isPositive();
        flushFiles(1);
        assertThat(fixture.getStore().getGeneration().database().getOptions().takeFileBytes())
                .as("the bytes that have passed the rate limiter")
                .isPositive();

        assertThat(control.finishInterval(INTERVAL_NANOS, SYNC_NANOS, true, true))
                .isEqualTo(CompactionPacer.UNLIMITED_BYTES_PER_SECOND);
        assertThat(measureBulkWriteDelay()).isZero();

        control.close();
        assertThat(control.finishInterval(INTERVAL_NANOS, SYNC_NANOS, true, false))
                .isEqualTo(CompactionPacer.UNLIMITED_BYTES_PER_SECOND);
    }

    private long measureBulkWriteDelay() {
        BulkWriteLimiter limiter = fixture.getStore().getBulkWriteLimiter();
        long nowNanos = System.nanoTime();
        limiter.reserveReplyDelay(1 << 20, nowNanos);
        return limiter.reserveReplyDelay(1 << 20, nowNanos);
    }

    private void flushFiles(int fileCount) {
        for (int index = 0; index < fileCount; index++) {
            flushFile();
            deferral.updateKeyspaces(Long.MAX_VALUE);
        }
    }

    private void flushFile() {
        byte[] previous = row;
        row = fixture.encodeRow(1, 1, "revision " + revision++);
        fixture.changeRow(previous, row);
        fixture.getStore().flush();
    }
}
