package io.quorate.node.sql;

import static java.util.Objects.requireNonNull;

import io.quorate.mysql.Packet;
import io.quorate.mysql.PayloadReader;
import io.quorate.mysql.relay.RelayCodec;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.server.ClientConnection;
import io.quorate.mysql.server.CommandHandler;
import org.jspecify.annotations.Nullable;

/** One stream of a router's connection, which either watches this node's state or relays one client's session. */
final class RouterStream implements CommandHandler {
    private final ListenerContext context;
    private final ClientConnection connection;
    private final NodeStatePublisher publisher;
    private final Runnable watchListener;
    private @Nullable RelaySession session;

    /** {@code watchListener} runs if the stream turns out to watch the state. */
    RouterStream(ListenerContext context, ClientConnection connection, NodeStatePublisher publisher, Runnable watchListener) {
        this.watchListener = watchListener;
        this.context = context;
        this.connection = connection;
        this.publisher = publisher;
        connection.setMaxPacketBytes(RelayMessage.MAX_BYTES);
    }

    @Override
    public void handleCommand(Packet packet) {
        switch (RelayCodec.decodeMessage(packet)) {
            case RelayMessage.Request request
            when session != null -> requireNonNull(session).executeRequest(request);
            case RelayMessage.Detach _
            when session != null -> requireNonNull(session).terminate();
            case RelayMessage.Attach attach when session == null -> attachSession(attach);
            case RelayMessage.Watch _ when session == null -> {
                watchListener.run();
                publisher.addWatcher(connection);
            }
            default -> throw PayloadReader.createMalformedError("unexpected router message type=" + packet.getType());
        }
    }

    @Override
    public void close() {
        if (session != null) {
            session.handleDisconnect();
        }
    }

    private void attachSession(RelayMessage.Attach attach) {
        String refusal = attach.isIdle() && !connection.tryCountAsIdleAttachment()
                ? "too many idle attachments"
                : findRefusal(attach);
        if (refusal != null) {
            connection.finishCommand(RelayCodec.encodeMessage(new RelayMessage.Refusal(refusal)));
            return;
        }
        context.authenticateClient(
                connection,
                attach.login(),
                attach.proof(),
                attach.state().isNewSession(),
                acceptance -> session = RelaySession.open(context, connection, attach, acceptance));
    }

    private @Nullable String findRefusal(RelayMessage.Attach attach) {
        SqlListener.Backend backend = context.backend();
        RelayMessage.GroupIdentity held = backend.identity().get().group();
        if (attach.group() != null && !attach.group().acceptsGroup(held)) {
            return "it holds group=%s group_id=%s, expected group=%s group_id=%s"
                    .formatted(
                            held.name(),
                            held.id(),
                            attach.group().name(),
                            attach.group().id());
        }
        if (attach.epoch() != RelayMessage.Attach.READ_ONLY) {
            return attach.epoch() == backend.commits().getWritableEpoch()
                    ? null
                    : "not the primary of epoch=" + attach.epoch();
        }
        long requiredIndex = attach.state().observedIndex();
        return backend.replica().isServingReads() && backend.commits().getVisibleIndex() >= requiredIndex
                ? null
                : "applied_index=%d, expected at least %d"
                        .formatted(backend.commits().getVisibleIndex(), requiredIndex);
    }
}
