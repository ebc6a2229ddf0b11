package io.quorate.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    @Test
    void runsTenSwitchoversAndTenFailovers() {
        assertThat(ScratchGroup.runPromotions(WarmUp.Extent.OPTIMIZED.promotionRoundCount))
                .isGreaterThan(20);
    }

    @Test
    void usesLatestGroupVersion(@TempDir Path directory) {
        try (Store store = Store.open(directory, StoreOptions.SMALL)) {
            var _ = new ScratchLog(store, Runnable::run);

            assertThat(store.getGroupVersion()).isEqualTo(GroupVersion.LATEST);
        }
    }

    @Test
    void runsEveryStatementAndMigrationWithoutErrorAndDeletesItsStore(@TempDir Path directory)
            throws InterruptedException {
        WarmUp.runWarmUp(directory.resolve("warm-up"), WarmUp.Extent.OPTIMIZED, true, () -> false);
        assertThat(directory).isEmptyDirectory();
    }
}
