package io.quorate.mysql.server;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Gives each accepted socket a {@link ClientConnection} and a connection id that no open connection has. */
public final class ConnectionInitializer extends ChannelInitializer<Channel> {
    /** Routers and nodes use distinct ranges of this size, so that an id names one session in its group. */
    private static final int CONNECTION_ID_RANGE_SIZE = 1 << 20;

    /**
     * What the connections of a process share.
     *
     * @param connectionIdRange 0 on a node, and a distinct number from 1 to 2,047 on each listener of each router
     */
    public record Settings(
            int connectionIdRange, ListenerLimits limits, Supplier<SslContext> tlsContext, LoginHandler loginHandler) {}

    private final Settings settings;
    private final AtomicInteger connectionCounter;
    private final Set<Integer> openConnectionIds = ConcurrentHashMap.newKeySet();
    private final Map<EventLoop, LoginQueue> loginQueues = new ConcurrentHashMap<>();

    public ConnectionInitializer(Settings settings) {
        this.settings = settings;
        // Nodes may still have the sessions of another process with this range, such as the router before its restart.
        connectionCounter = new AtomicInteger(
                settings.connectionIdRange() == 0
                        ? 0
                        : ThreadLocalRandom.current().nextInt(CONNECTION_ID_RANGE_SIZE));
    }

    @Override
    protected void initChannel(Channel channel) {
        int connectionId = allocateConnectionId();
        channel.closeFuture().addListener(_ -> openConnectionIds.remove(connectionId));
        InetAddress clientAddress = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        channel.config().setRecvByteBufAllocator(createReceiveBufferAllocator());
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        LoginQueue loginQueue = loginQueues.computeIfAbsent(channel.eventLoop(), LoginQueue::new);
        channel.pipeline()
                .addLast(new ClientConnection(
                        channel,
                        "id=" + connectionId + ", client=" + clientAddress,
                        settings.limits(),
                        connection -> new Handshake(connection, clientAddress, connectionId, settings, loginQueue)));
    }

    /** Netty reads again whenever it has filled a buffer, so buffers stay larger than a typical message. */
    public static RecvByteBufAllocator createReceiveBufferAllocator() {
        return new AdaptiveRecvByteBufAllocator(8 << 10, 8 << 10, 256 << 10);
    }

    private int allocateConnectionId() {
        while (true) {
            int offset = Math.floorMod(connectionCounter.incrementAndGet(), CONNECTION_ID_RANGE_SIZE);
            int connectionId = settings.connectionIdRange() * CONNECTION_ID_RANGE_SIZE + offset;
            if (offset != 0 && openConnectionIds.add(connectionId)) {
                return connectionId;
            }
        }
    }
}
