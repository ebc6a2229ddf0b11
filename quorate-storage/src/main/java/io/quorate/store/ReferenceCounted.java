package io.quorate.store;

import io.quorate.store.payload.StoreException;
import java.util.concurrent.atomic.AtomicInteger;

/** Owns native resources that several threads use. It starts with one reference, which belongs to its creator. */
abstract class ReferenceCounted {
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    /** Adds a reference unless the last one has been released. */
    final boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
    }

    /** Adds a reference, which the caller must {@link #release}. */
    public final void retain() {
        if (!tryRetain()) {
            throw new StoreException("cannot use " + this + ": it is closed");
        }
    }

    public final void release() {
        if (referenceCount.decrementAndGet() == 0) {
            dispose();
        }
    }

    /** Runs once, on the thread that releases the last reference. */
    abstract void dispose();
}
