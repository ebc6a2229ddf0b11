package io.quorate.mysql.server;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.mysql.Command;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import io.quorate.mysql.auth.Greeting;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.LoginRequest;
import io.quorate.mysql.auth.PasswordExchange;
import io.quorate.mysql.auth.PasswordProof;
import java.net.InetAddress;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connection phase of one client: greeting, TLS, and the password challenge of each login. Between logins it passes
 * commands to the session. Confined to the connection's event loop.
 */
public final class Handshake implements CommandHandler {
    private static final int LOGIN_TIMEOUT_SECONDS = 30;

    private final ClientConnection connection;
    private final Channel channel;
    private final InetAddress clientAddress;
    private final Greeting greeting;
    private final ConnectionInitializer.Settings settings;

    /** Null once this connection has left it, after which the connection may move to another event loop. */
    private @Nullable LoginQueue loginQueue;

    private final LoginQueue.Entry queueEntry = this::sendGreeting;
    private boolean isGreetingSent;
    private @Nullable Future<?> loginTimeout;
    private @Nullable LoginRequest request;
    private @Nullable PasswordExchange exchange;
    private @Nullable CommandHandler session;

    Handshake(
            ClientConnection connection,
            InetAddress clientAddress,
            int connectionId,
            ConnectionInitializer.Settings settings,
            LoginQueue loginQueue) {
        this.loginQueue = loginQueue;
        this.connection = connection;
        this.clientAddress = clientAddress;
        this.settings = settings;
        channel = connection.getChannel();
        greeting = Greeting.create(connectionId);
    }

    public ClientConnection getConnection() {
        return connection;
    }

    /** Starts the session of the current login. It is closed with the connection, or by the next login. */
    public void startSession(CommandHandler newSession) {
        session = newSession;
        newSession.start();
    }

    /** Moves the connection to {@code target}, where {@code continuation} completes the login unless the connection has closed. */
    public void continueLoginOn(EventLoop target, Runnable continuation) {
        if (target.inEventLoop()) {
            continuation.run();
        } else {
            leaveLoginQueue();
            connection.continueCommandOn(target, continuation);
        }
    }

    /** Completes the login; see {@link PasswordProof#signCertificate}. */
    public void acceptLogin(String certificateSignature) {
        requireNonNull(loginTimeout).cancel(false);
        leaveLoginQueue();
        connection.setLargePacketsAllowed(true);
        connection.finishCommand(connection.encodeReply(
                out -> Responses.writeOk(out, Responses.Status.INITIAL, 0, 0, certificateSignature)));
    }

    @Override
    public void start() {
        applyLoginLimits();
        requireNonNull(loginQueue).addEntry(queueEntry);
    }

    @Override
    public void handleCommand(Packet packet) {
        if (request == null) {
            // A health check may send its response without waiting for the greeting.
            sendGreeting();
            handleHandshakeResponse(packet);
        } else if (session == null) {
            connection.continueCommand(requireNonNull(exchange).handleResponse(packet.payload()), this::runStep);
        } else if (packet.getType() == Command.QUIT) {
            connection.sendAndClose(new byte[0]);
        } else if (packet.getType() == Command.CHANGE_USER) {
            closeSession();
            applyLoginLimits();
            sendChallenge(
                    LoginRequest.readChangeUser(packet, request.capabilities()).inheritNonceResponse(request));
        } else {
            session.handleCommand(packet);
        }
    }

    @Override
    public void close() {
        requireNonNull(loginTimeout).cancel(false);
        leaveLoginQueue();
        closeSession();
    }

    private void sendGreeting() {
        if (!isGreetingSent) {
            isGreetingSent = true;
            PacketWriter out = new PacketWriter();
            greeting.write(out);
            var _ = connection.sendPackets(out.drainBytes());
        }
    }

    private void leaveLoginQueue() {
        if (loginQueue != null) {
            loginQueue.removeEntry(queueEntry);
            loginQueue = null;
        }
    }

    private void applyLoginLimits() {
        loginTimeout = channel.eventLoop().schedule(connection::close, LOGIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        connection.setLargePacketsAllowed(false);
    }

    private void handleHandshakeResponse(Packet packet) {
        boolean encrypted = findTlsHandler() != null;
        if (!encrypted && LoginRequest.isTlsRequest(packet)) {
            connection.startTls(settings.tlsContext().get());
        } else if (encrypted || clientAddress.isLoopbackAddress()) {
            sendChallenge(LoginRequest.readHandshakeResponse(packet));
        } else {
            throw new SqlException(
                    ErrorCode.SECURE_TRANSPORT_REQUIRED,
                    "Connections from non-loopback address %s require TLS; enable it in the client"
                            .formatted(clientAddress.getHostAddress()));
        }
    }

    /** The answers allow offline guessing of the password, so the connection must be encrypted or on loopback. */
    private void sendChallenge(LoginRequest newRequest) {
        request = newRequest;
        exchange = new PasswordExchange(greeting, newRequest, encodeServerCertificate());
        runStep(exchange.createSwitchRequest());
    }

    private void runStep(PasswordExchange.Step step) {
        switch (step) {
            case PasswordExchange.Prompt(byte[] payload) ->
                connection.finishCommand(connection.encodeReply(
                        out -> out.beginPacket().writeBytes(payload).endPacket()));
            case PasswordExchange.Completion(PasswordProof proof) -> startLogin(requireNonNull(request), proof);
        }
    }

    private void startLogin(LoginRequest current, PasswordProof proof) {
        Login login = new Login(
                greeting.connectionId(),
                current.user(),
                clientAddress.getHostAddress(),
                current.database(),
                current.capabilities(),
                current.collationId());
        settings.loginHandler().startLogin(this, login, proof);
    }

    private void closeSession() {
        if (session != null) {
            session.close();
            session = null;
        }
    }

    private @Nullable SslHandler findTlsHandler() {
        return channel.pipeline().get(SslHandler.class);
    }

    private byte[] encodeServerCertificate() {
        SslHandler tls = findTlsHandler();
        Certificate[] chain = tls == null ? null : tls.engine().getSession().getLocalCertificates();
        try {
            return chain == null ? new byte[0] : chain[0].getEncoded();
        } catch (CertificateEncodingException e) {
            throw new IllegalStateException("cannot encode the server certificate", e);
        }
    }
}
