package io.quorate.store.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.store.ReadView;
import io.quorate.store.StoreFixture;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RangeDigesterTest {
    private static final int ROW_COUNT = RangeDigester.MAX_ENTRY_COUNT + 100;

    private static List<RangeDigest> digestIndex(StoreFixture fixture, int indexNumber, boolean exhaustive) {
        List<RangeDigest> digests = new ArrayList<>();
        try (ReadView view = fixture.getStore().openReadView()) {
            for (String key = ""; key != null; key = digests.getLast().nextKey()) {
                digests.add(RangeDigester.digestRange(
                        view, new RangeQuery(fixture.getTable().id(), indexNumber, key, null, exhaustive, false)));
            }
        }
        return digests;
    }

    @Test
    void readsEveryEntryOnceInBoundedRangesAndFindsMissingAndDanglingIndexEntries(@TempDir Path directory) {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            for (int id = 0; id < ROW_COUNT; id++) {
                fixture.changeRow(null, fixture.encodeRow(id, 1, "a"));
            }
            assertThat(digestIndex(fixture, 0, false))
                    .extracting(digest -> digest.entries().entryCount())
                    .containsExactly((long) RangeDigester.MAX_ENTRY_COUNT, 100L);
            assertThat(digestIndex(fixture, 1, true)).hasSize(17).allMatch(digest -> digest.mismatchCount() == 0);

            // Wrong images, as from a primary that has lost or outdated rows.
            fixture.changeRow(null, fixture.encodeRow(5000, 2, "a"));
            fixture.changeRow(fixture.encodeRow(6000, 3, "a"), fixture.encodeRow(6000, 3, "b"));

            assertThat(digestIndex(fixture, 0, true).stream()
                            .mapToLong(RangeDigest::mismatchCount)
                            .sum())
                    .isEqualTo(1);
            assertThat(digestIndex(fixture, 1, true).stream()
                            .mapToLong(RangeDigest::mismatchCount)
                            .sum())
                    .isEqualTo(2);
        }
    }
}
