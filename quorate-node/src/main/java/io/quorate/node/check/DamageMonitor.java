package io.quorate.node.check;

import io.quorate.base.Deadline;
import io.quorate.base.Majority;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.commit.CommitService;
import io.quorate.node.check.RepairArbiter.Request;
import io.quorate.node.check.RepairArbiter.Response;
import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.node.replica.TableRepair;
import io.quorate.replication.Member;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.store.ReadView;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Quarantines this node while its tables are damaged, and repairs them when the primary permits it. Thread-safe. */
final class DamageMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DamageMonitor.class);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);

    /** A quarantine for corrupt files ends if no intact voter is in service for this long, which exceeds a failover. */
    private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(10);

    /** Limits the share of time in which a node with a persistent read error reads its files again. */
    private static final int VERIFICATION_BACKOFF_FACTOR = 4;

    /** A node with more apply lag might not apply the choice of its copy before the switchover times out. */
    private static final Duration MAX_SOURCE_APPLY_LAG = Duration.ofSeconds(10);

    private static final Duration SWITCHOVER_TIMEOUT = Duration.ofSeconds(2);

    private final CheckContext context;
    private final ConditionTracker conditions;
    private final TableRepair repair;
    private final QuarantineFiles files;
    private final RepairArbiter arbiter = new RepairArbiter(new LocalNode());
    private final PeerService<Request, Response> service;
    private volatile QuarantineFiles.@Nullable Marker marker;
    private final PendingComparisonGuard comparisonGuard;
    private final ExternalOpenGuard externalOpenGuard;
    private final ComparisonRecord comparisonRecord;

    /** Passes the finding of {@link #markIfRepairWasMissed} from the apply thread, which must not wait for a poll. */
    private final AtomicBoolean hasMissedRepair = new AtomicBoolean();

    /** Not null while a repair from a chosen node waits for a pass that covers this node. */
    private volatile CheckState.@Nullable Reference pendingReference;

    private volatile boolean isComparisonRequired;

    /** Confined to the thread of {@link #pollDamage}. */
    private Deadline outageDeadline = Deadline.after(OUTAGE_TIMEOUT);

    /** Confined to the thread of {@link #pollReadErrors}. */
    private Deadline nextVerification = Deadline.after(Duration.ZERO);

    /** The node serves nothing before this has read its markers. */
    DamageMonitor(
            CheckContext context,
            TableRepair repair,
            QuarantineFiles files,
            SnapshotMarker snapshotMarker,
            ComparisonRecord comparisonRecord) {
        this.comparisonRecord = comparisonRecord;
        this.context = context;
        conditions = context.conditions();
        this.repair = repair;
        this.files = files;
        service = new PeerService<>(
                context,
                "repair",
                Request.class,
                Response.class,
                Executors.newSingleThreadExecutor(Thread.ofVirtual().factory()),
                (peer, request) -> arbiter.answerRequest(peer.name(), request));
        QuarantineFiles.Marker saved = files.readMarker(context.store().getAppliedIndex());
        if (saved != null) {
            if (saved.isDivergent()) {
                context.store().setDamaged(true);
            } else {
                context.store().recordReadError();
            }
            suspendService(saved);
        }
        // The membership is not known yet, so the first poll decides whether a listing at the start stands.
        boolean isListedAtStart = readLocalState()
                .filter(state -> state.isUncompared(context.getNodeName()))
                .isPresent();
        comparisonGuard = new PendingComparisonGuard(
                context.store(), conditions, isListedAtStart, state -> markIfRepairWasMissed(state) || isListed(state));
        externalOpenGuard = new ExternalOpenGuard(context, arbiter, snapshotMarker);
        conditions.setFlag(ConditionFlag.MARKERS_UNREAD, false);
    }

    boolean isSuspendedAfterExternalOpen() {
        return externalOpenGuard.isActive();
    }

    ExternalOpenGuard getExternalOpenGuard() {
        return externalOpenGuard;
    }

    RepairArbiter getArbiter() {
        return arbiter;
    }

    boolean isCorrupt() {
        QuarantineFiles.Marker current = marker;
        return current == null ? context.store().isDamaged() : !current.isDivergent();
    }

    boolean isQuarantined() {
        return marker != null;
    }

    boolean isComparisonRequired() {
        return isComparisonRequired || comparisonGuard.isActive();
    }

    Optional<String> describeDamage() {
        QuarantineFiles.Marker current = marker;
        if (current != null) {
            return Optional.of("quarantined, %s: %s"
                    .formatted(repair.isRunning() ? "repair in progress" : "awaiting repair", current.reason()));
        }
        return context.store().isDamaged()
                ? Optional.of("a table file is corrupt, and no peer with intact tables has been found")
                : Optional.empty();
    }

    boolean isSnapshotWithheld() {
        return repair.isSnapshotWithheld() && !repair.isRunning();
    }

    /** Quarantines this node, unless a snapshot has replaced the tables of {@code view}. */
    synchronized void recordDifference(ReadView view, String description) {
        view.markDamaged();
        QuarantineFiles.Marker current = marker;
        if (context.store().isDamaged() && (current == null || !current.isDivergent())) {
            startQuarantine(view.getAppliedIndex(), description);
        }
    }

    void pollDamage() {
        comparisonGuard.runPoll(this::updatePendingComparison);
        CheckState.Reference reference = pendingReference;
        releaseReference();
        QuarantineFiles.Marker current = marker;
        boolean damaged = context.store().isDamaged();
        updateQuarantine(damaged, damaged && (current == null || !current.isDivergent()) && isDamageShared());
        externalOpenGuard.pollComparison(this::readLocalState);
        current = marker;
        if (current != null) {
            advanceRepair(current);
        } else if (reference != null) {
            // The request makes the primary run a pass that includes this node.
            arbiter.requestLease(reference.logIndex());
        }
    }

    /** Ends the damage of read errors that have stopped, unless a repair is already replacing the files. Blocks. */
    void pollReadErrors() {
        if (nextVerification.isExpired() && !repair.isRunning()) {
            long startNanos = System.nanoTime();
            context.store().clearTransientReadErrors();
            nextVerification = Deadline.after(
                    Duration.ofNanos(System.nanoTime() - startNanos).multipliedBy(VERIFICATION_BACKOFF_FACTOR));
        }
    }

    /** Lets this node be promoted during {@code selection}, which must commit the choice of its copy. Blocks. */
    void runAsChosenNode(Runnable selection) {
        QuarantineFiles.Marker current = marker;
        if (current != null && !current.isDivergent()) {
            throw OperationException.ofRefusal("cannot repair group %s, which has no primary, from node=%s: %s"
                    .formatted(context.group(), context.getNodeName(), current.reason()));
        }
        conditions.runWithoutSuspension(() -> {
            selection.run();
            comparisonGuard.runPoll(this::updatePendingComparison);
            releaseReference();
            externalOpenGuard.pollComparison(this::readLocalState);
        });
    }

    /** Keeps the primary role during {@code selection}, which must choose another node and promote it. Blocks. */
    void runBeforeSuspension(Runnable selection) {
        conditions.setFlag(ConditionFlag.SUSPENSION_DEFERRED, true);
        try {
            selection.run();
        } finally {
            conditions.setFlag(ConditionFlag.SUSPENSION_DEFERRED, false);
            updatePendingComparison();
        }
    }

    /** Within {@link #runBeforeSuspension}: refuses clients from now on, and steps down when that method returns. */
    void closeEpoch() {
        long epoch = context.commits().getWritableEpoch();
        conditions.updateCondition(condition -> condition.withClosedEpoch(epoch));
    }

    /** Suspends service until this node has applied {@code logIndex}, and then as the stored state requires. */
    void suspendUntilApplied(long logIndex) {
        if (context.store().getAppliedIndex() < logIndex) {
            comparisonGuard.activateThrough(logIndex);
        }
    }

    /** Lets {@code recovery} promote a node that awaits a comparison, which needs the lost majority. Blocks. */
    void runRecovery(Runnable recovery) {
        if (marker == null
                && (isComparisonRequired() || externalOpenGuard.isActive())
                && !isMajority(fetchVoterStatuses().keySet())) {
            conditions.runWithoutSuspension(() -> {
                recovery.run();
                comparisonGuard.deactivate();
                updatePendingComparison();
                externalOpenGuard.pollComparison(this::readLocalState);
            });
        } else {
            recovery.run();
        }
    }

    /** A snapshot must not replace tables that may hold the only copy of some rows. Blocks. */
    boolean isCatchUpPermitted() {
        QuarantineFiles.Marker current = marker;
        if (current != null
                && current.isDivergent()
                && context.store().isDamaged()
                && context.store().getAppliedIndex() > 0) {
            // Only a repair, which keeps a copy, replaces them.
            return false;
        }
        // The local state is outdated, so the primary decides whether the protection has ended.
        return readLocalState()
                        .filter(state -> state.isProtected(context.getNodeName()))
                        .isEmpty()
                || arbiter.requestLease(RepairArbiter.NO_DIFFERENCE).isPresent();
    }

    /** Returns the value of {@link ConditionFlag#LISTED_AS_UNCOMPARED}. Blocks. */
    boolean isListedAsUncompared() {
        // A returning node has not applied the start of the repair yet.
        return readLocalState()
                        .filter(state -> state.isUncompared(context.getNodeName()))
                        .isPresent()
                || arbiter.isUncomparedAtPrimary();
    }

    /** Suspends service while a repair from a chosen node has not covered this node. */
    private synchronized void updatePendingComparison() {
        if (hasMissedRepair.getAndSet(false)) {
            externalOpenGuard.activate();
        }
        Optional<CheckState> state = readLocalState();
        pendingReference = state.filter(local -> local.isAwaited(context.getNodeName()))
                .map(CheckState::reference)
                .orElse(null);
        boolean wasRequired = isComparisonRequired;
        isComparisonRequired = state.filter(this::isListed).isPresent();
        if (wasRequired != isComparisonRequired && marker == null) {
            updateService();
        }
    }

    /** Runs on the apply thread before {@code state} is stored, so that no restart finds the state without the marker. */
    private boolean markIfRepairWasMissed(CheckState state) {
        if (comparisonRecord.confirmCoverage(state, context.getNodeName())) {
            return false;
        }
        try {
            context.store().markAsOpenedExternally();
        } catch (RuntimeException e) {
            LOG.warn("cannot record on disk that the tables have missed a group repair", e);
        }
        hasMissedRepair.set(true);
        return true;
    }

    private boolean isListed(CheckState state) {
        return !conditions.getCondition().hasFlag(ConditionFlag.SUSPENSION_DEFERRED)
                && state.isSuspended(context.getNodeName(), context.listMembers(Member::voter));
    }

    /** Call it without a marker. One update ends a quarantine and requires a comparison, so no read comes between. */
    private void updateService() {
        boolean isRequired = isComparisonRequired;
        if (isRequired) {
            trySwitchover();
        }
        conditions.updateCondition(condition ->
                condition.withQuarantineReason(null).withFlag(ConditionFlag.COMPARISON_REQUIRED, isRequired));
    }

    /** Precedes a suspension, which makes a node that is still the primary step down. Blocks. */
    private void trySwitchover() {
        RoleState state = context.replica().getRoleState();
        if (state.role() == Role.PRIMARY) {
            Deadline.after(SWITCHOVER_TIMEOUT)
                    .waitUntil(context.replica().requestSwitchover(state.epoch(), null)::isDone, Duration.ofMillis(1));
        }
    }

    private Optional<CheckState> readLocalState() {
        return CheckState.findState(context.store());
    }

    private void advanceRepair(QuarantineFiles.Marker current) {
        if (repair.isAttemptDue()) {
            arbiter.tryStartRepair(current.differenceIndex(), () -> preserveTables(current), repair::startRepair);
        } else if (repair.isRunning()) {
            arbiter.requestLease(current.differenceIndex());
        }
    }

    /** Ends the quarantine of a node whose data an operator has since chosen as the right copy. */
    private synchronized void releaseReference() {
        QuarantineFiles.Marker current = marker;
        if (current == null || !current.isDivergent()) {
            return;
        }
        CheckState.Reference reference = CheckState.readState(context.store()).reference();
        if (reference != null
                && reference.pendingNodes() == null
                && reference.node().equals(context.getNodeName())
                && reference.logIndex() >= current.differenceIndex()) {
            context.store().setDamaged(false);
            context.recordEvent(
                    GroupEvent.Type.REPAIR,
                    context.store().getAppliedIndex(),
                    context.getNodeName(),
                    GroupEvent.CHOSEN_COPY_CAUSE);
            endQuarantine();
        }
    }

    private void preserveTables(QuarantineFiles.Marker current) {
        try {
            files.preserveTables(context.store(), current);
        } catch (OperationException e) {
            if (current.isDivergent()) {
                throw e;
            }
            // A missing file fails every checkpoint, and corruption gives the node no rows that its peers lack.
            LOG.warn("repairing without a copy: {}", e.getMessage());
        }
    }

    private synchronized void updateQuarantine(boolean wasDamaged, boolean isDamageShared) {
        QuarantineFiles.Marker current = marker;
        if (!context.store().isDamaged()) {
            if (current != null) {
                context.recordEvent(
                        GroupEvent.Type.REPAIR,
                        context.store().getAppliedIndex(),
                        context.getNodeName(),
                        context.store().hasClearedReadErrors()
                                ? "every table file is readable and intact again"
                                : "a peer's snapshot replaced the tables");
                endQuarantine();
            }
        } else if (current == null && wasDamaged && !isDamageShared) {
            startQuarantine(RepairArbiter.NO_DIFFERENCE, GroupEvent.CORRUPT_FILE_CAUSE);
        } else if (current != null && !current.isDivergent() && isDamageShared) {
            endQuarantine();
        }
    }

    private void startQuarantine(long differenceIndex, String reason) {
        LOG.error("quarantining this node: {}", reason);
        suspendService(files.writeMarker(differenceIndex, reason));
        context.recordEvent(
                GroupEvent.Type.QUARANTINE, context.store().getAppliedIndex(), context.getNodeName(), reason);
    }

    private void suspendService(QuarantineFiles.Marker newMarker) {
        marker = newMarker;
        trySwitchover();
        conditions.updateCondition(condition -> condition.withQuarantineReason(newMarker.reason()));
    }

    private void endQuarantine() {
        files.deleteMarker();
        marker = null;
        updateService();
    }

    /**
     * If every node that could serve has a corrupt file, failing the reads of that file is better than failing all. An
     * intact voter that is out of service may need a damaged one, as its primary or as the source of its snapshot.
     */
    private boolean isDamageShared() {
        Set<String> voters = context.listMembers(Member::voter);
        Map<String, Response> statuses = fetchVoterStatuses();
        Optional<CheckState> state = readLocalState();
        List<Response> intactVoters = statuses.entrySet().stream()
                .filter(entry -> state.filter(local -> local.isSuspended(entry.getKey(), voters))
                        .isEmpty())
                .map(Map.Entry::getValue)
                .filter(status -> !status.damaged())
                .toList();
        if (!isMajority(statuses.keySet()) || intactVoters.stream().anyMatch(status -> !status.outOfService())) {
            outageDeadline = Deadline.after(OUTAGE_TIMEOUT);
            return false;
        }
        return intactVoters.isEmpty() || marker == null || outageDeadline.isExpired();
    }

    private Map<String, Response> fetchVoterStatuses() {
        Map<String, Response> statuses = new HashMap<>(arbiter.fetchStatuses());
        statuses.keySet().retainAll(context.listMembers(Member::voter));
        return statuses;
    }

    private boolean isMajority(Set<String> voters) {
        return Majority.isReached(
                voters.size(), context.listMembers(Member::voter).size());
    }

    private final class LocalNode implements RepairArbiter.Host {
        @Override
        public String getNodeName() {
            return context.getNodeName();
        }

        @Override
        public long getNanos() {
            return System.nanoTime();
        }

        @Override
        public boolean isDamaged() {
            return context.store().isDamaged();
        }

        @Override
        public boolean isOutOfService() {
            return !context.replica().isServingReads()
                    || context.replica().getRoleState().primary() == null;
        }

        @Override
        public @Nullable String findPromotionObstacle() {
            if (isCorrupt()) {
                return "a table file is corrupt";
            }
            return conditions.getEligibility().promotion().isBlocked()
                            || context.replica().getApplyLag().compareTo(MAX_SOURCE_APPLY_LAG) > 0
                    ? "its apply or its build is delayed, or its disk is full or stalled"
                    : null;
        }

        @Override
        public boolean isRepairRunning() {
            return repair.isRunning();
        }

        @Override
        public boolean isSnapshotWithheld() {
            return repair.isSnapshotWithheld();
        }

        @Override
        public @Nullable CheckState readStateAsPrimary() {
            return context.commits().getWritableEpoch() == CommitService.NO_EPOCH
                    ? null
                    : readLocalState().orElse(null);
        }

        @Override
        public Optional<Response> callPrimary(Request request) {
            return Optional.ofNullable(context.replica().getRoleState().primary())
                    .map(primary -> service.callNodes(List.of(primary.name()), request, RESPONSE_TIMEOUT)
                            .get(primary.name()));
        }

        @Override
        public Map<String, Response> callMembers(Request request) {
            return service.callNodes(context.listMembers(_ -> true), request, RESPONSE_TIMEOUT);
        }
    }
}
