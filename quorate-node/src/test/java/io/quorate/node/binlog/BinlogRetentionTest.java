package io.quorate.node.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.budget.DiskUsage;
import io.quorate.replication.budget.FileSystemSpace;
import io.quorate.replication.budget.LogHold;
import io.quorate.replication.budget.RetainedLog;
import io.quorate.store.GroupVersion;
import io.quorate.store.StoreFixture;
import io.quorate.store.payload.PayloadHeader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinlogRetentionTest {
    private static final long RESERVE_BYTES = 100;
    private static final long LOG_BYTES = 500;
    private static final long MAX_LOG_BYTES = 1000;

    private static final RetainedLog LOG = new RetainedLog() {
        @Override
        public long getSizeBytes() {
            return LOG_BYTES;
        }

        @Override
        public long findTrimIndex(long retainedBytes) {
            throw new UnsupportedOperationException();
        }
    };

    private StoreFixture fixture;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    private Optional<LogHold> createHold(int retentionHours, long freeBytes) {
        BinlogService service = new BinlogService(
                new BinlogSource(fixture.getStore(), null, null, () -> 1), Duration.ofHours(retentionHours));
        service.updateExpiredIndex();
        return service.createHold(
                new DiskUsage(new FileSystemSpace(freeBytes, RESERVE_BYTES), null, LOG, 0, MAX_LOG_BYTES));
    }

    /** Applies an entry, and starts the next file. Returns the index of the entry. */
    private long endFile(int ageHours) {
        byte[] payload = GroupVersion.V4.encodeEntry();
        PayloadHeader.setCommitTime(
                payload, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().minus(Duration.ofHours(ageHours))));
        fixture.applyPayload(payload);
        long index = fixture.getStore().getAppliedIndex();
        fixture.getStore().getApplier().skipEntry(index + 1);
        fixture.getStore().getApplier().writeBatch();
        return index;
    }

    @Test
    void holdsEveryFileThatEndsWithinTheRetentionPeriod() {
        assertThat(createHold(24, 10_000)).isEmpty();
        endFile(30);
        long lastExpiredIndex = endFile(25);
        endFile(23);
        long lastIndex = endFile(2);

        assertThat(createHold(24, 10_000)).contains(new LogHold(lastExpiredIndex, MAX_LOG_BYTES));
        assertThat(createHold(1, 10_000)).contains(new LogHold(lastIndex, MAX_LOG_BYTES));
        assertThat(createHold(0, 10_000)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"450, 550", "400, 500", "150, 250", "0, 100"})
    void shrinksSoThatFourReservesStayFree(long freeBytes, long expectedLogBytes) {
        endFile(1);
        assertThat(createHold(24, freeBytes).map(LogHold::maxLogBytes)).contains(expectedLogBytes);
    }
}
