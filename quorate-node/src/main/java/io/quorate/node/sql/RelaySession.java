package io.quorate.node.sql;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitTag;
import io.quorate.mysql.Command;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PayloadReader;
import io.quorate.mysql.multiplex.Multiplexer;
import io.quorate.mysql.relay.RelayCodec;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.relay.RelayMessage.Attach;
import io.quorate.mysql.relay.RelayMessage.Request;
import io.quorate.mysql.relay.SessionState;
import io.quorate.mysql.server.ClientConnection;
import io.quorate.mysql.statement.StatementScanner;
import io.quorate.node.account.Account;
import io.quorate.node.account.Authenticator;
import io.quorate.sql.api.ResultSink;
import io.quorate.sql.api.Session;
import io.quorate.store.Store;
import io.quorate.store.payload.SessionResult;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One attachment of a router's session to this node. Confined to its connection's event loop.
 *
 * <p>A retried statement runs only if the replicated session results show that no earlier attempt committed. No
 * earlier attempt can commit after that lookup: an attachment runs statements in one epoch only, a primary has applied
 * all earlier epochs, and within an epoch an attachment starts only after the previous one has been released.
 */
final class RelaySession implements ResponseTarget {
    /** How long named locks are kept for a router that lost its connection. */
    static final Duration LOCK_RETENTION = Duration.ofSeconds(2);

    /** How long a killed session refuses the attachments of a router that has not read its error. */
    private static final Duration KILL_RETENTION = Duration.ofMinutes(1);

    private static final Duration ACTIVITY_REPORT_TIMEOUT = Duration.ofSeconds(1);

    private final ListenerContext context;
    private final ClientConnection connection;
    private final EventLoop eventLoop;
    private final Attach attach;
    private final Session session;
    private final CommandProcessor processor;
    private final IdleTimer idleTimer;
    private final Map<Long, byte[]> changedEntries = new HashMap<>();

    /** Completes when neither this attachment nor an earlier one has an unresolved commit or can start another. */
    private final CompletableFuture<@Nullable Void> released = new CompletableFuture<>();

    private CompletableFuture<@Nullable Void> predecessorReleased = CompletableFuture.completedFuture(null);
    private @Nullable Integer exportedStateVersion;
    private byte @Nullable [] exportedStatementState;

    /** The query whose remaining statements the router will request. */
    private byte[] commandPayload = new byte[0];

    /** Whether this node served reads when the running command began. */
    private boolean wasReadable;

    /** Whether the running command is a retried statement whose earlier outcome has not been looked up. */
    private boolean lookupPending;

    /** The writable epoch on which the running command relies; a read on the primary relies on it too. */
    private long commandEpoch;

    /** Whether an earlier attempt of the running statement has started a migration, which has no session result. */
    private boolean migrationReplayed;

    /** Whether the router learns when the running command computes. A first attempt is spared that cost. */
    private volatile boolean reportsActivity;

    private boolean running;
    private boolean terminated;

    private RelaySession(ListenerContext context, ClientConnection connection, Attach attach, Account account) {
        this.context = context;
        this.connection = connection;
        this.attach = attach.withoutEntries();
        eventLoop = connection.getChannel().eventLoop();
        int capabilities = attach.login().capabilities();
        session = context.openSession(attach.login(), account.role(), eventLoop, this::scheduleKill);
        ResponseWriter response =
                new ResponseWriter(session, capabilities, connection.getChannel(), this, context.statistics());
        processor = new CommandProcessor(session, capabilities, response, changedEntries::put, context);
        idleTimer = new IdleTimer(eventLoop, this::killSession);
    }

    /** Restores the session's state, replaces its previous attachment, and then answers the router. */
    static RelaySession open(
            ListenerContext context, ClientConnection connection, Attach attach, Authenticator.Acceptance acceptance) {
        // The check is atomic with the restoration, which takes over the connection id and the named locks.
        RelaySession opened = context.relaySessions().compute(attach.sessionId(), (_, predecessor) -> {
            if (predecessor != null && predecessor.attach.generation() >= attach.generation()) {
                throw new SqlException(ErrorCode.QUERY_INTERRUPTED, "The router has attached this session again");
            }
            if (context.killedSessionIds().contains(attach.sessionId())) {
                throw createKillError();
            }
            RelaySession successor = new RelaySession(context, connection, attach, acceptance.account());
            successor.replacePredecessor(predecessor, attach.state());
            return successor;
        });
        opened.acceptAttachment(acceptance);
        return opened;
    }

