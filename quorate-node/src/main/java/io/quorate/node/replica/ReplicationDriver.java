package io.quorate.node.replica;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.NodeConfig;
import io.quorate.commit.CommitService;
import io.quorate.log.CommittedLogReader;
import io.quorate.log.DurableLog;
import io.quorate.log.LogFiles;
import io.quorate.log.LogListener;
import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.node.eligibility.NodeEligibility;
import io.quorate.node.peer.PeerListener;
import io.quorate.node.peer.PeerMessenger;
import io.quorate.node.peer.PeerNetwork;
import io.quorate.node.peer.PeerTransport;
import io.quorate.node.snapshot.SnapshotInstaller;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Readiness;
import io.quorate.replication.RecoveredState;
import io.quorate.replication.ReplicationListener;
import io.quorate.replication.ReplicationSettings;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.budget.DiskDecision;
import io.quorate.replication.budget.DiskDecision.Participation;
import io.quorate.replication.budget.RetainedLog;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message;
import io.quorate.replication.protocol.ReplicationEngine;
import io.quorate.replication.protocol.ReplicationProtocol;
import io.quorate.store.AppliedEpoch;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects the I/O-free protocol to the log, the peers and the apply thread. Its state is confined to the replication
 * thread.
 */
public final class ReplicationDriver implements AutoCloseable {
    /**
     * The components that a driver uses and does not own.
     *
     * @param admissionCheck returns why the group accepts no new member and no new vote, or null
     * @param slowCauseFinder returns why a member is slow, or null
     * @param failureHandler stops the node
     */
    public record Dependencies(
            LogFiles logFiles,
            Store store,
            PeerNetwork network,
            ApplyLoop applyLoop,
            SnapshotInstaller snapshots,
            EventHistory events,
            ConditionTracker conditions,
            BooleanSupplier isDiskStalled,
            BooleanSupplier isWarmingUp,
            Supplier<@Nullable String> admissionCheck,
            Function<NodeId, @Nullable String> slowCauseFinder,
            LongConsumer syncLatencyRecorder,
            LongConsumer commitLatencyRecorder,
            Consumer<Throwable> failureHandler) {}

    private static final Logger LOG = LoggerFactory.getLogger(ReplicationDriver.class);
    private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(30);

    /** The flags that {@link #pollReadiness} samples. */
    private static final int POLLED_FLAGS = ConditionFlag.LOG_WAITING_FOR_SPACE.getMask()
            | ConditionFlag.DISK_STALLED.getMask()
            | ConditionFlag.WRITES_STAGED.getMask()
            | ConditionFlag.APPLY_STOPPED.getMask()
            | ConditionFlag.APPLY_BLOCKED.getMask()
            | ConditionFlag.APPLY_QUEUE_FULL.getMask()
            | ConditionFlag.WARMING_UP.getMask();

    private final Store store;
    private final ApplyLoop applyLoop;
    private final LogRetention retention;
    private final ReplayTimeLimit replayTimeLimit;
    private final ReplicationExecutor executor;
    private final ReplicaState state;
    private final DurableLog log;
    private final PeerTransport transport;
    private final CommitReplies replies;
    private final ApplyFeeder feeder;
    private final PromotionRecorder promotions;
    private final ReplicationProtocol protocol;
    private final CommitPipeline commits;
    private final ReplicaHandle handle;
    private final TableRepair tableRepair;
    private final ConditionTracker conditions;
    private final BooleanSupplier isDiskStalled;
    private final BooleanSupplier isWarmingUp;
    private final ReadGate readGate = new ReadGate(System.nanoTime());
    private long snapshotIndex;
    private Readiness readiness = Readiness.READY;
    /** Confined to the thread of {@link #maintainStorage}. */
    private Deadline repairDeadline = Deadline.after(REPAIR_TIMEOUT);

    private BooleanSupplier isMemoryUsageHigh = () -> false;
    private BooleanSupplier areWorkersSaturated = () -> false;
    private BooleanSupplier hasTableHolds = () -> false;
    /** While false, the apply thread does not wake this one, and the next poll reads the applied index. */
    private volatile boolean awaitingApply;

    private volatile double replayDelayFactor;

