package io.quorate.replication.protocol;

import io.quorate.replication.LogEntry;
import io.quorate.replication.LogPosition;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.replication.Readiness;
import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.Message.Append;
import io.quorate.replication.message.Message.AppendReply;
import io.quorate.replication.message.Message.MarkStale;
import io.quorate.replication.message.Message.ResetLog;
import io.quorate.replication.message.NodeReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends the primary's log to one replica, in pipelined batches within a bounded window. */
final class ReplicaStream {
    /** How long a new commit index waits for an append that carries it. */
    private static final int COMMIT_NOTICE_DELAY_MILLIS = 2;

    /** From this wait for an fsync, the normal window could limit a replica to less than the write rate. */
    private static final int SLOW_SYNC_MILLIS = 100;

    private final NodeContext node;
    private final LogOutline outline;
    private final NodeId id;
    private final Rounds rounds;
    private final ReplayPacer replayPacer;
    private final SendWindow window = new SendWindow();
    private final SendWindow unreceivedWindow = new SendWindow();
    private final StallTimer syncTimer;
    private long syncStallMillis;
    private @Nullable ReplicaRun run;
    private long recordedIndex;
    private long lastContactMillis;
    private long nextIndex;

    /** Mismatches reported for earlier rounds concern appends from before the last rewind. */
    private long rewindRound;

    /** False from a rewind until the replica accepts an append. One batch is in flight meanwhile. */
    private boolean pipelining = true;

    private long sentRound;
    private long sentCommitIndex;
    private long lastSendMillis;
    private long nextBatchMillis;

    ReplicaStream(NodeContext node, NodeId id, Rounds rounds) {
        this.node = node;
        this.id = id;
        this.rounds = rounds;
        replayPacer = new ReplayPacer(node);
        syncTimer = new StallTimer(node.nowMillis);
        outline = node.log.getOutline();
        nextIndex = outline.getLastIndex() + 1;
        lastContactMillis = node.nowMillis;
    }

    void onReply(AppendReply reply) {
        if (run == null || run.getReport().nonce() != reply.report().nonce()) {
            if (reply.round() < (run == null ? 1 : run.getFirstRound())) {
                return;
            }
            run = new ReplicaRun(reply.report(), rounds.requestRound(), recordedIndex);
        }
        run.onReply(reply);
        lastContactMillis = node.nowMillis;
        recordedIndex = Math.max(recordedIndex, run.getDurableIndex());
        syncStallMillis =
                syncTimer.measureStallMillis(run.getDurableIndex(), node.log.getCommitIndex(), node.nowMillis);
        window.releaseThrough(run.getDurableIndex());
        unreceivedWindow.releaseThrough(run.getDurableIndex());
        if (outline.contains(reply.report().lastPosition())) {
            unreceivedWindow.releaseThrough(reply.report().lastPosition().index());
        }
        if (reply.round() >= rewindRound) {
            LogPosition hint = reply.mismatchHint();
            pipelining = hint == null;
            if (hint != null) {
                nextIndex = outline.findLastPossibleMatch(hint) + 1;
                rewindRound = rounds.requestRound();
                window.clear();
                unreceivedWindow.clear();
                if (reply.report().readiness() == Readiness.UNABLE) {
                    // A replica with a full disk discards entries, and every round would send them again.
                    nextBatchMillis = node.nowMillis + node.settings.primaryTimeoutMillis();
                }
            }
        }
        nextIndex = Math.max(nextIndex, run.getDurableIndex() + 1);
        Member member = node.getMembership().findMember(id);
        if (member != null && run.isUndeclaredStale(member)) {
            node.send(id, new MarkStale(reply.report().nonce()));
        }
    }

    boolean isLogResetDue() {
        return needsSnapshot() && isReachable() && hasWindowSpace();
    }

    /** An empty replica takes a snapshot even if the log is complete, because a replay repeats every migration. */
    private boolean needsSnapshot() {
        return nextIndex <= outline.getBaseIndex()
                || (nextIndex == 1 && node.log.getCommitIndex() > node.settings.maxPromotionBacklog());
    }

