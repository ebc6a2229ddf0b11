package io.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.MemoryProfile;
import io.quorate.platform.Directories;
import io.quorate.store.StoreOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens data directories with a subdirectory on another file system. */
class NodeStorageTest {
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
    void keepsTheTablesIfTheTargetOfTheLogLinkIsMissing() throws IOException {
        Path tableFile =
                Files.createFile(Files.createDirectory(root.resolve("tables")).resolve("file"));
        Files.createSymbolicLink(root.resolve("log"), otherDisk.resolve("missing"));

        assertThatThrownBy(this::openStorage).hasMessageContaining("mount or create it");
        assertThat(tableFile).exists();
    }

    private NodeStorage openStorage() throws IOException {
        return new NodeStorage(
                new DataDirectory(root), memoryDirectory.resolve("witness"), MemoryProfile.SMALL, StoreOptions.SMALL);
    }
}
