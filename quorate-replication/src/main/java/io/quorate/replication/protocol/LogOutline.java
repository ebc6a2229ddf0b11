package io.quorate.replication.protocol;

import io.quorate.replication.LogBase;
import io.quorate.replication.LogEntry;
import io.quorate.replication.LogPosition;
import io.quorate.replication.Membership;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The epoch and the membership at each index of a log, derived from its base and its control entries. */
final class LogOutline {
    // Invariant: the first key of both maps is the base index, and epochs ascend with the index.
    private final NavigableMap<Long, Long> epochsByFirstIndex = new TreeMap<>();
    private final NavigableMap<Long, Membership> membershipsByIndex = new TreeMap<>();
    private long lastIndex;

    LogOutline(LogBase base) {
        reset(base);
    }

    void reset(LogBase base) {
        epochsByFirstIndex.clear();
        membershipsByIndex.clear();
        lastIndex = base.position().index();
        trimTo(base);
    }

    void trimTo(LogBase base) {
        long index = base.position().index();
        epochsByFirstIndex.headMap(index).clear();
        epochsByFirstIndex.put(index, base.position().epoch());
        membershipsByIndex.headMap(index).clear();
        membershipsByIndex.put(index, base.membership());
    }

    /** Extends the log through {@code entry}. Any skipped indexes hold DATA entries. */
    void add(LogEntry entry) {
        switch (entry.kind()) {
            case DATA -> {}
            case EPOCH_START -> epochsByFirstIndex.put(entry.index(), entry.epoch());
            case MEMBERSHIP -> membershipsByIndex.put(entry.index(), Membership.decode(entry.payload()));
        }
        lastIndex = entry.index();
    }

    void setLastIndex(long index) {
        epochsByFirstIndex.tailMap(index, false).clear();
        membershipsByIndex.tailMap(index, false).clear();
        lastIndex = index;
    }

    long getBaseIndex() {
        return epochsByFirstIndex.firstKey();
    }

    long getLastIndex() {
        return lastIndex;
    }

    LogPosition getLastPosition() {
        return getPosition(lastIndex);
    }

    LogPosition getPosition(long index) {
        return new LogPosition(getValueAt(epochsByFirstIndex, index), index);
    }

    /** Returns the base of a log that is trimmed through {@code index}. */
    LogBase getBaseAt(long index) {
        return new LogBase(getPosition(index), getMembershipAt(index));
    }

    Membership getMembershipAt(long index) {
        return getValueAt(membershipsByIndex, index);
    }

    long getLastMembershipIndex() {
        return membershipsByIndex.lastKey();
    }

    /** Returns whether the log equals, up to {@code position}, a log that holds all committed entries. */
    boolean contains(LogPosition position) {
        return position.index() < getBaseIndex()
                || (position.index() <= lastIndex
                        && getPosition(position.index()).equals(position));
    }

    /**
     * Returns the highest index up to which this log may equal one that ends at {@code other}. The result is below the
     * base index if no retained position can be shared.
     */
    long findLastPossibleMatch(LogPosition other) {
        long index = Math.min(lastIndex, other.index());
        for (Map.Entry<Long, Long> epochStart : epochsByFirstIndex.entrySet()) {
            if (epochStart.getValue() > other.epoch()) {
                return Math.min(index, epochStart.getKey() - 1);
            }
        }
        return index;
    }

    /** Returns the position to offer to a sender whose position {@code missing} is not in this log. */
    LogPosition getMismatchHint(LogPosition missing) {
        return getPosition(Math.max(getBaseIndex(), findLastPossibleMatch(missing)));
    }

    private <T> T getValueAt(NavigableMap<Long, T> valuesByFirstIndex, long index) {
        Map.Entry<Long, T> entry = valuesByFirstIndex.floorEntry(index);
        if (entry == null || index > lastIndex) {
            throw new IllegalStateException("index=%d is outside the log: baseIndex=%d, lastIndex=%d"
                    .formatted(index, getBaseIndex(), lastIndex));
        }
        return entry.getValue();
    }
}
