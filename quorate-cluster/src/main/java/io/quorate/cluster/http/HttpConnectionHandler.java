package io.quorate.cluster.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the requests of one connection to a handler thread. Reading is suspended while a request is in progress. */
final class HttpConnectionHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnectionHandler.class);

    private final HttpRoutes routes;
    private final Executor handlerThreads;

    HttpConnectionHandler(HttpRoutes routes, Executor handlerThreads) {
        this.routes = routes;
        this.handlerThreads = handlerThreads;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
        if (message.decoderResult().isFailure()) {
            exceptionCaught(context, message.decoderResult().cause());
            return;
        }
        QueryStringDecoder uri = new QueryStringDecoder(message.uri());
        WebRequest request = new WebRequest(
                message.method().name(),
                uri.path(),
                uri.parameters(),
                message.headers().get(HttpHeaderNames.AUTHORIZATION, ""),
                ByteBufUtil.getBytes(message.content()),
                context.channel()::isActive);
        boolean confidential = context.pipeline().get(SslHandler.class) != null
                || ((InetSocketAddress) context.channel().remoteAddress())
                        .getAddress()
                        .isLoopbackAddress();
        context.channel().config().setAutoRead(false);
        // This read notices a disconnect. A further request stays in the flow control handler.
        context.pipeline().context(FlowControlHandler.class).read();
        handlerThreads.execute(() -> {
            var _ = context.writeAndFlush(encodeResponse(routes.handleRequest(request, confidential)))
                    .addListener(_ -> context.channel().config().setAutoRead(true));
        });
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && context.channel().config().isAutoRead()) {
            var _ = context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug(
                "closing HTTP connection from {}: {}",
                context.channel().remoteAddress(),
                cause.getClass().getName());
        var _ = context.close();
    }

    private static FullHttpResponse encodeResponse(WebResponse response) {
        FullHttpResponse message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                Unpooled.wrappedBuffer(response.body()));
        message.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
                .set("x-content-type-options", "nosniff");
        if (message.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
            message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Quorate\"");
        }
        return message;
    }
}
