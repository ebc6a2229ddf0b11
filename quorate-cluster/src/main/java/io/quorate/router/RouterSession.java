package io.quorate.router;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.netty.channel.EventLoop;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.quorate.base.Deadline;
import io.quorate.base.ErrorCode;
import io.quorate.base.OperationException;
import io.quorate.base.SqlException;
import io.quorate.mysql.Packet;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.PasswordProof;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.relay.RelayMessage.Attach;
import io.quorate.mysql.relay.RelayMessage.Request;
import io.quorate.mysql.server.ClientConnection;
import io.quorate.mysql.server.CommandHandler;
import io.quorate.mysql.server.Handshake;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client's session, which outlives its streams to nodes. It keeps the state that the last response reported
 * and the unanswered request, and gives both to the next node. Confined to the client's event loop.
 */
final class RouterSession implements CommandHandler, NodeStream.Listener {
    /** How long a request waits for a node that can serve it. */
    static final Duration HOLD_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration FAILED_ROUTE_BACKOFF = Duration.ofSeconds(1);
    private static final Duration MAX_IDLE_ATTACHMENT_BACKOFF = Duration.ofSeconds(30);
    private static final SecureRandom RANDOM = new SecureRandom();

    /** What a connection's earlier logins have seen, by group. COM_CHANGE_USER starts a new session. */
    private static final AttributeKey<Map<String, Long>> OBSERVED_INDEXES = AttributeKey.valueOf("observed indexes");

    private final RouterContext router;
    private final GroupMonitor group;
    private final Handshake handshake;
    private final ClientConnection client;
    private final EventLoop eventLoop;
    private final Login login;
    private final PasswordProof proof;
    private final RoutePolicy policy;
    private final RetainedState state;
    private final long sessionId = RANDOM.nextLong();

    /** Not tried again before a wait for the next routing table, or before {@code failedRoutesExpiry}. */
    private final Set<Route> failedRoutes = new HashSet<>();

    private @Nullable PendingRequest request;
    private @Nullable NodeStream node;

    /** The refusal of a SET autocommit = 0 that was answered with success. It ends the session at the next command. */
    private @Nullable SqlException deferredRefusal;

    /** The route of {@code node} once it has attached the session. KILL reads it from other event loops. */
    private volatile @Nullable Route attachedRoute;

    private @Nullable CompletableFuture<@Nullable Void> primaryReadPermit;
    private @Nullable Deadline holdDeadline;
    private Deadline failedRoutesExpiry = Deadline.after(Duration.ZERO);
    private String lastFailure = "no node is available";
    /** The generation of the group to which the session belongs, or null while the nodes report none. */
    private @Nullable String groupId;

    private int generation;
    private long lastSequence;
    private long idleSinceNanos;
    private long readStartNanos;

    /** Whether {@code node} was chosen for a KILL, and may not have applied all that the session has seen. */
    private boolean attachedForKill;

    /** Whether {@code node} has an attachment that takes no request; see {@link Attach#isIdle}. */
    private boolean attachedIdle;

    private Duration idleAttachmentBackoff = FAILED_ROUTE_BACKOFF;
    private boolean idleAttachmentScheduled;
    private boolean loginAccepted;
    private boolean nodeIsNew;
    private boolean held;
    private boolean closed;

    RouterSession(
            RouterContext router,
            GroupMonitor group,
            Handshake handshake,
            Login login,
            PasswordProof proof,
            boolean writable) {
        this.router = router;
        this.group = group;
        this.handshake = handshake;
        client = handshake.getConnection();
        this.login = login;
        this.proof = proof;
        state = new RetainedState(router.limits().getRequestMemory());
        eventLoop = client.getChannel().eventLoop();
        state.observeIndex(getObservedIndexes().getOrDefault(group.getName(), 0L));
        policy = writable
                ? new RoutePolicy.Write()
                : new RoutePolicy.Read((sessionId >>> 2) | (long) findLoopIndex() << 62, router.config().zone());
    }

