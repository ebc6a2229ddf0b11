package io.quorate.replication;

import io.quorate.base.Majority;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The members of a group, ordered by id. The last membership in a node's log is in force, committed or not. */
public record Membership(List<Member> members) {
    public static final Membership EMPTY = new Membership(List.of());
    public static final int MAX_MEMBER_COUNT = 16;

    private static final int FORMAT_VERSION = 1;

    /** Adds {@link Member#pending}, and is written only while a member is pending. */
    private static final int PENDING_FORMAT_VERSION = 2;

    public Membership {
        members = members.stream().sorted(Comparator.comparing(Member::id)).toList();
    }

    public @Nullable Member findMember(NodeId id) {
        for (Member member : members) {
            if (member.id().equals(id)) {
                return member;
            }
        }
        return null;
    }

    public boolean isVoter(NodeId id) {
        Member member = findMember(id);
        return member != null && member.voter();
    }

    public List<Member> listVoters() {
        return members.stream().filter(Member::voter).toList();
    }

    public List<NodeId> listPendingIds() {
        return members.stream().filter(Member::pending).map(Member::id).toList();
    }

    /** Returns whether a majority of the voters may be a minority of the members that the group is meant to have. */
    public boolean hasPendingMembers() {
        for (Member member : members) {
            if (member.pending()) {
                return true;
            }
        }
        return false;
    }

    /** Returns a membership in which {@code member} is added, or replaces the member with its id. */
    public Membership withMember(Member member) {
        return new Membership(Stream.concat(withoutMember(member.id()).members.stream(), Stream.of(member))
                .toList());
    }

    public Membership withoutMember(NodeId id) {
        return new Membership(
                members.stream().filter(member -> !member.id().equals(id)).toList());
    }

    /**
     * Returns whether the voters form a sufficient set: a majority that is verified, or one voter more than a majority
     * of which none is stale. Two voters have no such set, and a sole voter needs none.
     *
     * @param trustOfMember gives {@link TrustState#STALE} for a member that is not in the set
     */
    public boolean isSufficient(Function<Member, TrustState> trustOfMember) {
        int voterCount = 0;
        int verifiedCount = 0;
        int unverifiedCount = 0;
        for (Member member : members) {
            if (member.voter()) {
                TrustState trust = trustOfMember.apply(member);
                voterCount++;
                verifiedCount += trust == TrustState.VERIFIED ? 1 : 0;
                unverifiedCount += trust == TrustState.UNVERIFIED ? 1 : 0;
            }
        }
        int majority = Majority.computeSize(voterCount);
        int enlargedMajority = voterCount > 1 ? majority + 1 : majority;
        return verifiedCount >= majority || verifiedCount + unverifiedCount >= enlargedMajority;
    }

    public byte[] encode() {
        boolean hasPendingFlags = hasPendingMembers();
        return FieldWriter.encode(writer -> writer.writeByte(hasPendingFlags ? PENDING_FORMAT_VERSION : FORMAT_VERSION)
                .writeList(members, member -> {
                    writer.writeString(member.id().name())
                            .writeString(member.descriptor())
                            .writeBoolean(member.voter())
                            .writeLong(member.incarnation())
                            .writeLong(member.nonce());
                    if (hasPendingFlags) {
                        writer.writeBoolean(member.pending());
                    }
                }));
    }

    public static Membership decode(byte[] bytes) {
        boolean hasPendingFlags = bytes.length == 0 || bytes[0] != FORMAT_VERSION;
        return FieldReader.decode(
                "membership",
                hasPendingFlags ? PENDING_FORMAT_VERSION : FORMAT_VERSION,
                ByteBuffer.wrap(bytes),
                reader -> new Membership(reader.readList(() -> new Member(
                        new NodeId(reader.readString()),
                        reader.readString(),
                        reader.readBoolean(),
                        reader.readCounter(),
                        reader.readLong(),
                        hasPendingFlags && reader.readBoolean()))));
    }
}
