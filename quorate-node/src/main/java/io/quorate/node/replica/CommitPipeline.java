package io.quorate.node.replica;

import io.quorate.base.ByteReader;
import io.quorate.base.ErrorCode;
import io.quorate.base.Futures;
import io.quorate.base.Majority;
import io.quorate.base.SqlException;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.commit.CommitService;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.protocol.ReplicationProtocol;
import io.quorate.store.payload.PayloadKind;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Moves writes and read confirmations from client threads to the protocol in batches.
 *
 * <p>While a batch is uncommitted, new requests only queue up and wake no thread. They form the next batch at its
 * commit, or after {@link #MAX_HOLD_NANOS}, which keeps several batches in flight on a slow network or disk.
 */
final class CommitPipeline implements CommitService {
    private static final long MAX_HOLD_NANOS = TimeUnit.MICROSECONDS.toNanos(Integer.getInteger("probe.hold", 1000));

    /**
     * A batch costs every node an fsync and several wake-ups. Holding the next one for this long per request makes
     * batches grow to the maximum hold above 15,000 requests/s, and delays nothing well below that rate.
     */
    private static final long PACING_NANOS_PER_REQUEST = TimeUnit.MICROSECONDS.toNanos(64);

    /** How long requests may wait for apply after a step-down. A switchover needs milliseconds of it. */
    private static final long STEP_DOWN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private enum RequestKind {
        WRITE,
        QUERY,
        READ,
        EPOCH_CHECK
    }

    /** Only a write has a {@code payload}. */
    private record Request(long epoch, byte @Nullable [] payload, RequestKind kind, Callback callback) {
        boolean awaitsApply() {
            return kind != RequestKind.EPOCH_CHECK;
        }
    }

    /** A read that waits for a ticket to be confirmed, or for an index to be applied. */
    private record WaitingRead(long threshold, Request request) {
        boolean isQuery() {
            return request.kind() == RequestKind.QUERY;
        }
    }

    private final ReplicationProtocol protocol;
    private final InputExecutor executor;
    private final ReplicaState state;
    private final ApplyFeeder feeder;
    private final CommitReplies replies;
    private final LongSupplier nanoClock;
    private final CommitClock commitClock;
    private final WriteAdmission admission = new WriteAdmission();
    /** Holds at most one request of each client session. */
    private final Queue<Request> requests = new MpscUnboundedArrayQueue<>(1024);

    private final AtomicBoolean drainExpected = new AtomicBoolean();

    // Confined to the replication thread.
    private final Queue<WaitingRead> unconfirmedReads = new ArrayDeque<>();
    private final Queue<WaitingRead> confirmedReads = new ArrayDeque<>();
    private final Queue<WaitingRead> switchoverReads = new ArrayDeque<>();
    private final UncommittedTraces traces = new UncommittedTraces();
    private final Queue<Request> deferredWrites = new ArrayDeque<>();
    private BooleanSupplier isLogBacklogFull = () -> false;
    private long lastAppendedIndex;
    private long nextBatchNanos;
    private boolean isPrimary;
    private boolean isDraining;
    private long stepDownNanos;
    private @Nullable Future<?> holdTimer;

    CommitPipeline(
            ReplicationProtocol protocol,
            InputExecutor executor,
            ReplicaState state,
            ApplyFeeder feeder,
            CommitReplies replies,
            LongSupplier nanoClock,
            CommitClock commitClock) {
        this.protocol = protocol;
        this.executor = executor;
        this.state = state;
        this.feeder = feeder;
        this.replies = replies;
        this.nanoClock = nanoClock;
        this.commitClock = commitClock;
        stepDownNanos = nanoClock.getAsLong();
    }

    @Override
    public long getWritableEpoch() {
        RoleState roleState = state.getRoleState();
        return roleState.role() == Role.PRIMARY ? roleState.epoch() : NO_EPOCH;
    }

    @Override
    public long getUnrestrictedEpoch() {
        long epoch = getWritableEpoch();
        return state.getMembership().hasPendingMembers() || state.findDistrustReason(epoch) != null ? NO_EPOCH : epoch;
    }

    @Override
    public long getVisibleIndex() {
        return replies.getVisibleIndex();
    }

    @Override
    public CompletableFuture<@Nullable Void> getVisibilityBarrier() {
        CompletableFuture<@Nullable SqlException> outcome = replies.findUnappliedAcknowledgement();
        return outcome == null
                ? Futures.COMPLETED
                : outcome.thenCompose(error -> error == null
                        ? Futures.COMPLETED
                        : CompletableFuture.<@Nullable Void>failedFuture(new SqlException(
                                ErrorCode.WRITE_REFUSED,
                                "Node %s serves no reads until it has applied the writes that it acknowledged as the primary; use another node"
                                        .formatted(state.getNodeId()),
                                error)));
    }

    @Override
    public long getCurrentEpoch() {
        return state.getRoleState().epoch();
    }

    @Override
    public SqlException createWriteRefusal() {
        RoleState roleState = state.getRoleState();
        String reason = switch (roleState.role()) {
            case REPLICA ->
                roleState.primary() == null
                        ? "no primary is known, because a failover is in progress or no majority is reachable"
                        : "the primary is " + describeMember(roleState.primary());
            case CANDIDATE, STARTING -> "its promotion is in progress; retry";
            case DRAINING -> "a switchover is in progress; retry on the new primary";
            case PRIMARY -> describeRefusalOfPrimary(roleState.epoch());
        };
        return new SqlException(
                ErrorCode.WRITE_REFUSED,
                "Node %s is read-only in epoch %d: %s".formatted(state.getNodeId(), roleState.epoch(), reason));
    }

    private String describeRefusalOfPrimary(long epoch) {
        if (state.isEpochClosed(epoch)) {
            return "a group repair has chosen another node; retry on the new primary";
        }
        String distrustReason = state.findDistrustReason(epoch);
        if (distrustReason != null) {
            return "it serves once the choice of its copy is committed; until then " + distrustReason;
        }
        Membership membership = state.getMembership();
        int memberCount = membership.members().size();
        return membership.hasPendingMembers()
                ? "the group was recovered or restored, and accepts writes once %d of its %d members hold the data; see 'quorate status'"
                        .formatted(Majority.computeSize(memberCount), memberCount)
                : "the statement began in an earlier epoch, or before the group accepted writes; retry";
    }

    private String describeMember(NodeId id) {
        Member member = state.getMembership().findMember(id);
        return member == null
                ? id.name()
                : id + " at "
                        + GroupMember.decodeDescriptor(id.name(), member.descriptor(), member.voter())
                                .sqlAddress();
    }

    @Override
    public void checkAccountsAreCurrent() {
        long epoch = getWritableEpoch();
        if (epoch == NO_EPOCH || state.findDistrustReason(epoch) != null) {
            checkReadable();
        }
    }

    @Override
    public void checkReadable() {
        String refusal = state.findReadRefusal();
        if (refusal != null) {
            throw new SqlException(ErrorCode.WRITE_REFUSED, "Node %s %s".formatted(state.getNodeId(), refusal));
        }
    }

    UncommittedTraces getTraces() {
        return traces;
    }

    WriteAdmission getAdmission() {
        return admission;
    }

    @Override
    public void reserveDiskSpace(byte[] writePayload, boolean addsData) {
        admission.reserveSpace(writePayload, addsData);
    }

    @Override
    public void submit(long epoch, byte[] payload, Callback callback) {
        queueRequest(new Request(
                epoch, commitClock.preparePayload(payload, callback.getAccount()), RequestKind.WRITE, callback));
    }

    @Override
    public void flushEntries() {
        executor.execute(() -> {
            if (holdTimer != null && !requests.isEmpty()) {
                holdTimer.cancel(false);
                drainRequests();
            }
        });
    }

    @Override
    public void confirmRead(long epoch, Callback callback) {
        queueRequest(new Request(epoch, null, RequestKind.READ, callback));
    }

    @Override
    public void confirmQuery(long epoch, Callback callback) {
        queueRequest(new Request(epoch, null, RequestKind.QUERY, callback));
    }

    @Override
    public void confirmEpoch(long epoch, Callback callback) {
        queueRequest(new Request(epoch, null, RequestKind.EPOCH_CHECK, callback));
    }

    private void queueRequest(Request request) {
        requests.add(request);
        if (!drainExpected.get() && drainExpected.compareAndSet(false, true)) {
            executor.execute(this::drainRequests);
        }
    }

    private void drainRequests() {
        long nowNanos = nanoClock.getAsLong();
        long previousIndex = lastAppendedIndex;
        int requestCount = requests.size();
        for (int remaining = requestCount; remaining > 0; remaining--) {
            Request request = requests.remove();
            if (request.kind() == RequestKind.WRITE && (!deferredWrites.isEmpty() || mustDefer(request))) {
                deferredWrites.add(request);
            } else {
                submitRequest(request, nowNanos);
            }
        }
        if (lastAppendedIndex != previousIndex) {
            io.quorate.base.Probe.record(3, lastAppendedIndex, nowNanos);
            admission.recordAppend(lastAppendedIndex);
            nextBatchNanos = nowNanos + requestCount * PACING_NANOS_PER_REQUEST;
            holdTimer = executor.scheduleInput(this::drainRequests, MAX_HOLD_NANOS);
            return;
        }
        holdTimer = null;
        drainExpected.set(false);
        if (!requests.isEmpty() && drainExpected.compareAndSet(false, true)) {
            executor.execute(this::drainRequests);
        }
    }

    /**
     * While {@code check} holds, writes wait and reads continue. The replicas can commit without this node's fsync, so
     * nothing else bounds the entries that a slow log keeps in memory.
     */
    void setLogBacklogCheck(BooleanSupplier check) {
        isLogBacklogFull = check;
    }

    /** A write of an epoch that has ended is refused at once. */
    private boolean mustDefer(Request write) {
        return isLogBacklogFull.getAsBoolean() && write.epoch() == getWritableEpoch();
    }

    private boolean canSubmitDeferredWrite() {
        return !deferredWrites.isEmpty() && !mustDefer(deferredWrites.element());
    }

    private void submitDeferredWrites() {
        long nowNanos = nanoClock.getAsLong();
        while (canSubmitDeferredWrite()) {
            submitRequest(deferredWrites.remove(), nowNanos);
        }
        if (isPrimary) {
            admission.recordAppend(lastAppendedIndex);
        }
    }

    private void submitRequest(Request request, long nowNanos) {
        byte[] payload = request.payload();
        if (isRefused(request)) {
            request.callback().complete(createWriteRefusal());
            return;
        }
        long result = payload == null
                ? protocol.requestReadConfirmation(request.epoch())
                : commitClock.appendPayload(request.epoch(), payload, timed -> protocol.submit(request.epoch(), timed));
        if (result == ReplicationProtocol.REFUSED) {
            request.callback().complete(createWriteRefusal());
        } else if (payload == null) {
            unconfirmedReads.add(new WaitingRead(result, request));
        } else {
            lastAppendedIndex = result;
            request.callback().recordAppend();
            traces.recordAppend(result, request.callback().getTrace());
            replies.addCommit(result, nowNanos, payload, request.callback());
        }
    }

    private boolean isRefused(Request request) {
        if (state.isEpochClosed(request.epoch())) {
            return true;
        }
        boolean isDistrusted = state.findDistrustReason(request.epoch()) != null;
        byte[] payload = request.payload();
        return payload == null
                ? isDistrusted
                : (isDistrusted || protocol.getMembership().hasPendingMembers()) && changesData(payload);
    }

    /** A repair and a snapshot for a pending member may need consistency checks and the group version. */
    private static boolean changesData(byte[] payload) {
        PayloadKind kind = PayloadKind.readHeader(new ByteReader(payload));
        return kind != PayloadKind.CHECK && kind != PayloadKind.GROUP_VERSION;
    }

    /** Starts the next batch if the last one is committed, and completes the reads that {@code appliedIndex} covers. */
    void completePoll(long appliedIndex) {
        admission.recordApply(appliedIndex, !requests.isEmpty() || !deferredWrites.isEmpty());
        if (canSubmitDeferredWrite()) {
            executor.runInput(this::submitDeferredWrites);
        }
        if (holdTimer != null
                && feeder.getCommitIndex() >= lastAppendedIndex
                && nanoClock.getAsLong() - nextBatchNanos >= 0) {
            holdTimer.cancel(false);
            executor.runInput(this::drainRequests);
        }
        while (!confirmedReads.isEmpty() && confirmedReads.element().threshold() <= appliedIndex) {
            confirmedReads.remove().request().callback().complete(null);
        }
        if (!isPrimary && nanoClock.getAsLong() - stepDownNanos >= STEP_DOWN_TIMEOUT_NANOS) {
            replies.abandonCommits("the primary stepped down before it could apply the entry");
            refuseReads(switchoverReads);
            refuseReads(confirmedReads);
        }
    }

    boolean hasReadsAwaitingApply() {
        return !confirmedReads.isEmpty();
    }

    /** Returns whether further writes are in progress, and no client waits for apply or is about to. */
    boolean allowsApplyDeferral() {
        return holdTimer != null
                && !replies.hasCommitsAwaitingApply()
                && unconfirmedReads.stream().noneMatch(read -> read.request().awaitsApply());
    }

    void confirmTickets(long ticket, long readIndex) {
        while (!unconfirmedReads.isEmpty() && unconfirmedReads.element().threshold() <= ticket) {
            Request request = unconfirmedReads.remove().request();
            if (request.awaitsApply()) {
                confirmedReads.add(new WaitingRead(readIndex, request));
            } else {
                request.callback().complete(null);
            }
        }
    }

    void confirmSwitchoverReads(long readIndex) {
        while (!switchoverReads.isEmpty()) {
            confirmedReads.add(
                    new WaitingRead(readIndex, switchoverReads.remove().request()));
        }
    }

    void handleRoleChange(Role role, String cause) {
        boolean wasPrimary = isPrimary;
        isPrimary = role == Role.PRIMARY || role == Role.DRAINING;
        if (wasPrimary && !isPrimary) {
            stepDownNanos = nanoClock.getAsLong();
        }
        if (!isPrimary) {
            // Another primary may replace the entries, so apply may never reach their indexes.
            admission.recordApply(Long.MAX_VALUE, false);
            traces.discardTraces();
            replies.handleStepDown(feeder.getCommitIndex(), "the primary stepped down (" + cause + ")");
            if (isDraining) {
                unconfirmedReads.stream().filter(WaitingRead::isQuery).forEach(switchoverReads::add);
                unconfirmedReads.removeIf(WaitingRead::isQuery);
            }
            refuseReads(unconfirmedReads);
        }
        isDraining = role == Role.DRAINING;
    }

    private void refuseReads(Queue<WaitingRead> reads) {
        while (!reads.isEmpty()) {
            reads.remove().request().callback().complete(createWriteRefusal());
        }
    }
}
