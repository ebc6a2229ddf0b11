package io.quorate.replication.protocol;

import io.quorate.replication.LogPosition;
import io.quorate.replication.NodeId;
import io.quorate.replication.message.Message.Append;
import io.quorate.replication.message.Message.AppendReply;
import io.quorate.replication.message.Message.FromPrimary;
import io.quorate.replication.message.Message.MarkStale;
import io.quorate.replication.message.Message.PauseWarning;
import io.quorate.replication.message.Message.ReadBarrier;
import io.quorate.replication.message.Message.ResetLog;
import org.jspecify.annotations.Nullable;

/** Follows the primary of one epoch: merges its entries into the log and acknowledges what is durable. */
final class AppendReceiver {
    /** Covers the time for which large entries can delay the next warning. */
    private static final int PAUSE_WARNING_MILLIS = 5000;

    private final NodeContext node;
    private final LocalLog log;
    private final NodeId primary;

    // Invariant: the log equals the primary's up to matchIndex. Later entries may be a tail of an older epoch, so
    // they are neither acknowledged nor committed.
    private long matchIndex;
    private long knownCommitIndex;
    private long acknowledgedIndex;
    private long round;
    private long pauseWarningEndMillis;
    private boolean replyDue;
    private @Nullable LogPosition mismatchHint;

    AppendReceiver(NodeContext node, NodeId primary) {
        this.node = node;
        this.log = node.log;
        this.primary = primary;
    }

    void onMessage(FromPrimary message) {
        switch (message) {
            case Append append -> onAppend(append);
            case ResetLog reset -> onResetLog(reset);
            case MarkStale(long nonce) -> node.trust.markStale(nonce);
            case PauseWarning() -> pauseWarningEndMillis = node.nowMillis + PAUSE_WARNING_MILLIS;
            case ReadBarrier(long nonce, long index) -> {
                if (nonce == node.trust.getNonce()) {
                    node.setReadBarrier(index);
                }
            }
        }
    }

    boolean isPauseExpectedAt(long millis) {
        return millis < pauseWarningEndMillis;
    }

    private void onAppend(Append append) {
        replyDue |= append.round() > round;
        round = Math.max(round, append.round());
        if (!log.getOutline().contains(append.previous())) {
            mismatchHint = log.getOutline().getMismatchHint(append.previous());
            replyDue = true;
            return;
        }
        mismatchHint = null;
        log.merge(append.entries());
        matchIndex = Math.max(
                matchIndex, append.previous().index() + append.entries().size());
        knownCommitIndex = Math.max(knownCommitIndex, Math.min(append.commitIndex(), matchIndex));
    }

    private void onResetLog(ResetLog reset) {
        LogPosition position = reset.base().position();
        if (!log.getOutline().contains(position)) {
            if (node.appliedIndex < position.index()) {
                node.listener.onSnapshotRequired(position.index(), reset.snapshotSources());
            }
            log.reset(reset.base());
        }
    }

    /** Commits, and sends at most one reply, for all appends and syncs since the last call. */
    void poll() {
        // Tables must not get ahead of a divergent tail that is still on disk: a group recovery would apply that tail.
        if (log.getSyncs().isTruncationSynced()) {
            log.advanceCommitIndex(knownCommitIndex);
        }
        long durableIndex = Math.min(matchIndex, log.getSyncs().getDurableIndex());
        if (replyDue || durableIndex > acknowledgedIndex) {
            node.send(
                    primary,
                    new AppendReply(round, durableIndex, mismatchHint, node.needsReadBarrier(), node.createReport()));
            acknowledgedIndex = durableIndex;
            mismatchHint = null;
            replyDue = false;
        }
    }
}
