package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.platform.Directories;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.RocksDBException;

/** Changes to the files of a closed store that leave every checksum valid. */
class ExternalChangeTest {
    @TempDir
    Path directory;

    private StoreFixture fixture;

    @BeforeEach
    void openStore() {
        fixture = new StoreFixture(directory);
        insertAndFlush(1);
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    private void insertAndFlush(long id) {
        fixture.changeRow(null, fixture.encodeRow(id, id, "label"));
        fixture.getStore().flush();
    }

    private void setGroupVersion(GroupVersion version) {
        Store store = fixture.getStore();
        Generation.writeGroupVersion(version, store.getApplier().getBatch());
        store.getApplier().writeBatch();
        store.flush();
    }

    private void reopenAfter(ExternalChange change) throws RocksDBException {
        fixture.close();
        change.applyChange(directory);
        fixture.reopenStore();
    }

    @ParameterizedTest
    @EnumSource(names = "OPEN_ONLY", mode = EnumSource.Mode.EXCLUDE)
    void reportsExternalChangeAcrossRestartsUntilItIsCleared(ExternalChange change) throws RocksDBException {
        setGroupVersion(GroupVersion.V3);

        reopenAfter(change);
        assertThat(fixture.getStore().wasOpenedExternally()).isTrue();

        fixture.crashAndReopen();
        assertThat(fixture.getStore().wasOpenedExternally()).isTrue();

        fixture.getStore().clearExternalOpen();
        fixture.crashAndReopen();
        assertThat(fixture.getStore().wasOpenedExternally()).isFalse();
    }

    @Test
    void keepsAMarkThatCannotBeWrittenInMemory() throws IOException {
        Store store = fixture.getStore();
        Path movedDirectory = Files.move(store.getTableDirectory(), directory.resolve("moved"));
        Files.createFile(store.getTableDirectory());
        assertThatThrownBy(store::markAsOpenedExternally).isInstanceOf(RuntimeException.class);
        Files.delete(store.getTableDirectory());
        Files.move(movedDirectory, store.getTableDirectory());

        assertThat(store.wasOpenedExternally()).isTrue();
        store.clearExternalOpen();
        assertThat(store.wasOpenedExternally()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = "OPEN_ONLY", mode = EnumSource.Mode.EXCLUDE)
    void distinguishesAnExternalOpenFromAMark(ExternalChange change) throws RocksDBException {
        setGroupVersion(GroupVersion.V3);
        fixture.getStore().markAsOpenedExternally();
        assertThat(fixture.getStore().hasDetectedExternalOpen()).isFalse();

        reopenAfter(change);
        fixture.getStore().markAsOpenedExternally();
        assertThat(fixture.getStore().hasDetectedExternalOpen()).isTrue();
    }

    @Test
    void ignoresOpensWithoutWriteAfterCrashes() throws RocksDBException {
        setGroupVersion(GroupVersion.V3);
        for (int id = 2; id < 5; id++) {
            fixture.changeRow(null, fixture.encodeRow(id, id, "unflushed"));
            fixture.close();
            ExternalChange.OPEN_ONLY.applyChange(directory);
            ExternalChange.OPEN_ONLY.applyChange(directory);
            fixture.reopenStore();

            assertThat(fixture.getStore().wasOpenedExternally()).isFalse();
        }
    }

    @ParameterizedTest
    @EnumSource(names = "OPEN_ONLY", mode = EnumSource.Mode.EXCLUDE)
    void reportsChangeThatAnOpenWithoutWriteFollows(ExternalChange change) throws RocksDBException {
        setGroupVersion(GroupVersion.V3);
        fixture.close();
        change.applyChange(directory);
        ExternalChange.OPEN_ONLY.applyChange(directory);
        fixture.reopenStore();
        assertThat(fixture.getStore().wasOpenedExternally()).isTrue();

        reopenAfter(ExternalChange.OPEN_ONLY);
        assertThat(fixture.getStore().wasOpenedExternally()).isTrue();
    }

    @Test
    void ignoresOpenThatAnEarlierReleaseCouldHaveMade() throws RocksDBException {
        setGroupVersion(GroupVersion.V2);

        reopenAfter(ExternalChange.DELETE_ABSENT_KEY);

        assertThat(fixture.getStore().wasOpenedExternally()).isFalse();
    }

    @Test
    void reportsNothingAfterSnapshotFlushesAndCrashes(@TempDir Path scratch) throws RocksDBException {
        setGroupVersion(GroupVersion.V3);
        reopenAfter(ExternalChange.DELETE_ABSENT_KEY);
        Store store = fixture.getStore();
        // Only damaged tables accept a snapshot of their own applied index.
        store.setDamaged(true);

        store.getApplier()
                .installSnapshot(store.prepareSnapshot(
                        store.createCheckpoint(scratch.resolve("copy")).directory()));

        for (int id = 2; id < 12; id++) {
            insertAndFlush(id);
            fixture.changeRow(null, fixture.encodeRow(100 + id, id, "unflushed"));
            fixture.crashAndReopen();
            assertThat(fixture.getStore().wasOpenedExternally()).isFalse();
        }
    }

    @Test
    void reportsDamageIfTableFilesAreReplacedByThoseOfAnotherStore(@TempDir Path scratch) throws IOException {
        try (StoreFixture other = new StoreFixture(scratch)) {
            other.changeRow(null, other.encodeRow(2, 2, "label"));
            other.getStore().flush();
        }
        fixture.close();

        for (Path file : Directories.listRecursively(scratch)) {
            Path target = directory.resolve(scratch.relativize(file));
            if (file.toString().endsWith(".sst") && target.toFile().length() == Files.size(file)) {
                Files.write(target, Files.readAllBytes(file));
            }
        }

        assertThatThrownBy(fixture::reopenStore)
                .hasMessageContaining("unique ID")
                .isInstanceOfSatisfying(
                        StoreException.class,
                        failure -> assertThat(failure.isDamage()).isTrue());
    }

    @Test
    void truncatedManifestGivesTheRowsOfAnEarlierAppliedIndex(@TempDir Path scratch)
            throws IOException, RocksDBException {
        // A manifest that names a deleted file does not open.
        fixture.getStore().getGeneration().database().getRocksDb().disableFileDeletions();
        Map<Long, List<String>> expectedRows = new HashMap<>();
        Path generation = fixture.getStore().getGeneration().database().getDirectory();
        String manifestName = Files.readString(generation.resolve("CURRENT")).strip();
        int firstLength = (int) Files.size(generation.resolve(manifestName));
        for (int id = 2; id < 4; id++) {
            expectedRows.put(fixture.getStore().getAppliedIndex(), fixture.readRows());
            insertAndFlush(id);
        }
        expectedRows.put(fixture.getStore().getAppliedIndex(), fixture.readRows());
        fixture.close();
        byte[] manifest = Files.readAllBytes(generation.resolve(manifestName));
        Set<Long> recoveredIndexes = new TreeSet<>();

        for (int length = manifest.length; length >= firstLength; length -= 97) {
            Path root = scratch.resolve("length-" + length);
            Path copy = Files.createDirectories(root.resolve(generation.getFileName()));
            for (Path file : Directories.listChildren(generation)) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
            Files.write(copy.resolve(manifestName), Arrays.copyOf(manifest, length));
            try (Store store = Store.open(root, StoreOptions.SMALL);
                    ReadView view = store.openReadView()) {
                assertThat(StoreFixture.readRows(view)).isEqualTo(expectedRows.get(view.getAppliedIndex()));
                recoveredIndexes.add(view.getAppliedIndex());
            }
        }

        assertThat(recoveredIndexes).isEqualTo(expectedRows.keySet());
    }
}
