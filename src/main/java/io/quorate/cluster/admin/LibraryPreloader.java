package io.quorate.cluster.admin;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.ssl.OpenSsl;
import io.quorate.cluster.NettyTransport;
import java.util.concurrent.CompletableFuture;

/**
 * Initializes the libraries of an {@link AdminClient} in the background, while a command still parses its arguments and
 * the cluster file (journal/fleet-status.md). Thread-safe.
 */
public final class LibraryPreloader {
    private static volatile CompletableFuture<Void> nettyInitialization = CompletableFuture.completedFuture(null);

    private LibraryPreloader() {}

    public static void startPreloading() {
        nettyInitialization = CompletableFuture.runAsync(LibraryPreloader::initializeNetty);
        var _ = CompletableFuture.runAsync(() -> Json.MAPPER.readerFor(NodeStatus.class));
    }

    /** Netty's class initializers depend on each other, so two threads that run them at once can deadlock. */
    static void waitForNetty() {
        nettyInitialization.join();
    }

    private static void initializeNetty() {
        var _ = NettyTransport.getSocketChannelClass();
        var _ = OpenSsl.isAvailable();
        var _ = new HttpClientCodec();
        ByteBufAllocator.DEFAULT.directBuffer().release();
    }
}