    void resetLog(List<NodeId> snapshotSources) {
        node.send(id, new ResetLog(outline.getBaseAt(node.log.getCommitIndex()), snapshotSources));
        nextIndex = node.log.getCommitIndex() + 1;
    }

    /** Sends what the window allows. An unreachable replica gets only heartbeats. */
    void flush(boolean heartbeatDue) {
        boolean reachable = isReachable();
        replayPacer.observeCommits(nextIndex);
        while (reachable
                && !needsSnapshot()
                && nextIndex <= outline.getLastIndex()
                && hasWindowSpace()
                && node.nowMillis >= nextBatchMillis) {
            int batchBytes = replayPacer.takeBatchBytes(nextIndex);
            List<LogEntry> entries = batchBytes == 0 ? List.of() : node.log.readEntries(nextIndex, batchBytes);
            if (entries.isEmpty()) {
                break;
            }
            sendAppend(entries);
            window.add(entries, node.nowMillis);
            unreceivedWindow.add(entries, node.nowMillis);
            nextIndex += entries.size();
        }
        boolean roundDue = sentRound < rounds.getCurrentRound() && (reachable || heartbeatDue);
        if (roundDue || node.nowMillis >= getCommitNoticeMillis()) {
            sendAppend(List.of());
        }
    }

    private boolean hasWindowSpace() {
        if (!pipelining) {
            return window.getByteCount() == 0;
        }
        int maxUnsyncedBytes = window.getOldestAgeMillis(node.nowMillis) < SLOW_SYNC_MILLIS
                ? node.settings.maxWindowBytes()
                : node.settings.maxSlowSyncWindowBytes();
        return window.getByteCount() < maxUnsyncedBytes
                && unreceivedWindow.getByteCount() < node.settings.maxWindowBytes();
    }

    private void sendAppend(List<LogEntry> entries) {
        sentRound = rounds.getCurrentRound();
        sentCommitIndex = node.log.getCommitIndex();
        lastSendMillis = node.nowMillis;
        LogPosition previous = outline.getPosition(Math.max(nextIndex - 1, outline.getBaseIndex()));
        node.send(id, new Append(sentRound, previous, entries, sentCommitIndex));
    }

    long getDeadlineMillis() {
        return Math.min(getCommitNoticeMillis(), replayPacer.getDeadlineMillis());
    }

    private long getCommitNoticeMillis() {
        boolean due = sentCommitIndex < Math.min(node.log.getCommitIndex(), nextIndex - 1) && isReachable();
        return due ? lastSendMillis + COMMIT_NOTICE_DELAY_MILLIS : Long.MAX_VALUE;
    }

    void recordContact() {
        lastContactMillis = node.nowMillis;
    }

    boolean isReachable() {
        return isReachableWithin(node.settings.getReplicaTimeoutMillis());
    }

    boolean isReachableWithin(long timeoutMillis) {
        return node.nowMillis - lastContactMillis <= timeoutMillis && !node.downPeers.contains(id);
    }

    /**
     * Returns whether the replica has made no committed entry durable for the stall timeout, and reports a fault. The
     * timer alone also expires during a network partition, and the report alone also covers faults of the tables.
     */
    boolean hasStalledLog() {
        return run != null
                && run.getReport().readiness() == Readiness.UNABLE
                && syncStallMillis > node.settings.stallTimeoutMillis();
    }

    NodeId getId() {
        return id;
    }

    @Nullable
    ReplicaRun getRun() {
        return run;
    }

    ReplicationStatus.ReplicaStatus getStatus() {
        if (run == null) {
            return new ReplicationStatus.ReplicaStatus(id, false, TrustState.STALE, 0, 0, false, 0);
        }
        NodeReport report = run.getReport();
        return new ReplicationStatus.ReplicaStatus(
                id,
                isReachable(),
                report.trust(),
                run.getDurableIndex(),
                report.appliedIndex(),
                report.isAwaitingSnapshot(),
                report.remainingBuildSteps());
    }
}
