package io.quorate.node.sql;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.cluster.Address;
import io.quorate.cluster.NettyTransport;
import io.quorate.cluster.security.Credentials;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.commit.CommitService;
import io.quorate.migration.pacing.Pacer;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.PasswordProof;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.server.ConnectionInitializer;
import io.quorate.mysql.server.Handshake;
import io.quorate.mysql.server.ListenerLimits;
import io.quorate.node.account.AccountRegistry;
import io.quorate.node.account.Authenticator;
import io.quorate.node.binlog.BinlogService;
import io.quorate.node.metrics.TrafficMonitor;
import io.quorate.node.replica.Replica;
import io.quorate.sql.session.SqlEngine;
import io.quorate.store.Store;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Serves the MySQL protocol to clients and routers, on event loops of its own. */
public final class SqlListener implements AutoCloseable {

    private static final int SHUTDOWN_TIMEOUT_SECONDS = 2;

    /**
     * The parts of the node that execute what the listener receives.
     *
     * @param divertsReads whether routers should avoid this node although it serves reads, because it is drained or slow
     */
    public record Backend(
            SqlEngine engine,
            CommitService commits,
            Replica replica,
            Store store,
            AccountRegistry accounts,
            Pacer pacer,
            TrafficMonitor traffic,
            BooleanSupplier divertsReads,
            Supplier<RelayMessage.NodeIdentity> identity,
            BinlogService binaryLog) {}

    private final ListenerContext context;
    private final NodeStatePublisher publisher;
    private final RouterConnections routers;
    private final SqlEventLoops eventLoops;

    /** A loop that also ran statements would accept one connection for each pass over its busy ones. */
    private final EventLoopGroup acceptor = NettyTransport.createEventLoopGroup("sql-acceptor", 1);

    /** Confined to the replication thread. */
    private long lastWritableEpoch;

    public SqlListener(Backend backend, Credentials credentials, int eventLoopCount, PrometheusRegistry registry) {
        ListenerLimits limits = ListenerLimits.fromHeapSize();
        OpenLogins openLogins = new OpenLogins(backend.accounts());
        context = new ListenerContext(
                backend,
                limits,
                new ListenerStatistics(backend, limits, registry),
                new Authenticator(backend.accounts()::findAccount, System::nanoTime),
                openLogins,
                new ConcurrentHashMap<>(),
                ConcurrentHashMap.newKeySet());
        // A read that waits for the disk cannot be interrupted, but its router repeats it after a reset.
        publisher = new NodeStatePublisher(backend, this::resetRouterConnections);
        eventLoops = new SqlEventLoops(
                eventLoopCount,
                () -> backend.engine().hasRunningMigration(),
                () -> backend.commits().getWritableEpoch() != CommitService.NO_EPOCH,
                () -> backend.engine().getLockWaitCount());
        routers = new RouterConnections(
                context,
                publisher,
                backend.replica().getNodeId().name(),
                credentials.adminTokens(),
                eventLoops.listRouterLoops());
        lastWritableEpoch = backend.commits().getWritableEpoch();
        backend.accounts().addListener(openLogins::closeRevokedLogins);
        backend.replica().addStateListener(this::handleStateChange);
    }

    /** Accepts connections to {@code group} on {@code address} until this listener is closed. */
    public void bindAddress(Address address, String group, TlsContexts tls) {
        ConnectionInitializer.Settings settings = new ConnectionInitializer.Settings(
                0,
                context.limits(),
                tls::getServerContext,
                (handshake, login, proof) -> startLogin(handshake, removeGroup(login, group), proof));
        NettyTransport.bindListener(
                new ServerBootstrap()
                        .group(acceptor, eventLoops.getGroup())
                        .childHandler(new ConnectionInitializer(settings)),
                address);
    }

    /** Resets the connections of all routers, and returns their number. */
    public int resetRouterConnections() {
        return routers.resetConnections();
    }

    @Override
    public void close() {
        context.authenticator().close();
        for (EventLoopGroup loops : List.of(acceptor, eventLoops.getGroup())) {
            loops.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** Accepts the user name USER@GROUP of a router, or throws error 1045 if it names another group. */
    private static Login removeGroup(Login login, String group) {
        String[] userAndGroup = login.user().split("@", 2);
        if (userAndGroup.length == 2 && !userAndGroup[1].equals(group)) {
            throw new SqlException(
                    ErrorCode.ACCESS_DENIED,
                    "Access denied: the user name selects group '%s', and this node belongs to group '%s'"
                            .formatted(userAndGroup[1], group));
        }
        return login.withUser(userAndGroup[0]);
    }

    private void startLogin(Handshake handshake, Login login, PasswordProof proof) {
        if (login.user().equals(RelayMessage.ROUTER_USER)) {
            routers.startLogin(handshake, login, proof);
        } else {
            context.authenticateClient(
                    handshake.getConnection(),
                    login,
                    proof,
                    true,
                    acceptance ->
                            DirectSession.open(context, handshake, login, acceptance, eventLoops.createLoopSelector()));
        }
    }

    private void handleStateChange() {
        long writableEpoch = context.backend().commits().getWritableEpoch();
        if (lastWritableEpoch != CommitService.NO_EPOCH && writableEpoch != lastWritableEpoch) {
            context.openLogins().closeDirectConnections();
        }
        lastWritableEpoch = writableEpoch;
        publisher.publishState();
    }
}
