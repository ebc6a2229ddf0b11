package io.quorate.node.check;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.Finding;
import io.quorate.cluster.admin.check.ScanPosition;
import io.quorate.commit.CommitService;
import io.quorate.replication.Member;
import io.quorate.replication.ReplicationStatus;
import io.quorate.store.ReadView;
import io.quorate.store.payload.CheckEntry;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the primary: commits the check's log entries, and runs one step at a time. Thread-safe; its methods block. */
final class CheckRunner {
    private static final Logger LOG = LoggerFactory.getLogger(CheckRunner.class);
    private static final long COMMIT_TIMEOUT_SECONDS = 10;
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration ACKNOWLEDGEMENT_POLL_INTERVAL = Duration.ofMillis(10);

    private final CheckContext context;
    private final DigestServer server;
    private final RepairArbiter arbiter;
    private final ExternalOpenGuard externalOpenGuard;
    /** Fair, so that concurrent passes take turns. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private volatile boolean wasGroupIdle;

    CheckRunner(CheckContext context, DigestServer server, RepairArbiter arbiter, ExternalOpenGuard externalOpenGuard) {
        this.context = context;
        this.server = server;
        this.arbiter = arbiter;
        this.externalOpenGuard = externalOpenGuard;
    }

    CheckApi.Plan planPass() {
        requireEpoch();
        long logIndex = context.store().getAppliedIndex();
        return new CheckApi.Plan(CheckedIndex.listIndexes(context.store().getCatalog()).values().stream()
                .map(index -> ScanPosition.ofStart(index.keyspaceId(), index.tableId(), logIndex))
                .toList());
    }

    /** Returns whether every node that took part in the last step was {@linkplain CheckContext#isIdle idle}. */
    boolean wasGroupIdle() {
        return wasGroupIdle;
    }

    /** Runs a step of a command, within the processor and disk budgets of every node's builds. */
    CheckApi.StepResult runPacedStep(CheckApi.StepRequest request) {
        StepPacing pacing = new StepPacing(true);
        CheckApi.StepResult result = runStep(request, Set.of(), RewritePolicy.RESTART_AND_DELAY, pacing);
        pacing.waitForResumption();
        return result;
    }

    CheckApi.StepResult runStep(CheckApi.StepRequest request, Set<String> requiredNodes, RewritePolicy policy) {
        return runStep(request, requiredNodes, policy, new StepPacing(false));
    }

    CheckApi.StepResult runStep(
            CheckApi.StepRequest request, Set<String> requiredNodes, RewritePolicy policy, StepPacing pacing) {
        lock.lock();
        try {
            long epoch = requireEpoch();
            StepAudit audit = new StepAudit(request, context.store().getGroupVersion());
            long viewId =
                    (audit.isAuditing() ? -1 : 1) * ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
            commitEntry(epoch, new CheckEntry(viewId, new byte[0]));
            ReadView view = server.findLocalView(viewId)
                    .orElseThrow(() -> createInterruption("its read view has been replaced"));
            CheckState state = CheckState.readState(context.store());
            CheckStep step = new CheckStep(
                    context,
                    server,
                    externalOpenGuard,
                    viewId,
                    view.getAppliedIndex(),
                    state,
                    requiredNodes,
                    audit,
                    pacing);
            CheckApi.StepResult result = step.compareRanges(request, policy, view.getCatalog(), listUnreachableNodes());
            if (policy == RewritePolicy.RESTART_AND_DELAY
                    && (!result.ranges().isEmpty() || result.remaining().isEmpty())) {
                context.rewriteDelays().recordStep(request.positions(), result.remaining());
            }
            Map<String, String> quarantineReasons = step.decideQuarantines(arbiter::fetchDamage);
            if (!step.getOpenFindings().equals(state.openFindings())) {
                commitState(epoch, state.withFindings(step.getOpenFindings()));
                reportNewFindings(state.openFindings(), step.getOpenFindings());
            }
            wasGroupIdle = step.finishStep(quarantineReasons);
            return result;
        } finally {
            lock.unlock();
        }
    }

    void updateState(UnaryOperator<CheckState> change) {
        lock.lock();
        try {
            long epoch = requireEpoch();
            commitState(epoch, change.apply(CheckState.readState(context.store())));
        } finally {
            lock.unlock();
        }
    }

