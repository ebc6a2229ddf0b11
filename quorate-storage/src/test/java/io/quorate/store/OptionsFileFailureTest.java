package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.RocksDBException;

/** RocksDB fails to write its OPTIONS file after it has created or dropped column families, as on a full disk. */
class OptionsFileFailureTest {
    private static final int MAX_FILE_NUMBER = 200;
    private static final List<KeyspaceName> NAMES =
            List.of(new KeyspaceName.Local(1, "first"), new KeyspaceName.Local(1, "second"));

    private StoreFixture fixture;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @Test
    void opensTheCreatedKeyspaces() throws IOException {
        blockOptionsFiles();

        assertThat(fixture.getStore().openKeyspaces(NAMES)).hasSize(2);

        fixture.getStore().flush();
        fixture.crashAndReopen();
        assertThat(fixture.listUnreferencedKeyspaces()).containsExactlyInAnyOrderElementsOf(NAMES);
    }

    @Test
    void unregistersTheDroppedKeyspaces() throws IOException {
        List<Keyspace> keyspaces = fixture.getStore().openKeyspaces(NAMES);
        blockOptionsFiles();

        keyspaces.forEach(Keyspace::drop);

        assertThat(fixture.listUnreferencedKeyspaces()).isEmpty();
    }

    @Test
    void completesAPartialDrop() throws RocksDBException {
        List<Keyspace> keyspaces = fixture.getStore().openKeyspaces(NAMES);
        Database database = fixture.getStore().getGeneration().database();
        database.getRocksDb().dropColumnFamily(keyspaces.getFirst().getHandle());

        database.getKeyspaces().dropKeyspaces(keyspaces, Runnable::run);

        fixture.getStore().flush();
        fixture.crashAndReopen();
        assertThat(fixture.listUnreferencedKeyspaces()).isEmpty();
    }

    /** RocksDB returns no handle if it cannot open the directory after it has recorded the column family. */
    @Test
    void opensAKeyspaceWhoseCreationReturnedNoHandle() throws RocksDBException {
        byte[] name = NAMES.getFirst().toString().getBytes(StandardCharsets.UTF_8);
        try (ColumnFamilyOptions options = new ColumnFamilyOptions()) {
            fixture.getStore()
                    .getGeneration()
                    .database()
                    .getRocksDb()
                    .createColumnFamily(new ColumnFamilyDescriptor(name, options))
                    .close();
        }

        Throwable failure = catchThrowable(() -> fixture.getStore().openKeyspaces(NAMES));

        if (failure != null) {
            assertThat(failure).rootCause().hasMessageContaining("Column family already exists");
        }
        ExpectedFailure.assertStillFails(
                "bug-failed-keyspace-creation-stops-node-later",
                () -> assertThat(failure).isNull());
    }

    /** Occupies the name of each temporary OPTIONS file with a directory that RocksDB cannot delete. */
    private void blockOptionsFiles() throws IOException {
        Database database = fixture.getStore().getGeneration().database();
        // The monitor excludes the creation of spare keyspaces, which writes such a file.
        synchronized (database.getKeyspaces()) {
            for (int number = 1; number <= MAX_FILE_NUMBER; number++) {
                Files.createDirectories(database.getDirectory().resolve("OPTIONS-%06d.dbtmp/child".formatted(number)));
            }
        }
    }
}
