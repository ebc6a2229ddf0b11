package io.quorate.node.peer;

import io.quorate.cluster.Address;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The established connections of the processes that have one node's name. After a replacement under the same name, the
 * old process still has a valid certificate, and only its address tells it from the member. Confined to the event loop.
 */
final class PeerConnections {
    /** One connection, and what is known of the process at its other end. */
    static final class Entry {
        final PeerConnection connection;

        /** Null for an accepted connection. */
        private final @Nullable Address dialedAddress;

        /** The address on which the process says that it listens. Until it has, the connection is not used. */
        private @Nullable String announcedAddress;

        Entry(PeerConnection connection, @Nullable Address dialedAddress) {
            this.connection = connection;
            this.dialedAddress = dialedAddress;
        }

        boolean isAnnounced() {
            return announcedAddress != null;
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    /** Null while the name is not in this node's membership. */
    private @Nullable Address memberAddress;

    /** What the process at {@code memberAddress} announces. Its cluster file may spell the address differently. */
    private @Nullable String memberAnnouncement;

    @Nullable
    Address getMemberAddress() {
        return memberAddress;
    }

    void setMemberAddress(@Nullable Address address) {
        if (address == null || !address.equals(memberAddress)) {
            memberAddress = address;
            memberAnnouncement = address == null ? null : address.toString();
            List.copyOf(entries).forEach(this::checkDialedProcess);
        }
    }

    void addEntry(Entry entry) {
        entries.add(entry);
        checkDialedProcess(entry);
    }

    void removeEntry(Entry entry) {
        entries.remove(entry);
    }

    void recordAnnouncement(Entry entry, String announcedAddress) {
        entry.announcedAddress = announcedAddress;
        checkDialedProcess(entry);
    }

    private void checkDialedProcess(Entry entry) {
        if (entry.dialedAddress == null || memberAddress == null) {
            return;
        }
        if (!entry.dialedAddress.equals(memberAddress)) {
            entry.connection.close();
        } else if (entry.announcedAddress != null) {
            memberAnnouncement = entry.announcedAddress;
        }
    }

    /** Returns false if this node's membership gives the name to another process, or may do so. */
    boolean isMember(Entry entry) {
        if (entry.announcedAddress == null) {
            return false;
        }
        if (memberAddress == null) {
            return true;
        }
        if (entry.dialedAddress != null) {
            return entry.dialedAddress.equals(memberAddress);
        }
        return entry.announcedAddress.equals(memberAnnouncement);
    }

    /** Returns the newest connection of the member, or of another process if {@code ofMember} is false. */
    @Nullable
    PeerConnection findNewest(boolean ofMember) {
        for (int index = entries.size() - 1; index >= 0; index--) {
            if (entries.get(index).isAnnounced() && isMember(entries.get(index)) == ofMember) {
                return entries.get(index).connection;
            }
        }
        return null;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    void flushFrames() {
        entries.forEach(entry -> entry.connection.flushFrames());
    }
}