    public ReplicationDriver(NodeConfig node, ReplicationSettings settings, Dependencies dependencies) {
        NodeId id = new NodeId(node.id());
        RecoveredState recovered = dependencies
                .logFiles()
                .getRecoveredState()
                .withAppliedEpoch(AppliedEpoch.readEpoch(dependencies.store()));
        store = dependencies.store();
        applyLoop = dependencies.applyLoop();
        conditions = dependencies.conditions();
        isDiskStalled = dependencies.isDiskStalled();
        isWarmingUp = dependencies.isWarmingUp();

        executor = new ReplicationExecutor(
                dependencies.network().getEventLoop(), this::pollProtocol, dependencies.failureHandler());
        state = new ReplicaState(id, recovered.state().epoch(), conditions);
        log = new DurableLog(dependencies.logFiles(), executor, new DiskInputs(), dependencies.syncLatencyRecorder());
        transport = new PeerTransport(dependencies.network(), new PeerInputs());
        replies = new CommitReplies(applyLoop, dependencies.commitLatencyRecorder());
        feeder = new ApplyFeeder(log::readEntries, applyLoop, replies, System::nanoTime);
        promotions = new PromotionRecorder(
                node, dependencies.events(), executor::getRecentStallMillis, dependencies.slowCauseFinder());
        protocol = new ReplicationEngine(
                id, settings, recovered, log, transport, new ProtocolEffects(), new SecureRandom());
        CommitClock commitClock =
                new CommitClock(InstantSource.system(), store::getGroupVersion, store::getCommitTimeMicros);
        commits = new CommitPipeline(protocol, executor, state, feeder, replies, System::nanoTime, commitClock);
        commits.setLogBacklogCheck(log::isBacklogFull);
        handle = new ReplicaHandle(
                protocol, executor, state, feeder, transport, log::createCommittedReader, dependencies);
        tableRepair = new TableRepair(dependencies.store(), dependencies.snapshots(), handle);
        retention = new LogRetention(
                log,
                dependencies.logFiles(),
                dependencies.store(),
                index -> executor.execute(() -> protocol.trimLog(index)));
        replayTimeLimit = new ReplayTimeLimit(store, applyLoop::measureProcessorNanos);
    }

    /**
     * Starts the protocol and the apply thread. Every entry handler must have been registered.
     *
     * @param isMemoryUsageHigh whether a garbage collection could currently outlast the replicas' timeout
     * @param areWorkersSaturated whether long statements are queued. Their collections outlast that timeout only on a
     *     saturated host, which recent stalls indicate (journal/small-profile.md)
     * @param hasTableHolds whether a schema change or a table lock may be waiting for the apply of earlier writes
     */
    public void start(
            BooleanSupplier isMemoryUsageHigh, BooleanSupplier areWorkersSaturated, BooleanSupplier hasTableHolds) {
        this.isMemoryUsageHigh = isMemoryUsageHigh;
        this.areWorkersSaturated = areWorkersSaturated;
        this.hasTableHolds = hasTableHolds;
        applyLoop.start(() -> {
            if (awaitingApply) {
                executor.execute(executor::requestPoll);
            }
        });
        executor.start();
    }

    public Replica getReplica() {
        return handle;
    }

    public FaultInjection getFaultInjection() {
        return handle;
    }

    public TableRepair getTableRepair() {
        return tableRepair;
    }

    public CommitService getCommitService() {
        return commits;
    }

    public PeerMessenger getMessenger() {
        return transport.getApplicationMessenger();
    }

    public PeerMessenger getStorageMessenger() {
        return transport.getStorageMessenger();
    }

    public PeerMessenger getHealthMessenger() {
        return transport.getHealthMessenger();
    }

    /** See {@link DurableLog#measureSyncAgeNanos}. */
    public long measureSyncAgeNanos() {
        return log.measureSyncAgeNanos();
    }

    public RetainedLog getRetainedLog() {
        return log;
    }

    /** See {@link DurableLog#createCommittedReader}. */
    public CommittedLogReader createCommittedReader(long firstIndex) {
        return log.createCommittedReader(firstIndex);
    }

    public WriteAdmission getWriteAdmission() {
        return commits.getAdmission();
    }

    /** The next {@link #maintainStorage} trims the log. */
    public void followDiskDecision(DiskDecision decision) {
        retention.setTrimIndex(decision.trimIndex());
        Participation participation = decision.participation();
        boolean hasChanged = conditions.setFlags(
                ConditionFlag.DISK_EXHAUSTED.getMask() | ConditionFlag.DISK_LOW.getMask(),
                ConditionFlag.DISK_EXHAUSTED.getMaskIf(participation == Participation.SUSPENDED)
                        | ConditionFlag.DISK_LOW.getMaskIf(participation == Participation.REPLICA_ONLY));
        if (hasChanged) {
            executor.execute(state::pollReadRefusal);
        }
    }

    /** See {@link ReplicationProtocol#setFullPeers}. */
    public void setFullPeers(Set<NodeId> peers) {
        executor.execute(() -> protocol.setFullPeers(peers));
    }

