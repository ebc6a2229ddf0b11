package io.quorate.node.snapshot;

import io.quorate.node.peer.PeerNetwork;
import io.quorate.replication.budget.TransferPacer;
import io.quorate.store.Store;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** What the sending and the receiving side of a node's snapshot transfers share. */
public record TransferContext(Store store, LongSupplier groupId, PeerNetwork network, TransferPacer pacer) {
    void waitForBandwidth(int byteCount) {
        LockSupport.parkNanos(pacer.reserveBandwidth(byteCount, System.nanoTime()));
    }
}