    void setReference(String node) {
        requireEpoch();
        RepairArbiter.Response status = arbiter.fetchStatuses().get(node);
        if (status == null) {
            throw OperationException.ofRefusal("cannot repair group %s from node=%s, which is not a reachable member"
                    .formatted(context.group(), node));
        }
        if (!context.listMembers(Member::voter).contains(node)) {
            throw OperationException.ofRefusal(
                    "cannot repair group %s from node=%s, which has no vote yet and so cannot be the primary"
                            .formatted(context.group(), node));
        }
        if (listReplicas(ReplicationStatus.ReplicaStatus::awaitingSnapshot).contains(node)) {
            throw OperationException.ofRefusal(
                    "cannot repair group %s from node=%s, which lacks writes that the log no longer holds"
                            .formatted(context.group(), node));
        }
        if (status.promotionObstacle() != null && (status.damaged() || !node.equals(context.getNodeName()))) {
            throw OperationException.ofRefusal("cannot repair group %s from node=%s, which cannot be promoted: %s"
                    .formatted(context.group(), node, status.promotionObstacle()));
        }
        if (!node.equals(context.getNodeName())) {
            requireAcknowledgement(node);
        }
        // A finding that names an absent member would otherwise withhold the repair of every node that it names.
        updateState(state -> state.withFindings(state.openFindings().removeFindings(OpenFindings::isProtecting))
                .withReference(new CheckState.Reference(node, context.store().getAppliedIndex(), null)));
    }

    /** Throws unless {@code node} fsyncs a new entry, as its promotion requires. Its status shows no stalled fsync. */
    private void requireAcknowledgement(String node) {
        updateState(UnaryOperator.identity());
        long logIndex = context.store().getAppliedIndex();
        if (!Deadline.after(ACKNOWLEDGEMENT_TIMEOUT)
                .waitUntil(
                        () -> listReplicas(replica -> replica.durableIndex() >= logIndex)
                                .contains(node),
                        ACKNOWLEDGEMENT_POLL_INTERVAL)) {
            throw OperationException.ofRefusal(
                    "cannot repair group %s from node=%s, which has not acknowledged log_index=%d within %d s: it lags, or its disk is stalled"
                            .formatted(context.group(), node, logIndex, ACKNOWLEDGEMENT_TIMEOUT.toSeconds()));
        }
    }

    /** Returns to the majority's verdicts for the nodes that a pass has compared with the reference, once they are repaired. */
    void advanceReference() {
        CheckState state = CheckState.readState(context.store());
        CheckState.Reference reference = state.reference();
        if (reference == null) {
            return;
        }
        CheckState.Reference next = ReferenceProgress.computeNextReference(
                reference,
                state.progress(),
                context.listMembers(_ -> true),
                context.listMembers(Member::voter),
                arbiter::fetchDamage);
        if (!reference.equals(next)) {
            updateState(current -> reference.equals(current.reference()) ? current.withReference(next) : current);
        }
    }

    /** A sole voter, as after a recovery or a restore, holds the only copy, whatever its former peers held. */
    void endDisputeOfSoleVoter() {
        if (context.listMembers(Member::voter).size() == 1
                && CheckState.readState(context.store())
                        .openFindings()
                        .findNoMajority()
                        .isPresent()) {
            updateState(state -> state.withFindings(
                    state.openFindings().removeFindings(finding -> finding.kind() == Finding.Kind.NO_MAJORITY)));
        }
    }

    /** The pending members of a recovery or a restore copy one node, so no earlier choice of a copy applies to them. */
    void endRepairOfPreviousGeneration() {
        if (context.replica().getMembership().hasPendingMembers()
                && CheckState.readState(context.store()).reference() != null) {
            updateState(state -> state.withReference(null));
        }
    }

    private void reportNewFindings(OpenFindings previous, OpenFindings current) {
        for (Finding finding : current.findings()) {
            if (previous.findings().stream().noneMatch(finding::isSameCondition)) {
                LOG.error("consistency check: {}", finding.formatDescription());
                context.recordEvent(
                        GroupEvent.Type.INCONSISTENCY,
                        finding.logIndex(),
                        finding.table(),
                        finding.formatDescription());
            }
        }
    }

    Set<String> listUnreachableNodes() {
        return listReplicas(replica -> !replica.reachable() || replica.awaitingSnapshot());
    }

    private Set<String> listReplicas(Predicate<ReplicationStatus.ReplicaStatus> condition) {
        return awaitResult(context.replica().fetchStatus()).replicas().stream()
                .filter(condition)
                .map(replica -> replica.id().name())
                .collect(Collectors.toSet());
    }

    private long requireEpoch() {
        long epoch = context.commits().getWritableEpoch();
        if (epoch == CommitService.NO_EPOCH) {
            throw createInterruption("it is not the primary");
        }
        return epoch;
    }

    private void commitState(long epoch, CheckState state) {
        commitEntry(epoch, new CheckEntry(CheckEntry.NO_VIEW, CheckCodec.encodeValue(state)));
    }

    private void commitEntry(long epoch, CheckEntry entry) {
        var _ = awaitResult(
                CommitService.adaptCallback(callback -> context.commits().submit(epoch, entry.encode(), callback))
                        .thenApply(_ -> true));
    }

    private <T> T awaitResult(CompletableFuture<T> result) {
        try {
            return result.orTimeout(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            throw createInterruption(OperationException.describeCause(e));
        }
    }

    private OperationException createInterruption(String reason) {
        return new OperationException(
                OperationException.Kind.NOT_PRIMARY,
                "node %s cannot run the consistency check: %s".formatted(context.getNodeName(), reason));
    }
}
