package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.testing.Polling;
import io.quorate.testing.RecordedRead;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
final class AioBlockReaderTest {
    private static final int SLOT_COUNT = 8;

    private final byte[] content = new byte[2 * BlockReader.MAX_READ_BYTES + 77];
    private final ReadDepthLimit depthLimit = new ReadDepthLimit(256);
    private Path path;
    private BlockFile file;
    private EventDescriptor completions;
    private AioBlockReader reader;
    private long nowNanos;

    @BeforeEach
    void openReader(@TempDir Path directory) throws IOException {
        new Random(1).nextBytes(content);
        path = Files.write(directory.resolve("file"), content).toRealPath();
        try (RandomAccessFile written = new RandomAccessFile(path.toFile(), "rw")) {
            written.getFD().sync();
        }
        file = BlockFile.open(path);
        completions = new EventDescriptor();
        reader = new AioBlockReader(SLOT_COUNT, completions.getNumber(), depthLimit, () -> nowNanos);
        assumeTrue(file.isDirect(), "the file system has no direct reads");
    }

    @AfterEach
    void closeReader() {
        reader.close();
        completions.close();
        file.close();
    }

    private RecordedRead startRead(BlockReader target, long offset, int length) {
        RecordedRead read = new RecordedRead();
        target.startRead(file, offset, length, read);
        return read;
    }

    private List<RecordedRead> startReads(int count) {
        return IntStream.range(0, count).mapToObj(_ -> startRead(reader, 0, 10)).toList();
    }

    private void assertContent(RecordedRead read, int offset, int length) {
        assertThat(read.getBytes()).isEqualTo(Arrays.copyOfRange(content, offset, offset + length));
    }

