package io.quorate.cluster;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.quorate.base.OperationException;
import io.quorate.platform.EventDescriptor;
import java.io.IOException;
import java.time.Duration;
import java.util.function.UnaryOperator;
import jdk.net.ExtendedSocketOptions;

/** Selects Netty's epoll transport where it is available, and NIO elsewhere. */
public final class NettyTransport {
    private NettyTransport() {}

    /** Creates {@code threadCount} event loops on daemon threads. */
    public static EventLoopGroup createEventLoopGroup(String threadName, int threadCount) {
        return createEventLoopGroup(threadName, threadCount, UnaryOperator.identity());
    }

    /** Creates event loops that use the I/O handlers that {@code decorator} returns. */
    public static EventLoopGroup createEventLoopGroup(
            String threadName, int threadCount, UnaryOperator<IoHandler> decorator) {
        IoHandlerFactory factory = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        return new MultiThreadIoEventLoopGroup(
                Integer.getInteger("quorate.loops." + threadName, threadCount),
                new DefaultThreadFactory(threadName, true),
                executor -> decorator.apply(new ModeratedIoHandler(factory.newHandler(executor), threadName)));
    }

    public static boolean canWatchDescriptors() {
        return Epoll.isAvailable();
    }

    /**
     * Makes the event loop of {@code handler}, which must be the caller, run {@code listener} after signals of {@code
     * descriptor}. Unless this method throws, the loop closes {@code descriptor} when it shuts down.
     */
    public static void watchDescriptor(IoHandler handler, EventDescriptor descriptor, Runnable listener)
            throws IOException {
        FileDescriptor file = new FileDescriptor(descriptor.getNumber());
        EpollIoHandle handle = new EpollIoHandle() {
            @Override
            public FileDescriptor fd() {
                return file;
            }

            @Override
            public void handle(IoRegistration registration, IoEvent event) {
                listener.run();
            }

            @Override
            public void close() throws IOException {
                file.close();
            }
        };
        IoRegistration registration = null;
        try {
            registration = handler.register(handle);
            registration.submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
        } catch (Exception e) {
            if (registration != null) {
                registration.cancel();
            }
            throw new IOException("cannot add an eventfd to the event loop: " + e.getMessage(), e);
        }
    }

    public static Class<? extends SocketChannel> getSocketChannelClass() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /**
     * Makes the kernel close {@code socket} once the other host has acknowledged nothing for {@code timeout}. The host of
     * a paused process still acknowledges, until its receive buffer is full. With NIO this covers only an idle socket.
     */
    public static void setSilenceTimeout(Channel socket, Duration timeout) {
        ChannelConfig config = socket.config();
        int idleSeconds = (int) timeout.toSeconds() / 2;
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        if (socket instanceof EpollSocketChannel) {
            config.setOption(EpollChannelOption.TCP_KEEPIDLE, idleSeconds);
            config.setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
            config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, (int) timeout.toMillis());
        } else {
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), idleSeconds);
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), 1);
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), idleSeconds);
        }
    }

    /** Closes {@code socket} with a TCP reset, which discards its unacknowledged bytes. Call it on its event loop. */
    public static void resetSocket(Channel socket) {
        if (socket.isOpen()) {
            socket.config().setOption(ChannelOption.SO_LINGER, 0);
            // Closing from the first handler skips the orderly shutdown of TLS.
            var _ = socket.pipeline().firstContext().close();
        }
    }

    /** Sets the channel class of {@code bootstrap}, binds it to {@code address} and returns the listening channel. */
    public static Channel bindListener(ServerBootstrap bootstrap, Address address) {
        ChannelFuture result = bootstrap
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .bind(address.toSocketAddress())
                .awaitUninterruptibly();
        if (!result.isSuccess()) {
            throw OperationException.ofFailure("cannot listen on " + address, result.cause());
        }
        return result.channel();
    }
}