    private void acceptAttachment(Authenticator.Acceptance acceptance) {
        context.openLogins().addLogin(connection, new OpenLogins.Entry(acceptance.account(), true));
        var _ = predecessorReleased.thenRunAsync(
                () -> {
                    if (!terminated) {
                        sendReply(new RelayMessage.Attached(acceptance.certificateSignature(), collectUpdate()));
                        if (attach.idleMillis() > 0) {
                            idleTimer.addIdleTime(Duration.ofMillis(attach.idleMillis()));
                        }
                    }
                },
                eventLoop);
    }

    void executeRequest(Request request) {
        if (attach.isIdle()) {
            throw PayloadReader.createMalformedError("request on an idle attachment");
        }
        idleTimer.markBusy();
        if (request.retryAfterIndex() == Request.FIRST_ATTEMPT || attach.epoch() == Attach.READ_ONLY) {
            executeCommand(request, request.executable() ? _ -> false : sink -> reportAbandonment(request, sink));
            return;
        }
        // Without the confirmation, a deposed primary could miss a commit of a later epoch.
        context.backend()
                .commits()
                .confirmRead(
                        attach.epoch(),
                        error -> eventLoop.execute(() -> {
                            if (error == null) {
                                int type = request.command().getType();
                                lookupPending = type == Command.QUERY || type == Command.STMT_EXECUTE;
                                executeCommand(request, sink -> interceptRetry(request, sink));
                            } else {
                                sendReply(new RelayMessage.Refusal(error.getMessage()));
                            }
                        }));
    }

    void handleDisconnect() {
        if (!terminated && session.holdsNamedLocks() && !context.openLogins().isRevoked(connection)) {
            var _ = eventLoop.schedule(this::terminate, LOCK_RETENTION.toNanos(), TimeUnit.NANOSECONDS);
        } else {
            terminate();
        }
    }

    void terminate() {
        if (!terminated) {
            terminated = true;
            boolean wasIdle = !running;
            connection.close();
            context.openLogins().removeLogin(connection);
            idleTimer.cancel();
            session.close();
            if (wasIdle) {
                releaseAttachment();
            }
        }
    }

    @Override
    public ChannelFuture sendPart(byte[] bytes, boolean startsPacket) {
        return connection.sendPackets(RelayCodec.encodeMessage(new RelayMessage.ResponsePart(bytes)));
    }

    @Override
    public void reportHighMemoryUsage() {
        var _ = sendPart(new byte[0], true);
    }

    @Override
    public void reportActivity(boolean computing) {
        if (!reportsActivity) {
            return;
        }
        if (eventLoop.inEventLoop()) {
            var _ = connection.sendPackets(RelayCodec.encodeMessage(new RelayMessage.Activity(computing)));
            Multiplexer.flushConnection(connection.getChannel());
        } else if (!eventLoop.isShuttingDown()) {
            eventLoop.submit(() -> reportActivity(computing)).awaitUninterruptibly(ACTIVITY_REPORT_TIMEOUT.toMillis());
        }
    }

    @Override
    public void completeResponse(Completion completion) {
        running = false;
        reportsActivity = false;
        if (completion.nextStatementOffset() == 0) {
            commandPayload = new byte[0];
        }
        SqlException error = completion.error();
        boolean mayDenyEffect = error != null && mayDenyEarlierEffect(error);
        lookupPending = false;
        if (terminated) {
            releaseAttachment();
        } else if (error != null && mayDenyEffect) {
            // The router reports the outcome as unknown.
            connection.closeWithError(error);
            terminate();
        } else if (error == null || !(isCausedByStepDown(error) || isReadRefusal(error))) {
            sendReply(new RelayMessage.Response(
                    collectUpdate(),
                    completion.nextStatementOffset(),
                    completion.nextSequenceId(),
                    completion.packets()));
        } else if (error.getCode() == ErrorCode.WRITE_REFUSED && !session.hasCommittedImplicitly()) {
            sendReply(new RelayMessage.Refusal(error.getMessage()));
        } else {
            terminate();
        }
    }

