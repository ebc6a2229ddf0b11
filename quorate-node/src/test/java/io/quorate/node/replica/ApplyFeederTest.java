package io.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.migration.pacing.Pacer;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.store.StoreFixture;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store has applied index 1, and its apply thread does not run. */
class ApplyFeederTest {
    private static final int SMALL_BYTES = 400;
    private static final int LARGE_BYTES = 20_000_000;

    private final Map<Long, LogEntry> log = new HashMap<>();
    private final List<Long> acknowledgedIndexes = new ArrayList<>();
    private StoreFixture fixture;
    private CommitReplies replies;
    private ApplyFeeder feeder;
    private long nowMillis;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
        ApplyLoop apply = new ApplyLoop(fixture.getStore(), new Pacer(), _ -> {});
        replies = new CommitReplies(apply, _ -> {});
        feeder = new ApplyFeeder(
                (index, _) -> List.of(log.get(index)), apply, replies, () -> TimeUnit.MILLISECONDS.toNanos(nowMillis));
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @Test
    void acknowledgesWritesBehindALargeEntryForATimeThatFollowsItsSize() {
        commitWrite(LARGE_BYTES, 0);
        commitWrite(SMALL_BYTES, 1900);
        commitWrite(SMALL_BYTES, 2100);

        assertThat(acknowledgedIndexes).containsExactly(2L, 3L);
    }

    @Test
    void acknowledgesWritesBehindALargeEntryWhileItsPartsAreApplied() {
        commitWrite(LARGE_BYTES, 0);
        nowMillis = 1500;
        feeder.recordApplyProgress(1);
        commitWrite(SMALL_BYTES, 3400);
        feeder.recordApplyProgress(1);
        commitWrite(SMALL_BYTES, 3600);

        assertThat(acknowledgedIndexes).containsExactly(2L, 3L);
    }

    @Test
    void boundsTheAcknowledgedBytesBehindALargeEntry() {
        commitWrite(LARGE_BYTES, 0);
        commitWrite(LARGE_BYTES, 10);
        commitWrite(SMALL_BYTES, 20);

        assertThat(acknowledgedIndexes).containsExactly(2L, 3L);
        assertThat(feeder.isQueueFull()).isTrue();
    }

    @Test
    void delaysRepliesWhileApplyLagsBehindSmallEntries() {
        commitWrite(SMALL_BYTES, 0);
        commitWrite(SMALL_BYTES, 200);

        assertThat(acknowledgedIndexes).containsExactly(2L);
    }

    private void commitWrite(int byteCount, long commitMillis) {
        nowMillis = commitMillis;
        long index = log.size() + 2L;
        log.put(index, new LogEntry(1, index, EntryKind.DATA, new byte[byteCount]));
        replies.addCommit(index, 0, fixture.startWrite(0).build(null), new CommitService.Callback() {
            @Override
            public void complete(SqlException error) {}

            @Override
            public void acknowledgeEarly() {
                acknowledgedIndexes.add(index);
            }
        });
        feeder.advanceCommitIndex(index);
        feeder.queueEntries(0);
    }
}
