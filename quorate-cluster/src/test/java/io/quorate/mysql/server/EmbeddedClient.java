package io.quorate.mysql.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.quorate.base.SqlException;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import io.quorate.mysql.TestPackets;
import io.quorate.mysql.auth.Greeting;
import io.quorate.mysql.auth.LoginRequest;
import java.net.InetAddress;
import java.util.function.Function;
import java.util.function.Supplier;

/** The client's end of a {@link ClientConnection} that has no socket and runs on the calling thread. */
public final class EmbeddedClient {
    private final EmbeddedChannel channel = new EmbeddedChannel();

    public EmbeddedClient(InetAddress address, ListenerLimits limits, LoginHandler loginHandler) {
        this(address, limits, loginHandler, LoginQueue::new, () -> {
            throw SqlException.unsupported("TLS");
        });
    }

    /** {@code queueFactory} receives this client's event loop. */
    EmbeddedClient(
            InetAddress address,
            ListenerLimits limits,
            LoginHandler loginHandler,
            Function<EventLoop, LoginQueue> queueFactory,
            Supplier<SslContext> tlsContext) {
        LoginQueue queue = queueFactory.apply(channel.eventLoop());
        ConnectionInitializer.Settings settings =
                new ConnectionInitializer.Settings(0, limits, tlsContext, loginHandler);
        channel.pipeline()
                .addLast(new ClientConnection(
                        channel, "test", limits, connection -> new Handshake(connection, address, 1, settings, queue)))
                .fireChannelActive();
    }

    EmbeddedChannel getChannel() {
        return channel;
    }

    /** Answers the greeting and the challenge, if there is one, and returns the server's last response. */
    public Packet sendLogin(String user, String password, String database) {
        Packet greeting = pollPacket();
        LoginRequest request = LoginRequest.create(Greeting.read(greeting), user, password, database);
        PacketWriter out = new PacketWriter();
        request.writeHandshakeResponse(out.setSequenceId(greeting.nextSequenceId()));
        sendBytes(out.drainBytes());
        Packet response = pollPacket();
        if (response.getType() == Responses.ERROR) {
            return response;
        }
        request.writeProof(out.setSequenceId(response.nextSequenceId()), password);
        sendBytes(out.drainBytes());
        return pollPacket();
    }

    public void sendBytes(byte[] bytes) {
        channel.writeInbound(Unpooled.wrappedBuffer(bytes));
    }

    /** Returns the first packet of the server's next write, or null. */
    public Packet pollPacket() {
        channel.runPendingTasks();
        ByteBuf written = channel.readOutbound();
        return written == null ? null : TestPackets.decodePacket(ByteBufUtil.getBytes(written));
    }
}
