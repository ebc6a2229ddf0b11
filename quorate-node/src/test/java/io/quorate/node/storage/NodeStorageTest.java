package io.quorate.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.cluster.MemoryProfile;
import io.quorate.platform.Directories;
import io.quorate.replication.DiskCondition;
import io.quorate.replication.DurableState;
import io.quorate.replication.TrustState;
import io.quorate.store.StoreFixture;
import io.quorate.store.StoreOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens data directories with a subdirectory on another file system, or of another node. */
class NodeStorageTest {
    private static final StorageOwner OWNER = new StorageOwner(new UUID(0, 1), "n1");

    @TempDir
    private Path root;

    private Path memoryDirectory;
    private Path otherDisk;

    @BeforeEach
    void createOtherDisk() throws IOException {
        memoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "quorate-test-");
        otherDisk = Files.createDirectory(memoryDirectory.resolve("disk"));
    }

    @AfterEach
    void deleteOtherDisk() {
        Directories.deleteRecursively(memoryDirectory);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "tables"})
    void usesAnEmptyDiskInPlace(String name) throws IOException {
        Files.createSymbolicLink(root.resolve(name), otherDisk);

        openStorage().close();

        assertThat(root.resolve(name)).isSymbolicLink();
        assertThat(otherDisk).isNotEmptyDirectory();
        assertThat(root.resolve("quarantine")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "tables"})
    void quarantinesFilesWithoutStateOnTheirOwnDisk(String name) throws IOException {
        Files.createSymbolicLink(root.resolve(name), otherDisk);
        Files.createDirectory(otherDisk.resolve("lost+found"));
        Files.writeString(otherDisk.resolve("old.segment"), "old");

        openStorage().close();

        assertThat(root.resolve(name)).isSymbolicLink();
        assertThat(otherDisk.resolve("quarantine/old.segment")).hasContent("old");
        assertThat(otherDisk.resolve("old.segment")).doesNotExist();
        assertThat(otherDisk.resolve("lost+found")).isDirectory();
    }

    @Test
    void receivesSnapshotsOnTheFileSystemOfTheTables() throws IOException {
        Files.createSymbolicLink(root.resolve("tables"), otherDisk);

        Path incoming = Files.createDirectory(new DataDirectory(root).getIncomingSnapshotDirectory());

        assertThat(Files.getFileStore(incoming)).isEqualTo(Files.getFileStore(otherDisk));
    }

    @Test
    void linksTableFilesIntoEveryWorkDirectory() throws IOException {
        Files.createSymbolicLink(root.resolve("tables"), otherDisk);
        Path misplacedFile = Files.createFile(
                Files.createDirectory(root.resolve("migrations")).resolve("file"));
        DataDirectory directory = new DataDirectory(root);

        try (NodeStorage storage = openStorage()) {
            for (Path parent : List.of(
                    directory.getMigrationDirectory(),
                    directory.getOutgoingSnapshotDirectory(),
                    directory.getArchiveDirectory(),
                    directory.getTablesQuarantineDirectory())) {
                Path checkpoint = Files.createDirectory(parent).resolve("checkpoint");
                storage.getStore().createCheckpoint(checkpoint);
                assertThat(Files.getFileStore(checkpoint)).isEqualTo(Files.getFileStore(otherDisk));
            }
        }

        assertThat(misplacedFile).doesNotExist();
        assertThat(directory.listTableFiles())
                .anyMatch(file -> file.endsWith("generation-1/CURRENT"))
                .noneMatch(file -> file.toString().contains("checkpoint"));
    }

    @Test
    void keepsCopyOfRepairInQuarantineWhenTheLogReturns() throws IOException {
        Files.createSymbolicLink(root.resolve("tables"), otherDisk);
        createTables(root);
        swapLogs();
        openStorage().close();
        Path repairCopy = Files.createDirectory(otherDisk.resolve("quarantine/tables-1"));
        swapLogs();

        assertThat(readAppliedIndex()).isEqualTo(1);
        assertThat(repairCopy).isDirectory();
    }

    @Test
    void keepsTheTablesIfTheTargetOfTheLogLinkIsMissing() throws IOException {
        Path tableFile =
                Files.createFile(Files.createDirectory(root.resolve("tables")).resolve("file"));
        Files.createSymbolicLink(root.resolve("log"), otherDisk.resolve("missing"));

        assertThatThrownBy(this::openStorage).hasMessageContaining("mount or create it");
        assertThat(tableFile).exists();
    }

    @Test
    void quarantinesTablesOfEarlierDisk(@TempDir Path otherRoot) throws IOException {
        createTables(root);
        createTables(otherRoot);
        String otherId = readStorageId(otherRoot);

        swapTables(otherRoot);
        assertThat(readAppliedIndex()).isZero();
        assertThat(root.resolve("quarantine", otherId)).isNotEmptyDirectory();

        swapTables(otherRoot);
        assertThat(readAppliedIndex()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"1, n2", "2, n1"})
    void keepsTablesThatWereExchangedForOneStart(long clusterNumber, String nodeId, @TempDir Path otherRoot)
            throws IOException {
        StorageOwner otherOwner = new StorageOwner(new UUID(0, clusterNumber), nodeId);
        createTables(root);
        createTables(otherRoot, otherOwner);
        swapTables(otherRoot);
        List<Path> expectedFiles = Directories.listRecursively(root);
        Throwable failure = catchThrowable(() -> openStorage().close());
        Throwable otherFailure =
                catchThrowable(() -> openStorage(otherRoot, otherOwner).close());
        List<Path> files = Directories.listRecursively(root);

        swapTables(otherRoot);

        assertThat(readAppliedIndex()).isEqualTo(1);
        assertThat(failure).hasMessageContaining("belong to different nodes");
        assertThat(otherFailure).hasMessageContaining("belong to different nodes");
        assertThat(files).containsExactlyInAnyOrderElementsOf(expectedFiles);
    }

    @ParameterizedTest
    @CsvSource({"1, n2, true", "2, n1, true", "1, n2, false", "2, n1, false"})
    void refusesDirectoryOfOtherOwner(long clusterNumber, String nodeId, boolean hasLog) throws IOException {
        StorageOwner otherOwner = new StorageOwner(new UUID(0, clusterNumber), nodeId);
        createTables(root, otherOwner);
        if (!hasLog) {
            Directories.deleteRecursively(root.resolve("log"));
        }
        List<Path> expectedFiles = Directories.listRecursively(root);

        assertThatThrownBy(() -> openStorage().close())
                .hasMessageContaining("belongs to " + nodeId + "@" + otherOwner.clusterId());
        assertThat(Directories.listRecursively(root)).containsExactlyInAnyOrderElementsOf(expectedFiles);
    }

    @Test
    void opensDirectoryOfOtherOwnerAfterItsIdsAreDeleted() throws IOException {
        createTables(root, new StorageOwner(new UUID(0, 2), "n1"));

        listStorageIdFiles(root).forEach(Directories::deleteRecursively);

        assertThat(readAppliedIndex()).isEqualTo(1);
        assertThat(readAppliedIndex()).as("the next start").isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresQuarantinedTablesWhenTheirLogReturns(boolean hasTablesVolume) throws IOException {
        if (hasTablesVolume) {
            Files.createSymbolicLink(root.resolve("tables"), otherDisk);
        }
        createTables(root);
        String storageId = readStorageId(root);
        Path unmountedLog = Files.move(root.resolve("log"), root.resolve("unmounted"));
        createTables(root);
        String interimId = readStorageId(root);

        Directories.deleteRecursively(root.resolve("log"));
        Files.move(unmountedLog, root.resolve("log"));

        assertThat(readAppliedIndex()).isEqualTo(1);
        assertThat(root.resolve("tables").resolve(storageId)).exists();
        assertThat(root.resolve(hasTablesVolume ? "tables/quarantine" : "quarantine", interimId, interimId))
                .exists();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysVerifiedAfterStartsWithUnmountedLog(boolean hasTablesVolume) throws IOException {
        if (hasTablesVolume) {
            Files.createSymbolicLink(root.resolve("tables"), otherDisk);
        }
        createTables(root);
        saveState(TrustState.VERIFIED);

        for (int roundCount = 0; roundCount < 3; roundCount++) {
            swapLogs();
            assertThat(readAppliedIndex()).isZero();
            try (NodeStorage storage = openStorage()) {
                assertThat(storage.listAlerts()).singleElement().asString().contains("not mounted");
            }
            swapLogs();

            try (NodeStorage storage = openStorage()) {
                assertThat(storage.getStore().getAppliedIndex()).isEqualTo(1);
                assertThat(storage.getLogFiles().getCondition()).isEqualTo(DiskCondition.MATCHES_WITNESS);
                assertThat(storage.listAlerts()).isEmpty();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"STALE, MATCHES_WITNESS", "VERIFIED, BEHIND_WITNESS"})
    void distrustsReturnedLogOnlyIfTheOtherLogHasCounted(TrustState interimTrust, DiskCondition expectedCondition)
            throws IOException {
        createTables(root);
        saveState(TrustState.VERIFIED);
        swapLogs();
        saveState(interimTrust);
        swapLogs();

        try (NodeStorage storage = openStorage()) {
            assertThat(storage.getLogFiles().getCondition()).isEqualTo(expectedCondition);
        }
    }

    @Test
    void keepsReturnedTablesMarkedAsDamaged() throws IOException {
        createTables(root);
        try (NodeStorage storage = openStorage()) {
            storage.markTablesDamaged();
        }
        swapLogs();
        openStorage().close();
        swapLogs();

        assertThat(readAppliedIndex()).isZero();
    }

    private void saveState(TrustState trust) throws IOException {
        try (NodeStorage storage = openStorage()) {
            storage.getLogFiles().saveState(DurableState.EMPTY.withGroupId(1).withTrust(trust));
        }
    }

    /** Mounts or unmounts the log's volume over a writable directory. */
    private void swapLogs() throws IOException {
        Path visibleLog = Files.move(root.resolve("log"), root.resolve("moved"));
        Files.move(Files.createDirectories(root.resolve("hidden")), root.resolve("log"));
        Files.move(visibleLog, root.resolve("hidden"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsQuarantinedTablesWhenTheLogIsMissingAgain(boolean hasTablesVolume) throws IOException {
        if (hasTablesVolume) {
            Files.createSymbolicLink(root.resolve("tables"), otherDisk);
        }
        createTables(root);
        String storageId = readStorageId(root);

        for (int startCount = 0; startCount < 3; startCount++) {
            Directories.deleteRecursively(root.resolve("log"));
            assertThat(readAppliedIndex()).isZero();
        }

        assertThat(root.resolve(hasTablesVolume ? "tables/quarantine" : "quarantine/tables", storageId))
                .exists();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsQuarantinedTablesWhenTheNewOnesAreDamaged(boolean hasTablesVolume) throws IOException {
        if (hasTablesVolume) {
            Files.createSymbolicLink(root.resolve("tables"), otherDisk);
        }
        createTables(root);
        String storageId = readStorageId(root);
        Directories.deleteRecursively(root.resolve("log"));
        try (NodeStorage storage = openStorage()) {
            storage.markTablesDamaged();
        }

        openStorage().close();

        assertThat(root.resolve(hasTablesVolume ? "tables/quarantine" : "quarantine/tables", storageId))
                .exists();
    }

    @Test
    void replacesNoQuarantinedCopyWithEmptyTables(@TempDir Path otherRoot) throws IOException {
        openStorage().close();
        openStorage(otherRoot).close();
        Path copy = Files.createDirectories(root.resolve("quarantine/tables/copy"));

        swapTables(otherRoot);
        createTables(root);

        assertThat(readAppliedIndex()).isEqualTo(1);
        assertThat(copy).exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "log", "tables"})
    void keepsTablesIfStorageIdIsMissing(String name) throws IOException {
        createTables(root);
        List<Path> idFiles = listStorageIdFiles(root.resolve(name));
        assertThat(idFiles).isNotEmpty();
        idFiles.forEach(Directories::deleteRecursively);

        assertThat(readAppliedIndex()).isEqualTo(1);
        assertThat(readAppliedIndex()).as("the next start").isEqualTo(1);
    }

    private void createTables(Path dataDirectory) throws IOException {
        createTables(dataDirectory, OWNER);
    }

    private void createTables(Path dataDirectory, StorageOwner owner) throws IOException {
        openStorage(dataDirectory, owner).close();
        try (StoreFixture fixture = new StoreFixture(dataDirectory.resolve("tables"))) {
            fixture.getStore().flush();
        }
    }

    private void swapTables(Path otherRoot) throws IOException {
        Path ownTables = Files.move(root.resolve("tables"), root.resolve("moved"));
        Files.move(otherRoot.resolve("tables"), root.resolve("tables"));
        Files.move(ownTables, otherRoot.resolve("tables"));
    }

    private static String readStorageId(Path dataDirectory) throws IOException {
        return listStorageIdFiles(dataDirectory.resolve("log"))
                .getFirst()
                .toFile()
                .getName();
    }

    private static List<Path> listStorageIdFiles(Path directory) throws IOException {
        return Directories.listRecursively(directory).stream()
                .filter(path -> path.toFile().getName().startsWith("storage-id-"))
                .toList();
    }

    private long readAppliedIndex() throws IOException {
        try (NodeStorage storage = openStorage()) {
            return storage.getStore().getAppliedIndex();
        }
    }

    private NodeStorage openStorage() throws IOException {
        return openStorage(root);
    }

    private NodeStorage openStorage(Path dataDirectory) throws IOException {
        return openStorage(dataDirectory, OWNER);
    }

    private NodeStorage openStorage(Path dataDirectory, StorageOwner owner) throws IOException {
        return new NodeStorage(
                new DataDirectory(dataDirectory),
                owner,
                memoryDirectory.resolve("witness"),
                MemoryProfile.SMALL,
                StoreOptions.SMALL);
    }
}