    private int findLoopIndex() {
        int index = 0;
        for (var loop : eventLoop.parent()) {
            if (loop.equals(eventLoop)) {
                break;
            }
            index++;
        }
        return index;
    }

    /** Has a node check the login. */
    @Override
    public void start() {
        group.addSession(login.connectionId(), this);
        routeRequest();
    }

    /** Makes the session leave its node if the routing table requires that. Thread-safe. */
    void scheduleRouteCheck() {
        eventLoop.execute(() -> {
            RoutingTable table = group.getTable();
            if (node != null && policy.isRouteLost(table, node.getRoute())) {
                // Neither a later epoch nor another attachment will fence the request before the client gets its error.
                if (hasUnknownOutcome()
                        && table.refusal() != null
                        && !table.reachableNodeIds().contains(node.getRoute().nodeId())) {
                    node.resetConnection();
                }
                handleNodeFailure("it is unreachable or no longer the primary");
            } else {
                expireFailedRoutes();
                attachIfIdle();
            }
        });
    }

    @Override
    public void handleCommand(Packet command) {
        router.metrics().commands().inc();
        if (deferredRefusal != null) {
            client.closeWithError(deferredRefusal);
            close();
            return;
        }
        request = new PendingRequest(
                command,
                0,
                lastSequence += Request.SEQUENCE_STEP,
                router.limits().getResponseMemory());
        routeRequest();
    }

    @Override
    public void handleMessage(RelayMessage message) {
        switch (message) {
            case RelayMessage.Response response -> handleResponse(requireNonNull(request), response);
            case RelayMessage.ResponsePart part ->
                handleResponsePart(requireNonNull(request), requireNonNull(node), part);
            case RelayMessage.Activity activity -> requireNonNull(request).recordActivity(activity.computing());
            case RelayMessage.Attached attached -> handleAttached(attached);
            case RelayMessage.Refusal refusal -> {
                if (attachedRoute != null) {
                    requireNonNull(request).recordRefusal();
                }
                markRouteFailed();
                handleNodeFailure(refusal.reason());
            }
            default -> throw new IllegalStateException("unexpected message from a node: " + message.getClass());
        }
    }

    @Override
    public void handleDisconnect(Throwable cause) {
        // No error can follow a partly forwarded response, whose last sequence id is unknown.
        if (cause instanceof SqlException error
                && !isAttachmentRefusal(error)
                && (request == null || !request.isStreaming())) {
            client.closeWithError(hasUnknownOutcome() ? createUnknownOutcomeError(error.getMessage()) : error);
            close();
            return;
        }
        if (attachedRoute == null) {
            markRouteFailed();
        }
        handleNodeFailure(OperationException.describeCause(cause));
    }

    @Override
    public void close() {
        closed = true;
        getObservedIndexes().put(group.getName(), state.getObservedIndex());
        group.removeSession(login.connectionId(), this);
        detachFromNode();
        state.releaseMemory();
    }

    private Map<String, Long> getObservedIndexes() {
        Attribute<Map<String, Long>> attribute = client.getChannel().attr(OBSERVED_INDEXES);
        attribute.compareAndSet(null, new HashMap<>());
        return attribute.get();
    }

    /** Returns whether {@code error} ends only an attachment, and not the session. */
    private boolean isAttachmentRefusal(SqlException error) {
        return attachedRoute == null
                && switch (error.getCode()) {
                    // A node can stop serving reads or step down while it checks the login or restores the session.
                    case WRITE_REFUSED -> true;
                    case TOO_MANY_CONNECTIONS, OUT_OF_RESOURCES -> attachedIdle;
                    default -> false;
                };
    }

    /** Returns whether the session fails if it gets no node. Named locks must be reclaimed in time. */
    private boolean needsNode() {
        return !loginAccepted || request != null || state.holdsResources();
    }

    /** Only a node can apply wait_timeout, KILL or a revoked password to an idle session. */
    private void attachIfIdle() {
        if (closed || held || node != null || needsNode()) {
            return;
        }
        Route route = policy.selectRoute(group.getTable(), failedRoutes);
        // The primary is spared the idle readers.
        if (route != null && (isWritable() || !route.isPrimary())) {
            attachToNode(route, false);
        } else {
            scheduleIdleAttachment();
        }
    }

