package io.quorate.replication.protocol;

import io.quorate.replication.DurableState;
import io.quorate.replication.GroupSelection;
import io.quorate.replication.NodeId;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message.FromPrimary;
import io.quorate.replication.message.Message.NotMember;
import io.quorate.replication.message.Message.Probe;
import org.jspecify.annotations.Nullable;

/**
 * Tells a peer that this node's cluster file names another generation than the peer's, and suspends this node after
 * such a notice until its host has compared the files.
 *
 * <p>A notice is a {@link NotMember} without a group id, whose epoch is the counter of the generation. It retires no
 * node, and release 0.3.0 ignores it.
 */
final class GenerationNotices {
    /** Covers the host's status requests. If they fail, the next probe gets another notice. */
    private static final int SUSPENSION_MILLIS = 5000;

    private final NodeContext node;
    private long reportedNumber;
    private long suspensionEndMillis;
    private @Nullable String refusal;

    GenerationNotices(NodeContext node) {
        this.node = node;
    }

    /** Call it for every message, also on a suspended or empty node. Returns whether it has started a suspension. */
    boolean onMessage(NodeId sender, Envelope envelope, GroupSelection selection) {
        if (envelope.groupId() != DurableState.NO_GROUP) {
            if ((envelope.message() instanceof FromPrimary || envelope.message() instanceof Probe)
                    && selection.fileGroupId() != DurableState.NO_GROUP
                    && selection.fileGroupId() != envelope.groupId()) {
                node.send(sender, new Envelope(DurableState.NO_GROUP, selection.fileNumber(), new NotMember()));
            }
            return false;
        }
        if (!(envelope.message() instanceof NotMember) || envelope.epoch() <= selection.namedNumber()) {
            return false;
        }
        reportedNumber = envelope.epoch();
        suspensionEndMillis = node.nowMillis + SUSPENSION_MILLIS;
        refusal =
                "the group was recovered or restored without node %s: the cluster file of node %s names a generation with counter=%d"
                        .formatted(node.id, sender, reportedNumber);
        return true;
    }

    @Nullable
    String findRefusal(GroupSelection selection) {
        return reportedNumber > selection.namedNumber() && node.nowMillis < suspensionEndMillis ? refusal : null;
    }

    boolean hasReceivedNotice() {
        return reportedNumber > 0;
    }

    /** A notice applies to the identity that the node had when it arrived. */
    void onRecovered() {
        reportedNumber = 0;
    }
}
