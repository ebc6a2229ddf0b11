package io.quorate.store;

import static io.quorate.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionDeferralTest {
    private static final int FLUSH_COUNT = 8;

    private long lastId;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resumesWhenClosedOrWhenLevel0IsFull(boolean closes, @TempDir Path directory) {
        try (StoreFixture fixture = new StoreFixture(directory);
                ReadView view = fixture.getStore().openReadView()) {
            Keyspace rows = view.getKeyspace(fixture.getTable().primaryKey().keyspaceId());
            CompactionDeferral deferral = fixture.getStore().deferCompactions(List.of(rows));
            waitUntil("compactions are suspended", () -> isSuspended(rows));
            flushRows(fixture);
            assertThat(rows.countLevel0Files()).isEqualTo(FLUSH_COUNT);

            if (closes) {
                deferral.close();
            } else {
                flushRows(fixture);
            }

            waitUntil("level 0 is compacted", () -> rows.countLevel0Files() < FLUSH_COUNT);
        }
    }

    private void flushRows(StoreFixture fixture) {
        for (int flush = 0; flush < FLUSH_COUNT; flush++) {
            fixture.changeRow(null, fixture.encodeRow(++lastId, 0, ""));
            fixture.getStore().flush();
        }
    }

    private static boolean isSuspended(Keyspace keyspace) {
        return Assertions.assertDoesNotThrow(
                () -> keyspace.getRocksDb().getOptions(keyspace.getHandle()).disableAutoCompactions());
    }
}
