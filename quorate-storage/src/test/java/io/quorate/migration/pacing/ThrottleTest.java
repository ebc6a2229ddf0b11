package io.quorate.migration.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.quorate.migration.sort.SortedRun;
import io.quorate.platform.FileAccess;
import io.quorate.platform.IoBudget;
import io.quorate.platform.ThreadUsage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ThrottleTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int BYTES_PER_CLOCK_READ = 32 << 10;

    private final Pacer pacer = new Pacer(1);
    private long nowNanos = System.nanoTime();
    private long processorNanos;
    private final Throttle throttle = new Throttle(pacer, () -> nowNanos, () -> processorNanos);

    @Test
    void chargesOnlyProcessorTimeOfWorkerThatWaited() {
        try (Throttle.WorkMeter meter = throttle.startTask()) {
            nowNanos += 1000 * MILLISECOND;
            processorNanos += 2 * MILLISECOND;
            meter.recordEntry(BYTES_PER_CLOCK_READ);
        }

        assertThat(pacer.chargeWork(0, nowNanos)).isZero();
    }

    @Test
    void delaysWorkerThatExceedsItsBudget() {
        pacer.recordAppliedEntries(1000, nowNanos);
        pacer.acceptWriteReading(new LatencyReading(MILLISECOND, 1, 1), false);
        try (Throttle.WorkMeter meter = throttle.startTask()) {
            nowNanos += 1000 * MILLISECOND;
            processorNanos += 30 * MILLISECOND;
            meter.recordEntry(BYTES_PER_CLOCK_READ);
        }

        // At 0.6 processors the work takes 50 ms, of which the limiter's burst covers 20.
        assertThat(pacer.chargeWork(0, nowNanos)).isBetween(28 * MILLISECOND, 30 * MILLISECOND);
    }

    @ParameterizedTest
    @CsvSource({"40, 40", "5, 75", "0, 0"})
    void startsWorkerTasksAtFourTimesTheRateOfTheBudget(long firstMillis, long secondMillis) {
        throttle.setWorkerUsable(true);
        long workerNanos = 0;
        int taskCount = 0;
        for (int millis = 0; millis < 8000; millis++) {
            nowNanos += MILLISECOND;
            pacer.recordAppliedEntries(30, nowNanos);
            pacer.acceptWriteReading(new LatencyReading(MILLISECOND, 1, 1), false);
            if (throttle.canStartTask()) {
                try (Throttle.WorkMeter meter = throttle.startAdmittedTask()) {
                    long taskNanos = (taskCount++ % 2 == 0 ? firstMillis : secondMillis) * MILLISECOND;
                    meter.recordWorkerTime(taskNanos);
                    workerNanos += taskNanos;
                }
            }
        }

        assertThat(workerNanos / MILLISECOND).isCloseTo(firstMillis == 0 ? 0 : 19_200, within(150L));
        assertThat(taskCount).isGreaterThan(firstMillis == 0 ? 7999 : 470);
    }

    @ParameterizedTest
    @EnumSource(FileAccess.class)
    void chargesWritesAndDiskReadsButNoCacheHits(FileAccess access, @TempDir Path directory) throws IOException {
        RecordingBudget budget = new RecordingBudget();
        Throttle limited = new Throttle(new Pacer(budget), () -> nowNanos += MILLISECOND, () -> 0);
        limited.setFileAccess(access);
        byte[] content = new byte[(4 << 20) + 5];
        new Random(1).nextBytes(content);
        Path path = directory.resolve("output");

        try (Throttle.WorkMeter meter = limited.startTask()) {
            try (PacedFile file = meter.createFile(path)) {
                file.write(ByteBuffer.wrap(content));
                file.sync();
            }
            meter.restartClock();
            long initialBlockCount = ThreadUsage.readInputBlockCount();
            ByteBuffer stored = ByteBuffer.allocate(content.length + 1);
            try (FileChannel channel = access.openChannel(path)) {
                access.readFully(channel, 0, stored);
            }
            long readBytes = (ThreadUsage.readInputBlockCount() - initialBlockCount) * ThreadUsage.BLOCK_BYTES;
            meter.recordEntry(BYTES_PER_CLOCK_READ);
            meter.recordEntry(BYTES_PER_CLOCK_READ);

            assertThat(stored.flip()).isEqualTo(ByteBuffer.wrap(content));
            assertThat(budget.readBytes).isBetween(readBytes, readBytes + content.length / 2);
        }
        assertThat(budget.writeSizes).allMatch(size -> size <= budget.getRequestBytes());
        assertThat(budget.writeSizes.stream().mapToLong(size -> size).sum()).isEqualTo(content.length);
        assertThat(limited.getWaitReason()).isEqualTo("fsync_latency");
        limited.setControls(false, 0, true);
        assertThat(limited.getWaitReason()).as("of an urgent build").isNull();
    }

    @ParameterizedTest
    @CsvSource({"false, 1000", "true, 0"})
    void chargesTheDeletionOfRunsUnlessSpaceIsLow(boolean isSpaceLow, long expectedBytes, @TempDir Path directory)
            throws IOException {
        RecordingBudget budget = new RecordingBudget();
        Throttle limited = new Throttle(new Pacer(budget));
        limited.setDiskSpaceLow(isSpaceLow);
        SortedRun run = new SortedRun(Files.write(directory.resolve("run"), new byte[1000]), 1000, 100);

        SortedRun.deleteRuns(List.of(run, run), limited);

        assertThat(directory).isEmptyDirectory();
        assertThat(budget.deletedBytes).isEqualTo(expectedBytes);
    }

    private static final class RecordingBudget implements IoBudget {
        private final List<Long> writeSizes = new ArrayList<>();
        private long readBytes;
        private long deletedBytes;

        @Override
        public long reserveBytes(Kind kind, long byteCount) {
            switch (kind) {
                case WRITE -> writeSizes.add(byteCount);
                case READ -> readBytes += byteCount;
                case DELETE -> deletedBytes += byteCount;
            }
            return 0;
        }

        @Override
        public int getRequestBytes() {
            return 64 << 10;
        }

        @Override
        public String getThrottleReason() {
            return "fsync_latency";
        }
    }
}