    private void scheduleIdleAttachment() {
        if (!idleAttachmentScheduled) {
            idleAttachmentScheduled = true;
            var _ = eventLoop.schedule(
                    () -> {
                        idleAttachmentScheduled = false;
                        expireFailedRoutes();
                        attachIfIdle();
                    },
                    idleAttachmentBackoff.toNanos(),
                    TimeUnit.NANOSECONDS);
            idleAttachmentBackoff =
                    Collections.min(List.of(idleAttachmentBackoff.multipliedBy(2), MAX_IDLE_ATTACHMENT_BACKOFF));
        }
    }

    /** Sends the request, or first takes the next step toward a node that can serve it. */
    private void routeRequest() {
        boolean isAttaching = node != null && attachedRoute == null;
        if (closed || held || isAttaching || (node != null && request == null)) {
            return;
        }
        if (!needsNode()) {
            attachIfIdle();
            return;
        }
        RoutingTable table = group.getTable();
        // The primary of a replaced generation can stay writable, and have the higher epoch.
        if (closeIfGenerationReplaced(table.groupId())) {
            return;
        }
        RouterSession killTarget = findKillTarget();
        Route route = selectRoute(table, killTarget);
        if (route == null || (request != null && request.isAwaitingReachability() && table.refusal() == null)) {
            holdRequest(table, table.superseded());
        } else if (!route.equals(attachedRoute) || attachedIdle || (attachedForKill && killTarget == null)) {
            startHoldTimeout();
            attachToNode(route, killTarget != null && !isWritable());
        } else if (killTarget != null
                && isMoving(killTarget)
                && table.refusal() == null
                && requireNonNull(request).tryDelayKill()) {
            holdRequest(table, table.superseded());
        } else if (route.isPrimary()
                && !isWritable()
                && killTarget == null
                && requireNonNull(request).runsStatement()
                && !requestPrimaryReadPermit().isDone()) {
            lastFailure = "no replica is current, and the primary is at its limit of reads";
            holdRequest(table, CompletableFuture.anyOf(table.superseded(), requestPrimaryReadPermit()));
        } else {
            sendRequest(requireNonNull(request).startAttempt(table, nodeIsNew));
        }
    }

    /** A KILL goes to the node of {@code killTarget}, because only that node knows the session. */
    private @Nullable Route selectRoute(RoutingTable table, @Nullable RouterSession killTarget) {
        if (attachedRoute != null && (isWritable() || state.isInTransaction() || state.holdsResources())) {
            return attachedRoute;
        }
        Route killRoute = isWritable() || killTarget == null ? null : killTarget.attachedRoute;
        return killRoute != null && !failedRoutes.contains(killRoute)
                ? killRoute
                : policy.selectRoute(table, failedRoutes);
    }

    /** Returns the session of this router that the request kills. */
    private @Nullable RouterSession findKillTarget() {
        OptionalLong connectionId = request == null ? OptionalLong.empty() : request.findKillTarget();
        return connectionId.isPresent() ? group.findSession(connectionId.getAsLong()) : null;
    }

    /** Returns whether {@code target} has yet to attach to a node on which this session could kill it. */
    private boolean isMoving(RouterSession target) {
        return isWritable()
                ? target.isWritable() && !Objects.equals(target.attachedRoute, attachedRoute)
                : target.attachedRoute == null;
    }

    /** Returns whether it has closed the session, whose reads, writes and locks may not exist in {@code currentGroupId}. */
    private boolean closeIfGenerationReplaced(@Nullable String currentGroupId) {
        if (!loginAccepted || groupId == null || currentGroupId == null || currentGroupId.equals(groupId)) {
            return false;
        }
        client.closeWithError(createRequestError("it was recovered or restored during this session; connect again"));
        close();
        return true;
    }

