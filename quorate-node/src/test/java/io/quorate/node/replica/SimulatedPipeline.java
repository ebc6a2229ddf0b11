package io.quorate.node.replica;

import io.quorate.commit.CommitService;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.replication.LogEntry;
import io.quorate.replication.LogStorage;
import io.quorate.replication.NodeId;
import io.quorate.replication.RoleState;
import io.quorate.replication.protocol.ReplicationProtocol;
import io.quorate.store.ApplyResult;
import io.quorate.store.GroupVersion;
import io.quorate.store.catalog.Catalog;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Wires the production commit pipeline as {@link ReplicationDriver} does, to a simulated event loop and store. */
public final class SimulatedPipeline {
    /** Lets some dozen simulated entries fill the apply queue. */
    private static final int QUEUED_BYTES_FACTOR = 2000;

    /** One simulated process. */
    public interface Host {
        long getNanos();

        /** Runs {@code input} now, unless the process is paused, and a poll afterwards. */
        void execute(Runnable input);

        void scheduleMicros(long delayMicros, Runnable input);
    }

    /** The applied state of that process. */
    public interface AppliedState {
        long getAppliedIndex();

        Catalog getCatalog();

        ApplyResult applyEntry(LogEntry entry);
    }

    private final Host host;
    private final AppliedState store;
    private final Queue<CommittedBatch> batches = new ArrayDeque<>();
    private final ReplicaState state;
    private final ApplyFeeder feeder;
    private final CommitPipeline commits;
    private final AppliedCommits appliedCommits;
    private Executor inputReceiver;

    public SimulatedPipeline(NodeId id, Host host, AppliedState store, LogStorage log, ReplicationProtocol protocol) {
        this.host = host;
        this.store = store;
        inputReceiver = host::execute;
        state = new ReplicaState(id, 0, new ConditionTracker());
        ApplyQueue queue = new BatchQueue();
        CommitReplies replies = new CommitReplies(queue, _ -> {});
        feeder = new ApplyFeeder(log::readEntries, queue, replies, host::getNanos);
        CommitClock clock =
                new CommitClock(() -> Instant.EPOCH.plusNanos(host.getNanos()), () -> GroupVersion.LATEST, () -> 0);
        commits = new CommitPipeline(protocol, new EventLoop(), state, feeder, replies, host::getNanos, clock);
        appliedCommits = new AppliedCommits(store::applyEntry);
    }

    public CommitService getCommitService() {
        return commits;
    }

    /** Runs {@code submissions} before the replication thread wakes up for the first of them. */
    public void submitAsOneBatch(Runnable submissions) {
        List<Runnable> inputs = new ArrayList<>();
        inputReceiver = inputs::add;
        submissions.run();
        inputReceiver = host::execute;
        inputs.forEach(host::execute);
    }

    public void advanceCommitIndex(long commitIndex) {
        feeder.advanceCommitIndex(commitIndex);
    }

    public void confirmTickets(long ticket, long readIndex) {
        commits.confirmTickets(ticket, readIndex);
    }

    public void confirmSwitchoverReads(long readIndex) {
        commits.confirmSwitchoverReads(readIndex);
    }

    public void handleRoleChange(RoleState roleState, String cause) {
        state.publishRoleState(roleState);
        commits.handleRoleChange(roleState.role(), cause);
    }

    public void completePoll(long snapshotIndex) {
        feeder.queueEntries(snapshotIndex);
        commits.completePoll(store.getAppliedIndex());
    }

    public boolean hasQueuedBatch() {
        return !batches.isEmpty();
    }

    /** Applies the queued batches, as one write of the apply thread does. */
    public void applyBatches(int maxEntryCount) {
        long lastIndex = store.getAppliedIndex() + maxEntryCount;
        while (hasQueuedBatch()
                && store.getAppliedIndex() < lastIndex
                && appliedCommits.applyBatch(batches.element(), store.getAppliedIndex())
                        >= batches.element().getLastIndex()) {
            batches.remove();
        }
        appliedCommits.completeCommits();
    }

    private final class BatchQueue implements ApplyQueue {
        @Override
        public long getServedIndex() {
            return getAppliedIndex();
        }

        @Override
        public long getAppliedIndex() {
            return store.getAppliedIndex();
        }

        @Override
        public Catalog getCatalog() {
            return store.getCatalog();
        }

        @Override
        public void queueBatch(CommittedBatch batch) {
            batches.add(batch);
        }

        @Override
        public long getQueuedBytes() {
            return QUEUED_BYTES_FACTOR
                    * batches.stream().mapToLong(CommittedBatch::byteCount).sum();
        }

        @Override
        public CommittedBatch peekOldestBatch() {
            return batches.peek();
        }
    }

    private final class EventLoop implements InputExecutor {
        @Override
        public void execute(Runnable input) {
            inputReceiver.execute(input);
        }

        @Override
        public void runInput(Runnable input) {
            host.execute(input);
        }

        @Override
        public Future<?> scheduleInput(Runnable input, long delayNanos) {
            Future<?> handle = new FutureTask<>(() -> true);
            host.scheduleMicros(delayNanos / 1000, () -> {
                if (!handle.isCancelled()) {
                    input.run();
                }
            });
            return handle;
        }
    }
}
