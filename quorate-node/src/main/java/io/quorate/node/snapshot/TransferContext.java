package io.quorate.node.snapshot;

import io.quorate.node.peer.PeerNetwork;
import io.quorate.platform.IoBudget;
import io.quorate.platform.IoScheduler;
import io.quorate.store.Store;
import java.util.function.LongSupplier;

/** What the sending and the receiving side of a node's snapshot transfers share. */
public record TransferContext(Store store, LongSupplier groupId, PeerNetwork network, IoScheduler ioScheduler) {
    /** {@code isPinned} is whether only the checkpoint still holds the file. Such files must not accumulate. */
    void waitForBandwidth(IoBudget.Kind kind, int byteCount, boolean isPinned) {
        if (isPinned) {
            ioScheduler.raiseRate();
        }
        ioScheduler.acquireBytes(kind, byteCount);
    }
}
