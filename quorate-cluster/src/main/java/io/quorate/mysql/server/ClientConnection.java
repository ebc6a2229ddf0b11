package io.quorate.mysql.server;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.quorate.base.SqlException;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketAssembler;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's socket or a router's stream. Passes one command at a time to a {@link CommandHandler}.
 *
 * <p>No command starts while the socket is unwritable, and reading stops while commands are queued, so a client that
 * does not read holds a bounded amount of memory. Methods are confined to the event loop unless they say otherwise.
 */
public final class ClientConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
    private static final int WRITE_TIMEOUT_SECONDS = 60;
    private static final int MAX_QUEUED_COMMANDS = 4;

    private final Channel channel;
    private final ChannelExecutor executor;
    private final String description;
    private final ListenerLimits limits;
    private final Function<ClientConnection, CommandHandler> handlerFactory;
    private final PacketAdmission admission;
    private final PacketAssembler assembler;
    private final DeferredInput deferredInput;
    private final Queue<Packet> queue = new ArrayDeque<>(MAX_QUEUED_COMMANDS);

    /** Not null while the connection counts toward the limit on connections. */
    private @Nullable CommandHandler handler;

    private @Nullable ChannelFuture lastWrite;
    private boolean tlsStarting;
    private boolean commandRunning;
    private boolean dispatching;
    private boolean reading;
    private boolean countsAsIdleAttachment;
    private boolean closeAfterCommand;
    private boolean closed;

    private int runningPacketReservation;
    private int replySequenceId = 1;

    /** The refusal of a packet, which is sent once the commands before that packet have been answered. */
    private @Nullable SqlException packetRefusal;

    /** {@code description} identifies the connection in log messages. */
    public ClientConnection(
            Channel channel,
            String description,
            ListenerLimits limits,
            Function<ClientConnection, CommandHandler> handlerFactory) {
        this.channel = channel;
        this.description = description;
        this.limits = limits;
        this.handlerFactory = handlerFactory;
        executor = new ChannelExecutor(channel);
        admission = new PacketAdmission(channel, executor, limits, this::readDeferredInput);
        assembler = new PacketAssembler(admission);
        deferredInput = new DeferredInput(channel.alloc(), limits.getDeferredInputMemory());
    }

    public Channel getChannel() {
        return channel;
    }

    /** Returns the thread-safe executor of the connection's event loop, which follows {@link #moveIfIdle}. */
    public Executor getExecutor() {
        return executor;
    }

    /**
     * Soon moves the connection to {@code target}, unless it then has work in progress. Otherwise {@code prepareMove} runs on the
     * present loop, and the move is certain if it returns true.
     */
    public void moveIfIdle(EventLoop target, BooleanSupplier prepareMove) {
        if (isIdle()) {
            executor.moveChannel(target, () -> isIdle() && prepareMove.getAsBoolean());
        }
    }

    /** Moves the connection, whose peer awaits the running command's response, and continues that command on {@code target}. */
    void continueCommandOn(EventLoop target, Runnable continuation) {
        executor.moveChannel(
                target,
                () -> true,
                () -> continueCommand(CompletableFuture.completedFuture(true), _ -> continuation.run()));
    }

    private boolean isIdle() {
        return !commandRunning
                && !closeAfterCommand
                && !closed
                && queue.isEmpty()
                && !admission.hasLargePacket()
                && (lastWrite == null || lastWrite.isDone());
    }

    /**
     * Sends whole packets. Large ones close the connection if the client does not read them in time, or, with error
     * 1041, if other clients' unread responses have used up the memory for them. Thread-safe.
     */
    public ChannelFuture sendPackets(byte[] packets) {
        return sendBytes(packets, error -> {
            PacketWriter out = new PacketWriter().setSequenceId(Packet.readSequenceId(packets));
            Responses.writeError(out, error);
            var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(out.drainBytes()));
        });
    }

    /** Like {@link #sendPackets}, but the bytes may start inside a packet, where no error can replace them. */
    public ChannelFuture sendFragment(byte[] fragment) {
        return sendBytes(fragment, _ -> {});
    }

    private ChannelFuture sendBytes(byte[] bytes, Consumer<SqlException> refusalAction) {
        int reservedBytes = PacketAdmission.computeReservation(bytes.length);
        if (reservedBytes == 0) {
            return channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
        }
        UnreadResponses.Reservation reservation;
        try {
            reservation = limits.getUnreadResponses()
                    .reserveMemory(
                            reservedBytes,
                            () -> closeWithWarning("other clients need the memory of its unread response"));
        } catch (SqlException e) {
            refusalAction.accept(e);
            closeWithWarning(e.getMessage());
            return channel.newFailedFuture(e);
        }
        ChannelFuture written = channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
        Future<?> timeout = channel.eventLoop()
                .schedule(
                        () -> closeWithWarning("no read within timeout=" + WRITE_TIMEOUT_SECONDS + " s"),
                        WRITE_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
        written.addListener(_ -> {
            timeout.cancel(false);
            reservation.release();
        });
        return written;
    }

    /**
     * Continues the running command on the event loop with the value of {@code result}, unless the connection has been
     * closed by then. A failure of either argument closes the connection.
     */
    public <T> void continueCommand(CompletableFuture<T> result, Consumer<T> continuation) {
        Runnable task = () -> {
            try {
                if (!closed) {
                    continuation.accept(result.join());
                }
            } catch (RuntimeException e) {
                handleFailure(result.isCompletedExceptionally() ? result.exceptionNow() : e);
            }
        };
        var _ = result.whenCompleteAsync((_, _) -> task.run(), channel.eventLoop());
    }

    /** Sends the last packets of the running command's response, if it has any, and starts the next command. */
    public void finishCommand(byte[] packets) {
        commandRunning = false;
        replySequenceId = 1;
        releaseCommandMemory();
        if (packets.length > 0) {
            if (closeAfterCommand) {
                sendAndClose(packets);
            } else {
                lastWrite = sendPackets(packets);
            }
        }
        dispatchQueuedPackets();
    }

    /** Releases the memory of the running command's packet, whose content the caller accounts for from now on. */
    public void releaseCommandMemory() {
        admission.releaseMemory(runningPacketReservation);
        runningPacketReservation = 0;
    }

    /** Counts this stream toward the limit on idle attachments instead of that on connections, if that has room. */
    public boolean tryCountAsIdleAttachment() {
        if (!countsAsIdleAttachment && limits.tryAcquireIdleAttachment()) {
            countsAsIdleAttachment = true;
            limits.releaseConnection();
        }
        return countsAsIdleAttachment;
    }

    /** Replaces the limit of max_allowed_packet. */
    public void setMaxPacketBytes(int byteCount) {
        admission.setMaxPacketBytes(byteCount);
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

    /** Records that the running command's response has been sent up to {@code sequenceId}, for {@link #closeWithError}. */
    public void setReplySequenceId(int sequenceId) {
        replySequenceId = sequenceId;
    }

    public void closeWithError(SqlException error) {
        sendAndClose(encodeReply(out -> Responses.writeError(out, error)));
    }

    /** Closes the socket at once. Thread-safe. */
    public void close() {
        executor.closeChannel();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        try {
            limits.acquireConnection();
        } catch (SqlException e) {
            PacketWriter out = new PacketWriter();
            Responses.writeError(out, e);
            sendAndClose(out.drainBytes());
            return;
        }
        handler = handlerFactory.apply(this);
        handler.start();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        admission.recordInput();
        receiveInput(input);
        updateAutoRead();
    }

    private void receiveInput(ByteBuf input) {
        if (deferredInput.isEmpty()) {
            readPackets(input);
        }
        if (closed || !input.isReadable()) {
            return;
        }
        try {
            deferredInput.appendInput(input);
        } catch (SqlException e) {
            if (admission.isWaiting()) {
                admission.resumeInput();
                receiveInput(input);
            } else {
                refusePacket(e);
            }
        }
    }

    private void readDeferredInput() {
        try {
            if (!reading && !deferredInput.isEmpty()) {
                deferredInput.readInput(this::readPackets);
            }
            updateAutoRead();
        } catch (RuntimeException e) {
            handleFailure(e);
        }
    }

    private void updateAutoRead() {
        channel.config()
                .setAutoRead(packetRefusal != null || (queue.size() < MAX_QUEUED_COMMANDS && !admission.isWaiting()));
    }

    /** Consumes {@code input} until the queue is full or a packet waits for memory. */
    private void readPackets(ByteBuf input) {
        reading = true;
        try {
            Packet packet;
            while (!closed && (packet = readPacket(input)) != null) {
                admission.finishPacket(packet);
                queue.add(packet);
                dispatchQueuedPackets();
                if (tlsStarting) {
                    tlsStarting = false;
                    // The rest of the input already belongs to the TLS handshake.
                    channel.pipeline().fireChannelRead(input.readRetainedSlice(input.readableBytes()));
                    return;
                }
            }
        } finally {
            reading = false;
        }
    }

    /** Returns null if no packet can be read now. Input after a refused packet is discarded. */
    private @Nullable Packet readPacket(ByteBuf input) {
        if (packetRefusal == null) {
            try {
                return queue.size() < MAX_QUEUED_COMMANDS ? assembler.readPacket(input) : null;
            } catch (SqlException e) {
                refusePacket(e);
            }
        }
        input.skipBytes(input.readableBytes());
        return null;
    }

    private void refusePacket(SqlException error) {
        packetRefusal = error;
        admission.finishPacket(new Packet(new byte[0], 0));
        dispatchQueuedPackets();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        dispatchQueuedPackets();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closed = true;
        runningPacketReservation = 0;
        admission.close();
        deferredInput.clear();
        if (handler != null) {
            if (countsAsIdleAttachment) {
                limits.releaseIdleAttachment();
            } else {
                limits.releaseConnection();
            }
            handler.close();
            handler = null;
        }
    }

    /** Netty omits {@link #channelInactive} for a channel that is closed just before a move. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        channelInactive(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        handleFailure(cause);
    }

    /** Finishes the running command, which is the client's first packet, and encrypts all that follows it. */
    void startTls(SslContext tlsContext) {
        channel.pipeline().addFirst(tlsContext.newHandler(channel.alloc()));
        tlsStarting = true;
        finishCommand(new byte[0]);
    }

    void setLargePacketsAllowed(boolean allowed) {
        admission.setLargePacketsAllowed(allowed);
    }

    private void closeWithWarning(String cause) {
        LOG.warn("closing connection: {}: {}", description, cause);
        close();
    }

    private void handleFailure(Throwable cause) {
        if (cause instanceof SqlException error) {
            closeWithError(error);
            return;
        }
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOG.warn("closing connection: {}", description, cause);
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
                runningPacketReservation = PacketAdmission.computeReservation(packet.payload().length);
                replySequenceId = packet.nextSequenceId();
                requireNonNull(handler).handleCommand(packet);
            }
            if (packetRefusal != null && !commandRunning && queue.isEmpty()) {
                replySequenceId = assembler.getNextSequenceId();
                closeWithError(packetRefusal);
            }
        } catch (RuntimeException e) {
            handleFailure(e);
        } finally {
            dispatching = false;
        }
        readDeferredInput();
    }

    byte[] encodeReply(Consumer<PacketWriter> encoder) {
        PacketWriter out = new PacketWriter().setSequenceId(replySequenceId);
        encoder.accept(out);
        return out.drainBytes();
    }

    void sendAndClose(byte[] packets) {
        if (!closed) {
            closed = true;
            sendPackets(packets).addListener(ChannelFutureListener.CLOSE);
        }
    }
}