    private void attachToNode(Route route, boolean forKill) {
        String currentGroupId = group.getTable().groupId();
        if (closeIfGenerationReplaced(currentGroupId)) {
            return;
        }
        if (currentGroupId != null) {
            groupId = currentGroupId;
        }
        detachFromNode();
        Attach attach = new Attach(
                sessionId,
                ++generation,
                isWritable() ? route.epoch() : Attach.READ_ONLY,
                login,
                proof,
                forKill ? state.createSnapshot(0) : state.createSnapshot(),
                loginAccepted && request == null
                        ? Math.max(1, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - idleSinceNanos))
                        : 0,
                new RelayMessage.GroupIdentity(group.getName(), groupId));
        node = NodeStream.open(eventLoop, router, route, attach, this);
        nodeIsNew = true;
        attachedForKill = forKill;
        attachedIdle = attach.isIdle();
    }

    private void handleAttached(RelayMessage.Attached attached) {
        attachedRoute = requireNonNull(node).getRoute();
        idleAttachmentBackoff = FAILED_ROUTE_BACKOFF;
        state.applyUpdate(attached.update());
        if (request != null) {
            routeRequest();
            return;
        }
        endHold();
        if (!loginAccepted) {
            loginAccepted = true;
            idleSinceNanos = System.nanoTime();
            handshake.acceptLogin(attached.certificateSignature());
        }
    }

    private void sendRequest(Request attempt) {
        if (attempt.retryAfterIndex() != Request.FIRST_ATTEMPT) {
            router.metrics().retries().inc();
        }
        nodeIsNew = false;
        holdDeadline = null;
        readStartNanos = isWritable() ? 0 : System.nanoTime();
        requireNonNull(node).sendMessage(attempt);
    }

    private void handleResponsePart(PendingRequest pending, NodeStream stream, RelayMessage.ResponsePart part) {
        if (pending.isBinlogDump()) {
            stream.raiseWindow();
        }
        stream.pauseUntil(client.sendFragment(pending.addResponsePart(part.packets())));
    }

    private void handleResponse(PendingRequest answered, RelayMessage.Response response) {
        state.applyUpdate(response.update());
        releasePrimaryReadPermit();
        idleSinceNanos = System.nanoTime();
        if (!isWritable()) {
            group.recordRead(requireNonNull(node).getRoute().nodeId(), idleSinceNanos - readStartNanos);
        }
        byte[] packets = answered.prependBufferedParts(response.packets());
        answered.discardBufferedParts();
        if (response.nextStatementOffset() == 0) {
            finishRequest(packets);
        } else {
            // The next statement waits until the client's socket has taken this response, which bounds the memory.
            request = null;
            client.setReplySequenceId(response.nextSequenceId());
            client.sendPackets(packets).addListener(written -> {
                // The client must not get an error for a statement that then runs.
                if (written.isSuccess()) {
                    request = answered.createContinuation(response, lastSequence += Request.SEQUENCE_STEP);
                    routeRequestOrClose();
                } else {
                    client.close();
                }
            });
        }
    }

    private void finishRequest(byte[] packets) {
        request = null;
        endHold();
        client.finishCommand(packets);
    }

    private void handleNodeFailure(String cause) {
        String nodeId = requireNonNull(node).getRoute().nodeId();
        lastFailure = "node " + nodeId + ": " + cause;
        if (request != null) {
            // The monitor can notice a node's death before this session's own connection does.
            request.recordNodeLoss(nodeId, node.hasLostConnection() || group.isDisconnected(nodeId), group.getTable());
        }
        closeNodeStream();
        if (request == null || request.canRetry()) {
            routeRequest();
        } else if (request.isStreaming()) {
            client.close();
        } else {
            failRequest(lastFailure);
        }
    }

    /** Routes the request again after {@code event}, within the limits on time and memory. */
    private void holdRequest(RoutingTable table, CompletableFuture<?> event) {
        Deadline deadline = startHoldTimeout();
        int sizeBytes = request == null ? 0 : request.getSizeBytes();
        if (table.refusal() != null || deadline.isExpired()) {
            failRequest(requireNonNullElse(table.refusal(), lastFailure));
            return;
        }
        try {
            group.getHeldMemory().reserveMemory(sizeBytes);
        } catch (SqlException e) {
            failRequest(e.getMessage());
            return;
        }
        held = true;
        router.metrics().holds().inc();
        var _ = event.whenCompleteAsync((_, _) -> resumeRequest(sizeBytes), eventLoop);
    }

    /** Keeps the deadline of an earlier call for the same attempt. */
    private Deadline startHoldTimeout() {
        if (holdDeadline == null) {
            holdDeadline = Deadline.after(HOLD_TIMEOUT);
        }
        return holdDeadline;
    }

    private void resumeRequest(int heldBytes) {
        group.getHeldMemory().releaseMemory(heldBytes);
        held = false;
        failedRoutes.clear();
        routeRequestOrClose();
    }

    /** For callbacks of futures, whose exceptions would leave the client without an answer. */
    private void routeRequestOrClose() {
        try {
            routeRequest();
        } catch (RuntimeException e) {
            client.getChannel().pipeline().fireExceptionCaught(e);
        }
    }

    private void endHold() {
        holdDeadline = null;
        expireFailedRoutes();
    }

    private void expireFailedRoutes() {
        if (!failedRoutes.isEmpty() && failedRoutesExpiry.isExpired()) {
            failedRoutes.clear();
        }
    }

    private void markRouteFailed() {
        failedRoutes.add(requireNonNull(node).getRoute());
        failedRoutesExpiry = Deadline.after(FAILED_ROUTE_BACKOFF);
    }

    private void failRequest(String cause) {
        router.metrics().refusals().inc();
        SqlException error = createRequestError(cause);
        if (request != null
                && (request.canBeDropped() || request.onlyDisablesAutocommit())
                && !hasUnknownOutcome()
                && !state.holdsResources()) {
            // Django reconnects after a failure in a transaction, but not after one of the statement that begins it.
            deferredRefusal = request.onlyDisablesAutocommit() ? error : null;
            releasePrimaryReadPermit();
            idleSinceNanos = System.nanoTime();
            scheduleIdleAttachment();
            finishRequest(deferredRefusal == null ? request.encodeError(error) : request.encodeAutocommitOff());
        } else {
            client.closeWithError(error);
            close();
        }
    }

    private SqlException createRequestError(String cause) {
        String message = "group %s is unavailable: %s; see 'quorate status %1$s'".formatted(group.getName(), cause);
        return hasUnknownOutcome()
                ? createUnknownOutcomeError(message)
                : new SqlException(ErrorCode.WRITE_REFUSED, "The request was not executed, because " + message);
    }

    private boolean hasUnknownOutcome() {
        return isWritable() && request != null && request.hasUnknownOutcome();
    }

    private static SqlException createUnknownOutcomeError(String cause) {
        return new SqlException(ErrorCode.OUTCOME_UNKNOWN, "The outcome of the statement is unknown: " + cause);
    }

    private void detachFromNode() {
        if (node != null && attachedRoute != null && state.holdsResources()) {
            node.sendMessage(new RelayMessage.Detach());
        }
        closeNodeStream();
    }

    private void closeNodeStream() {
        if (request != null) {
            request.discardBufferedParts();
        }
        if (node != null) {
            node.close();
            node = null;
            attachedRoute = null;
            releasePrimaryReadPermit();
        }
    }

    private boolean isWritable() {
        return policy instanceof RoutePolicy.Write;
    }

    /** Keeps the position in the queue of an earlier call. */
    private CompletableFuture<@Nullable Void> requestPrimaryReadPermit() {
        if (primaryReadPermit == null) {
            primaryReadPermit = group.getPrimaryReadPermits().requestPermit();
        }
        return primaryReadPermit;
    }

    private void releasePrimaryReadPermit() {
        if (primaryReadPermit != null) {
            group.getPrimaryReadPermits().releasePermit(primaryReadPermit);
            primaryReadPermit = null;
        }
    }
}
