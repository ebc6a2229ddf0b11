package io.quorate.cluster.admin;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The admin API for membership changes, group recovery and backups. */
public final class RecoveryApi {
    /** Sent to the primary. Repeating a change that has taken effect succeeds. */
    public static final Endpoint<MembershipRequest, Empty> CHANGE_MEMBERSHIP =
            Endpoint.ofCommand("membership/change", MembershipRequest.class, Empty.class);

    /** Sent to a removed node, which otherwise learns of its removal only once it reaches the primary. */
    public static final Endpoint<Empty, Empty> RECORD_REMOVAL =
            Endpoint.ofCommand("membership/record-removal", Empty.class, Empty.class);

    /** Sent to the node that becomes the only voter; returns once it is the primary. */
    public static final Endpoint<RecoverRequest, Empty> RECOVER_GROUP =
            Endpoint.ofCommand("group/recover", RecoverRequest.class, Empty.class);

    /** Exchanges one message of the snapshot transfer protocol. */
    public static final Endpoint<TransferMessage, TransferMessage> TRANSFER_SNAPSHOT =
            Endpoint.ofQuery("snapshot/transfer", TransferMessage.class, TransferMessage.class);

    private RecoveryApi() {}

    public enum MembershipAction {
        ADD_NON_VOTER,
        GRANT_VOTE,
        REMOVE
    }

    public record MembershipRequest(MembershipAction action, GroupMember member) {}

    /** {@code members} are those of the recovered group; if null, the nodes that the recipient's cluster file lists. */
    public record RecoverRequest(@Nullable List<GroupMember> members) {}

    /** {@code transferId} separates concurrent transfers from one node. */
    public record TransferMessage(UUID transferId, byte[] payload) {}
}
