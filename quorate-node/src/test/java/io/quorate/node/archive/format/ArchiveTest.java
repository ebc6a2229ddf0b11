package io.quorate.node.archive.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.admin.archive.ArchiveAccess;
import io.quorate.platform.Directories;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.store.payload.PayloadHeader;
import io.quorate.store.payload.PayloadKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveTest {
    private static final String KEY = "0123456789abcdef".repeat(4);
    private static final long GROUP_ID = -7;

    @TempDir
    private Path directory;

    private Archive archive;

    @BeforeEach
    void createArchive() {
        archive = openArchive(KEY);
        archive.initialize();
    }

    private Archive openArchive(String key) {
        return new Archive(new ArchiveAccess(directory.toString(), key, null), "g1", () -> {});
    }

    private Path resolveObject(ObjectName name) {
        return directory.resolve("g1", name.formatName());
    }

    private static ArchivedEntry createEntry(long index, int bodyBytes) {
        byte[] payload = Arrays.copyOf(
                PayloadHeader.copyWithTimeField(PayloadKind.WRITE.startPayload().toByteArray()), 10 + bodyBytes);
        PayloadHeader.setCommitTime(payload, 10 * index);
        payload[payload.length - 1] = (byte) index;
        return new ArchivedEntry(
                new LogEntry(3, index, EntryKind.DATA, payload),
                List.of(ArchivedEntry.Outcome.values()).get((int) index % 3));
    }

    private ObjectName.Segment writeSegment(ArchivedEntry... entries) {
        SegmentCodec codec = new SegmentCodec(archive, GROUP_ID);
        Arrays.stream(entries).forEach(entry -> codec.addEntry(entry, List.of()));
        return codec.writeSegment();
    }

    private ObjectName.Base writeBase(long index, BaseManifest.StoredFile... files) {
        ObjectName.Base name = new ObjectName.Base(GROUP_ID, index, 10 * index);
        archive.writeJson(name, new BaseManifest(new UUID(0, 0), "n1", 1, List.of(files), null));
        return name;
    }

    private BaseManifest.StoredFile writeFile(long uploadMicros) {
        BaseManifest.StoredFile file = new BaseManifest.StoredFile("1.sst", 1, Instant.EPOCH, uploadMicros, 5);
        archive.writeObject(file.listParts(GROUP_ID).getFirst(), ByteBuffer.allocate(1));
        return file;
    }

    @Test
    void readsEntriesOfAnySizeBack() {
        ArchivedEntry[] entries = {
            createEntry(1, 1), createEntry(2, 2 * Archive.PART_BYTES), createEntry(3, Archive.PART_BYTES - 10)
        };

        ObjectName.Segment name = writeSegment(entries);

        assertThat(archive.listTimelines().getFirst().listSegments())
                .containsExactly(new ObjectName.Segment(GROUP_ID, 1, 3, 30, false));
        Iterator<ArchivedEntry> actual = SegmentCodec.readSegment(archive, name);
        for (ArchivedEntry expected : entries) {
            ArchivedEntry next = actual.next();
            assertThat(next.outcome()).isEqualTo(expected.outcome());
            assertThat(next.entry().index()).isEqualTo(expected.entry().index());
            assertThat(Arrays.mismatch(next.entry().payload(), expected.entry().payload()))
                    .isEqualTo(-1);
        }
        assertThat(actual.hasNext()).isFalse();
    }

    @Test
    void detectsEveryChangedOrTruncatedByteAndExchangedObjects() throws IOException {
        ObjectName name = new ObjectName.Changes(GROUP_ID, 1, 2);
        archive.writeJson(name, "confidential");
        byte[] stored = Files.readAllBytes(resolveObject(name));
        assertThat(new String(stored, UTF_8)).doesNotContain("confidential");

        for (int index = 0; index < stored.length; index++) {
            byte[] changed = stored.clone();
            changed[index] ^= 1;
            for (byte[] damaged : List.of(changed, Arrays.copyOf(stored, index))) {
                Files.write(resolveObject(name), damaged);
                assertThatThrownBy(() -> archive.readObject(name)).hasMessageContaining("fails its authentication");
            }
        }
        ObjectName otherName = new ObjectName.Changes(GROUP_ID, 3, 4);
        assertThatThrownBy(() -> archive.readObject(otherName)).hasMessageContaining("is missing");
        Files.write(resolveObject(otherName), stored);
        assertThatThrownBy(() -> archive.readObject(otherName)).hasMessageContaining("fails its authentication");
    }

    @Test
    void refusesAnotherKeyAndAnUnmountedDirectory() {
        assertThatThrownBy(() -> openArchive("f".repeat(64)).initialize()).hasMessageContaining("has another key");
        archive.checkDescriptor();

        Directories.deleteRecursively(directory.resolve("g1"));

        assertThatThrownBy(() -> writeSegment(createEntry(1, 1))).hasMessageContaining("mount the archive");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void endsASegmentWhoseSummariesAreLarge() throws IOException {
        SegmentCodec codec = new SegmentCodec(archive, GROUP_ID);
        for (long index = 1; index < 10_000 && !codec.isFull(); index++) {
            ChangeSummary summary = new ChangeSummary(
                    index, Instant.now(), "日".repeat(129), "admin", 1L, "inserted=0 updated=0 deleted=1");
            codec.addEntry(createEntry(index, 300), Collections.nCopies(20, summary));
        }

        assertThat(Files.size(resolveObject(codec.writeSegment().toChanges()))).isBetween(1L << 20, 3L << 20);
    }

    /** The ancestor's last entry has the time 10 µs, and the retention of the current timeline is 1 s. */
    @ParameterizedTest
    @CsvSource({"1, 20, true", "3600, 20, false", "1, 5, false", ", 20, false"})
    void prunesOnlyAnEndedAncestorWhoseOwnRetentionHasPassed(
            Long retentionSeconds, long successorStartMicros, boolean isDeleted) {
        writeBase(1);
        if (retentionSeconds != null) {
            archive.writeRetention(GROUP_ID, Duration.ofDays(1));
            archive.writeRetention(GROUP_ID, Duration.ofSeconds(retentionSeconds));
        }
        archive.writeMarker(new ObjectName.Retention(2, successorStartMicros, 1));
        List<Timeline> timelines = archive.listTimelines();

        Pruner.pruneAncestors(
                archive,
                timelines,
                timelines.getFirst(),
                Set.of(GROUP_ID),
                new RetentionClock(timelines, Instant.ofEpochSecond(60), Duration.ofHours(1)));

        assertThat(archive.listTimelines()).hasSize(isDeleted ? 1 : 2);
        assertThat(archive.listBases(GROUP_ID)).hasSize(isDeleted ? 0 : 1);
    }

    @Test
    void countsAJumpOfTheClockAsOneBackupInterval() {
        Duration interval = Duration.ofHours(6);
        List<ObjectName> bases = LongStream.rangeClosed(1, 40)
                .<ObjectName>mapToObj(number -> new ObjectName.Base(1, number, number * interval.toNanos() / 1000))
                .toList();
        Instant lastTime = Instant.EPOCH.plus(interval.multipliedBy(40));
        Function<Instant, Instant> computeCutoff =
                now -> CommitTimes.toInstant(new RetentionClock(List.of(new Timeline(1, bases)), now, interval)
                        .computeCutoffMicros(Duration.ofDays(7)));

        assertThat(computeCutoff.apply(lastTime.plusSeconds(5)))
                .isEqualTo(lastTime.plusSeconds(5).minus(Duration.ofDays(7)));
        assertThat(computeCutoff.apply(lastTime.plus(Duration.ofDays(8))))
                .isEqualTo(lastTime.plus(interval).plusSeconds(60).minus(Duration.ofDays(7)));
    }

    @Test
    void tellsADamagedManifestFromAnUnreachableOne() throws IOException {
        ObjectName.Base base = writeBase(1);
        assertThat(archive.findIntactJson(base, BaseManifest.class)).isPresent();
        Files.writeString(resolveObject(base), "damaged");
        assertThat(archive.findIntactJson(base, BaseManifest.class)).isEmpty();

        Files.delete(resolveObject(base));
        Files.createDirectory(resolveObject(base));

        assertThatThrownBy(() -> archive.findIntactJson(base, BaseManifest.class))
                .hasMessageContaining("cannot read");
    }

    @Test
    void keepsAnIntactBaseInPlaceOfALaterDamagedOrUnreadableOne() throws IOException {
        ObjectName.Base intact = writeBase(1);
        ObjectName.Base later = writeBase(2);
        ObjectName marker = new ObjectName.DamagedBase(GROUP_ID, 2);
        archive.writeMarker(marker);

        Pruner.pruneTimeline(archive, archive.listTimelines().getFirst(), 100);
        Files.delete(resolveObject(marker));
        Files.writeString(resolveObject(later), "damaged");
        assertThatThrownBy(() ->
                        Pruner.pruneTimeline(archive, archive.listTimelines().getFirst(), 100))
                .hasMessageContaining("fails its authentication");

        assertThat(archive.listBases(GROUP_ID)).containsExactly(intact, later);
    }

    @Test
    void prunesOnlyWhatNoRetainedPointNeeds() throws IOException {
        BaseManifest.StoredFile shared = writeFile(1);
        BaseManifest.StoredFile expired = writeFile(2);
        BaseManifest.StoredFile abandoned = writeFile(3);
        BaseManifest.StoredFile uploading = writeFile(1000);
        writeBase(1, shared, expired);
        ObjectName.Base anchor = writeBase(5, shared);
        ObjectName.Base newest = writeBase(7, shared);
        writeSegment(createEntry(2, Archive.PART_BYTES), createEntry(3, 1));
        ObjectName.Segment spanning =
                writeSegment(createEntry(4, Archive.PART_BYTES), createEntry(5, 1), createEntry(6, 1));
        Path foreignFile = Files.writeString(resolveObject(spanning).resolveSibling("notes.txt"), "");

        Pruner.pruneAncestor(archive, archive.listTimelines().getFirst(), 69);

        Timeline timeline = archive.listTimelines().getFirst();
        assertThat(timeline.listBases()).containsExactly(anchor, newest);
        assertThat(timeline.listSegments()).containsExactly(spanning);
        assertThat(SegmentCodec.readSegment(archive, spanning)).toIterable().hasSize(3);
        assertThat(timeline.selectNames(ObjectName.EntryPart.class)).allMatch(part -> part.index() == 4);
        assertThat(archive.listFileParts(GROUP_ID))
                .containsExactlyInAnyOrder(
                        shared.listParts(GROUP_ID).getFirst(),
                        uploading.listParts(GROUP_ID).getFirst())
                .doesNotContainAnyElementsOf(abandoned.listParts(GROUP_ID));

        Pruner.pruneTimeline(archive, timeline, 2000);
        assertThat(archive.listBases(GROUP_ID)).containsExactly(newest);
        Pruner.pruneAncestor(archive, archive.listTimelines().getFirst(), 2000);
        assertThat(archive.listTimelines()).isEmpty();
        assertThat(foreignFile).exists();
    }
}