    private void restoreState(SessionState state) {
        connection.releaseCommandMemory();
        session.requireEpoch(attach.epoch());
        session.setRouterSessionId(attach.sessionId());
        if (state.isNewSession() && !attach.login().database().isEmpty()) {
            session.useDatabase(attach.login().database());
        }
        Map<Long, byte[]> entries = new HashMap<>(state.entries());
        if (attach.isIdle()) {
            // Prepared statements would take memory from the sessions that have requests.
            entries.keySet().retainAll(Set.of(StateRecorder.SQL_STATE_KEY, StateRecorder.STATEMENT_STATE_KEY));
        }
        processor.restoreState(entries);
        changedEntries.clear();
        session.setLastInsertId(state.lastInsertId());
        session.setTransactionLost(state.inTransaction());
    }

    private void replacePredecessor(@Nullable RelaySession predecessor, SessionState state) {
        try {
            restoreState(state);
        } catch (RuntimeException e) {
            session.close();
            processor.closeStatements();
            throw e;
        }
        if (predecessor != null) {
            predecessorReleased = predecessor.released;
            predecessor.eventLoop.execute(predecessor::terminate);
        }
    }

    private void releaseAttachment() {
        processor.closeStatements();
        var _ = predecessorReleased.thenRun(() -> {
            context.relaySessions().remove(attach.sessionId(), this);
            released.complete(null);
        });
    }

    private void executeCommand(Request request, CommandProcessor.Interceptor interceptor) {
        if (terminated) {
            return;
        }
        if (request.command().payload().length > 0) {
            commandPayload = request.command().payload();
        }
        running = true;
        reportsActivity = request.retryAfterIndex() != Request.FIRST_ATTEMPT;
        reportActivity(true);
        migrationReplayed = false;
        wasReadable = attach.epoch() != Attach.READ_ONLY || isReadable();
        commandEpoch =
                attach.epoch() == Attach.READ_ONLY ? context.backend().commits().getWritableEpoch() : attach.epoch();
        session.setCommitTag(new CommitTag(attach.sessionId(), request.sequence()));
        Packet command = new Packet(commandPayload, request.command().nextSequenceId());
        if (!request.executable() && command.getType() == Command.STMT_PREPARE) {
            processor.refuseCommand(command, createAbandonmentError());
        } else {
            processor.executeCommand(command, request.statementOffset(), interceptor);
        }
    }

    private boolean interceptRetry(Request request, ResultSink sink) {
        lookupPending = false;
        migrationReplayed =
                context.backend().engine().hasMigration(new CommitTag(attach.sessionId(), request.sequence()));
        if (migrationReplayed) {
            // The implicit commit has succeeded, even if it had no writes and thus has no result.
            session.setTransactionLost(false);
        }
        return (!migrationReplayed && reportEarlierOutcome(request, sink)) || reportAbandonment(request, sink);
    }

    /** Answers a retried statement and returns true, if an earlier attempt is known to have committed it. */
    private boolean reportEarlierOutcome(Request request, ResultSink sink) {
        Store store = context.backend().store();
        SessionResult result = store.findSessionResult(attach.sessionId());
        if (result == null && store.getExpiredSessionIndex() > request.retryAfterIndex()) {
            session.markEarlierOutcomeUnknown();
        }
        if (result == null || result.sequence() < request.sequence() - 1) {
            return false;
        }
        session.setTransactionLost(false);
        if (result.sequence() < request.sequence()) {
            // Only the implicit commit that precedes the statement took effect. Error 1317 would deny that.
            if (!request.executable()) {
                session.markEarlierOutcomeUnknown();
            }
            return false;
        }
        sink.completeUpdate(session.recoverResult(result));
        return true;
    }

