package io.quorate.mysql.server;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The memory of the large responses that have not entered their sockets. When it becomes scarce, the clients that have
 * been stalled longest are disconnected, so that it remains available to those that read. Thread-safe.
 */
final class UnreadResponses {
    /** A client that reads its response within this time is never disconnected for another. */
    private static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** One response. */
    final class Reservation {
        private final int byteCount;
        private final Runnable disconnectAction;
        private final long startNanos = nanoClock.getAsLong();

        private Reservation(int byteCount, Runnable disconnectAction) {
            this.byteCount = byteCount;
            this.disconnectAction = disconnectAction;
        }

        /** Must be called once, when the response has been written or its connection is closed. */
        void release() {
            removeReservation(this);
            pool.releaseMemory(byteCount);
        }
    }

    private final MemoryPool pool;
    private final LongSupplier nanoClock;

    /** In order of age, without those whose connections are being closed. */
    private final SequencedSet<Reservation> reservations = new LinkedHashSet<>();

    private long reservedBytes;

    UnreadResponses(MemoryPool pool, LongSupplier nanoClock) {
        this.pool = pool;
        this.nanoClock = nanoClock;
    }

    /** Reserves {@code byteCount} bytes, or throws error 1041. {@code disconnectAction} may be run on any thread. */
    Reservation reserveMemory(int byteCount, Runnable disconnectAction) {
        removeStalledReservations(byteCount).forEach(stalled -> stalled.disconnectAction.run());
        pool.reserveMemory(byteCount);
        return addReservation(byteCount, disconnectAction);
    }

    /** A closed connection returns its memory later, so a quarter of the pool is kept for the new responses. */
    private synchronized List<Reservation> removeStalledReservations(int neededBytes) {
        List<Reservation> stalled = new ArrayList<>(0);
        while (reservedBytes + neededBytes > pool.getCapacityBytes() * 3L / 4
                && !reservations.isEmpty()
                && nanoClock.getAsLong() - reservations.getFirst().startNanos >= MIN_STALL_NANOS) {
            stalled.add(reservations.getFirst());
            removeReservation(stalled.getLast());
        }
        return stalled;
    }

    private synchronized Reservation addReservation(int byteCount, Runnable disconnectAction) {
        Reservation reservation = new Reservation(byteCount, disconnectAction);
        reservations.add(reservation);
        reservedBytes += byteCount;
        return reservation;
    }

    private synchronized void removeReservation(Reservation reservation) {
        reservedBytes -= reservations.remove(reservation) ? reservation.byteCount : 0;
    }
}