    /** See {@link ApplyLoop#setReplayDelayFactor}. It applies only while this node follows a primary. */
    public void setReplayDelayFactor(double factor) {
        replayDelayFactor = factor;
    }

    /** See {@link DurableLog#isDiskFull}. */
    public boolean isLogWaitingForSpace() {
        return log.isDiskFull();
    }

    /** See {@link DurableLog#deleteSpareSegments}. */
    public void deleteSpareSegments() {
        log.deleteSpareSegments();
    }

    /** Flushes the tables and trims the log as needed. Call it periodically, on a thread that may block. */
    public void maintainStorage() {
        if (!store.isApplyStopped() || state.getRoleState().primary() != null) {
            repairDeadline = Deadline.after(REPAIR_TIMEOUT);
        } else if (repairDeadline.isExpired()) {
            // A repair needs a primary. Only reopening the store resumes apply after a read error that has passed.
            executor.execute(() -> {
                throw OperationException.ofFailure("apply has stopped on damaged tables, and the group has no primary");
            });
        }
        retention.enforceLimits();
        if (!store.isApplyStopped()) {
            replayTimeLimit.flushIfDue();
        }
    }

    private int pollProtocol() {
        io.quorate.base.Probe.watchThread();
        long appliedIndex = applyLoop.getAppliedIndex();
        protocol.onApplied(appliedIndex);
        long partCount = applyLoop.getPartCount();
        protocol.onApplyProgress(partCount);
        feeder.recordApplyProgress(partCount);
        log.setAppliedIndex(appliedIndex);
        state.pollReadRefusal();
        pollReadiness();
        protocol.setLongPauseExpected(isMemoryUsageHigh.getAsBoolean()
                || (areWorkersSaturated.getAsBoolean() && executor.hasStalledRecently()));
        int delayMillis = protocol.poll(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        transport.flushMessages();

        Role role = state.getRoleState().role();
        applyLoop.setDelayNanos(role == Role.REPLICA ? handle.getApplyDelayNanos() : 0);
        // Without a primary, the group may be waiting for this node's tables.
        applyLoop.setReplayDelayFactor(
                role == Role.REPLICA && state.getRoleState().primary() != null ? replayDelayFactor : 0);
        boolean paused =
                tableRepair.isApplyPaused() && !replies.hasUnqueuedCommits() && !commits.hasReadsAwaitingApply();
        feeder.queueEntries(paused ? Long.MAX_VALUE : snapshotIndex);
        commits.completePoll(appliedIndex);
        pollReadGate(role);
        awaitingApply = role == Role.STARTING
                || !state.isServingReads()
                || feeder.hasUnqueuedEntries()
                || commits.hasReadsAwaitingApply();
        applyLoop.setDeferralAllowed(!awaitingApply && mayDeferApply(role));
        if (awaitingApply && applyLoop.getAppliedIndex() > appliedIndex) {
            executor.requestPoll();
        }
        return delayMillis;
    }

    private void pollReadGate(Role role) {
        long nowNanos = System.nanoTime();
        protocol.findCommitIndexWithoutPrimary().ifPresent(index -> readGate.recordCommitIndex(index, nowNanos));
        boolean allowsReads = readGate.allowsReads(role, store.getServedIndex(), handle.getApplyDelayNanos(), nowNanos);
        if (allowsReads) {
            state.publishReadDeadline(readGate.getReadDeadlineNanos());
        }
        setCaughtUp(allowsReads);
        if (readGate.takeBarrierRequest()) {
            protocol.requestReadBarrier();
        }
    }

    private boolean mayDeferApply(Role role) {
        return role == Role.REPLICA
                || (role == Role.PRIMARY && commits.allowsApplyDeferral() && !hasTableHolds.getAsBoolean());
    }

    private void setCaughtUp(boolean isCaughtUp) {
        if (state.isCaughtUp() != isCaughtUp) {
            state.publishCaughtUp(isCaughtUp);
            applyLoop.setReportsLag(isCaughtUp);
        }
    }

    /** Call it after reading the applied index, which the protocol must not take for servable while writes are staged. */
    private void pollReadiness() {
        conditions.setFlags(
                POLLED_FLAGS,
                ConditionFlag.LOG_WAITING_FOR_SPACE.getMaskIf(log.isDiskFull())
                        | ConditionFlag.DISK_STALLED.getMaskIf(isDiskStalled.getAsBoolean())
                        | ConditionFlag.WRITES_STAGED.getMaskIf(store.hasStagedWrites())
                        | ConditionFlag.APPLY_STOPPED.getMaskIf(store.isApplyStopped())
                        | ConditionFlag.APPLY_BLOCKED.getMaskIf(applyLoop.isBlocked() || tableRepair.isApplyPaused())
                        | ConditionFlag.APPLY_QUEUE_FULL.getMaskIf(feeder.isQueueFull())
                        | ConditionFlag.WARMING_UP.getMaskIf(isWarmingUp.getAsBoolean()));
        NodeEligibility.Promotion promotion = conditions.getEligibility().promotion();
        if (promotion.readiness() != readiness) {
            readiness = promotion.readiness();
            LOG.debug("the readiness has changed: readiness={}, reason={}", readiness, promotion.reason());
        }
        protocol.setReadiness(readiness);
    }

    /** Ends the replication thread, which closes every peer connection, and the log's threads. */
    @Override
    public void close() {
        executor.shutDown();
        log.close();
    }

    private final class ProtocolEffects implements ReplicationListener {
        @Override
        public void onCommitIndexAdvanced(long commitIndex) {
            io.quorate.base.Probe.record(4, commitIndex);
            log.setCommitIndex(commitIndex);
            commits.getTraces().recordCommit(commitIndex);
            feeder.advanceCommitIndex(commitIndex);
        }

        @Override
        public void onRoleChanged(RoleState roleState, String cause) {
            state.publishRoleState(roleState);
            commits.handleRoleChange(roleState.role(), cause);
            promotions.recordRoleChange(roleState, cause, feeder.getCommitIndex());
        }

        @Override
        public byte @Nullable [] findRequiredPayload() {
            return store.getGroupVersion().isAtLeast(GroupVersion.OLDEST_SERVED)
                    ? null
                    : GroupVersion.OLDEST_SERVED.encodeEntry();
        }

        @Override
        public void onReadsConfirmed(long ticket, long readIndex) {
            commits.confirmTickets(ticket, readIndex);
        }

        @Override
        public void onSwitchoverReadsConfirmed(long readIndex) {
            commits.confirmSwitchoverReads(readIndex);
        }

        @Override
        public void onReadBarrier(long barrierIndex) {
            readGate.setBarrier(barrierIndex);
        }

        @Override
        public void onExclusionChanged(@Nullable String reason) {
            state.publishExclusion(reason);
        }

        @Override
        public void onSnapshotRequired(long minimumIndex, List<NodeId> sources) {
            snapshotIndex = minimumIndex;
            readGate.requireSnapshot(minimumIndex);
            setCaughtUp(false);
            applyLoop.setLogBaseIndex(minimumIndex);
            handle.requestSnapshot(minimumIndex, sources);
        }

        @Override
        public void onMembershipChanged(Membership membership) {
            state.publishMembership(membership);
            transport.setPeers(handle.findPeerAddresses(
                    membership.members().stream().collect(Collectors.toMap(Member::id, Member::descriptor))));
        }
    }

    private final class PeerInputs implements PeerListener {
        @Override
        public void onMessage(NodeId sender, Envelope envelope) {
            promotions.recordMessage(sender, envelope);
            if (envelope.message() instanceof Message.Append append
                    && envelope.epoch() >= state.getRoleState().epoch()) {
                if (!append.entries().isEmpty()) {
                    io.quorate.base.Probe.record(5, append.entries().getLast().index());
                }
                readGate.recordAppend(append.commitIndex(), feeder.getCommitIndex(), System.nanoTime());
            }
            if (!(envelope.message() instanceof Message.Append append)
                    || commits.getAdmission().tryReserveSpace(append.entries())) {
                executor.runInput(() -> protocol.onMessage(sender, envelope));
            }
        }

        @Override
        public void onPeerConnected(NodeId peer) {
            executor.runInput(() -> protocol.onPeerConnected(peer));
        }

        @Override
        public void onTransferProgress(NodeId peer) {
            executor.runInput(() -> protocol.onTransferProgress(peer));
        }

        @Override
        public void onPeerDown(NodeId peer) {
            executor.runInput(() -> protocol.onPeerDown(peer));
        }
    }

    private final class DiskInputs implements LogListener {
        @Override
        public void onSynced(long sequence) {
            io.quorate.base.Probe.record(6, log.getDurableIndex());
            commits.getTraces().recordSync(log.getDurableIndex());
            protocol.onSynced(sequence);
        }

        @Override
        public void onEntriesLoaded() {
            executor.requestPoll();
        }

        @Override
        public void onEntriesUnreadable(long lastIndex, Exception cause) {
            retention.discardUnreadableEntries(lastIndex, cause);
        }

        @Override
        public void onWriteFailed(Exception cause) {
            throw OperationException.ofFailure("cannot write or fsync the log", cause);
        }
    }
}
