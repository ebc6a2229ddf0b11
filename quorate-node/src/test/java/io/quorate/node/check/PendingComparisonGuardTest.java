package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.store.Store;
import io.quorate.store.StoreFixture;
import io.quorate.store.payload.CheckEntry;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingComparisonGuardTest {
    private StoreFixture fixture;
    private Store store;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
        store = fixture.getStore();
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @Test
    void isActiveFromBeforeTheListingIsStoredUntilAPollHasReadIt() {
        PendingComparisonGuard guard = createGuard(false);
        fixture.applyPayload(encodeListing("n3"));
        assertThat(guard.isActive()).isFalse();

        store.getApplier().apply(store.getAppliedIndex() + 1, encodeListing("n2"));
        assertThat(guard.isActive()).isTrue();

        guard.runPoll(store.getApplier()::writeBatch);
        assertThat(guard.isActive()).isTrue();

        guard.runPoll(() -> assertThat(guard.isActive()).isTrue());
        assertThat(guard.isActive()).isFalse();
    }

    @Test
    void staysActiveIfAListingIsAppliedDuringAPoll() {
        PendingComparisonGuard guard = createGuard(true);
        assertThat(guard.isActive()).isTrue();

        guard.runPoll(() -> fixture.applyPayload(encodeListing("n2")));

        assertThat(guard.isActive()).isTrue();
    }

    private PendingComparisonGuard createGuard(boolean isListedAtStart) {
        return new PendingComparisonGuard(
                store,
                new ConditionTracker(),
                isListedAtStart,
                state -> state.getPendingNodes().contains("n2"));
    }

    private byte[] encodeListing(String pendingNode) {
        CheckState state =
                CheckState.readState(store).withReference(new CheckState.Reference("n1", 1, Set.of(pendingNode)));
        return new CheckEntry(CheckEntry.NO_VIEW, CheckCodec.encodeValue(state)).encode();
    }
}
