package io.quorate.replication.simulation;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.replication.Role;
import io.quorate.store.payload.WriteEntryBuilder.TableHeader;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The requests of one process's clients to the production commit pipeline. Every reply goes to the {@link SafetyChecker}. */
final class ClientRequests {
    /** A deposed primary waits one second for its apply, and polls at each heartbeat. */
    private static final long REPLY_TIMEOUT_MILLIS = 1100;

    private final SafetyChecker checker;
    private final Scheduler scheduler;
    private final NodeProcess process;
    private final CommitService commits;
    private final SequencedSet<Request> pendingRequests = new LinkedHashSet<>();
    private int pendingWriteCount;
    private long barrierIndex = Long.MAX_VALUE;
    private long stepDownMillis;

    ClientRequests(SimulatedGroup group, NodeProcess process) {
        checker = group.checker;
        scheduler = group.scheduler;
        this.process = process;
        commits = process.pipeline.getCommitService();
    }

    /** Returns false if the write is refused at once. */
    boolean submitWrite(byte[] payload) {
        Request write = new Write(WriteKind.findHeader(payload));
        pendingRequests.add(write);
        pendingWriteCount++;
        commits.submit(process.roleState.epoch(), payload, write);
        return pendingRequests.contains(write);
    }

    void submitRead() {
        Request read = new Read();
        pendingRequests.add(read);
        commits.confirmQuery(process.roleState.epoch(), read);
    }

    int countPendingWrites() {
        return pendingWriteCount;
    }

    boolean isServingReads() {
        return process.store.getAppliedIndex() >= barrierIndex;
    }

    void checkRequests() {
        if (isServingReads()) {
            checker.checkReplicaRead(process.machine.id, process.store.getTables());
        }
        SafetyChecker.require(
                pendingRequests.isEmpty()
                        || Math.max(stepDownMillis, pendingRequests.getFirst().startMillis)
                                > scheduler.getNowMillis() - REPLY_TIMEOUT_MILLIS,
                "P2: a deposed primary leaves a request without a reply",
                process.machine);
    }

    void onRoleChanged(Role role) {
        stepDownMillis = role == Role.PRIMARY || role == Role.DRAINING
                ? Long.MAX_VALUE
                : Math.min(stepDownMillis, scheduler.getNowMillis());
    }

    void onReadBarrier(long index) {
        barrierIndex = index;
    }

    private abstract class Request implements CommitService.Callback {
        final long startMillis = scheduler.getNowMillis();

        @Override
        public void complete(SqlException error) {
            SafetyChecker.require(pendingRequests.remove(this), "P1: a request has two outcomes", error);
            checkOutcome(error);
        }

        abstract void checkOutcome(SqlException error);
    }

    private final class Read extends Request {
        /** The highest index that any client had observed when the read arrived. */
        private final long visibleIndex = checker.getVisibleIndex();

        @Override
        void checkOutcome(SqlException error) {
            if (error == null) {
                checker.checkPrimaryRead(visibleIndex, process.store.getAppliedIndex());
            }
        }
    }

    private final class Write extends Request {
        /** Null for a migration entry. */
        private final TableHeader header;

        private boolean acknowledged;

        Write(TableHeader header) {
            this.header = header;
        }

        @Override
        public void acknowledgeEarly() {
            SafetyChecker.require(
                    header != null, "P4: a migration entry is acknowledged before its apply", process.machine);
            checker.countEvent("early acknowledgements");
            checkAcknowledgement();
        }

        @Override
        void checkOutcome(SqlException error) {
            pendingWriteCount--;
            if (header == null) {
                return;
            }
            if (error == null) {
                checkAcknowledgement();
            } else if (error.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
                checker.countEvent("unknown outcomes");
            } else {
                checker.checkEffect(header, false);
            }
        }

        private void checkAcknowledgement() {
            if (!acknowledged) {
                acknowledged = true;
                checker.checkAcknowledgement(
                        header,
                        commits.getVisibilityBarrier().isDone()
                                ? process.store.getAppliedIndex()
                                : commits.getVisibleIndex());
            }
        }
    }
}
