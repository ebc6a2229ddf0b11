package io.quorate.replication.budget;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferPacerTest {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final long MILLISECOND = 1_000_000;

    /** An fsync takes 1 ms while the transfer stays within {@code spareMebibytes} a second, and 10 ms otherwise. */
    @ParameterizedTest
    @CsvSource({"10, 32", "80, 80", "900, 900"})
    void convergesOnTheBandwidthThatLatencyLeaves(long spareMebibytes, long expectedMebibytes) {
        TransferPacer pacer = new TransferPacer(0);
        long chunkCount = 0;
        for (long nowNanos = 0; nowNanos < 20_000 * MILLISECOND; ) {
            long waitNanos = pacer.reserveBandwidth(CHUNK_BYTES, nowNanos);
            nowNanos += waitNanos;
            boolean isOverloaded = waitNanos < 1000 * MILLISECOND / spareMebibytes;
            pacer.recordSyncLatency((isOverloaded ? 10 : 1) * MILLISECOND, nowNanos);
            chunkCount += nowNanos >= 10_000 * MILLISECOND ? 1 : 0;
        }
        assertThat(chunkCount / 10).isBetween(expectedMebibytes * 7 / 10, expectedMebibytes * 11 / 10);
    }
}