    private boolean isFileOpen() throws IOException {
        try (Stream<Path> links = Files.list(Path.of("/proc/self/fd"))) {
            return links.anyMatch(link -> {
                try {
                    return Files.readSymbolicLink(link).equals(path);
                } catch (IOException _) {
                    return false;
                }
            });
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsExactRangesOfAnyAlignmentAndSize(boolean isBlocking) {
        BlockReader target = isBlocking ? new BlockingBlockReader() : reader;
        Random random = new Random(2);
        for (int batchSize : new int[] {1, 2, 100}) {
            List<Runnable> checks = new ArrayList<>();
            for (int i = 0; i < batchSize; i++) {
                int length = 1 + random.nextInt(i % 5 == 1 ? BlockReader.MAX_READ_BYTES : 20_000);
                int offset = i == 0 ? content.length - length : random.nextInt(content.length - length);
                RecordedRead read = startRead(target, offset, length);
                assertThat(read.getCompletion()).isNotDone();
                checks.add(() -> assertContent(read, offset, length));
            }
            target.waitForReads();
            checks.forEach(Runnable::run);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsOnlyInvalidAndShortReads(boolean isBlocking) throws IOException {
        BlockReader target = isBlocking ? new BlockingBlockReader() : reader;
        try (RandomAccessFile written = new RandomAccessFile(path.toFile(), "rw")) {
            written.setLength(5000);
        }
        RecordedRead negative = startRead(target, -1, 10);
        RecordedRead oversized = startRead(target, 0, BlockReader.MAX_READ_BYTES + 1);
        RecordedRead truncated = startRead(target, 4990, 11);
        RecordedRead refusedByKernel = startRead(target, Long.MAX_VALUE - 5, 10);
        RecordedRead beyondEnd = startRead(target, 50_000, 10);
        RecordedRead valid = startRead(target, 4990, 10);
        target.waitForReads();

        assertThat(negative.getFailure()).hasMessageContaining("expected offset >= 0");
        assertThat(oversized.getFailure()).hasMessageContaining("length of 1 to 1048576");
        assertThat(truncated.getFailure()).isInstanceOf(EOFException.class).hasMessageEndingWith("bytes read=10");
        assertThat(refusedByKernel.getFailure()).hasMessageContaining("errno=");
        assertThat(beyondEnd.getFailure()).isInstanceOf(EOFException.class);
        assertContent(valid, 4990, 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesReadsThatFailingCallbacksStart(boolean isBlocking) {
        BlockReader target = isBlocking ? new BlockingBlockReader() : reader;
        List<RecordedRead> followers = new ArrayList<>();
        BlockReader.Callback callback = new BlockReader.Callback() {
            @Override
            public void handleBytes(MemorySegment bytes) {
                followers.add(startRead(target, 7, 10));
                throw new IllegalStateException("injected failure of a callback");
            }

            @Override
            public void handleFailure(IOException failure) {
                followers.add(startRead(target, 7, 10));
            }
        };
        target.startRead(file, 0, 10, callback);
        target.startRead(file, -1, 10, callback);
        target.waitForReads();

        assertThat(followers).hasSize(2).allSatisfy(read -> assertContent(read, 7, 10));
    }

    @Test
    void readsRangeThatIsDirtyInPageCache() throws IOException {
        content[0]++;
        try (RandomAccessFile written = new RandomAccessFile(path.toFile(), "rw")) {
            written.write(content, 0, 10);
        }
        RecordedRead read = startRead(reader, 0, 10);
        reader.waitForReads();

        assertContent(read, 0, 10);
    }

    @Test
    void failsNewestReadsWhenQueueIsFull() {
        List<RecordedRead> accepted = startReads(SLOT_COUNT + AioBlockReader.MAX_QUEUED_READS);
        RecordedRead excess = startRead(reader, 0, 10);
        reader.submitReads();

        assertThat(excess.getFailure()).hasMessageEndingWith("16384 reads are queued");
        reader.waitForReads();
        accepted.forEach(read -> assertContent(read, 0, 10));
    }

    @Test
    void queuesReadsBeyondTheDepthLimitAndReturnsItsShareAfterFailures() throws Exception {
        int otherDepth = depthLimit.acquireReads(0, 1000);
        RecordedRead invalid = startRead(reader, -1, 10);
        List<RecordedRead> reads = startReads(SLOT_COUNT);
        reader.submitReads();
        Polling.waitUntil("the first reads complete", () -> {
            reader.completeReads();
            return reads.subList(0, ReadDepthLimit.MIN_READER_DEPTH).stream()
                    .allMatch(read -> read.getCompletion().isDone());
        });
        assertThat(reads).filteredOn(read -> read.getCompletion().isDone()).hasSize(ReadDepthLimit.MIN_READER_DEPTH);

        reader.waitForReads();
        reads.forEach(read -> assertContent(read, 0, 10));
        assertThat(invalid.getFailure()).hasMessageContaining("expected offset >= 0");
        depthLimit.releaseReads(otherDepth, 0);
        assertThat(depthLimit.acquireReads(0, 1000)).isEqualTo(otherDepth);
    }

    @Test
    void reportsTimeoutOnceAndReusesSlotsAfterLateCompletions() {
        List<RecordedRead> lateReads = startReads(SLOT_COUNT + 1);
        reader.submitReads();
        nowNanos += AioBlockReader.READ_TIMEOUT.toNanos();
        RecordedRead next = startRead(reader, 9000, 10);
        reader.expireReads();
        reader.submitReads();
        assertThat(lateReads).allMatch(read -> read.getCompletion().isDone());
        assertThat(next.getCompletion()).isNotDone();

        reader.waitForReads();
        lateReads.forEach(read -> assertThat(read.getFailure()).hasMessageEndingWith("timeout after 1000 ms"));
        assertContent(next, 9000, 10);
    }

    @Test
    void keepsDescriptorOfClosedFileUntilItsReadsEnd() throws IOException {
        RecordedRead submitted = startRead(reader, 0, 10);
        reader.submitReads();
        RecordedRead queued = startRead(reader, 0, 10);
        file.close();
        assertThat(isFileOpen()).isTrue();

        reader.waitForReads();
        assertContent(submitted, 0, 10);
        assertThat(queued.getFailure()).hasMessageEndingWith("the file is closed");
        assertThat(isFileOpen()).isFalse();
    }

    @Test
    void failsPendingReadsAndReleasesTheirFileWhenClosed() throws Exception {
        List<RecordedRead> reads = new ArrayList<>(startReads(SLOT_COUNT + 1));
        reader.submitReads();
        reader.close();
        reads.add(startRead(reader, 0, 10));
        reader.waitForReads();
        file.close();

        reads.forEach(read -> assertThat(read.getFailure()).hasMessageEndingWith("the reader is closed"));
        Polling.waitUntil("the descriptor is closed", () -> !isFileOpen());
    }

    @Test
    void namesKernelLimitWhenContextExceedsIt() throws IOException {
        long limit = Long.parseLong(
                Files.readAllLines(Path.of("/proc/sys/fs/aio-max-nr")).getFirst());
        assumeTrue(limit < 1 << 21, "fs.aio-max-nr is too high to exceed");
        assertThatThrownBy(() -> AioBlockReader.openForEventLoop((int) limit + 1, completions))
                .hasMessageEndingWith("raise fs.aio-max-nr");
    }
}