    private boolean reportAbandonment(Request request, ResultSink sink) {
        if (!request.executable()) {
            if (new Packet(commandPayload, 0).getType() == Command.QUERY
                    && StatementScanner.hasSessionReset(commandPayload, Math.max(request.statementOffset(), 1))) {
                // Ends the session, which no pool may reuse.
                session.markEarlierOutcomeUnknown();
            }
            failStatement(sink, createAbandonmentError());
        }
        return !request.executable();
    }

    private static SqlException createAbandonmentError() {
        return new SqlException(
                ErrorCode.QUERY_INTERRUPTED,
                "The statement had no effect and is not run again, because the nodes that ran it failed repeatedly; see 'quorate status' before repeating it");
    }

    private void failStatement(ResultSink sink, SqlException error) {
        session.recordFailure(error);
        sink.failStatement(error);
    }

    /** Returns whether a response with {@code error} could mislead the client about an earlier attempt. */
    private boolean mayDenyEarlierEffect(SqlException error) {
        return lookupPending
                || session.isEarlierOutcomeUnknown()
                || (migrationReplayed && !session.hasStartedDdl() && !isCausedByStepDown(error));
    }

    /** Returns whether {@code error} may mean that a read session needs another node, and not that it tried to write. */
    private boolean isReadRefusal(SqlException error) {
        return attach.epoch() == Attach.READ_ONLY
                && error.getCode() == ErrorCode.WRITE_REFUSED
                && (isVisibilityBarrierFailure(error) || !(wasReadable && isReadable()));
    }

    /** A former primary counts as readable while the writes that it acknowledged are unapplied. */
    private static boolean isVisibilityBarrierFailure(SqlException refusal) {
        return refusal.getCause() instanceof SqlException;
    }

    private boolean isReadable() {
        try {
            context.backend().commits().checkReadable();
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    private boolean isCausedByStepDown(SqlException error) {
        boolean isKilled =
                error.getCause() instanceof SqlException cause && cause.getCode() == ErrorCode.QUERY_INTERRUPTED;
        return (error.getCode() == ErrorCode.OUTCOME_UNKNOWN && !isKilled)
                || commandEpoch != context.backend().commits().getWritableEpoch();
    }

    private SessionState collectUpdate() {
        if (exportedStateVersion == null || exportedStateVersion != session.getStateVersion()) {
            exportedStateVersion = session.getStateVersion();
            changedEntries.put(StateRecorder.SQL_STATE_KEY, session.exportState());
        }
        byte[] statementState = session.exportStatementState();
        if (!Arrays.equals(statementState, exportedStatementState)) {
            exportedStatementState = statementState;
            changedEntries.put(StateRecorder.STATEMENT_STATE_KEY, statementState);
        }
        return new SessionState(
                session.hasLostTransaction() || session.hasTransactionState(),
                session.holdsNamedLocks() || processor.hasOpenCursors(),
                session.getLastInsertId(),
                context.backend().commits().getVisibleIndex(),
                changedEntries);
    }

    private void sendReply(RelayMessage reply) {
        byte[] packet = RelayCodec.encodeMessage(reply);
        changedEntries.clear();
        if (!terminated) {
            idleTimer.markIdle(session.getIdleTimeout());
        }
        connection.finishCommand(packet);
    }

    /** Thread-safe. */
    private void scheduleKill() {
        Set<Long> killedIds = context.killedSessionIds();
        long sessionId = attach.sessionId();
        if (killedIds.add(sessionId)) {
            var _ = eventLoop.schedule(
                    () -> killedIds.remove(sessionId), KILL_RETENTION.toNanos(), TimeUnit.NANOSECONDS);
        }
        eventLoop.execute(this::killSession);
    }

    private void killSession() {
        connection.closeWithError(createKillError());
        terminate();
    }

    private static SqlException createKillError() {
        return new SqlException(
                ErrorCode.QUERY_INTERRUPTED, "The connection was killed, exceeded wait_timeout, or lost its locks");
    }
}
