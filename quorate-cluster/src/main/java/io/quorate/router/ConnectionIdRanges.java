package io.quorate.router;

import java.util.BitSet;
import java.util.List;

/**
 * Assigns each router two ranges of connection ids. They follow from its id, and not from its index in the cluster
 * file, because routers that run at the same time may have started with different files.
 */
final class ConnectionIdRanges {
    /** The ranges below belong to nodes, and to routers that find no free slot. */
    private static final int FIRST_RANGE = 94;

    /** A prime, at which the last range is 2,047. */
    private static final int SLOT_COUNT = 977;

    private static final int MAX_ROUTER_COUNT = 1023;

    private ConnectionIdRanges() {}

    /** Returns the first of the two ranges of {@code routerId}. No two of {@code routerIds} share a range. */
    static int computeFirstRange(String routerId, List<String> routerIds) {
        if (routerIds.size() > MAX_ROUTER_COUNT) {
            throw new IllegalArgumentException(
                    "too many routers: router_count=%d, limit=%d".formatted(routerIds.size(), MAX_ROUTER_COUNT));
        }
        int index = routerIds.indexOf(routerId);
        if (index >= SLOT_COUNT) {
            return 2 * (MAX_ROUTER_COUNT - index);
        }
        BitSet usedSlots = new BitSet();
        routerIds.stream().takeWhile(id -> !id.equals(routerId)).forEach(id -> usedSlots.set(findSlot(id, usedSlots)));
        return FIRST_RANGE + 2 * findSlot(routerId, usedSlots);
    }

    /** {@code String.hashCode} is specified, and separates ids that differ only in their last two digits. */
    private static int findSlot(String routerId, BitSet usedSlots) {
        int slot = usedSlots.nextClearBit(Math.floorMod(routerId.hashCode(), SLOT_COUNT));
        return slot < SLOT_COUNT ? slot : usedSlots.nextClearBit(0);
    }
}
