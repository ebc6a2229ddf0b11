package io.quorate.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.log.CommittedLogReader.EntryTrimmedException;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommittedLogReaderTest {
    private static final int MAX_BYTES = 3000;

    /** The protocol's log. The entry at index i is at position i - 1. */
    private final List<LogEntry> expectedEntries = new ArrayList<>();

    private final AtomicReference<Runnable> beforeNextRead = new AtomicReference<>();
    private final Random random = new Random(1);
    private LogHarness harness;
    private long epoch = 1;

    @BeforeEach
    void openLog(@TempDir Path directory) throws IOException {
        Thread testThread = Thread.currentThread();
        FileOpener opener = (path, options) -> {
            Runnable action = testThread.equals(Thread.currentThread()) ? beforeNextRead.getAndSet(null) : null;
            if (action != null) {
                action.run();
            }
            return FileChannel.open(path, options);
        };
        harness = new LogHarness(directory, opener, OptionalLong.empty());
    }

    @AfterEach
    void closeLog() throws IOException {
        harness.close();
    }

    private void appendEntries(int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            byte[] payload = new byte[1 + random.nextInt(2000)];
            random.nextBytes(payload);
            expectedEntries.add(new LogEntry(epoch, expectedEntries.size() + 1, EntryKind.DATA, payload));
            harness.log.appendEntry(expectedEntries.getLast());
        }
    }

    private void commitEntries(int count) {
        for (int remaining = count; remaining > 0; remaining -= 5) {
            appendEntries(Math.min(5, remaining));
            syncLog();
        }
        harness.log.setCommitIndex(expectedEntries.size());
    }

    private void truncateAfter(int index) {
        epoch++;
        expectedEntries.subList(index, expectedEntries.size()).clear();
        harness.log.truncateAfter(index);
    }

    private void trimThrough(long index) {
        harness.log.saveState(LogHarness.createStateWithBase(index));
        harness.log.trimThrough(index);
        syncLog();
    }

    private void syncLog() {
        try {
            assertThat(harness.syncChanges()).isTrue();
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    /** Reads as far as possible, compares each entry with the protocol's, and returns the last index. */
    private long readAndVerify(CommittedLogReader reader, long lastIndex) throws IOException {
        for (long index = reader.getNextIndex(); ; ) {
            List<LogEntry> entries = reader.readEntries(lastIndex, MAX_BYTES);
            if (entries.isEmpty()) {
                return index - 1;
            }
            for (LogEntry entry : entries) {
                assertThat(LogHarness.describeEntry(entry))
                        .isEqualTo(LogHarness.describeEntry(expectedEntries.get((int) index++ - 1)));
            }
        }
    }

    @Test
    void readsOnlyCommittedEntriesAndResumesInsideAFrame() throws IOException {
        appendEntries(10);
        syncLog();
        CommittedLogReader reader = harness.log.createCommittedReader(1);
        assertThat(readAndVerify(reader, Long.MAX_VALUE)).isZero();

        harness.log.setCommitIndex(6);
        assertThat(readAndVerify(reader, 3)).isEqualTo(3);
        assertThat(readAndVerify(reader, Long.MAX_VALUE)).isEqualTo(6);
        commitEntries(200);
        assertThat(readAndVerify(reader, Long.MAX_VALUE)).isEqualTo(210);
    }

    @Test
    void waitsUntilTheDiskHasTheCommittedEntriesThatReplaceATail() throws IOException {
        appendEntries(10);
        syncLog();
        CommittedLogReader reader = harness.log.createCommittedReader(1);

        truncateAfter(4);
        appendEntries(6);
        harness.log.setCommitIndex(10);

        assertThat(readAndVerify(reader, Long.MAX_VALUE)).isEqualTo(4);
        syncLog();
        assertThat(readAndVerify(reader, Long.MAX_VALUE)).isEqualTo(10);
    }

    @Test
    void reportsATrimmedEntryIfItsFileIsReusedDuringTheRead() {
        commitEntries(100);
        CommittedLogReader reader = harness.log.createCommittedReader(1);
        Path firstFile = harness.files.getChain().getSegments().getFirst().getPath();
        beforeNextRead.set(() -> {
            trimThrough(100);
            commitEntries(300);
        });

        assertThatThrownBy(() -> reader.readEntries(Long.MAX_VALUE, MAX_BYTES))
                .isInstanceOf(EntryTrimmedException.class)
                .hasMessage("cannot read log index=1: the log is trimmed through index=100");
        assertThat(harness.files.getChain().getSegments())
                .extracting(Segment::getPath)
                .contains(firstFile);
    }

    @Test
    void readsNoUncommittedEntryOfALogThatASnapshotReplaces() throws IOException {
        commitEntries(5);
        appendEntries(5);
        syncLog();
        CommittedLogReader reader = harness.log.createCommittedReader(6);

        harness.log.saveState(LogHarness.createStateWithBase(20));
        harness.log.resetLog(20);
        harness.log.setCommitIndex(20);

        assertThat(reader.readEntries(Long.MAX_VALUE, MAX_BYTES)).isEmpty();
        syncLog();
        assertThatThrownBy(() -> reader.readEntries(Long.MAX_VALUE, MAX_BYTES))
                .isInstanceOf(EntryTrimmedException.class);
    }

    @Test
    void distinguishesDamageFromTrimming() throws IOException {
        commitEntries(100);
        Path firstFile = harness.files.getChain().getSegments().getFirst().getPath();
        try (FileChannel file = FileChannel.open(firstFile, StandardOpenOption.WRITE)) {
            byte[] damage = new byte[64];
            Arrays.fill(damage, (byte) 1);
            file.write(ByteBuffer.wrap(damage), 10_000);
        }

        assertThatThrownBy(() -> readAndVerify(harness.log.createCommittedReader(1), Long.MAX_VALUE))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining(firstFile.toString());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void followsRandomAppendsTruncationsAndTrims(long seed) throws IOException {
        random.setSeed(seed);
        CommittedLogReader reader = harness.log.createCommittedReader(1);
        int commitIndex = 0;
        for (int step = 0; step < 600; step++) {
            int uncommittedIndex = commitIndex + random.nextInt(expectedEntries.size() - commitIndex + 1);
            switch (random.nextInt(8)) {
                case 0 -> truncateAfter(uncommittedIndex);
                case 1 -> syncLog();
                case 2 -> harness.requestSync();
                case 3 -> trimThrough(reader.getNextIndex() - 1);
                case 4 -> {
                    commitIndex = uncommittedIndex;
                    harness.log.setCommitIndex(commitIndex);
                }
                default -> appendEntries(random.nextInt(8));
            }
            assertThat(readAndVerify(reader, reader.getNextIndex() + random.nextInt(8)))
                    .isLessThanOrEqualTo(commitIndex);
        }
        syncLog();
        assertThat(readAndVerify(reader, Long.MAX_VALUE)).isEqualTo(commitIndex).isGreaterThan(300);
    }
}
