package io.quorate.router;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.PeriodicTask;
import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.NettyTransport;
import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.cluster.http.HttpServer;
import io.quorate.cluster.security.Credentials;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.mysql.server.ConnectionInitializer;
import io.quorate.mysql.server.ListenerLimits;
import io.quorate.mysql.server.LoginHandler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A router process: its listeners, threads and their wiring. */
public final class Router implements AutoCloseable {
    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 2;
    private static final int MAX_EVENT_LOOPS = 8;

    /** Monitors have their own threads, because they resolve host names, which can block. */
    private static final int MONITOR_EVENT_LOOPS = 2;

    private final Deque<Runnable> closeActions = new ArrayDeque<>();

    private Router() {}

    /** Returns the router once it listens on all its addresses. */
    public static Router start(ClusterConfig cluster, Credentials credentials, RouterConfig config) {
        return start(cluster, credentials, config, ListenerLimits.fromHeapSize());
    }

    static Router start(ClusterConfig cluster, Credentials credentials, RouterConfig config, ListenerLimits limits) {
        Router router = new Router();
        try {
            router.startListeners(cluster, credentials, config, limits);
        } catch (RuntimeException e) {
            router.close();
            throw e;
        }
        return router;
    }

    @Override
    public synchronized void close() {
        while (!closeActions.isEmpty()) {
            closeActions.pop().run();
        }
    }

    private synchronized void startListeners(
            ClusterConfig cluster, Credentials credentials, RouterConfig config, ListenerLimits limits) {
        TlsContexts tls = TlsContexts.open(credentials, config);
        closeActions.push(tls::close);
        PrometheusRegistry registry = new PrometheusRegistry();
        RouterContext context = new RouterContext(
                config, credentials, tls, limits, RouterMetrics.register(registry, limits), new NodeConnectionPool());
        EventLoopGroup sessionLoops = startEventLoops(
                "router", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, MAX_EVENT_LOOPS));
        GroupDirectory groups = new GroupDirectory(cluster, context, startEventLoops("monitor", MONITOR_EVENT_LOOPS));
        closeActions.push(PeriodicTask.start("reload cluster file", RELOAD_INTERVAL, groups::reloadClusterFile)::close);
        EventLoopGroup acceptor = startEventLoops("acceptor", 1);
        int connectionIdRange = ConnectionIdRanges.computeFirstRange(
                config.id(), cluster.routers().stream().map(RouterConfig::id).toList());
        for (Address address : List.of(config.writeAddress(), config.readAddress())) {
            LoginHandler logins = createLoginHandler(context, groups, address.equals(config.writeAddress()));
            ConnectionInitializer initializer = new ConnectionInitializer(
                    new ConnectionInitializer.Settings(connectionIdRange++, limits, tls::getServerContext, logins));
            NettyTransport.bindListener(
                    new ServerBootstrap().group(acceptor, sessionLoops).childHandler(initializer), address);
        }
        closeActions.push(HttpServer.start(config.httpAddress(), tls, new HttpRoutes(credentials, registry))::close);
    }

    private static LoginHandler createLoginHandler(RouterContext context, GroupDirectory groups, boolean writable) {
        return (handshake, login, proof) -> {
            String[] userAndGroup = login.user().split("@", 2);
            GroupMonitor group = groups.getMonitor(userAndGroup.length == 2 ? userAndGroup[1] : null);
            handshake.startSession(
                    new RouterSession(context, group, handshake, login.withUser(userAndGroup[0]), proof, writable));
        };
    }

    private EventLoopGroup startEventLoops(String threadName, int threadCount) {
        EventLoopGroup loops = NettyTransport.createEventLoopGroup(threadName, threadCount);
        closeActions.push(() -> loops.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS));
        return loops;
    }
}
