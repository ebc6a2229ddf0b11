package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.codec.KeyCodec;
import io.quorate.testing.FakeBlockReader;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LookupTest {
    private final FakeBlockReader reader = new FakeBlockReader(1);

    @TempDir
    private Path directory;

    @Test
    void answersFromMemtablesAtOnce() {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            fixture.changeRow(null, fixture.encodeRow(1, 7, "a"));
            fixture.changeRow(null, fixture.encodeRow(2, 7, "b"));
            long rowsId = fixture.getTable().primaryKey().keyspaceId();
            try (ReadView view = fixture.getStore().openReadView()) {
                assertThat(view.startLookup(rowsId, encodeKey(fixture, 1), reader)
                                .getRow())
                        .isEqualTo(fixture.encodeRow(1, 7, "a"));
                assertThat(view.startLookup(rowsId, encodeKey(fixture, 3), reader)
                                .getRow())
                        .isNull();
                RangeLookup last = view.startScan(rowsId, null, null, true, 1, reader);
                assertThat(last.getEntries().getFirst().getKey()).isEqualTo(encodeKey(fixture, 2));
                assertThat(last.hasRangeEnded()).isFalse();
                assertThat(view.startScan(rowsId, null, null, false, 3, reader).hasRangeEnded())
                        .isTrue();
            }
        }
    }

    @Test
    void needsBlockingReadForUncachedBlocksUntilFilesAreListed() {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            fixture.changeRow(null, fixture.encodeRow(1, 7, "a"));
            fixture.getStore().flush();
            fixture.crashAndReopen();
            long rowsId = fixture.getTable().primaryKey().keyspaceId();
            try (ReadView view = fixture.getStore().openReadView()) {
                assertThat(view.startLookup(rowsId, encodeKey(fixture, 1), reader)
                                .getState())
                        .isEqualTo(Lookup.State.NEEDS_BLOCKING_READ);
            }
            fixture.crashAndReopen();
            try (ReadView view = fixture.getStore().openReadView()) {
                assertThat(view.startScan(rowsId, null, null, false, 1, reader).getState())
                        .isEqualTo(Lookup.State.NEEDS_BLOCKING_READ);
            }
            assertThat(fixture.getStore().isDamaged()).isFalse();
        }
    }

    private static byte[] encodeKey(StoreFixture fixture, long id) {
        return new KeyCodec(fixture.getTable(), fixture.getTable().primaryKey()).encodeKey(new Object[] {id, 0L, null});
    }
}
