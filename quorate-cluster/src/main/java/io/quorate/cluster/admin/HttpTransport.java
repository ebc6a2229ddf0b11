package io.quorate.cluster.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.quorate.cluster.Address;
import io.quorate.cluster.NettyTransport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Blocking HTTP/1.1 connections to the processes of a cluster, always with a verified certificate. Thread-safe.
 *
 * <p>Connecting and sending are separate steps, so that the caller knows whether a failed request can have been
 * delivered.
 */
final class HttpTransport implements AutoCloseable {
    private static final int MAX_RESPONSE_BYTES = 64 << 20;

    record Response(int status, byte[] body) {}

    private record TrustedAuthorities(String pem, SslContext context) {}

    private final Path authorityFile;
    private final EventLoopGroup eventLoops = NettyTransport.createEventLoopGroup(
            "admin-client", Math.min(8, Runtime.getRuntime().availableProcessors()));
    private final Map<Address, Channel> idleChannels = new ConcurrentHashMap<>();
    private @Nullable TrustedAuthorities authorities;

    HttpTransport(Path authorityFile) {
        this.authorityFile = authorityFile;
    }

    /** Returns an idle connection to {@code address}, or a new one. The server may have closed an idle one. */
    Channel acquireChannel(Address address, BatchDeadline deadline) throws IOException {
        Channel idle = idleChannels.remove(address);
        return idle != null && idle.isActive() ? idle : openChannel(address, deadline);
    }

    Channel openChannel(Address address, BatchDeadline deadline) throws IOException {
        SslContext tls = getTlsContext(Files.readString(authorityFile));
        ChannelFuture connection = new Bootstrap()
                .group(eventLoops)
                .channel(NettyTransport.getSocketChannelClass())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                        new ResponseHandler());
                    }
                })
                .connect(address.toSocketAddress());
        Channel channel = connection.channel();
        waitForResult(connection, channel, deadline);
        SslHandler handler = tls.newHandler(channel.alloc(), address.host(), address.port());
        channel.pipeline().addFirst(handler);
        waitForResult(handler.handshakeFuture(), channel, deadline);
        return channel;
    }

    /** Sends {@code request} and takes ownership of {@code channel}. */
    Response sendRequest(Address address, Channel channel, FullHttpRequest request, BatchDeadline deadline)
            throws IOException {
        ResponseHandler handler = channel.pipeline().get(ResponseHandler.class);
        if (handler == null) {
            throw new ClosedChannelException();
        }
        Promise<Response> pending = channel.eventLoop().newPromise();
        handler.pendingResponse = pending;
        waitForResult(channel.writeAndFlush(request), channel, deadline);
        waitForResult(pending, channel, deadline);
        if (idleChannels.putIfAbsent(address, channel) != null) {
            var _ = channel.close();
        }
        return pending.getNow();
    }

    @Override
    public void close() {
        var _ = eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    private synchronized SslContext getTlsContext(String pem) throws IOException {
        if (authorities == null || !authorities.pem().equals(pem)) {
            authorities = new TrustedAuthorities(
                    pem,
                    SslContextBuilder.forClient()
                            .trustManager(new ByteArrayInputStream(pem.getBytes(UTF_8)))
                            .endpointIdentificationAlgorithm("HTTPS")
                            .build());
        }
        return authorities.context();
    }

    private static void waitForResult(Future<?> result, Channel channel, BatchDeadline deadline) throws IOException {
        boolean done = deadline.waitForStep(result);
        if (!done || !result.isSuccess()) {
            var _ = channel.close();
            throw done
                    ? new IOException(describeFailure(result.cause()), result.cause())
                    : new SocketTimeoutException(
                            "no reply within " + deadline.getTimeout().toMillis() + " ms");
        }
    }

    private static String describeFailure(Throwable cause) {
        String message = Objects.requireNonNullElse(cause.getMessage(), "connection closed");
        // The epoll transport puts the system call and error number before the description, and the address after it.
        return message.replaceFirst(".* failed with error\\(-?\\d+\\): ([^:]*).*", "$1");
    }

    private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        private volatile @Nullable Promise<Response> pendingResponse;

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            Promise<Response> pending = pendingResponse;
            if (response.decoderResult().isFailure()) {
                exceptionCaught(context, response.decoderResult().cause());
            } else if (pending != null) {
                pending.trySuccess(new Response(response.status().code(), ByteBufUtil.getBytes(response.content())));
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            exceptionCaught(context, new ClosedChannelException());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Promise<Response> pending = pendingResponse;
            if (pending != null) {
                pending.tryFailure(cause);
            }
            var _ = context.close();
        }
    }
}
