package io.quorate.node.sql;

import io.quorate.mysql.relay.RelayCodec;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.server.ClientConnection;
import io.quorate.node.replica.Replica;
import io.quorate.platform.BackgroundScheduler;
import io.quorate.replication.Member;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/** Sends this node's state to the routers that watch it. Thread-safe. */
final class NodeStatePublisher {
    private final Set<ClientConnection> watchers = ConcurrentHashMap.newKeySet();
    private final SqlListener.Backend backend;
    private final Runnable diskStallHandler;
    private final AtomicBoolean diskStallHandled = new AtomicBoolean();

    /** {@code diskStallHandler} runs once each time this node becomes a replica with a stalled disk. */
    NodeStatePublisher(SqlListener.Backend backend, Runnable diskStallHandler) {
        this.diskStallHandler = diskStallHandler;
        this.backend = backend;
    }

    void addWatcher(ClientConnection watcher) {
        watchers.add(watcher);
        Future<?> heartbeat = watcher.getChannel()
                .eventLoop()
                .scheduleWithFixedDelay(
                        () -> sendState(watcher), 0, RelayMessage.NodeState.INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        watcher.getChannel().closeFuture().addListener(_ -> {
            heartbeat.cancel(false);
            watchers.remove(watcher);
        });
    }

    void publishState() {
        watchers.forEach(watcher -> watcher.getChannel().eventLoop().execute(() -> sendState(watcher)));
    }

    private void sendState(ClientConnection watcher) {
        if (!watcher.getChannel().isWritable()) {
            return;
        }
        Replica replica = backend.replica();
        long writableEpoch = backend.commits().getWritableEpoch();
        // Without a primary every disk may be stalled, and reads from this node's cache are better than none.
        boolean isStalledReplica = writableEpoch == 0
                && replica.isDiskStalled()
                && replica.getRoleState().primary() != null;
        if (!diskStallHandled.getAndSet(isStalledReplica) && isStalledReplica) {
            diskStallHandler.run();
        }
        Map<String, String> members = replica.getMembership().members().stream()
                .collect(Collectors.toMap(member -> member.id().name(), Member::descriptor));
        var _ = watcher.sendPackets(RelayCodec.encodeMessage(new RelayMessage.NodeState(
                writableEpoch,
                replica.isServingReads()
                        && !isStalledReplica
                        && !backend.divertsReads().getAsBoolean(),
                backend.store().getServedIndex(),
                replica.getApplyLag().toMillis(),
                members,
                backend.identity().get(),
                BackgroundScheduler.isMachineBusy())));
    }
}
