package io.quorate.mysql.server;

import io.netty.channel.Channel;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketAssembler;
import io.quorate.schema.ServerProperties;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the memory of one connection's incoming packets. A packet for which there is none waits, unread, for as long
 * as other packets are admitted. Confined to the connection's event loop.
 */
final class PacketAdmission implements PacketAssembler.SizePolicy {
    /** The limit on a packet before authentication, and the size up to which a message needs no reservation. */
    private static final int SMALL_PACKET_BYTES = 16 << 10;

    /** Ends a wait during which no packet was admitted, and a connection that has stopped sending an admitted one. */
    private static final int STALL_TIMEOUT_SECONDS = 60;

    private final Channel channel;
    private final Executor executor;
    private final MemoryPool memory;
    private final Runnable resumeAction;
    private MemoryPool.@Nullable Request request;
    private @Nullable Future<?> stallCheck;
    private int requestedBytes;
    private long inputCount;
    private int maxPacketBytes = ServerProperties.MAX_PACKET_BYTES;
    private boolean largePacketsAllowed = true;

    // Invariant: reservedBytes is the sum of the reservations of the incomplete, queued and running packets.
    private int reservedBytes;
    private int incompletePacketReservation;

    /** {@code resumeAction} runs at the end of each wait. */
    PacketAdmission(Channel channel, Executor executor, ListenerLimits limits, Runnable resumeAction) {
        this.channel = channel;
        this.executor = executor;
        this.resumeAction = resumeAction;
        memory = limits.getRequestMemory();
    }

    static int computeReservation(int payloadBytes) {
        return Math.max(0, payloadBytes - SMALL_PACKET_BYTES);
    }

    void setLargePacketsAllowed(boolean allowed) {
        largePacketsAllowed = allowed;
    }

    void setMaxPacketBytes(int byteCount) {
        maxPacketBytes = byteCount;
    }

    boolean isWaiting() {
        return request != null;
    }

    /** Returns whether an incomplete packet has memory or waits for it. */
    boolean hasLargePacket() {
        return requestedBytes > 0;
    }

    void recordInput() {
        inputCount++;
    }

    /** A packet waits only before its first frame, for its largest possible size, so that waits cannot deadlock. */
    @Override
    public boolean isReadyFor(int payloadBytes, boolean isLastFrame) {
        if (payloadBytes > SMALL_PACKET_BYTES && largePacketsAllowed && requestedBytes == 0) {
            requestedBytes = Math.min(
                    computeReservation(isLastFrame ? payloadBytes : ServerProperties.MAX_PACKET_BYTES),
                    memory.getMaxRequestBytes());
            request = memory.requestMemory(requestedBytes);
            if (request.granted().isDone()) {
                endRequest();
            } else {
                var _ = request.granted().thenRunAsync(this::resumeIfGranted, executor);
            }
            scheduleStallCheck();
        }
        return !isWaiting();
    }

    @Override
    public void checkSize(int payloadBytes) {
        PacketAssembler.checkLimit(payloadBytes, largePacketsAllowed ? maxPacketBytes : SMALL_PACKET_BYTES);
        int additionalBytes = Math.max(0, computeReservation(payloadBytes) - incompletePacketReservation);
        memory.reserveMemory(additionalBytes);
        addReservation(additionalBytes);
    }

    /** Keeps the reservation of the complete {@code packet} until {@link #releaseMemory}. */
    void finishPacket(Packet packet) {
        if (requestedBytes > 0) {
            releaseMemory(incompletePacketReservation - computeReservation(packet.payload().length));
            cancelStallCheck();
            requestedBytes = 0;
        }
        incompletePacketReservation = 0;
    }

    void releaseMemory(int byteCount) {
        reservedBytes -= byteCount;
        memory.releaseMemory(byteCount);
    }

    void close() {
        endRequest();
        cancelStallCheck();
        releaseMemory(reservedBytes);
    }

    private void resumeIfGranted() {
        if (request != null && request.granted().isDone()) {
            resumeInput();
        }
    }

    /** Ends the wait. Unless its memory has been granted, the packet is then admitted or refused at once. */
    void resumeInput() {
        endRequest();
        scheduleStallCheck();
        resumeAction.run();
    }

    private void endRequest() {
        if (request != null && !memory.withdrawRequest(request)) {
            addReservation(requestedBytes);
        }
        request = null;
    }

    private void addReservation(int byteCount) {
        reservedBytes += byteCount;
        incompletePacketReservation += byteCount;
    }

    private void scheduleStallCheck() {
        cancelStallCheck();
        long previousProgress = getProgress();
        stallCheck = channel.eventLoop()
                .schedule(() -> checkStall(previousProgress), STALL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private void checkStall(long previousProgress) {
        boolean stalled = getProgress() == previousProgress;
        if (stalled && isWaiting()) {
            resumeInput();
        } else if (stalled && channel.config().isAutoRead()) {
            var _ = channel.close();
        } else {
            scheduleStallCheck();
        }
    }

    private long getProgress() {
        return isWaiting() ? memory.getGrantCount() : inputCount;
    }

    private void cancelStallCheck() {
        if (stallCheck != null) {
            stallCheck.cancel(false);
            stallCheck = null;
        }
    }
}
