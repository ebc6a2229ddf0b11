package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.cache.RowKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HotKeyFileTest {
    private static final int ROW_COUNT = 100;

    private StoreFixture fixture;
    private Path path;

    @BeforeEach
    void readEvenRowsAndSaveKeys(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
        path = directory.resolve(HotKeyFile.FILE_NAME);
        LongStream.range(0, ROW_COUNT).forEach(id -> fixture.changeRow(null, fixture.encodeRow(id, 0, "old")));
        try (ReadView view = fixture.getStore().openReadView()) {
            LongStream.range(0, ROW_COUNT / 2).forEach(half -> view.get(getKeyspaceId(), encodeKey(2 * half)));
        }
        StoreVersion version = fixture.getStore()
                .getGeneration()
                .tables()
                .createVersion(fixture.getStore().getAppliedIndex());
        new HotKeyFile(path).saveKeys(version);
        version.release();
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @Test
    void cachesTheCurrentVersionsOfTheHotRowsAfterACrash() {
        fixture.changeRow(fixture.encodeRow(2, 0, "old"), fixture.encodeRow(2, 0, "flushed"));
        fixture.changeRow(fixture.encodeRow(4, 0, "old"), null);
        fixture.getStore().flush();
        fixture.changeRow(fixture.encodeRow(6, 0, "old"), fixture.encodeRow(6, 0, "replayed"));

        restartStore();
        fixture.replayLog();

        assertThat(fixture.getStore().isDiskBound()).isTrue();
        for (long id = 0; id < ROW_COUNT; id++) {
            String label = id == 2 ? "flushed" : id == 6 ? "replayed" : "old";
            assertThat(findCachedRow(id))
                    .as("row %d", id)
                    .isEqualTo(id % 2 == 0 && id != 4 ? fixture.encodeRow(id, 0, label) : null);
        }
    }

    @Test
    void cachesNoWrongRowFromADamagedFile() throws IOException {
        fixture.getStore().flush();
        byte[] intact = Files.readAllBytes(path);
        Random random = new Random(1);
        for (int round = 0; round < 5; round++) {
            byte[] damaged = Arrays.copyOf(intact, 1 + random.nextInt(intact.length));
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            Files.write(path, damaged);

            restartStore();

            for (long id = 0; id < ROW_COUNT; id++) {
                assertThat(findCachedRow(id)).isIn(null, fixture.encodeRow(id, 0, "old"));
            }
            assertThat(fixture.getStore().isDamaged()).isFalse();
        }
    }

    @Test
    void startsWithThePageCacheWithoutAFile() throws IOException {
        Files.delete(path);

        restartStore();

        assertThat(fixture.getStore().isDiskBound()).isFalse();
    }

    private void restartStore() {
        fixture.crashAndReopen();
        fixture.getStore().startCacheWarmUp().join();
    }

    private byte[] findCachedRow(long id) {
        try (ReadView view = fixture.getStore().openReadView()) {
            RowKey key = new RowKey(view.getKeyspace(getKeyspaceId()).getColumnFamilyId(), encodeKey(id));
            return fixture.getStore().getGeneration().database().getRowCache().findRow(key, Long.MAX_VALUE);
        }
    }

    private long getKeyspaceId() {
        return fixture.getTable().primaryKey().keyspaceId();
    }

    private byte[] encodeKey(long id) {
        return new KeyCodec(fixture.getTable(), fixture.getTable().primaryKey()).encodeKey(new Object[] {id});
    }
}
