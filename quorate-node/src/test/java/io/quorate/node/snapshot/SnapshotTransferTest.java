package io.quorate.node.snapshot;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.node.peer.PeerFixture;
import io.quorate.node.peer.PeerNetwork;
import io.quorate.node.peer.RequestChannel;
import io.quorate.platform.Directories;
import io.quorate.platform.IoScheduler;
import io.quorate.replication.MalformedDataException;
import io.quorate.replication.NodeId;
import io.quorate.store.Store;
import io.quorate.store.StoreCheckpoint;
import io.quorate.store.StoreOptions;
import io.quorate.store.TestCompactions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTransferTest {
    private static final long GROUP_ID = 7;
    private static final NodeId SOURCE = new NodeId("g1-n1");
    private static final int SOURCE_INDEX = 3;

    private final byte[] value = new byte[1 << 20];

    @TempDir
    private Path directory;

    private PeerFixture fixture;
    private Store source;
    private SnapshotServer server;
    private volatile long sourceGroupId = GROUP_ID;
    private PeerNetwork targetNetwork;

    @BeforeEach
    void startSource() throws IOException {
        fixture = new PeerFixture(directory);
        source = Store.open(directory.resolve("source"), StoreOptions.SMALL);
        TestCompactions.setEnabled(source, false);
        new Random(1).nextBytes(value);
        for (int index = 1; index <= SOURCE_INDEX; index++) {
            source.getApplier().skipEntry(index);
            source.getApplier().getBatch().putMetadata("key" + index, value);
            source.getApplier().writeBatch();
            source.flush();
        }
        startServer();
        targetNetwork = fixture.startNetwork(new NodeId("g1-n2"));
    }

    private void startServer() throws IOException {
        ConditionTracker conditions = new ConditionTracker();
        conditions.setFlag(ConditionFlag.MARKERS_UNREAD, false);
        server = new SnapshotServer(
                new TransferContext(
                        source, () -> sourceGroupId, fixture.startNetwork(SOURCE), new IoScheduler(System::nanoTime)),
                directory.resolve("outgoing"),
                source::createCheckpoint,
                conditions,
                () -> false);
    }

    @AfterEach
    void stopSource() {
        fixture.close();
        server.close();
        source.close();
    }

    @Test
    void skipsUnreachableSourceAndLeavesNoFiles() {
        try (Store target = Store.open(directory.resolve("target"), StoreOptions.SMALL);
                SnapshotInstaller installer = createInstaller(target)) {
            installer.requestSnapshot(2, () -> List.of(new NodeId("g1-n3"), SOURCE));
            waitUntil("the snapshot is installed", () -> target.getAppliedIndex() == SOURCE_INDEX);

            assertThat(target.readMetadata("key1")).isEqualTo(value);
            waitUntil(
                    "both sides have deleted their files",
                    () -> !Files.exists(directory.resolve("incoming"))
                            && directory.resolve("outgoing").toFile().list().length == 0);
        }
    }

    @Test
    void asksSourceThatBecomesKnownAfterTheRequest() {
        List<NodeId> sources = new CopyOnWriteArrayList<>(List.of(new NodeId("g1-n3")));
        try (Store target = Store.open(directory.resolve("target"), StoreOptions.SMALL);
                SnapshotInstaller installer = createInstaller(target)) {
            installer.requestSnapshot(2, () -> {
                List<NodeId> knownSources = List.copyOf(sources);
                sources.add(SOURCE);
                return knownSources;
            });

            waitUntil("the snapshot is installed", () -> target.getAppliedIndex() == SOURCE_INDEX);
        }
    }

    @Test
    void marksSourceWithChangedManifestBitAsDamaged() throws IOException {
        try (RandomAccessFile manifest = openSourceManifest()) {
            manifest.seek(9);
            int original = manifest.read();
            manifest.seek(9);
            manifest.write(original ^ 1);
        }

        assertSourceIsDamaged();
    }

    /** RocksDB skips the records after a zeroed header, and reports no corruption. */
    @Test
    void marksSourceWithZeroedManifestRecordAsDamaged() throws IOException {
        try (RandomAccessFile manifest = openSourceManifest()) {
            manifest.seek(manifest.length());
            source.getApplier().skipEntry(SOURCE_INDEX + 1);
            source.getApplier().writeBatch();
            source.flush();
            manifest.writeLong(0);
        }

        assertSourceIsDamaged();
    }

    @Test
    void servesManifestWithRecordsOfSeveralBlocks() throws IOException {
        source.getApplier().skipEntry(SOURCE_INDEX + 1);
        source.getApplier().getBatch().putMetadata("z".repeat(100_000), new byte[1]);
        source.getApplier().writeBatch();

        Path copy = downloadSnapshot(SOURCE_INDEX + 1, () -> false);

        assertThat(new StoreCheckpoint(copy).readAppliedIndex()).isEqualTo(SOURCE_INDEX + 1);
        assertThat(source.isDamaged()).isFalse();
        try (RandomAccessFile manifest = openSourceManifest()) {
            assertThat(manifest.length()).isGreaterThan(100_000);
        }
    }

    private RandomAccessFile openSourceManifest() throws IOException {
        Path current = Directories.listRecursively(directory.resolve("source")).stream()
                .filter(file -> file.toFile().getName().startsWith("MANIFEST-"))
                .max(Path::compareTo)
                .orElseThrow();
        return new RandomAccessFile(current.toFile(), "rw");
    }

    private void assertSourceIsDamaged() {
        assertThatThrownBy(() -> downloadSnapshot(source.getAppliedIndex(), () -> false))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("MANIFEST-");
        assertThat(source.isDamaged()).isTrue();
    }

    @Test
    void resumesWithoutDownloadingCompleteFilesAgain() throws IOException {
        Path completeFile = interruptDownloadAfterFirstFile();
        Files.setLastModifiedTime(completeFile, FileTime.fromMillis(0));

        Path copy = downloadSnapshot(1, () -> false);
        assertThat(Files.getLastModifiedTime(copy.resolve(completeFile.getFileName()))
                        .toMillis())
                .isZero();
        assertThat(new StoreCheckpoint(copy).readAppliedIndex()).isEqualTo(SOURCE_INDEX);
    }

    @ParameterizedTest(name = "checkpoint released: {0}")
    @ValueSource(booleans = {false, true})
    void keepsCompleteFilesWhenBothSidesRestart(boolean isReleased) throws IOException {
        Path completeFile = interruptDownloadAfterFirstFile();
        Files.setLastModifiedTime(completeFile, FileTime.fromMillis(0));
        source.getApplier().skipEntry(SOURCE_INDEX + 1);
        source.getApplier().writeBatch();
        if (isReleased) {
            releaseCheckpoint();
        }
        fixture.stopNetwork(SOURCE);
        server.close();
        startServer();

        Path copy = downloadSnapshot(1, () -> false);

        assertThat(Files.getLastModifiedTime(copy.resolve(completeFile.getFileName())))
                .isEqualTo(FileTime.fromMillis(0));
        assertThat(source.prepareSnapshot(copy).getAppliedIndex()).isEqualTo(SOURCE_INDEX + (isReleased ? 1 : 0));
    }

    @Test
    void releasesEachFileThatAMemberHasReceivedAndStillResumes() throws IOException {
        source.getApplier().skipEntry(SOURCE_INDEX + 1);
        source.getApplier().writeBatch();
        try (RequestChannel channel = targetNetwork.openRequestChannel(SOURCE, SnapshotMessage.SERVICE)) {
            SnapshotDownload download = new SnapshotDownload(
                    request -> CompletableFuture.completedFuture(
                            channel.sendRequest(request).join()),
                    directory.resolve("incoming"),
                    SOURCE,
                    () -> !listTableFileNames("incoming").isEmpty());
            assertThatThrownBy(() -> download.downloadSnapshot(GROUP_ID, 1)).hasMessageContaining("cancelled");
        }
        assertThat(listTableFileNames("outgoing")).doesNotContainAnyElementsOf(listTableFileNames("incoming"));

        source.getApplier().skipEntry(SOURCE_INDEX + 2);
        source.getApplier().writeBatch();
        fixture.stopNetwork(SOURCE);
        server.close();
        startServer();

        assertThat(source.prepareSnapshot(downloadSnapshot(1, () -> false)).getAppliedIndex())
                .isEqualTo(SOURCE_INDEX + 1);
    }

    @Test
    void replacesFileWhoseNameAndSizeANewerSnapshotReuses() throws IOException {
        Path file = interruptDownloadAfterFirstFile();
        byte[] expectedContent = Files.readAllBytes(file);
        Files.write(file, new byte[expectedContent.length]);
        releaseCheckpoint();

        assertThat(downloadSnapshot(1, () -> false).resolve(file.getFileName())).hasBinaryContent(expectedContent);
    }

    @Test
    void waitsForDiskSpace() throws IOException {
        try (Store target = Store.open(directory.resolve("target"), StoreOptions.SMALL);
                SnapshotInstaller installer = createInstaller(target)) {
            installer.setAvailableBytes(value.length);
            installer.requestSnapshot(1, () -> List.of(SOURCE));
            waitUntil("the size is known", () -> installer.getRemainingBytes() > (long) SOURCE_INDEX * value.length);
            assertThat(installer.isSnapshotPending()).isTrue();
            assertThat(Directories.listRecursively(directory.resolve("incoming")))
                    .allMatch(Files::isDirectory);
            waitUntil(
                    "the source has released its checkpoint",
                    () -> directory.resolve("outgoing").toFile().list().length == 0);

            installer.setAvailableBytes(Long.MAX_VALUE);

            waitUntil("the transfer has ended", () -> !installer.isSnapshotPending());
            assertThat(target.getAppliedIndex()).isEqualTo(SOURCE_INDEX);
        }
    }

    @Test
    void discardsCopyWithDamagedFile() throws IOException {
        flipBit(interruptDownloadAfterFirstFile());

        try (Store target = Store.open(directory.resolve("target"), StoreOptions.SMALL);
                SnapshotInstaller installer = createInstaller(target)) {
            installer.requestSnapshot(1, () -> List.of(SOURCE));
            waitUntil("the snapshot is installed", () -> target.getAppliedIndex() == SOURCE_INDEX);
            assertThat(target.readMetadata("key1")).isEqualTo(value);
        }
    }

    @Test
    void deletesCheckpointThatTheSourceCannotRead() throws IOException {
        for (Path file : Directories.listRecursively(directory.resolve("source"))) {
            if (file.toString().endsWith(".sst")) {
                flipBit(file);
            }
        }

        assertThatThrownBy(() -> downloadSnapshot(1, () -> false)).hasMessageContaining("checksum mismatch");
        assertThat(directory.resolve("outgoing")).isEmptyDirectory();
    }

    @Test
    void refusesSnapshotOfAnotherGroupIdentity() {
        sourceGroupId = GROUP_ID + 1;
        assertThatThrownBy(() -> downloadSnapshot(1, () -> false)).hasMessageContaining("another group identity");
    }

    @Test
    void refusesSnapshotBelowMinimumIndex() {
        assertThatThrownBy(() -> downloadSnapshot(4, () -> false)).hasMessage("applied index=3, required index=4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"../state", "..", "/state", "a/b", ""})
    void rejectsFileNameOutsideSnapshot(String name) {
        byte[] request = new SnapshotMessage.Read(1, name, 0).encode();
        assertThatThrownBy(() -> SnapshotMessage.decode(request)).isInstanceOf(MalformedDataException.class);
    }

    private List<String> listTableFileNames(String directoryName) {
        try (Stream<Path> files = Files.walk(Files.createDirectories(directory.resolve(directoryName)))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(".sst"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void releaseCheckpoint() {
        server.releasePinnedFiles(0);
        waitUntil(
                "the checkpoint is deleted",
                () -> directory.resolve("outgoing").toFile().list().length == 0);
    }

    private static void flipBit(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);
    }

    private SnapshotInstaller createInstaller(Store target) {
        return new SnapshotInstaller(
                new TransferContext(target, () -> GROUP_ID, targetNetwork, new IoScheduler(System::nanoTime)),
                directory.resolve("incoming"),
                PermissiveGuard::new,
                snapshot ->
                        CompletableFuture.completedFuture(target.getApplier().installSnapshot(snapshot)),
                () -> CompletableFuture.completedFuture(false));
    }

    private Path interruptDownloadAfterFirstFile() throws IOException {
        AtomicInteger responseCount = new AtomicInteger();
        assertThatThrownBy(() -> downloadSnapshot(1, () -> responseCount.incrementAndGet() > 8))
                .hasMessageContaining("cancelled");
        try (Stream<Path> files = Files.walk(directory.resolve("incoming"))) {
            return files.filter(path -> path.toString().endsWith(".sst"))
                    .findAny()
                    .orElseThrow();
        }
    }

    private Path downloadSnapshot(long minimumIndex, BooleanSupplier isCancelled) throws IOException {
        try (RequestChannel channel = targetNetwork.openRequestChannel(SOURCE, SnapshotMessage.SERVICE)) {
            return new SnapshotDownload(channel::sendRequest, directory.resolve("incoming"), SOURCE, isCancelled)
                    .downloadSnapshot(GROUP_ID, minimumIndex);
        }
    }

    private static final class PermissiveGuard implements SnapshotInstaller.Guard {
        @Override
        public boolean isCatchUpPermitted() {
            return true;
        }

        @Override
        public void recordSnapshot(long appliedIndex) {}
    }
}
