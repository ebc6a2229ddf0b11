package io.quorate.replication.protocol;

import io.quorate.base.Majority;
import io.quorate.replication.LogPosition;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.Message.Probe;
import io.quorate.replication.message.Message.ProbeReply;
import io.quorate.replication.message.NodeReport;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks the voters whether they have lost the primary, and nominates a node once a sufficient set has. */
final class Prober {
    /** The wait for further replies after a sufficient set. With all replies, all probers nominate the same node. */
    private static final int GRACE_MILLIS = 10;

    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private record TimedReply(ProbeReply reply, long epoch, long receiveMillis) {}

    private final NodeContext node;
    private final @Nullable NodeId lostPrimary;
    private final Map<NodeId, TimedReply> replies = new TreeMap<>();
    private long token;
    private long firstProbeMillis;
    /** Later than {@code firstProbeMillis} if the probes began before the primary was lost. */
    private long startMillis;

    private long nextProbeMillis;
    private long graceDeadlineMillis = NO_DEADLINE;

    Prober(NodeContext node, @Nullable NodeId lostPrimary) {
        this.node = node;
        this.lostPrimary = lostPrimary;
        restartAt(node.nowMillis);
    }

    private void restartAt(long probeMillis) {
        replies.clear();
        token = node.random.nextLong();
        firstProbeMillis = probeMillis;
        startMillis = probeMillis;
        nextProbeMillis = probeMillis;
    }

    void onReply(NodeId sender, long epoch, ProbeReply reply) {
        if (reply.token() == token) {
            replies.put(sender, new TimedReply(reply, epoch, node.nowMillis));
        }
    }

    /** Asks again, at once, a peer that has lost the primary since its last reply. */
    void onPeerProbing(NodeId peer) {
        TimedReply last = replies.get(peer);
        if (last != null && !last.reply().primaryLost()) {
            replies.remove(peer);
            node.send(peer, new Probe(token));
        }
    }

    /** Continues with the replies that {@link #sendDueProbes} has collected while the node followed the primary. */
    void onPrimaryLost() {
        startMillis = node.nowMillis;
        nextProbeMillis = node.nowMillis;
    }

    void sendDueProbes() {
        if (node.nowMillis >= nextProbeMillis) {
            node.sendToOtherVoters(new Probe(token));
            nextProbeMillis = node.nowMillis + node.settings.heartbeatIntervalMillis();
        }
    }

    @Nullable
    Nomination poll() {
        if (node.nowMillis < startMillis) {
            return null;
        }
        sendDueProbes();
        replies.values()
                .removeIf(timed -> node.nowMillis - timed.receiveMillis() > node.settings.primaryTimeoutMillis());
        ReportSet lost = collectSetWithoutPrimary();
        Optional<NodeId> nominee = lost.isSufficient() && describeMissingCommits() == null
                ? Nomination.chooseNominee(lost, node.settings)
                : Optional.empty();
        graceDeadlineMillis =
                nominee.isEmpty() ? NO_DEADLINE : Math.min(graceDeadlineMillis, node.nowMillis + GRACE_MILLIS);
        if (nominee.isEmpty() || (node.nowMillis < graceDeadlineMillis && expectsMoreReplies())) {
            return null;
        }
        long highestEpoch =
                replies.values().stream().mapToLong(TimedReply::epoch).reduce(node.getEpoch(), Math::max);
        graceDeadlineMillis = NO_DEADLINE;
        restartAt(node.nowMillis + GRACE_MILLIS + node.random.nextInt(node.settings.heartbeatIntervalMillis()));
        return new Nomination(nominee.get(), highestEpoch);
    }

    private boolean expectsMoreReplies() {
        Set<NodeId> reporters = collectReports(ProbeReply::primaryLost).keySet();
        return node.getMembership().members().stream()
                .filter(Member::voter)
                .map(Member::id)
                .anyMatch(id -> !reporters.contains(id) && !id.equals(lostPrimary) && !node.downPeers.contains(id));
    }

    private Map<NodeId, NodeReport> collectReports(Predicate<ProbeReply> filter) {
        Map<NodeId, NodeReport> reports = new TreeMap<>();
        reports.put(node.id, node.createReport());
        replies.forEach((id, timed) -> {
            if (filter.test(timed.reply())) {
                reports.put(id, timed.reply().report());
            }
        });
        return reports;
    }

    long getDeadlineMillis() {
        return Math.min(nextProbeMillis, graceDeadlineMillis);
    }

    /** Returns whether the voters have had time to reply, and too few of them have, or their logs were rolled back. */
    boolean hasLostMajority() {
        return areRepliesOverdue() && (!collectReachableSet().isMajority() || describeMissingCommits() != null);
    }

