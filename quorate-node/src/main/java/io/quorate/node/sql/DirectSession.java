package io.quorate.node.sql;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.quorate.mysql.Packet;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.server.ClientConnection;
import io.quorate.mysql.server.CommandHandler;
import io.quorate.mysql.server.Handshake;
import io.quorate.node.account.Account;
import io.quorate.node.account.Authenticator;
import io.quorate.sql.api.Session;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The session of a client that is connected to this node without a router. Confined to its event loop, which can change between commands. */
final class DirectSession implements CommandHandler, ResponseTarget {

    private final ClientConnection connection;
    private final OpenLogins openLogins;
    private final Session session;
    private final CommandProcessor processor;
    private final IdleTimer idleTimer;
    private final Supplier<EventLoop> loopSelector;
    private @Nullable Packet runningCommand;
    private boolean closed;

    private DirectSession(
            ListenerContext context,
            ClientConnection connection,
            Login login,
            Account account,
            Supplier<EventLoop> loopSelector) {
        this.loopSelector = loopSelector;
        this.connection = connection;
        openLogins = context.openLogins();
        Channel channel = connection.getChannel();
        session = context.openSession(login, account.role(), connection.getExecutor(), connection::close);
        ResponseWriter response =
                new ResponseWriter(session, login.capabilities(), channel, this, context.statistics());
        processor = new CommandProcessor(session, login.capabilities(), response, StateRecorder.DISCARDING, context);
        idleTimer = new IdleTimer(channel.eventLoop(), connection::close);
        idleTimer.markIdle(session.getIdleTimeout());
    }

    /** Opens the session of an authenticated client, and completes its login. */
    static void open(
            ListenerContext context,
            Handshake handshake,
            Login login,
            Authenticator.Acceptance acceptance,
            Supplier<EventLoop> loopSelector) {
        ClientConnection connection = handshake.getConnection();
        Account account = acceptance.account();
        DirectSession direct = new DirectSession(context, connection, login, account, loopSelector);
        handshake.startSession(direct);
        if (!login.database().isEmpty()) {
            direct.session.useDatabase(login.database());
        }
        context.openLogins().addLogin(connection, new OpenLogins.Entry(account, false));
        handshake.acceptLogin(acceptance.certificateSignature());
    }

    @Override
    public void handleCommand(Packet command) {
        idleTimer.markBusy();
        executeStatement(command, 0);
    }

    @Override
    public ChannelFuture sendPart(byte[] bytes, boolean startsPacket) {
        return startsPacket ? connection.sendPackets(bytes) : connection.sendFragment(bytes);
    }

    @Override
    public void completeResponse(Completion completion) {
        byte[] payload = requireNonNull(runningCommand).payload();
        runningCommand = null;
        if (closed) {
            processor.closeStatements();
        } else if (completion.nextStatementOffset() == 0) {
            idleTimer.markIdle(session.getIdleTimeout());
            connection.finishCommand(completion.packets());
            moveToSelectedLoop();
        } else {
            // A new task for each statement bounds the stack depth and lets other connections run in between.
            Runnable next = () -> executeStatement(
                    new Packet(payload, completion.nextSequenceId()), completion.nextStatementOffset());
            connection.sendPackets(completion.packets()).addListener(written -> {
                if (written.isSuccess()) {
                    connection.getChannel().eventLoop().execute(next);
                } else {
                    connection.close();
                }
            });
        }
    }

    @Override
    public void close() {
        closed = true;
        openLogins.removeLogin(connection);
        idleTimer.cancel();
        session.close();
        if (runningCommand == null) {
            processor.closeStatements();
        }
    }

    private void moveToSelectedLoop() {
        EventLoop selected = loopSelector.get();
        if (!selected.inEventLoop()) {
            connection.moveIfIdle(selected, () -> {
                if (!closed) {
                    idleTimer.moveTo(selected);
                }
                return !closed;
            });
        }
    }

    private void executeStatement(Packet command, int statementOffset) {
        if (!closed) {
            runningCommand = command;
            processor.executeCommand(command, statementOffset, CommandProcessor.Interceptor.NONE);
        }
    }
}
