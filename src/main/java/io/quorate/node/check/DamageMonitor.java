package io.quorate.node.check;

import io.quorate.cluster.Deadline;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.node.replica.TableRepair;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.sql.CommitService;
import io.quorate.store.GroupVersion;
import io.quorate.store.ReadView;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Quarantines this node while its tables are damaged, and repairs them when the primary permits it. Thread-safe. */
final class DamageMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DamageMonitor.class);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
    /** Lets the running pass find rows in other tables that only this node holds. */
    private static final Duration REPAIR_DELAY = Duration.ofSeconds(5);

    record Request(boolean requestsRepair) {}

    record Response(boolean damaged, boolean repairing, boolean repairPermitted) {}

    private final CheckContext context;
    private final TableRepair repair;
    private final QuarantineFiles files;
    private final RepairLease lease = new RepairLease();
    private final PeerService<Request, Response> service;
    private volatile QuarantineFiles.@Nullable Marker marker;
    private volatile Deadline repairStart = Deadline.after(Duration.ZERO);

    /** Must precede the start of replication, so that a quarantined node never serves. */
    DamageMonitor(CheckContext context, TableRepair repair, QuarantineFiles files) {
        this.context = context;
        this.repair = repair;
        this.files = files;
        service = new PeerService<>(
                context,
                "repair",
                Request.class,
                Response.class,
                Executors.newSingleThreadExecutor(Thread.ofVirtual().factory()),
                this::answerRequest);
        QuarantineFiles.Marker saved = files.readMarker();
        if (saved != null) {
            context.store().markDamaged();
            suspendService(saved);
        }
    }

    boolean isQuarantined() {
        return marker != null;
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

    /** Quarantines this node, unless a snapshot has replaced the tables of {@code view}. */
    synchronized void recordDifference(ReadView view, String description) {
        view.markDamaged();
        QuarantineFiles.Marker current = marker;
        if (context.store().isDamaged() && (current == null || !current.divergent())) {
            startQuarantine(true, description);
        }
    }

    void pollDamage() {
        QuarantineFiles.Marker current = marker;
        boolean damaged = context.store().isDamaged();
        updateQuarantine(damaged, damaged && (current == null || !current.divergent()) && isDamageShared());
        current = marker;
        if (current != null
                && repairStart.isExpired()
                && (repair.isRunning() || repair.isAttemptDue())
                && acquireLease()
                && repair.isAttemptDue()
                && !isAnyNodeRepairing()) {
            preserveTables(current);
            repair.startRepair();
        }
        if (!damaged) {
            service.closeChannels();
        }
    }

    private void preserveTables(QuarantineFiles.Marker current) {
        try {
            files.preserveTables(context.store(), current);
        } catch (OperationException e) {
            if (current.divergent()) {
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
                        "a peer's snapshot replaced the tables");
                endQuarantine();
            }
        } else if (current == null && wasDamaged && !isDamageShared) {
            startQuarantine(false, "a table file is corrupt");
        } else if (current != null && !current.divergent() && isDamageShared) {
            endQuarantine();
        }
    }

    private void startQuarantine(boolean divergent, String reason) {
        LOG.error("quarantining this node: {}", reason);
        suspendService(files.writeMarker(divergent, reason));
        context.recordEvent(
                GroupEvent.Type.QUARANTINE, context.store().getAppliedIndex(), context.getNodeName(), reason);
    }

    private void suspendService(QuarantineFiles.Marker newMarker) {
        repairStart = Deadline.after(newMarker.divergent() ? REPAIR_DELAY : Duration.ZERO);
        marker = newMarker;
        repair.suspendService("it is quarantined until its tables are repaired: " + newMarker.reason());
    }

    private void endQuarantine() {
        files.deleteMarker();
        marker = null;
        repair.resumeService();
    }

    /** If every node that could serve has a corrupt file, failing the reads of that file is better than failing all. */
    private boolean isDamageShared() {
        Set<String> voters = context.listMembers(Member::voter);
        Collection<Response> responses =
                service.callNodes(voters, new Request(false), RESPONSE_TIMEOUT).values();
        return 2 * responses.size() > voters.size() && responses.stream().allMatch(Response::damaged);
    }

    /** A new primary does not know the lease that its predecessor granted. */
    private boolean isAnyNodeRepairing() {
        return context.store().getGroupVersion().isAtLeast(GroupVersion.V2)
                && service
                        .callNodes(context.listMembers(Member::voter), new Request(false), RESPONSE_TIMEOUT)
                        .values()
                        .stream()
                        .anyMatch(Response::repairing);
    }

    private boolean acquireLease() {
        if (!context.store().getGroupVersion().isAtLeast(GroupVersion.V2)) {
            return true;
        }
        NodeId primary = context.replica().getRoleState().primary();
        return primary != null
                && service.callNodes(List.of(primary.name()), new Request(true), RESPONSE_TIMEOUT).values().stream()
                        .anyMatch(Response::repairPermitted);
    }

    private Response answerRequest(NodeId peer, Request request) {
        boolean permitted = request.requestsRepair()
                && context.commits().getWritableEpoch() != CommitService.NO_EPOCH
                && !CheckState.readState(context.store()).openFindings().isProtected(peer.name())
                && lease.tryAcquire(peer, System.nanoTime());
        return new Response(context.store().isDamaged(), repair.isRunning(), permitted);
    }
}
