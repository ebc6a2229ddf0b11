package io.quorate.cluster;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultChannelId;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.ssl.OpenSsl;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/**
 * Initializes libraries in the background, while a starting process parses its arguments and the cluster file
 * (journal/process-start.md). Thread-safe.
 */
public final class LibraryPreloader {
    private static final Executor THREAD_PER_TASK =
            task -> Thread.ofPlatform().name("preload").daemon().start(task);

    private static volatile CompletableFuture<Void> loggingInitialization = CompletableFuture.completedFuture(null);
    private static volatile CompletableFuture<Void> nettyInitialization = CompletableFuture.completedFuture(null);

    private LibraryPreloader() {}

    /**
     * Starts to initialize Netty and TLS on one thread, and runs {@code initializers}, which must not use them, on
     * others.
     */
    public static void startPreloading(Runnable... initializers) {
        loggingInitialization = CompletableFuture.runAsync(LibraryPreloader::initializeLogging, THREAD_PER_TASK);
        nettyInitialization = loggingInitialization.thenRunAsync(LibraryPreloader::initializeNetty, THREAD_PER_TASK);
        for (Runnable initializer : initializers) {
            var _ = loggingInitialization.thenRunAsync(initializer, THREAD_PER_TASK);
        }
    }

    /** Must precede the first use of SLF4J, which prints a warning if one thread logs while another initializes it. */
    public static void waitForLogging() {
        loggingInitialization.join();
    }

    /**
     * Must precede the first use of Netty. Its class initializers depend on each other, so two threads that run them at
     * once can deadlock.
     */
    public static void waitForNetty() {
        nettyInitialization.join();
    }

    private static void initializeLogging() {
        // Naming the provider saves a search of every jar.
        System.setProperty("slf4j.provider", "org.slf4j.simple.SimpleServiceProvider");
        System.setProperty("slf4j.internal.verbosity", "WARN");
        var _ = LoggerFactory.getILoggerFactory();
    }

    private static void initializeNetty() {
        var _ = NettyTransport.getSocketChannelClass();
        var _ = OpenSsl.isAvailable();
        var _ = DefaultChannelId.newInstance();
        var _ = new HttpClientCodec();
        ByteBufAllocator.DEFAULT.directBuffer().release();
    }
}
