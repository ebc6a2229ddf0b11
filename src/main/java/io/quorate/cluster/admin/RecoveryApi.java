package io.quorate.cluster.admin;

import java.util.UUID;

/** The admin API for membership changes, group recovery and backups. */
public final class RecoveryApi {
    /** Sent to the primary. Repeating a change that has taken effect succeeds. */
    public static final Endpoint<MembershipRequest, Empty> CHANGE_MEMBERSHIP =
            Endpoint.ofCommand("membership/change", MembershipRequest.class, Empty.class);

    /** Sent to a removed node, which otherwise learns of its removal only once it reaches the primary. */
    public static final Endpoint<Empty, Empty> RECORD_REMOVAL =
            Endpoint.ofCommand("membership/record-removal", Empty.class, Empty.class);

    /** Sent to the node that becomes the only member; returns once it is the primary. */
    public static final Endpoint<Empty, Empty> RECOVER_GROUP =
            Endpoint.ofCommand("group/recover", Empty.class, Empty.class);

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

    /** {@code transferId} separates concurrent transfers from one node. */
    public record TransferMessage(UUID transferId, byte[] payload) {}
}
