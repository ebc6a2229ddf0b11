package io.quorate.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.replication.DiskCondition;
import io.quorate.replication.LogEntry;
import io.quorate.replication.TrustState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages, replaces and fills the disk of a log that holds {@link #ENTRY_COUNT} acknowledged entries. */
class DiskFaultTest {
    private static final int ENTRY_COUNT = 200;

    private final FaultyDisk disk = new FaultyDisk();
    private final Random random = new Random(1);
    private final List<String> expectedEntries = new ArrayList<>();

    @TempDir
    private Path root;

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("quorate.log.seeds", 100));
    }

    @BeforeEach
    void writeLog() throws Exception {
        try (LogHarness harness = openLog(0)) {
            assertThat(harness.files.getCondition()).isEqualTo(DiskCondition.EMPTY);
            harness.log.saveState(LogHarness.VERIFIED_STATE);
            appendEntries(harness, ENTRY_COUNT);
        }
    }

    @Test
    void staysVerifiedAfterRestartWithDirectIo() throws Exception {
        try (LogHarness harness = new LogHarness(root, FileOpener.DEFAULT, OptionalLong.of(0))) {
            appendEntries(harness, ENTRY_COUNT);
            assertThat(harness.readEntries(1, 2 * ENTRY_COUNT)).isEqualTo(expectedEntries);
        }
        assertRestart(DiskCondition.MATCHES_WITNESS, TrustState.VERIFIED);
    }

    @Test
    void staysUnverifiedAcrossRestartsAfterLosingWitness() throws Exception {
        Files.delete(root.resolve("witness"));
        assertRestart(DiskCondition.NO_WITNESS, TrustState.UNVERIFIED);
        assertRestart(DiskCondition.MATCHES_WITNESS, TrustState.UNVERIFIED);
    }

    @Test
    void detectsEachRestoreOfOldDisk() throws Exception {
        Map<Path, byte[]> olderImage = readImage();
        try (LogHarness harness = openLog(0)) {
            appendEntries(harness, 1);
        }
        Map<Path, byte[]> newerImage = readImage();

        restoreImage(olderImage);
        assertRestart(DiskCondition.BEHIND_WITNESS, TrustState.STALE);
        // The counters of this image are not below those of the renewed witness.
        restoreImage(newerImage);
        assertRestart(DiskCondition.BEHIND_WITNESS, TrustState.STALE);
        assertRestart(DiskCondition.MATCHES_WITNESS, TrustState.STALE);
    }

    @Test
    void detectsLossOfAnySegmentWithoutWitness() throws Exception {
        List<Path> segments = listSegments();
        Map<Path, byte[]> image = readImage();
        assertThat(segments).hasSizeGreaterThan(2);
        for (Path segment : segments) {
            restoreImage(image);
            Files.delete(segment);
            Files.delete(root.resolve("witness"));
            assertRestart(DiskCondition.DAMAGED, TrustState.STALE);
        }
    }

    @Test
    void distinguishesDamageInLastSegmentFromTornTail() throws Exception {
        Path segment = listSegments().getLast();
        flipBit(segment, findFirstEntryOffset(segment));
        Files.delete(root.resolve("witness"));
        assertRestart(DiskCondition.DAMAGED, TrustState.STALE);
    }

    @Test
    void tornHeaderIsNotCompletedBySecondTornWrite() throws Exception {
        Map<Path, byte[]> image = readImage();
        try (LogHarness harness = openLog(0)) {
            harness.log.truncateAfter(ENTRY_COUNT / 2);
            assertThat(harness.syncChanges()).isTrue();
        }
        Path segment = listSegments().getLast();
        byte[] content = Files.readAllBytes(segment);
        int sectorBytes = 512;
        System.arraycopy(content, 0, image.get(segment), 0, sectorBytes);
        restoreImage(image);
        Files.delete(root.resolve("witness"));
        assertRestart(DiskCondition.NO_WITNESS, TrustState.UNVERIFIED);

        // The next header in that file lists the same control entries, and loses only its first sector.
        try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap(content).position(sectorBytes), sectorBytes);
        }
        try (LogHarness harness = openLog(0)) {
            assertThat(harness.readRecoveredEntries()).isEqualTo(expectedEntries);
        }
    }

    @Test
    void detectsTablesOlderThanTrimmedLog() throws Exception {
        try (LogHarness harness = openLog(100)) {
            harness.log.saveState(LogHarness.createStateWithBase(100).withFlushedIndex(100));
            harness.log.trimThrough(100);
            assertThat(harness.syncChanges()).isTrue();
        }
        assertRestart(DiskCondition.DAMAGED, TrustState.STALE);
    }

    @Test
    void staysVerifiedWithoutTablesUnlessTheLogIsBehindTheWitness() throws Exception {
        Map<Path, byte[]> olderImage = readImage();
        try (LogHarness harness = openLog(100)) {
            harness.log.saveState(LogHarness.createStateWithBase(100).withFlushedIndex(100));
            assertThat(harness.syncChanges()).isTrue();
        }
        try (LogHarness harness = new LogHarness(root, disk, OptionalLong.empty())) {
            assertThat(harness.files.getRecoveredState().state().trust()).isEqualTo(TrustState.VERIFIED);
        }

        restoreImage(olderImage);
        try (LogHarness harness = new LogHarness(root, disk, OptionalLong.empty())) {
            assertThat(harness.files.getCondition()).isEqualTo(DiskCondition.BEHIND_WITNESS);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 9000})
    void treatsAnUnreadableSectorOfASegmentAsDamage(long offset) throws Exception {
        disk.addUnreadableSector(listSegments().get(1), offset);
        assertRestart(DiskCondition.DAMAGED, TrustState.STALE);
    }

    @Test
    void keepsEveryEntryIfOnlyUnusedBytesAndOneStateSlotAreUnreadable() throws Exception {
        try (LogHarness harness = openLog(0)) {
            harness.log.truncateAfter(ENTRY_COUNT - 1);
            assertThat(harness.syncChanges()).isTrue();
        }
        expectedEntries.removeLast();
        Path segment = listSegments().getLast();
        disk.addUnreadableSector(segment, Files.size(segment) - 1);
        disk.addUnreadableSector(root.resolve("log/state"), 0);

        assertRestart(DiskCondition.MATCHES_WITNESS, TrustState.VERIFIED);
        try (LogHarness harness = openLog(0)) {
            assertThat(harness.readRecoveredEntries()).isEqualTo(expectedEntries);
        }
    }

    @Test
    void changesNothingWhileNoBlockOfASegmentIsReadable() throws Exception {
        Path segment = listSegments().getLast();
        FaultyDisk failingDisk = new FaultyDisk();
        for (long offset = 0; offset < Files.size(segment); offset += DirectIo.BLOCK_BYTES) {
            failingDisk.addUnreadableSector(segment, offset);
        }

        assertThatThrownBy(() -> new LogHarness(root, failingDisk, OptionalLong.of(0)))
                .hasMessageContaining("cannot read any block");

        assertRestart(DiskCondition.MATCHES_WITNESS, TrustState.VERIFIED);
    }

    @Test
    void refusesToStartIfNoStateSlotIsReadable() throws Exception {
        Path stateFile = root.resolve("log/state");
        for (long offset = 0; offset < Files.size(stateFile); offset += DirectIo.BLOCK_BYTES) {
            disk.addUnreadableSector(stateFile, offset);
        }
        assertThatThrownBy(() -> openLog(0)).hasMessageContaining("cannot read any block");
    }

    @Test
    void trustsEmptyTablesWhileTheLogAwaitsASnapshot() throws Exception {
        try (LogHarness harness = openLog(100)) {
            harness.log.saveState(LogHarness.createStateWithBase(100).withFlushedIndex(50));
            harness.log.trimThrough(100);
            assertThat(harness.syncChanges()).isTrue();
        }
        assertRestart(DiskCondition.MATCHES_WITNESS, TrustState.VERIFIED);
    }

    @Test
    void reportsDamageInAppliedSegmentOnlyWhenItIsRead() throws Exception {
        Path segment = listSegments().getFirst();
        flipBit(segment, findFirstEntryOffset(segment));
        try (LogHarness harness = openLog(ENTRY_COUNT)) {
            assertThat(harness.files.getCondition()).isEqualTo(DiskCondition.MATCHES_WITNESS);
            assertThat(harness.readRecoveredEntries()).isEmpty();
            assertThat(harness.unreadableIndex).isBetween(1L, ENTRY_COUNT - 1L);
        }
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void keepsEveryEntryOrBecomesStaleAfterRandomDamage(long seed) throws Exception {
        Random damage = new Random(seed);
        List<Path> files = Stream.concat(listSegments().stream(), Stream.of(root.resolve("log/state")))
                .toList();
        Path file = files.get(damage.nextInt(files.size()));
        byte[] content = Files.readAllBytes(file);
        int offset = damage.nextInt(damage.nextBoolean() ? 200 : content.length);
        switch (damage.nextInt(3)) {
            case 0 -> content[offset] ^= (byte) (1 << damage.nextInt(8));
            case 1 -> Arrays.fill(content, offset, Math.min(content.length, offset + 512), (byte) damage.nextInt());
            default -> content = Arrays.copyOf(content, offset);
        }
        Files.write(file, content);

        try (LogHarness harness = openLog(0)) {
            List<String> entries = harness.readRecoveredEntries();
            boolean stale = harness.files.getRecoveredState().state().trust() == TrustState.STALE;
            expectedEntries
                    .subList(stale ? entries.size() : ENTRY_COUNT, ENTRY_COUNT)
                    .clear();
            assertThat(entries).isEqualTo(expectedEntries);
            appendEntries(harness, 20);
        }
        try (LogHarness harness = openLog(0)) {
            assertThat(harness.readRecoveredEntries()).isEqualTo(expectedEntries);
        }
    }

    @Test
    void acknowledgesNothingAndDoesNotRetryAfterFailedFsync() throws Exception {
        int syncCount;
        try (LogHarness harness = openLog(0)) {
            syncCount = disk.getSyncCount();
            disk.failAfter(1);
            harness.log.appendEntry(LogHarness.generateEntry(random, ENTRY_COUNT + 1, 1));
            assertThat(harness.syncChanges()).isFalse();
            disk.failAfter(Long.MAX_VALUE);
            harness.requestSync();
        }
        assertThat(disk.getSyncCount()).isEqualTo(syncCount + 1);
    }

    @Test
    @Timeout(60)
    void resumesOnceFullDiskHasSpace() throws Exception {
        try (LogHarness harness = openLog(0)) {
            disk.setFull(true);
            appendEntry(harness);
            harness.requestSync();
            while (!harness.log.isDiskFull()) {
                Thread.sleep(5);
            }
            disk.setFull(false);
            assertThat(harness.syncChanges()).isTrue();
            assertThat(harness.log.isDiskFull()).isFalse();
        }
        try (LogHarness harness = openLog(0)) {
            assertThat(harness.readRecoveredEntries()).isEqualTo(expectedEntries);
        }
    }

    @Test
    void refusesNewerSegmentFormatWithoutChangingTheDisk() throws Exception {
        Path segment = listSegments().getLast();
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(segment)).put(FrameCodec.PREFIX_BYTES, (byte) 2);
        content.putInt(
                0,
                FrameCodec.computeChecksum(
                        content, FrameCodec.PREFIX_BYTES + content.getInt(FrameCodec.LENGTH_OFFSET)));
        Files.write(segment, content.array());
        Map<Path, byte[]> image = readImage();

        assertThatThrownBy(() -> openLog(0)).hasMessageContaining("log segment: format version=2, supported version=1");
        assertThat(readImage()).containsExactlyInAnyOrderEntriesOf(image);
    }

    @Test
    void startsWithoutReadingOldUnappliedSegmentsUnlessAFullScanIsRequested() throws Exception {
        try (LogHarness harness = openLog(0)) {
            appendEntries(harness, 10 * ENTRY_COUNT);
        }
        List<Path> segments = listSegments();
        assertThat(segments).hasSizeGreaterThan(2 * Segment.MAX_MAPPED_COUNT);
        try (LogHarness harness = openLog(0)) {
            assertThat(harness.readRecoveredEntries()).isEqualTo(expectedEntries);
        }
        flipBit(segments.get(1), findFirstEntryOffset(segments.get(1)));

        try (LogHarness harness = openLog(0)) {
            assertThat(harness.files.getCondition()).isEqualTo(DiskCondition.MATCHES_WITNESS);
            assertThat(harness.readRecoveredEntries()).hasSizeLessThan(ENTRY_COUNT);
            assertThat(harness.unreadableIndex).isPositive();
            harness.files.requestFullScan();
        }

        assertRestart(DiskCondition.DAMAGED, TrustState.STALE);
    }

    private LogHarness openLog(long appliedIndex) throws IOException {
        return new LogHarness(root, disk, OptionalLong.of(appliedIndex));
    }

    private void assertRestart(DiskCondition expectedCondition, TrustState expectedTrust) throws IOException {
        try (LogHarness harness = openLog(0)) {
            assertThat(harness.files.getCondition()).isEqualTo(expectedCondition);
            assertThat(harness.files.getRecoveredState().state().trust()).isEqualTo(expectedTrust);
        }
    }

    private void appendEntries(LogHarness harness, int entryCount) throws InterruptedException {
        for (int remaining = entryCount; remaining > 0; remaining--) {
            appendEntry(harness);
            assertThat(harness.syncChanges()).isTrue();
        }
    }

    private void appendEntry(LogHarness harness) {
        LogEntry entry = LogHarness.generateEntry(random, expectedEntries.size() + 1L, 1000);
        harness.log.appendEntry(entry);
        expectedEntries.add(LogHarness.describeEntry(entry));
    }

    private List<Path> listSegments() throws IOException {
        return new LogScan(disk, root.resolve("log"), 0, 0, Integer.MAX_VALUE)
                .getSegments().stream().map(Segment::getPath).toList();
    }

    private int findFirstEntryOffset(Path segment) throws IOException {
        try (SegmentReader reader = new SegmentReader(disk, segment)) {
            return (int) reader.readFirstFrame().endOffset() + FrameCodec.PREFIX_BYTES;
        }
    }

    private static void flipBit(Path file, int offset) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[offset] ^= 1;
        Files.write(file, content);
    }

    private Map<Path, byte[]> readImage() throws IOException {
        Map<Path, byte[]> image = new HashMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(root.resolve("log"))) {
            for (Path file : files) {
                image.put(file, Files.readAllBytes(file));
            }
        }
        return image;
    }

    private void restoreImage(Map<Path, byte[]> image) throws IOException {
        for (Path file : readImage().keySet()) {
            Files.delete(file);
        }
        for (Map.Entry<Path, byte[]> file : image.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
    }
}
