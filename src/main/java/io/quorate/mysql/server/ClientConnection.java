package io.quorate.mysql.server;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.quorate.mysql.Command;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketAssembler;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import io.quorate.mysql.auth.Greeting;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.LoginRequest;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.ServerProperties;
import io.quorate.schema.SqlException;
import java.io.IOException;
import java.net.InetAddress;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's socket: runs the handshake, then passes one command at a time to a {@link CommandHandler}.
 *
 * <p>No command starts while the socket is unwritable, and reading stops while commands are queued, so a client that
 * does not read holds a bounded amount of memory. Methods are confined to the event loop unless they say otherwise.
 */
public final class ClientConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
    private static final int LOGIN_TIMEOUT_SECONDS = 30;
    private static final int WRITE_TIMEOUT_SECONDS = 60;
    private static final int MAX_QUEUED_COMMANDS = 4;

    /** The limit on a packet before authentication, and the size up to which a message needs no reservation. */
    private static final int SMALL_PACKET_BYTES = 16 << 10;

    private final Channel channel;
    private final InetAddress clientAddress;
    private final Greeting greeting;
    private final ListenerLimits limits;
    private final Supplier<SslContext> tlsContext;
    private final CommandHandler.Factory handlerFactory;
    private final PacketAssembler assembler = new PacketAssembler(this::reserveMemory);
    private final Queue<Packet> queue = new ArrayDeque<>(MAX_QUEUED_COMMANDS);
    private @Nullable LoginExchange exchange;
    private @Nullable CommandHandler handler;
    private @Nullable Future<?> loginTimeout;
    private boolean authenticated;
    private boolean commandRunning;
    private boolean dispatching;
    private boolean closeAfterCommand;
    private boolean closed;

    // Invariant: reservedBytes is the sum of the reservations of the incomplete, queued and running packets.
    private int reservedBytes;
    private int incompletePacketReservation;
    private int runningPacketReservation;

    ClientConnection(
            Channel channel, InetAddress clientAddress, int connectionId, ConnectionInitializer.Settings settings) {
        this.channel = channel;
        this.clientAddress = clientAddress;
        greeting = Greeting.create(connectionId);
        limits = settings.limits();
        tlsContext = settings.tlsContext();
        handlerFactory = settings.handlerFactory();
    }

    public Channel getChannel() {
        return channel;
    }

    /**
     * Sends encoded packets. Large ones close the connection if the client does not read them in time, or if other
     * clients' unread responses have used up the memory for them. Thread-safe.
     */
    public ChannelFuture sendPackets(byte[] packets) {
        int reservation = computeReservation(packets.length);
        try {
            limits.getResponseMemory().reserveMemory(reservation);
        } catch (SqlException e) {
            closeWithWarning(e.getMessage());
            return channel.newFailedFuture(e);
        }
        ChannelFuture written = channel.writeAndFlush(Unpooled.wrappedBuffer(packets));
        if (reservation > 0) {
            Future<?> timeout = channel.eventLoop()
                    .schedule(
                            () -> closeWithWarning("no read within timeout=" + WRITE_TIMEOUT_SECONDS + " s"),
                            WRITE_TIMEOUT_SECONDS,
                            TimeUnit.SECONDS);
            written.addListener(_ -> {
                timeout.cancel(false);
                limits.getResponseMemory().releaseMemory(reservation);
            });
        }
        return written;
    }

    /** Completes the login; see {@code PasswordVerifier.signCertificate}. */
    public void acceptLogin(String certificateSignature) {
        authenticated = true;
        requireNonNull(loginTimeout).cancel(false);
        finishCommand(encodeReply(out -> requireNonNull(exchange).writeAcceptance(out, certificateSignature)));
    }

    /** Sends the last packets of the running command's response, if it has any, and starts the next command. */
    public void finishCommand(byte[] packets) {
        commandRunning = false;
        releaseMemory(runningPacketReservation);
        runningPacketReservation = 0;
        if (packets.length > 0) {
            if (closeAfterCommand) {
                sendAndClose(packets);
            } else {
                var _ = sendPackets(packets);
            }
        }
        dispatchQueuedPackets();
    }

    /** Closes the connection after its next response, or after {@code idleTimeout} if no command runs then. */
    public void closeAfterResponse(Duration idleTimeout) {
        closeAfterCommand = true;
        Runnable closeIfIdle = () -> {
            if (!commandRunning) {
                sendAndClose(new byte[0]);
            }
        };
        var _ = channel.eventLoop().schedule(closeIfIdle, idleTimeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    public void closeWithError(SqlException error) {
        sendAndClose(encodeReply(out -> Responses.writeError(out, error)));
    }

    /** Closes the socket at once. Thread-safe. */
    public void close() {
        var _ = channel.close();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        PacketWriter out = new PacketWriter();
        try {
            limits.acquireConnection();
        } catch (SqlException e) {
            Responses.writeError(out, e);
            sendAndClose(out.drainBytes());
            return;
        }
        loginTimeout = channel.eventLoop().schedule(this::close, LOGIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        greeting.write(out);
        finishCommand(out.drainBytes());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        Packet packet;
        while (!closed && (packet = assembler.readPacket(input)) != null) {
            if (exchange == null && findTlsHandler() == null && LoginRequest.isTlsRequest(packet)) {
                // The rest of the input already belongs to the TLS handshake.
                channel.pipeline().addFirst(tlsContext.get().newHandler(channel.alloc()));
                channel.pipeline().fireChannelRead(input.retain());
                return;
            }
            incompletePacketReservation = 0;
            queue.add(packet);
            dispatchQueuedPackets();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        dispatchQueuedPackets();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closed = true;
        if (loginTimeout != null) {
            loginTimeout.cancel(false);
            limits.releaseConnection();
        }
        runningPacketReservation = 0;
        releaseMemory(reservedBytes);
        closeHandler();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        handleFailure(cause);
    }

    private void closeWithWarning(String cause) {
        LOG.warn("closing connection: id={}, client={}: {}", greeting.connectionId(), clientAddress, cause);
        close();
    }

    private void handleFailure(Throwable cause) {
        if (cause instanceof SqlException error) {
            closeWithError(error);
            return;
        }
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOG.warn("closing connection: id={}, client={}", greeting.connectionId(), clientAddress, cause);
        }
        closed = true;
        close();
    }

    private void dispatchQueuedPackets() {
        if (dispatching) {
            return;
        }
        dispatching = true;
        try {
            while (!commandRunning && !closed && !queue.isEmpty() && channel.isWritable()) {
                Packet packet = queue.remove();
                commandRunning = true;
                runningPacketReservation = computeReservation(packet.payload().length);
                dispatchPacket(packet);
            }
        } catch (RuntimeException e) {
            handleFailure(e);
        } finally {
            dispatching = false;
        }
        channel.config().setAutoRead(queue.size() < MAX_QUEUED_COMMANDS);
    }

    private void dispatchPacket(Packet packet) {
        if (exchange == null) {
            startExchange(LoginRequest.readHandshakeResponse(packet));
        } else if (handler == null) {
            startLogin(exchange, packet.payload());
        } else if (packet.getType() == Command.QUIT) {
            sendAndClose(new byte[0]);
        } else if (packet.getType() == Command.CHANGE_USER) {
            closeHandler();
            startExchange(
                    LoginRequest.readChangeUser(packet, exchange.getRequest().capabilities()));
        } else {
            handler.handleCommand(packet);
        }
    }

    private void startExchange(LoginRequest request) {
        if (findTlsHandler() == null && !clientAddress.isLoopbackAddress()) {
            throw new SqlException(
                    ErrorCode.SECURE_TRANSPORT_REQUIRED,
                    "Connections from non-loopback address %s require TLS; enable it in the client"
                            .formatted(clientAddress.getHostAddress()));
        }
        exchange = new LoginExchange(request, greeting.nonce());
        if (exchange.hasProof()) {
            startLogin(exchange, request.response());
        } else {
            finishCommand(encodeReply(exchange::writeChallenge));
        }
    }

    private void startLogin(LoginExchange current, byte[] response) {
        Login login = current.createLogin(greeting.connectionId(), clientAddress.getHostAddress());
        handler = handlerFactory.startLogin(this, login, current.createProof(response, encodeServerCertificate()));
    }

    private void closeHandler() {
        if (handler != null) {
            handler.close();
            handler = null;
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

    private byte[] encodeReply(Consumer<PacketWriter> encoder) {
        PacketWriter out = new PacketWriter().setSequenceId(assembler.getNextSequenceId());
        encoder.accept(out);
        return out.drainBytes();
    }

    private void sendAndClose(byte[] packets) {
        if (!closed) {
            closed = true;
            sendPackets(packets).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private void reserveMemory(int payloadBytes) {
        PacketAssembler.checkLimit(
                payloadBytes, authenticated ? ServerProperties.MAX_PACKET_BYTES : SMALL_PACKET_BYTES);
        int additionalBytes = computeReservation(payloadBytes) - incompletePacketReservation;
        limits.getRequestMemory().reserveMemory(additionalBytes);
        reservedBytes += additionalBytes;
        incompletePacketReservation += additionalBytes;
    }

    private void releaseMemory(int byteCount) {
        reservedBytes -= byteCount;
        limits.getRequestMemory().releaseMemory(byteCount);
    }

    private static int computeReservation(int payloadBytes) {
        return Math.max(0, payloadBytes - SMALL_PACKET_BYTES);
    }
}
