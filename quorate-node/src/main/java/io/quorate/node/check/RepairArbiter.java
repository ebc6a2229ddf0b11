package io.quorate.node.check;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in deciding which damaged node replaces its tables. The primary grants a lease, which its holder keeps
 * renewing. A new primary does not know its predecessor's lease, so a node also asks its peers before it starts.
 * Thread-safe.
 */
final class RepairArbiter {
    static final Duration LEASE_DURATION = Duration.ofSeconds(5);

    /** The {@code differenceIndex} of corrupt tables, which hold no rows that other nodes lack. */
    static final long NO_DIFFERENCE = -1;

    /** A pass waits this long for a node that has stopped requesting its repair, as during a restart. */
    private static final Duration PASS_REQUEST_TIMEOUT = Duration.ofMinutes(1);

    /**
     * A request for the state of a node, or for the lease.
     *
     * @param differenceIndex the log index at which the tables of the sender were found to differ
     * @param awaitsSnapshot whether the sender cannot apply the log, so that no pass can compare it
     */
    record Request(boolean requestsRepair, long differenceIndex, boolean awaitsSnapshot) {
        static final Request STATUS = new Request(false, NO_DIFFERENCE, false);
    }

    /**
     * The state of a node, and the primary's decisions about the sender.
     *
     * @param source the only node that a permitted repair may copy, or null if any intact node may be
     * @param senderUncompared see {@link CheckState#isUncompared}
     * @param outOfService whether the node serves no reads or knows no primary
     * @param promotionObstacle why the node could not become the primary if a repair chose it
     */
    record Response(
            boolean damaged,
            boolean repairing,
            boolean repairPermitted,
            @Nullable String source,
            boolean senderUncompared,
            boolean outOfService,
            @Nullable String promotionObstacle) {}

    /** The local node. */
    interface Host {
        String getNodeName();

        long getNanos();

        boolean isDamaged();

        boolean isOutOfService();

        @Nullable
        String findPromotionObstacle();

        boolean isRepairRunning();

        boolean isSnapshotWithheld();

        /** Returns null unless the node is the primary and can read the state. */
        @Nullable
        CheckState readStateAsPrimary();

        Optional<Response> callPrimary(Request request);

        /** Returns the responses that arrive in time, by node name. */
        Map<String, Response> callMembers(Request request);
    }

    private record PassRequest(long differenceIndex, long receiveNanos) {}

    private final Host host;
    private final Map<String, PassRequest> passRequests = new HashMap<>();
    private @Nullable String leaseHolder;
    private long renewalNanos;
    private volatile boolean isStarting;

    RepairArbiter(Host host) {
        this.host = host;
    }

    /** Calls {@code starter} with the permitted source, after {@code preparation}, unless the repair must wait. Blocks. */
    void tryStartRepair(long differenceIndex, Runnable preparation, Consumer<@Nullable String> starter) {
        if (requestLease(differenceIndex).isEmpty()) {
            return;
        }
        preparation.run();
        // Set before the peers are asked, so that of two nodes that start together at least one sees the other.
        isStarting = true;
        try {
            if (host.callMembers(Request.STATUS).entrySet().stream()
                    .noneMatch(entry ->
                            entry.getValue().repairing() && !entry.getKey().equals(host.getNodeName()))) {
                requestLease(differenceIndex).ifPresent(response -> starter.accept(response.source()));
            }
        } finally {
            isStarting = false;
        }
    }

    /** Acquires or renews the lease, and returns the response that grants it. Blocks. */
    Optional<Response> requestLease(long differenceIndex) {
        return host.callPrimary(new Request(true, differenceIndex, host.isSnapshotWithheld()))
                .filter(Response::repairPermitted);
    }

    /** Returns whether a primary responds that a repair has yet to compare this node. Blocks. */
    boolean isUncomparedAtPrimary() {
        return host.callPrimary(Request.STATUS)
                .filter(Response::senderUncompared)
                .isPresent();
    }

    /** Returns whether each member that responds is damaged. Blocks. */
    Map<String, Boolean> fetchDamage() {
        return fetchStatuses().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().damaged()));
    }

    /** Returns the state of each member that responds. Blocks. */
    Map<String, Response> fetchStatuses() {
        return host.callMembers(Request.STATUS);
    }

    /** On the primary: returns the nodes whose repair waits for a whole pass, with their difference indexes. */
    synchronized Map<String, Long> listPassRequests() {
        passRequests
                .values()
                .removeIf(request -> host.getNanos() - request.receiveNanos() > PASS_REQUEST_TIMEOUT.toNanos());
        return passRequests.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().differenceIndex()));
    }

    Response answerRequest(String sender, Request request) {
        CheckState state = host.readStateAsPrimary();
        return new Response(
                host.isDamaged(),
                isStarting || host.isRepairRunning(),
                state != null && request.requestsRepair() && tryGrantLease(sender, request, state),
                state == null ? null : state.getRepairSource(sender),
                state != null && state.isUncompared(sender),
                host.isOutOfService(),
                host.findPromotionObstacle());
    }

    private synchronized boolean tryGrantLease(String node, Request request, CheckState state) {
        if (state.isProtected(node)) {
            passRequests.remove(node);
            return false;
        }
        long nowNanos = host.getNanos();
        long differenceIndex = request.differenceIndex();
        if (differenceIndex != NO_DIFFERENCE && !state.progress().hasCovered(node, differenceIndex)) {
            // Any table may hold rows that only this node has.
            if (!request.awaitsSnapshot()) {
                passRequests.put(node, new PassRequest(differenceIndex, nowNanos));
                return false;
            }
            passRequests.remove(node);
            if (state.getRepairSource(node) == null) {
                return false;
            }
        }
        if (leaseHolder != null && !leaseHolder.equals(node) && nowNanos - renewalNanos < LEASE_DURATION.toNanos()) {
            return false;
        }
        leaseHolder = node;
        renewalNanos = nowNanos;
        return true;
    }
}
