package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.testing.FakeBlockReader;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpcomingKeyspacesTest {
    private static final byte[] KEY = {1};
    private static final byte[] ROW = {2};

    @Test
    void readsTheFilesOfANewLayoutWithTheFirstLookupAfterTheCutOver(@TempDir Path directory) {
        // Without an older snapshot, RocksDB would rewrite the flushed file during the lookup to clear its sequence
        // numbers.
        try (StoreFixture fixture = new StoreFixture(directory);
                ReadView _ = fixture.getStore().openReadView();
                UpcomingKeyspaces upcoming = new UpcomingKeyspaces()) {
            Store store = fixture.getStore();
            Applier applier = store.getApplier();
            TableDefinition target = fixture.getTable()
                    .withIndexes(List.of(new IndexDefinition(
                            IndexDefinition.UNASSIGNED, IndexDefinition.PRIMARY_NAME, true, List.of(1))))
                    .assignKeyspaceIds(applier::allocateKeyspaceId);
            long keyspaceId = target.primaryKey().keyspaceId();
            Keyspace shadow = store.openKeyspaces(List.of(new KeyspaceName.Index(keyspaceId)))
                    .getFirst();
            applier.getBatch().put(shadow, KEY, ROW);
            applier.skipEntry(applier.getCurrentIndex());
            applier.writeBatch();
            store.prepareLookups();
            upcoming.addKeyspace(shadow);
            assertThat(upcoming.arePrepared()).isFalse();
            store.prepareLookups();
            assertThat(upcoming.arePrepared()).isTrue();

            upcoming.preloadIndexes();
            applier.replaceTable(target, 0);
            applier.skipEntry(applier.getCurrentIndex());
            applier.writeBatch();

            try (ReadView view = store.openReadView()) {
                FakeBlockReader reader = new FakeBlockReader(1);
                RowLookup lookup = view.startLookup(keyspaceId, KEY, reader);
                assertThat(lookup.getState()).isEqualTo(Lookup.State.PENDING);
                reader.waitForReads();
                assertThat(lookup.getRow()).isEqualTo(ROW);
                assertThat(reader.getStartedCount()).as("disk reads").isEqualTo(1);
            }
        }
    }

    @Test
    void needsNoPreparationInAStoreWithoutLookups(@TempDir Path directory) {
        try (StoreFixture fixture = new StoreFixture(directory);
                UpcomingKeyspaces upcoming = new UpcomingKeyspaces()) {
            upcoming.addKeyspace(fixture.getStore()
                    .openKeyspaces(List.of(new KeyspaceName.Index(100)))
                    .getFirst());

            assertThat(upcoming.arePrepared()).isTrue();
        }
    }
}
