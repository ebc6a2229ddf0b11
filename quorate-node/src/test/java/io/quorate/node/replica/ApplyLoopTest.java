package io.quorate.node.replica;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.migration.pacing.Pacer;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.store.AppliedEpoch;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import io.quorate.store.payload.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test's thread plays the replication thread, over a log of entries without payloads. */
@Timeout(120)
class ApplyLoopTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private Store store;
    private ApplyLoop applyLoop;
    private CommitReplies replies;
    private ApplyFeeder feeder;

    @BeforeEach
    void startApply(@TempDir Path directory) {
        store = Store.open(directory, StoreOptions.SMALL);
        applyLoop = new ApplyLoop(store, new Pacer(), failure::complete);
        replies = new CommitReplies(applyLoop, _ -> {});
        feeder = new ApplyFeeder(
                (index, _) -> List.of(new LogEntry(1, index, EntryKind.EPOCH_START, new byte[0])),
                applyLoop,
                replies,
                System::nanoTime);
        applyLoop.start(() -> {});
    }

    @AfterEach
    void stopApply() {
        applyLoop.close();
        store.close();
    }

    @Test
    void stepDownCompletesCommittedEntriesAndReportsTheRestUnknown() {
        CompletableFuture<SqlException> committed = addPendingCommit(1);
        CompletableFuture<SqlException> uncommitted = addPendingCommit(2);
        feeder.advanceCommitIndex(1);
        replies.handleStepDown(1, "fenced");
        feeder.advanceCommitIndex(2);
        feeder.queueEntries(0);

        assertThat(committed.join()).isNull();
        assertThat(store.getAppliedIndex()).isPositive();
        assertThat(uncommitted.join().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    @ParameterizedTest
    @CsvSource({"V4, 0", "V5, 1"})
    void recordsAppliedEpochFromGroupVersion5(GroupVersion version, long expectedEpoch) {
        applyLoop
                .submit(_ -> store.getApplier().apply(1, version.encodeEntry()))
                .join();
        CompletableFuture<SqlException> commit = addPendingCommit(2);
        feeder.advanceCommitIndex(2);
        replies.handleStepDown(2, "fenced");
        feeder.queueEntries(0);

        assertThat(commit.join()).isNull();
        assertThat(store.getAppliedIndex()).isEqualTo(2);
        assertThat(AppliedEpoch.readEpoch(store)).isEqualTo(expectedEpoch);
    }

    @Test
    void completesCommitsThatSnapshotCovers() {
        CompletableFuture<SqlException> covered = addPendingCommit(1);
        CompletableFuture<SqlException> later = addPendingCommit(2);
        feeder.advanceCommitIndex(2);
        applyLoop
                .submit(_ -> {
                    store.getApplier().skipEntry(1);
                    return true;
                })
                .join();
        feeder.queueEntries(1);

        assertThat(covered.join().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(later.join()).isNull();
    }

    @Test
    void queuesNothingUntilRequiredSnapshotIsInstalled() {
        feeder.advanceCommitIndex(10);
        feeder.queueEntries(5);
        assertThat(feeder.hasUnqueuedEntries()).isTrue();
        assertThat(applyLoop.submit(_ -> store.getAppliedIndex()).join()).isZero();
    }

    @Test
    void runsTasksDuringDelayAndAppliesAtOnceWhenItIsCleared() {
        applyLoop.setDelayNanos(Duration.ofHours(1).toNanos());
        feeder.advanceCommitIndex(10);
        feeder.queueEntries(0);
        for (int round = 0; round < 2; round++) {
            assertThat(applyLoop.submit(_ -> store.getAppliedIndex()).join()).isZero();
        }
        assertThat(feeder.measureApplyLag()).isPositive();

        applyLoop.setDelayNanos(0);
        waitUntil("the entries are applied", () -> store.getAppliedIndex() == 10);
        assertThat(feeder.measureApplyLag()).isZero();
    }

    @Test
    void pausesASlowedReplayAfterEachWriteButNotForEver() {
        applyLoop.setReplayDelayFactor(Double.MAX_VALUE);
        long startNanos = System.nanoTime();

        for (int index = 1; index <= 2; index++) {
            long commitIndex = index;
            feeder.advanceCommitIndex(commitIndex);
            feeder.queueEntries(0);
            waitUntil("the entry is applied", () -> store.getAppliedIndex() == commitIndex);
        }

        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(ApplyLoop.MAX_REPLAY_PAUSE_NANOS);
    }

    @Test
    void lowersReadinessAsSoonAsFewLargeEntriesOverflowTheQueue() {
        ApplyFeeder largeEntryFeeder = new ApplyFeeder(
                (index, _) -> List.of(new LogEntry(1, index, EntryKind.EPOCH_START, new byte[1 << 20])),
                applyLoop,
                replies,
                System::nanoTime);
        applyLoop.setDelayNanos(Duration.ofHours(1).toNanos());

        largeEntryFeeder.advanceCommitIndex(4);
        largeEntryFeeder.queueEntries(0);
        assertThat(largeEntryFeeder.isQueueFull()).isFalse();

        largeEntryFeeder.advanceCommitIndex(5);
        largeEntryFeeder.queueEntries(0);
        assertThat(largeEntryFeeder.isQueueFull()).isTrue();

        applyLoop.setDelayNanos(0);
        waitUntil("the queue has space", () -> !largeEntryFeeder.isQueueFull());
    }

    @Test
    void appliesDeferredEntriesWithoutFurtherInput() {
        applyLoop.setDeferralAllowed(true);
        for (long index = 500; index <= 10_000; index += 500) {
            feeder.advanceCommitIndex(index);
            feeder.queueEntries(0);
            while (store.getAppliedIndex() < index) {
                Thread.onSpinWait();
            }
        }

        assertThat(store.getAppliedIndex()).isEqualTo(10_000);
    }

    @Test
    void runsSeveralTasksAfterLongWrite() {
        CompletableFuture<Long> indexAtThirdTask = new CompletableFuture<>();
        replies.addCommit(1, System.nanoTime(), GroupVersion.V2.encodeEntry(), _ -> {
            feeder.advanceCommitIndex(2);
            feeder.queueEntries(0);
            var _ = applyLoop.submit(_ -> true);
            var _ = applyLoop.submit(_ -> true);
            var _ = applyLoop.submit(_ -> indexAtThirdTask.complete(store.getAppliedIndex()));
            new CompletableFuture<>()
                    .completeOnTimeout(true, 2, TimeUnit.SECONDS)
                    .join();
        });
        var _ = applyLoop.submit(_ -> {
            feeder.advanceCommitIndex(1);
            feeder.queueEntries(0);
            return true;
        });

        assertThat(indexAtThirdTask.join()).isEqualTo(1);
        waitUntil("the second entry is applied", () -> store.getAppliedIndex() == 2);
    }

    @Test
    void failedTaskStopsTheNodeAndFailsLaterTasks() {
        IllegalStateException error = new IllegalStateException("invariant");
        CompletableFuture<Object> failed = applyLoop.submit(_ -> {
            throw error;
        });

        assertThat(failure.join()).isSameAs(error);
        assertThatThrownBy(failed::join).hasCauseInstanceOf(StoreException.class);
        assertThatThrownBy(() -> applyLoop.submit(_ -> true).join()).hasCauseInstanceOf(StoreException.class);
    }

    private CompletableFuture<SqlException> addPendingCommit(long index) {
        CompletableFuture<SqlException> outcome = new CompletableFuture<>();
        replies.addCommit(index, System.nanoTime(), GroupVersion.V2.encodeEntry(), outcome::complete);
        return outcome;
    }
}
