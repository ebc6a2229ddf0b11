package io.quorate.cluster.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.quorate.base.OperationException;
import io.quorate.cluster.Address;
import io.quorate.cluster.NettyTransport;
import io.quorate.cluster.security.TlsContexts;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Serves {@link HttpRoutes} on one port, with and without TLS, on an event loop of its own.
 *
 * <p>A connection has at most one request in progress, so {@code MAX_CONNECTIONS} also bounds the handler threads.
 */
public final class HttpServer implements AutoCloseable {
    private static final int MAX_CONNECTIONS = 256;
    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final int IDLE_TIMEOUT_SECONDS = 60;

    private final EventLoopGroup eventLoop = NettyTransport.createEventLoopGroup("http", 1);
    private final ChannelGroup connections = new DefaultChannelGroup(eventLoop.next());
    private final ExecutorService handlerThreads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("http-handler-", 1).factory());

    private HttpServer() {}

    public static HttpServer start(Address address, TlsContexts tls, HttpRoutes routes) {
        ProcessMetrics.registerMetrics(routes.getRegistry(), tls);
        HttpServer server = new HttpServer();
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(server.eventLoop)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        server.acceptConnection(channel, tls, routes);
                    }
                });
        try {
            NettyTransport.bindListener(bootstrap, address);
        } catch (OperationException e) {
            server.close();
            throw e;
        }
        return server;
    }

    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        handlerThreads.shutdown();
    }

    private void acceptConnection(Channel channel, TlsContexts tls, HttpRoutes routes) {
        if (connections.size() >= MAX_CONNECTIONS) {
            var _ = channel.close();
            return;
        }
        connections.add(channel);
        channel.pipeline()
                .addLast(
                        new OptionalSslHandler(tls.getServerContext()),
                        new HttpServerCodec(),
                        new HttpServerKeepAliveHandler(),
                        new HttpObjectAggregator(MAX_REQUEST_BYTES),
                        new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                        new FlowControlHandler(),
                        new HttpConnectionHandler(routes, handlerThreads));
    }
}
