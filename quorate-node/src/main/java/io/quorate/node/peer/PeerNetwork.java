package io.quorate.node.peer;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.quorate.cluster.Address;
import io.quorate.cluster.NettyTransport;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.replication.NodeId;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Listens for and opens the connections between this node and its peers. Thread-safe.
 *
 * <p>Request channels have an event loop of their own, so that encrypting a snapshot delays no commit.
 */
public final class PeerNetwork {
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 5000;
    /** Above the protocol's send window, so that only a peer that has stopped reading loses messages. */
    private static final WriteBufferWaterMark SEND_BUFFER_LIMITS = new WriteBufferWaterMark(12 << 20, 16 << 20);

    private final EventLoop eventLoop;
    private final EventLoop requestLoop;
    private final TlsContexts tls;
    private final String group;
    private final Address ownAddress;
    private final Map<String, Supplier<PeerConnection.Listener>> services = new ConcurrentHashMap<>();
    private final Map<NodeId, Address> addresses = new ConcurrentHashMap<>();
    private volatile Set<NodeId> blockedPeers = Set.of();
    private volatile int minBlockedMessageBytes;

    public PeerNetwork(EventLoop eventLoop, TlsContexts tls, String group, Address ownAddress) {
        this.ownAddress = ownAddress;
        this.eventLoop = eventLoop;
        this.tls = tls;
        this.group = group;
        requestLoop = NettyTransport.createEventLoopGroup("peer-requests", 1).next();
        eventLoop.terminationFuture().addListener(_ -> {
            var _ = requestLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS);
        });
    }

    /** Accepts connections until the event loop shuts down. */
    public void startListening() {
        NettyTransport.bindListener(
                new ServerBootstrap().group(eventLoop).childHandler(createInitializer(null, this::createListener)),
                ownAddress);
    }

    public void setPeerAddress(NodeId peer, Address address) {
        addresses.put(peer, address);
    }

    /** Discards the bulk transfers of {@code peers} and their messages of at least {@code minMessageBytes}. */
    public void setBlockedPeers(Set<NodeId> peers, int minMessageBytes) {
        minBlockedMessageBytes = minMessageBytes;
        blockedPeers = Set.copyOf(peers);
    }

    /**
     * Answers each request of a {@link RequestChannel} to {@code service} on {@code executor}, which has one thread.
     */
    public void serveRequests(String service, Executor executor, BiFunction<NodeId, byte[], byte[]> handler) {
        addService(service, () -> new RequestServer(this, executor, handler));
    }

    /** Opens a connection of its own, so that bulk transfers do not delay replication messages. */
    public RequestChannel openRequestChannel(NodeId peer, String service) {
        RequestChannel channel = new RequestChannel(this, peer);
        connect(new PeerConnection.Target(peer, service), channel.createListener(), channel::failRequests);
        return channel;
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    Address getOwnAddress() {
        return ownAddress;
    }

    EventLoop getRequestLoop() {
        return requestLoop;
    }

    boolean isBlocked(NodeId peer) {
        return blockedPeers.contains(peer);
    }

    boolean isMessageBlocked(NodeId peer, int messageBytes) {
        return isBlocked(peer) && messageBytes >= minBlockedMessageBytes;
    }

    void addService(String service, Supplier<PeerConnection.Listener> listenerFactory) {
        services.put(service, listenerFactory);
    }

    /** Calls {@code endHandler} on the listener's event loop once the attempt has failed or the connection has closed. */
    void connect(PeerConnection.Target target, PeerConnection.Listener listener, Consumer<Throwable> endHandler) {
        EventLoop connectionLoop = Objects.requireNonNullElse(listener.getEventLoop(), eventLoop);
        Address address = addresses.get(target.peer());
        if (address == null) {
            connectionLoop.execute(
                    () -> endHandler.accept(new UnknownHostException("no address for node " + target.peer())));
            return;
        }
        Bootstrap bootstrap = new Bootstrap()
                .group(connectionLoop)
                .channel(NettyTransport.getSocketChannelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .disableResolver()
                .handler(createInitializer(target, _ -> listener));
        Runnable attempt = () -> bootstrap.connect(address.toSocketAddress()).addListener((ChannelFuture result) -> {
            if (result.isSuccess()) {
                result.channel().closeFuture().addListener(_ -> endHandler.accept(new ClosedChannelException()));
            } else {
                endHandler.accept(result.cause());
            }
        });
        if (NetUtil.createByteArrayFromIpAddressString(address.host()) != null) {
            attempt.run();
        } else {
            // A DNS lookup blocks.
            Thread.startVirtualThread(attempt);
        }
    }

    private PeerConnection.@Nullable Listener createListener(String service) {
        Supplier<PeerConnection.Listener> factory = services.get(service);
        return factory == null ? null : factory.get();
    }

    private ChannelInitializer<Channel> createInitializer(
            PeerConnection.@Nullable Target target, Function<String, PeerConnection.@Nullable Listener> listeners) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                SslContext context = target == null ? tls.getPeerServerContext() : tls.getPeerClientContext();
                // Certificates are verified rarely, so by slow code, which must not delay commits.
                SslHandler tlsHandler = context.newHandler(channel.alloc(), Thread::startVirtualThread);
                tlsHandler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
                channel.config().setWriteBufferWaterMark(SEND_BUFFER_LIMITS);
                channel.pipeline().addLast(tlsHandler, new PeerConnection(channel, group, target, listeners));
            }
        };
    }
}
