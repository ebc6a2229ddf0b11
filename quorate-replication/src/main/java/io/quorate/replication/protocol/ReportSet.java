package io.quorate.replication.protocol;

import io.quorate.base.Majority;
import io.quorate.replication.LogPosition;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.NodeReport;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The reports of the voters that count toward a sufficient set, ordered by node id. */
record ReportSet(Membership membership, NavigableMap<NodeId, NodeReport> reports) {

    /** Leaves out non-voters, stale nodes and superseded incarnations. */
    static ReportSet of(Membership membership, Map<NodeId, NodeReport> allReports) {
        NavigableMap<NodeId, NodeReport> reports = new TreeMap<>();
        for (Member member : membership.members()) {
            NodeReport report = allReports.get(member.id());
            if (member.voter() && report != null && report.getTrustAs(member) != TrustState.STALE) {
                reports.put(member.id(), report);
            }
        }
        return new ReportSet(membership, reports);
    }

    /** Unlike in a sufficient set, a rebooted voter counts: {@code trust-disk} makes it verified without a loss. */
    boolean isMajority() {
        return Majority.isReached(reports.size(), membership.listVoters().size());
    }

    boolean isSufficient() {
        return membership.isSufficient(member -> {
            NodeReport report = reports.get(member.id());
            return report == null ? TrustState.STALE : report.getTrustAs(member);
        });
    }

    /** Returns the subset in which a log that ends at {@code position} is the most received one. */
    ReportSet selectCoveredBy(LogPosition position) {
        NavigableMap<NodeId, NodeReport> covered = new TreeMap<>(reports);
        covered.values().removeIf(report -> report.getRequiredPosition().isAfter(position));
        return new ReportSet(membership, covered);
    }

    /** The set must not be empty. */
    Map.Entry<NodeId, NodeReport> findMostReceived() {
        return Collections.max(
                reports.entrySet(),
                Map.Entry.comparingByValue(Comparator.comparing(NodeReport::getRequiredPosition)
                        .thenComparing(report -> !report.isAwaitingSnapshot())));
    }
}
