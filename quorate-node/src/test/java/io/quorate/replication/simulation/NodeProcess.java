package io.quorate.replication.simulation;

import io.quorate.node.replica.SimulatedPipeline;
import io.quorate.replication.DurableState;
import io.quorate.replication.EntryKind;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Readiness;
import io.quorate.replication.RecoveredState;
import io.quorate.replication.ReplicationListener;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message.Append;
import io.quorate.replication.message.Message.TailReply;
import io.quorate.replication.message.MessageCodec;
import io.quorate.replication.protocol.ReplicationEngine;
import io.quorate.replication.protocol.ReplicationProtocol;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One process run of a node: the production protocol and commit pipeline, with the event loop, apply and clients around it. */
final class NodeProcess implements ReplicationListener, SimulatedPipeline.Host {
    private static final int BATCH_MICROS = 20;

    final Machine machine;
    final SimulatedStorage storage;
    final SimulatedStore store;
    final SimulatedDisk disk;
    final SimulatedApplier applier;
    final SimulatedMigrationDriver migrationDriver;
    final ClientRequests clients;
    final SimulatedPipeline pipeline;
    final ReplicationProtocol protocol;
    final SimulatedHealthMonitor health;
    RoleState roleState = new RoleState(Role.REPLICA, 0, null);
    Membership membership = Membership.EMPTY;
    long commitIndex;
    String exclusionReason;

    private final SimulatedGroup group;
    private final Scheduler scheduler;
    private final List<Runnable> pausedInputs = new ArrayList<>();
    private boolean paused;
    private long nextPollMicros = Long.MAX_VALUE;
    private long timerMicros = Long.MAX_VALUE;

    NodeProcess(SimulatedGroup group, Machine machine) {
        this.group = group;
        this.machine = machine;
        scheduler = group.scheduler;
        storage = new SimulatedStorage(scheduler, machine, this);
        store = new SimulatedStore(group, machine);
        disk = new SimulatedDisk(group, this);
        migrationDriver = new SimulatedMigrationDriver(group, this);
        applier = new SimulatedApplier(group, this);
        LogImage log = machine.durableLog;
        RecoveredState recovered = new RecoveredState(
                DurableState.decode(log.state.encode()),
                log.getLastIndex(),
                log.listControlEntries(),
                machine.durableTables.appliedIndex(),
                machine.durableTables.appliedEpoch(),
                machine.commitPosition);
        protocol = new ReplicationEngine(
                machine.id, SimulatedGroup.SETTINGS, recovered, storage, this::sendEnvelope, this, scheduler.random);
        pipeline = new SimulatedPipeline(machine.id, this, store, storage, protocol);
        clients = new ClientRequests(group, this);
        health = new SimulatedHealthMonitor(group, this);
    }

    @Override
    public long getNanos() {
        return 1000 * scheduler.getNowMicros();
    }

    private void sendEnvelope(NodeId recipient, Envelope envelope) {
        boolean large = switch (envelope.message()) {
            case Append append -> append.entries().stream().anyMatch(entry -> entry.kind() == EntryKind.DATA);
            case TailReply _ -> true;
            default -> false;
        };
        Envelope delivered = group.encodesMessages ? passThroughCodec(envelope) : envelope;
        group.network.send(machine, group.getMachine(recipient), large, peer -> {
            scheduler.trace(machine, peer.machine.id.name(), delivered);
            peer.protocol.onMessage(machine.id, delivered);
        });
    }

    private static Envelope passThroughCodec(Envelope envelope) {
        ByteBuffer buffer = ByteBuffer.allocate(MessageCodec.getEncodedSize(envelope));
        MessageCodec.encode(envelope, buffer);
        return MessageCodec.decode(buffer.flip());
    }

    /** Runs {@code input} on the event loop, unless the process has ended, and polls after the batch that it joins. */
    @Override
    public void execute(Runnable input) {
        if (paused) {
            pausedInputs.add(input);
        } else if (machine.process == this) {
            input.run();
            if (nextPollMicros == Long.MAX_VALUE) {
                nextPollMicros = scheduler.getNowMicros() + BATCH_MICROS;
                scheduler.scheduleMicros(BATCH_MICROS, this::poll);
            }
        }
    }