    /**
     * Returns null unless a node has applied entries that no log of a majority holds. A primary would give their indexes
     * to other entries, which that node would skip.
     */
    private @Nullable String describeMissingCommits() {
        ReportSet lost = collectSetWithoutPrimary();
        if (!lost.isMajority()) {
            return null;
        }
        LogPosition lastPosition = lost.findMostReceived().getValue().getRequiredPosition();
        return collectReports(ProbeReply::primaryLost).entrySet().stream()
                .filter(entry -> entry.getValue().hasCommitsMissingFrom(lastPosition))
                .max(Map.Entry.comparingByValue(Comparator.comparingLong(NodeReport::getCommittedIndex)))
                .map(newest ->
                        "the logs were rolled back: node %s has applied_index=%d, which is not in a majority's most received log (log_epoch=%d, log_index=%d); start the nodes on their current logs, or run 'quorate group recover' from the node that 'quorate status' names"
                                .formatted(
                                        newest.getKey(),
                                        newest.getValue().getCommittedIndex(),
                                        lastPosition.epoch(),
                                        lastPosition.index()))
                .orElse(null);
    }

    /** Returns the reachable voters that cannot be primary, if no other voter can be nominated in their presence. */
    List<NodeId> listBlockingNodes() {
        ReportSet lost = collectSetWithoutPrimary();
        if (!lost.isSufficient()
                || Nomination.chooseNominee(lost, node.settings).isPresent()) {
            return List.of();
        }
        return lost.reports().entrySet().stream()
                .filter(entry -> !Nomination.isEligible(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Nothing commits while a majority has lost the primary, so the data of that majority does not age. */
    OptionalLong findCommitIndexWithoutPrimary() {
        ReportSet lost = collectSetWithoutPrimary();
        return lost.isMajority()
                ? lost.reports().values().stream()
                        .mapToLong(NodeReport::commitIndex)
                        .max()
                : OptionalLong.empty();
    }

    private boolean areRepliesOverdue() {
        return node.nowMillis - startMillis >= node.settings.primaryTimeoutMillis();
    }

    private ReportSet collectSetWithoutPrimary() {
        return ReportSet.of(node.getMembership(), collectReports(ProbeReply::primaryLost));
    }

    private ReportSet collectReachableSet() {
        return ReportSet.of(node.getMembership(), collectReports(_ -> true));
    }

    /** Returns why no node can be nominated, once the voters have had time to reply. */
    @Nullable
    String findProblem() {
        if (node.getMembership().members().isEmpty()) {
            return "node %s is empty: it waits for the group's primary, or for 'quorate group create'"
                    .formatted(node.id);
        }
        if (node.nowMillis - firstProbeMillis < node.settings.primaryTimeoutMillis()
                || graceDeadlineMillis != NO_DEADLINE) {
            return null;
        }
        String missingCommits = describeMissingCommits();
        if (missingCommits != null) {
            return missingCommits;
        }
        ReportSet reachable = collectReachableSet();
        if (!reachable.isSufficient()) {
            return describeInsufficientSet(reachable) + describeStaleNodes(reachable);
        }
        if (!areRepliesOverdue()) {
            return null;
        }
        return collectSetWithoutPrimary().isSufficient()
                ? "no reachable node can be primary: each has a full or stalled disk, or awaits a snapshot or a build"
                : "node %s has lost the primary, but other nodes still follow a primary or a candidate"
                        .formatted(node.id);
    }

    private String describeStaleNodes(ReportSet reachable) {
        List<NodeId> staleIds = collectReports(_ -> true).keySet().stream()
                .filter(id -> reachable.membership().isVoter(id)
                        && !reachable.reports().containsKey(id))
                .toList();
        return staleIds.isEmpty() ? "" : " (stale after an empty, old or damaged disk: " + staleIds + ")";
    }

    private static String describeInsufficientSet(ReportSet reachable) {
        Set<NodeId> ids = reachable.reports().keySet();
        int voterCount = reachable.membership().listVoters().size();
        if (!reachable.isMajority()) {
            return "no majority: %d of %d voters are reachable and not stale %s, and %d are required; start the other nodes"
                    .formatted(ids.size(), voterCount, ids, Majority.computeSize(voterCount));
        }
        String commands = reachable.reports().entrySet().stream()
                .filter(entry -> entry.getValue().trust() == TrustState.UNVERIFIED)
                .map(entry -> "'quorate node trust-disk " + entry.getKey() + "'")
                .collect(Collectors.joining(" and "));
        return """
                no majority of verified nodes: some of %s have rebooted; start one more node or, \
                if no disk was restored from an image, run %s""".formatted(ids, commands);
    }
}
