package io.quorate.node.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.quorate.cluster.NettyTransport;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketAssembler;
import io.quorate.mysql.multiplex.Multiplexer;
import io.quorate.mysql.relay.RelayCodec;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.testing.Polling;
import java.net.InetAddress;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A blocking client of one stream of a router's connection. */
final class StreamClient extends SimpleChannelInboundHandler<ByteBuf> {
    private final PacketAssembler assembler = new PacketAssembler(_ -> {});
    private final BlockingQueue<Optional<Packet>> input = new LinkedBlockingQueue<>();
    private volatile Channel channel;

    /** Opens the only stream of a new connection to {@code port}, on which no login is needed. */
    static StreamClient openStream(EventLoop eventLoop, int port) {
        StreamClient client = new StreamClient();
        Multiplexer multiplexer = new Multiplexer(eventLoop, _ -> fail("the node opened a stream"));
        new Bootstrap()
                .group(eventLoop)
                .channel(NettyTransport.getSocketChannelClass())
                .handler(new ChannelInboundHandlerAdapter())
                .connect(InetAddress.getLoopbackAddress(), port)
                .syncUninterruptibly()
                .channel()
                .pipeline()
                .addLast(multiplexer);
        client.channel = CompletableFuture.supplyAsync(() -> multiplexer.openStream(client), eventLoop)
                .join();
        return client;
    }

    void sendMessage(RelayMessage message) {
        channel.writeAndFlush(Unpooled.wrappedBuffer(RelayCodec.encodeMessage(message)))
                .syncUninterruptibly();
    }

    boolean hasInput() {
        return !input.isEmpty();
    }

    /** Returns the next packet, or null if the node has closed the stream. */
    Packet readPacket() throws InterruptedException {
        Optional<Packet> packet = input.poll(Polling.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(packet).as("the next event of the stream").isNotNull();
        return packet.orElse(null);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf data) {
        for (Packet packet; (packet = assembler.readPacket(data)) != null; ) {
            input.add(Optional.of(packet));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        input.add(Optional.empty());
    }
}
