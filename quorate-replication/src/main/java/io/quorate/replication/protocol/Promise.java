package io.quorate.replication.protocol;

import io.quorate.replication.message.Message.Probe;
import io.quorate.replication.LogEntry;
import io.quorate.replication.LogPosition;
import io.quorate.replication.NodeId;
import io.quorate.replication.message.Message.FenceReply;
import io.quorate.replication.message.Message.TailReply;
import io.quorate.replication.message.Message.TailRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A promise to one candidate. The log does not change while it is held, so the candidate may copy from it. */
final class Promise {
    private static final int BATCHES_PER_TAIL_REPLY = 8;

    private final NodeContext node;
    private final NodeId candidate;
    private final long token;
    private final long syncSequence;
    private boolean replied;
    private long nextNoticeMillis;
    private @Nullable TailRequest tailRequest;

    /** The node must already have entered the candidate's epoch. */
    Promise(NodeContext node, NodeId candidate, long token) {
        this.node = node;
        this.candidate = candidate;
        this.token = token;
        syncSequence = node.log.getSyncs().getChangeSequence();
        nextNoticeMillis = node.nowMillis + node.settings.heartbeatIntervalMillis();
    }

    boolean hasToken(long otherToken) {
        return token == otherToken;
    }

    /** Returns whether the promise lacks only an fsync that has not stalled. */
    boolean isAwaitingSync() {
        return node.isSyncInProgress(syncSequence);
    }

    void onTailRequest(TailRequest request) {
        if (hasToken(request.token())) {
            tailRequest = request;
        }
    }

    void flushReplies() {
        // Reply only once the epoch is durable, so that lower epochs remain fenced after a restart.
        if (!replied && node.log.getSyncs().isSynced(syncSequence)) {
            replied = true;
            node.send(candidate, new FenceReply(token, true, node.createReport()));
        }
        if (isAwaitingSync() && node.nowMillis >= nextNoticeMillis) {
            nextNoticeMillis = node.nowMillis + node.settings.heartbeatIntervalMillis();
            node.send(candidate, new Probe(token));
        }
        if (tailRequest != null) {
            sendTail(tailRequest.hint());
        }
    }

    private void sendTail(LogPosition hint) {
        LogOutline outline = node.log.getOutline();
        long previousIndex = outline.findLastPossibleMatch(hint);
        if (previousIndex < outline.getBaseIndex() || previousIndex == outline.getLastIndex()) {
            tailRequest = null;
            return;
        }
        List<LogEntry> entries =
                node.log.readEntries(previousIndex + 1, BATCHES_PER_TAIL_REPLY * node.settings.maxBatchBytes());
        if (!entries.isEmpty()) {
            tailRequest = null;
            node.send(candidate, new TailReply(token, outline.getPosition(previousIndex), entries));
        }
    }
}
