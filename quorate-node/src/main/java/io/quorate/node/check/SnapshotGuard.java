package io.quorate.node.check;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.CheckPass;
import io.quorate.cluster.admin.check.ScanPosition;
import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.store.GroupVersion;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Withholds the reads of a snapshot's receiver for a bounded time, in which the primary compares it with the other nodes
 * (journal/bugs/bug-silent-damage-is-served.md). Thread-safe.
 */
final class SnapshotGuard {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotGuard.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    /** The source, the receiver and a third node. */
    private static final int MIN_NODE_COUNT = 3;

    /** Asks for a step over {@code positions}, or for the plan of a pass if that is null. */
    record Request(@Nullable List<ScanPosition> positions) {}

    /** {@code remaining} is null if the node cannot run the step. {@code idle} is {@link CheckRunner#wasGroupIdle}. */
    record Response(@Nullable List<ScanPosition> remaining, List<CheckApi.RangeResult> ranges, boolean idle) {}

    private final CheckContext context;
    private final CheckRunner runner;
    private final SnapshotMarker marker;
    private final ExternalOpenGuard originReader;
    private final Runnable passRequester;
    private final PeerService<Request, Response> service;

    /** The snapshots since the last comparison. */
    private final AtomicLong uncomparedCount = new AtomicLong();

    /** {@code passRequester} runs on the primary after an unfinished comparison. */
    SnapshotGuard(
            CheckContext context,
            CheckRunner runner,
            SnapshotMarker marker,
            ExternalOpenGuard originReader,
            Runnable passRequester) {
        this.originReader = originReader;
        this.context = context;
        this.runner = runner;
        this.marker = marker;
        this.passRequester = passRequester;
        service = new PeerService<>(
                context,
                "snapshot-check",
                Request.class,
                Response.class,
                Thread::startVirtualThread,
                (peer, request) -> answerRequest(peer.name(), request));
    }

    /** Call it before the snapshot replaces the tables. */
    synchronized void recordSnapshot(long appliedIndex) {
        marker.writeMarker(appliedIndex);
        uncomparedCount.incrementAndGet();
        context.conditions().setFlag(ConditionFlag.SNAPSHOT_UNCOMPARED, true);
    }

    /** Call it periodically, from one thread. Blocks. */
    void pollComparison() {
        long count = uncomparedCount.get();
        long snapshotIndex = marker.getSnapshotIndex();
        if (count == 0) {
            if (snapshotIndex != SnapshotMarker.NO_INDEX && isCoveredByPass(snapshotIndex)) {
                finishComparison(count, true);
            }
        } else if (!context.conditions().getCondition().hasFlag(ConditionFlag.NOT_CAUGHT_UP)
                && !context.replica().isSnapshotPending()) {
            boolean isConfirmed = false;
            try {
                isConfirmed = context.store().getGroupVersion().isAtLeast(GroupVersion.V4)
                        && context.listMembers(_ -> true).size() >= MIN_NODE_COUNT
                        && compareTables();
                LOG.info(
                        "compared the snapshot with other nodes: log_index={}, complete={}",
                        snapshotIndex,
                        isConfirmed);
            } finally {
                finishComparison(count, isConfirmed);
            }
        }
    }

    /** Does nothing if another snapshot has been installed since {@code uncomparedCount} was {@code expectedCount}. */
    private synchronized void finishComparison(long expectedCount, boolean isConfirmed) {
        if (uncomparedCount.compareAndSet(expectedCount, 0)) {
            context.conditions().setFlag(ConditionFlag.SNAPSHOT_UNCOMPARED, false);
            if (isConfirmed) {
                marker.deleteMarker();
            }
        }
    }

    private boolean isCoveredByPass(long snapshotIndex) {
        if (context.store().isDamaged()) {
            return false;
        }
        PassProgress progress = CheckState.readState(context.store()).progress();
        Set<String> coveredNodes =
                context.listMembers(member -> progress.hasCovered(member.id().name(), snapshotIndex));
        return isIndependentConfirmation(coveredNodes);
    }

    /**
     * Returns whether the agreement of {@code nodes} confirms this node's tables. Unconfirmed snapshots may all be of one
     * source, so they count only if no voter is left to disagree. Blocks.
     */
    private boolean isIndependentConfirmation(Set<String> nodes) {
        if (!nodes.contains(context.getNodeName()) || nodes.size() < MIN_NODE_COUNT) {
            return false;
        }
        return nodes.containsAll(context.listMembers(Member::voter))
                || ExternalOpenGuard.selectNodes(originReader.fetchOrigins(nodes), origin -> !origin.unconfirmedCopy())
                                .size()
                        >= MIN_NODE_COUNT - 1;
    }

    /** Returns whether a third node has confirmed every range. A group with traffic compares only the first ranges. */
    private boolean compareTables() {
        long comparisonStartNanos = System.nanoTime();
        Deadline deadline = Deadline.after(ComparisonLimit.TIMEOUT);
        int stepCount = 0;
        CheckPass pass = null;
        boolean isComplete = true;
        Set<String> agreeingNodes = new TreeSet<>(context.listMembers(_ -> true));
        while (pass == null || !pass.isFinished()) {
            NodeId primary = context.replica().getRoleState().primary();
            long startNanos = System.nanoTime();
            if (primary == null
                    || ComparisonLimit.isReached(Duration.ofNanos(startNanos - comparisonStartNanos), stepCount)) {
                return false;
            }
            Request request = new Request(pass == null ? null : pass.listNextPositions());
            Response response = service.callNodes(Set.of(primary.name()), request, deadline.getRemaining())
                    .get(primary.name());
            List<ScanPosition> remaining = response == null ? null : response.remaining();
            if (response == null || remaining == null) {
                deadline.sleepAtMost(RETRY_INTERVAL);
            } else if (pass == null) {
                pass = new CheckPass(remaining);
            } else {
                List<ScanPosition> next = remaining.stream()
                        .filter(position -> response.idle() || position.isAtFirstRange())
                        .toList();
                isComplete &= next.size() == remaining.size();
                response.ranges().forEach(range -> agreeingNodes.retainAll(range.confirmedNodes()));
                pass = pass.advancePositions(next);
                stepCount += response.ranges().isEmpty() ? 0 : 1;
                if (response.ranges().isEmpty() && !pass.isFinished()) {
                    deadline.sleepAtMost(RETRY_INTERVAL);
                } else if (!response.idle() && !pass.isFinished()) {
                    deadline.sleepAtMost(
                            Duration.ofNanos((System.nanoTime() - startNanos) * CheckPacing.FIRST_RANGE_PAUSE_FACTOR));
                }
            }
        }
        return isComplete && isIndependentConfirmation(agreeingNodes);
    }

    private Response answerRequest(String receiver, Request request) {
        try {
            if (request.positions() == null) {
                return new Response(runner.planPass().positions(), List.of(), false);
            }
            CheckApi.StepResult step = runner.runStep(
                    new CheckApi.StepRequest(request.positions(), false), Set.of(receiver), RewritePolicy.RESTART);
            if (!step.remaining().isEmpty()) {
                passRequester.run();
            }
            return new Response(step.remaining(), step.ranges(), runner.wasGroupIdle());
        } catch (OperationException e) {
            return new Response(null, List.of(), false);
        }
    }
}