    @Override
    public void scheduleMicros(long delayMicros, Runnable input) {
        scheduler.scheduleMicros(delayMicros, () -> execute(input));
    }

    private void poll() {
        nextPollMicros = Long.MAX_VALUE;
        if (paused || machine.process != this) {
            return;
        }
        migrationDriver.poll();
        protocol.setRemainingBuildFraction(migrationDriver.getRemainingFraction());
        Readiness codeReadiness = machine.warmingUp ? Readiness.WARMING_UP : Readiness.READY;
        Readiness queueReadiness = machine.applyQueueOverflowing ? Readiness.DEPRIORITIZED : codeReadiness;
        Readiness applyReadiness = store.isBlocked() ? Readiness.DELAYED : queueReadiness;
        protocol.setReadiness(
                machine.getDiskFault() == Machine.DiskFault.FULL
                        ? Readiness.UNABLE
                        : health.limitReadiness(applyReadiness));
        long delayMicros = 1000L * protocol.poll(scheduler.getNowMillis() + machine.clockOffsetMillis);
        applier.scheduleApply();
        clients.checkRequests();
        long dueMicros = scheduler.getNowMicros() + delayMicros;
        if (dueMicros < timerMicros) {
            timerMicros = dueMicros;
            scheduler.scheduleMicros(delayMicros, this::fireTimer);
        }
    }

    private void fireTimer() {
        if (timerMicros <= scheduler.getNowMicros()) {
            timerMicros = Long.MAX_VALUE;
            poll();
        }
    }

    void reportTransferProgress(Machine peer) {
        scheduler.trace(machine, "has transfer progress with", peer);
        group.checker.countEvent("transfer progress reports");
        protocol.onTransferProgress(peer.id);
    }

    boolean isPaused() {
        return paused;
    }

    void pause() {
        scheduler.trace(machine, "pauses", "");
        paused = true;
    }

    void resume() {
        paused = false;
        pausedInputs.forEach(this::execute);
        pausedInputs.clear();
        execute(() -> {});
    }

    @Override
    public void onCommitIndexAdvanced(long newCommitIndex) {
        group.checker.checkCommit(storage.getVisibleLog(), commitIndex, newCommitIndex);
        commitIndex = newCommitIndex;
        pipeline.advanceCommitIndex(newCommitIndex);
    }

    @Override
    public void onRoleChanged(RoleState state, String cause) {
        scheduler.trace(machine, cause, state);
        if (state.role() == Role.STARTING) {
            group.checker.checkEpochStart(state, storage.getVisibleLog(), store.getAppliedIndex());
        }
        pipeline.handleRoleChange(state, cause);
        clients.onRoleChanged(state.role());
        roleState = state;
        migrationDriver.onRoleChanged();
        group.roleChangeListener.accept(machine);
    }

    @Override
    public byte[] findRequiredPayload() {
        return group.requiredPayloads.poll();
    }

    @Override
    public void onReadsConfirmed(long ticket, long readIndex) {
        pipeline.confirmTickets(ticket, readIndex);
    }

    @Override
    public void onSwitchoverReadsConfirmed(long readIndex) {
        pipeline.confirmSwitchoverReads(readIndex);
    }

    @Override
    public void onReadBarrier(long barrierIndex) {
        clients.onReadBarrier(barrierIndex);
    }

    @Override
    public void onExclusionChanged(String reason) {
        exclusionReason = reason;
    }

    @Override
    public void onSnapshotRequired(long minimumIndex, List<NodeId> sources) {
        applier.requireSnapshot(minimumIndex);
    }

    @Override
    public void onMembershipChanged(Membership newMembership) {
        scheduler.trace(
                machine,
                "has the voters",
                newMembership.members().stream()
                        .filter(Member::voter)
                        .map(Member::id)
                        .toList());
        membership = newMembership;
    }
}
