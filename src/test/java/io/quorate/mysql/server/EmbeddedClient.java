package io.quorate.mysql.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.TestPackets;
import io.quorate.mysql.auth.Greeting;
import io.quorate.mysql.auth.LoginRequest;
import io.quorate.schema.SqlException;
import java.net.InetAddress;
import java.util.function.Supplier;

/** The client's end of a {@link ClientConnection} that has no socket and runs on the calling thread. */
final class EmbeddedClient {
    private final EmbeddedChannel channel = new EmbeddedChannel();

    EmbeddedClient(InetAddress address, ListenerLimits limits, CommandHandler.Factory handlerFactory) {
        Supplier<SslContext> noTls = () -> {
            throw SqlException.unsupported("TLS");
        };
        ConnectionInitializer.Settings settings = new ConnectionInitializer.Settings(0, limits, noTls, handlerFactory);
        channel.pipeline()
                .addLast(new ClientConnection(channel, address, 1, settings))
                .fireChannelActive();
    }

    EmbeddedChannel getChannel() {
        return channel;
    }

    /** Answers the greeting and returns the server's response. */
    Packet sendLogin(String user, String password, String database) {
        PacketWriter out = new PacketWriter().setSequenceId(1);
        LoginRequest.create(Greeting.read(pollPacket()), user, password, database)
                .writeHandshakeResponse(out);
        sendBytes(out.drainBytes());
        return pollPacket();
    }

    void sendBytes(byte[] bytes) {
        channel.writeInbound(Unpooled.wrappedBuffer(bytes));
    }

    /** Returns the first packet of the server's next write, or null. */
    Packet pollPacket() {
        channel.runPendingTasks();
        ByteBuf written = channel.readOutbound();
        return written == null ? null : TestPackets.decodePacket(ByteBufUtil.getBytes(written));
    }
}
