package io.quorate.replication;

import java.nio.ByteBuffer;

/**
 * What a node persists besides its log entries.
 *
 * @param groupId the random identity of the group, or {@link #NO_GROUP}; messages of other groups are ignored
 * @param epoch the node rejects appends below this epoch, and fences at or below it
 * @param incarnation the index of the entry that last made this node verified
 * @param flushedIndex the tables have been durable through this index, so a start treats older ones as damaged
 */
public record DurableState(
        long groupId, long epoch, TrustState trust, long incarnation, LogBase base, long flushedIndex) {
    public static final long NO_GROUP = 0;

    /** The state of a node with an empty directory. */
    public static final DurableState EMPTY =
            new DurableState(NO_GROUP, 0, TrustState.STALE, 0, new LogBase(LogPosition.ORIGIN, Membership.EMPTY), 0);

    private static final int FORMAT_VERSION = 1;

    public DurableState withGroupId(long newGroupId) {
        return new DurableState(newGroupId, epoch, trust, incarnation, base, flushedIndex);
    }

    public DurableState withEpoch(long newEpoch) {
        return new DurableState(groupId, newEpoch, trust, incarnation, base, flushedIndex);
    }

    public DurableState withTrust(TrustState newTrust) {
        return new DurableState(groupId, epoch, newTrust, incarnation, base, flushedIndex);
    }

    public DurableState withIncarnation(long newIncarnation) {
        return new DurableState(groupId, epoch, trust, newIncarnation, base, flushedIndex);
    }

    public DurableState withBase(LogBase newBase) {
        return new DurableState(groupId, epoch, trust, incarnation, newBase, flushedIndex);
    }

    public DurableState withFlushedIndex(long index) {
        return new DurableState(groupId, epoch, trust, incarnation, base, index);
    }

    public byte[] encode() {
        return FieldWriter.encode(writer -> writer.writeByte(FORMAT_VERSION)
                .writeLong(groupId)
                .writeLong(epoch)
                .writeTrust(trust)
                .writeLong(incarnation)
                .writeBase(base)
                .writeLong(flushedIndex));
    }

    public static DurableState decode(byte[] bytes) {
        return FieldReader.decode(
                "replication state",
                FORMAT_VERSION,
                ByteBuffer.wrap(bytes),
                reader -> new DurableState(
                        reader.readLong(),
                        reader.readCounter(),
                        reader.readTrust(),
                        reader.readCounter(),
                        reader.readBase(),
                        reader.readCounter()));
    }
}
