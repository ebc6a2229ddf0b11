package io.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.migration.pacing.Pacer;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.replication.NodeId;
import io.quorate.store.GroupVersion;
import io.quorate.store.StoreFixture;
import io.quorate.store.payload.CheckEntry;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store has applied index 1, and its apply thread does not run. */
class CommitRepliesTest {
    private static final Duration LONG_LAG = Duration.ofSeconds(1);

    private final List<String> events = new ArrayList<>();
    private StoreFixture fixture;
    private CommitReplies replies;
    private byte[] write;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
        replies = new CommitReplies(new ApplyLoop(fixture.getStore(), new Pacer(), _ -> {}), _ -> {});
        write = fixture.startWrite(0).build(null);
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @ParameterizedTest(name = "outdated layout: {0}")
    @ValueSource(booleans = {false, true})
    void acknowledgesOnlyUpToAnEntryWhoseResultIsUncertain(boolean hasOutdatedLayout) {
        WriteEntryBuilder outdatedWrite = new WriteEntryBuilder();
        outdatedWrite.startTable(fixture.getTable().id(), 99, 0);
        addCommits(write, hasOutdatedLayout ? outdatedWrite.build(null) : GroupVersion.V2.encodeEntry(), write);

        replies.takeCommits(4, Duration.ZERO);
        replies.handleStepDown(4, "fenced");

        assertThat(events).containsExactly("2 acknowledged");
        assertThat(replies.getVisibleIndex()).isEqualTo(2);
    }

    @Test
    void acknowledgesWritesBehindAViewMarkerButNotBehindASavedCheckState() {
        byte[] marker = new CheckEntry(7, new byte[0]).encode();
        byte[] savedState = new CheckEntry(CheckEntry.NO_VIEW, new byte[1]).encode();
        addCommits(marker, write, savedState, write);

        Queue<PendingCommit> queued = replies.takeCommits(5, Duration.ZERO);
        assertThat(events).containsExactly("3 acknowledged");

        queued.remove().complete(null);
        assertThat(events).containsExactly("3 acknowledged", "2 applied");
    }

    @Test
    void acknowledgesCommittedWritesAtAStepDownDespiteApplyLag() {
        addCommits(write, write, write);
        replies.takeCommits(2, LONG_LAG);
        assertThat(events).isEmpty();

        replies.handleStepDown(3, "fenced");

        assertThat(events).containsExactly("2 acknowledged", "3 acknowledged", "4 OUTCOME_UNKNOWN");
        assertThat(replies.findUnappliedAcknowledgement()).isNotDone();
    }

    @Test
    void failsVisibilityBarrierWithTheErrorOfAnAbandonedCommitAsCause() {
        CommitPipeline commits = new CommitPipeline(
                null,
                null,
                new ReplicaState(new NodeId("n1"), 1, new ConditionTracker()),
                null,
                replies,
                () -> 0,
                null);
        addCommits(write);
        replies.takeCommits(2, Duration.ZERO);

        replies.abandonCommits("timeout");

        assertThat(commits.getVisibilityBarrier().exceptionNow())
                .hasMessageContaining("serves no reads")
                .hasCauseInstanceOf(SqlException.class);
    }

    @Test
    void completesAbandonedCommitsOnce() {
        addCommits(GroupVersion.V2.encodeEntry(), write);
        Queue<PendingCommit> queued = replies.takeCommits(2, LONG_LAG);

        replies.abandonCommits("timeout");
        queued.remove().complete(null);

        assertThat(events).containsExactly("2 OUTCOME_UNKNOWN", "3 OUTCOME_UNKNOWN");
    }

    @Test
    void abandonsAQueuedCommitThatASnapshotHasCovered() {
        addCommits(write);
        replies.takeCommits(2, LONG_LAG);
        fixture.applyPayload(write);
        replies.removeAppliedCommits(2);

        replies.abandonCommits("timeout");

        assertThat(events).containsExactly("2 OUTCOME_UNKNOWN");
    }

    private void addCommits(byte[]... payloads) {
        for (int offset = 0; offset < payloads.length; offset++) {
            long index = offset + 2L;
            replies.addCommit(index, System.nanoTime(), payloads[offset], new CommitService.Callback() {
                @Override
                public void complete(SqlException error) {
                    events.add(index + " "
                            + (error == null ? "applied" : error.getCode().name()));
                }

                @Override
                public void acknowledgeEarly() {
                    events.add(index + " acknowledged");
                }
            });
        }
    }
}
