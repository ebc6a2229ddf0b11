package io.quorate.replication.budget;

import io.quorate.base.Majority;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.Role;
import io.quorate.replication.budget.DiskDecision.Participation;
import io.quorate.replication.budget.FileSystemSpace.Threshold;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns a node's measurements and its peers' reports into decisions (journal/disk-budget.md). Not thread-safe. */
public final class DiskPolicy {
    /** A member that has been silent for longer no longer counts toward the majority that has space. */
    private static final long REPORT_TIMEOUT_MILLIS = 5000;

    /** Released files and the input of a compaction take this long to become free space. */
    private static final long RELEASE_DELAY_MILLIS = 5000;

    /** The build that a snapshot brings is kept for this long, while the replaced tables are deleted. */
    private static final long REPLACEMENT_DELAY_MILLIS = 60_000;

    private record ReceivedReport(StorageReport report, long admittedBytes, long receiveMillis) {
        boolean isRecent(long nowMillis) {
            return nowMillis - receiveMillis <= REPORT_TIMEOUT_MILLIS;
        }
    }

    private final NodeId id;
    private final Map<NodeId, ReceivedReport> reports = new HashMap<>();

    /** A restarted member reports a lower index until it has learned the commit index again. */
    private final Map<NodeId, Long> highestStoredIndexes = new HashMap<>();

    private List<LogHold> holds = List.of();
    private long admittedBytes;
    private long fullSinceMillis = Long.MAX_VALUE;
    private long almostFullSinceMillis = Long.MAX_VALUE;
    private long buildDeletionMillis = Long.MAX_VALUE;
    private Participation participation = Participation.NORMAL;

    public DiskPolicy(NodeId id) {
        this.id = id;
    }

    /** Sets the total size of the writes that this node has admitted and applied. A report does not reflect the later ones. */
    public void setAdmittedBytes(long totalBytes) {
        admittedBytes = totalBytes;
    }

    public void setHolds(List<LogHold> currentHolds) {
        holds = currentHolds;
    }

    public void onReport(NodeId sender, StorageReport report, long nowMillis) {
        reports.put(sender, new ReceivedReport(report, admittedBytes, nowMillis));
        highestStoredIndexes.merge(sender, report.storedIndex(), Math::max);
    }

    public DiskDecision makeDecision(ReplicationStatus status, DiskUsage usage, long nowMillis) {
        FileSystemSpace space = usage.findFullest(Threshold.GROWTH);
        long headroomBytes = space.getBytesAbove(Threshold.GROWTH);
        StorageReport report =
                new StorageReport(Math.min(status.durableIndex(), findCommittedIndex(status)), headroomBytes);
        onReport(id, report, nowMillis);
        long majorityBytes =
                findMajorityHeadroom(status.membership(), nowMillis).orElse(headroomBytes);
        // Reports do not include the reserves of the other voters, so they are taken to equal this node's.
        long deletionBytes = Math.min(
                usage.findFullest(Threshold.DELETIONS).getBytesAbove(Threshold.DELETIONS),
                new FileSystemSpace(majorityBytes + space.reserveBytes(), space.reserveBytes())
                        .getBytesAbove(Threshold.DELETIONS));
        long replicationBytes = usage.findFullest(Threshold.REPLICATION).getBytesAbove(Threshold.REPLICATION);
        boolean isDispensable = majorityBytes > Math.max(0, headroomBytes);
        // A suspension deposes a primary, so the peak of one compaction during deletions must not cause it.
        boolean isFull = status.roleState().role() == Role.PRIMARY ? replicationBytes <= 0 : headroomBytes < 0;
        fullSinceMillis = isFull ? Math.min(fullSinceMillis, nowMillis) : Long.MAX_VALUE;
        // Admission stops a primary's growth before its headroom is 0, so it must hand over above that.
        almostFullSinceMillis =
                headroomBytes < space.getMarginBytes() ? Math.min(almostFullSinceMillis, nowMillis) : Long.MAX_VALUE;
        participation = almostFullSinceMillis <= nowMillis - RELEASE_DELAY_MILLIS && isDispensable
                ? chooseParticipation(space, replicationBytes, majorityBytes, nowMillis)
                : Participation.NORMAL;
        // A node that could also catch up by finishing its build gives up nothing for a snapshot, which may never fit.
        boolean requiresSnapshot = status.appliedIndex() < status.baseIndex();
        long buildBytes = usage.getTableBytesAbove(Threshold.BUILD_PROGRESS);
        if (requiresSnapshot) {
            buildDeletionMillis = nowMillis + REPLACEMENT_DELAY_MILLIS;
        }
        long growthBytes = Math.min(headroomBytes, majorityBytes);
        return new DiskDecision(
                report,
                findTrimIndex(status, usage, nowMillis),
                usage.getTableBytesAbove(Threshold.RETENTION) < 0,
                participation == Participation.NORMAL && growthBytes < space.getMarginBytes(),
                usage.getTableBytesAbove(requiresSnapshot ? Threshold.REPLICATION : Threshold.BUILD_PROGRESS),
                requiresSnapshot ? Math.min(0, buildBytes) : buildBytes,
                pollBuildDeletion(usage, nowMillis),
                growthBytes,
                deletionBytes,
                isDispensable ? replicationBytes : Long.MAX_VALUE,
                participation);
    }

    /** Returns the peers without headroom while a majority has some. Only then does a full peer discard entries. */
    public Set<NodeId> listFullPeers(Membership membership, long nowMillis) {
        if (findMajorityHeadroom(membership, nowMillis).orElse(0L) <= 0) {
            return Set.of();
        }
        return reports.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(id)
                        && membership.findMember(entry.getKey()) != null
                        && entry.getValue().report().headroomBytes() < 0)
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** After a restart, the commit index begins at the base of the log. */
    private static long findCommittedIndex(ReplicationStatus status) {
        return Math.max(status.commitIndex(), status.appliedIndex());
    }

    /** Keeps what a member lacks if all of it is within the budget. A member that has not reported may lack anything. */
    private long findTrimIndex(ReplicationStatus status, DiskUsage usage, long nowMillis) {
        RetainedLog log = usage.log();
        long budgetIndex = findBudgetIndex(status, usage, usage.maxLogBytes());
        long trimIndex = Math.max(budgetIndex, log.findTrimIndex(usage.minLogBytes()));
        long runningMemberIndex = Math.min(budgetIndex, findRunningMemberBudgetIndex(status, usage));
        for (Member member : status.membership().withoutMember(id).members()) {
            ReceivedReport received = reports.get(member.id());
            long storedIndex =
                    received == null ? budgetIndex : received.report().storedIndex();
            if (storedIndex < budgetIndex) {
                storedIndex = highestStoredIndexes.getOrDefault(member.id(), storedIndex);
            }
            if (storedIndex >= (received != null && received.isRecent(nowMillis) ? runningMemberIndex : budgetIndex)) {
                trimIndex = Math.min(trimIndex, storedIndex);
            }
        }
        // Unlike a member, a reader can use the newer part of what it holds.
        for (LogHold hold : holds) {
            trimIndex = Math.min(trimIndex, Math.max(hold.index(), findBudgetIndex(status, usage, hold.maxLogBytes())));
        }
        return trimIndex;
    }

    /** Returns the trim index at which the log fits both {@code maxLogBytes} and the free space. */
    private static long findBudgetIndex(ReplicationStatus status, DiskUsage usage, long maxLogBytes) {
        RetainedLog log = usage.log();
        long budgetBytes =
                Math.clamp(log.getSizeBytes() + usage.getLogSpace().getBytesAbove(Threshold.RETENTION), 0, maxLogBytes);
        return Math.max(status.baseIndex(), log.findTrimIndex(budgetBytes));
    }

    /**
     * A running member may lack up to one reserve of log although space is low. Its disk is probably as full as this
     * one, so a snapshot would not fit there, and the retained log only stops growth until the member has caught up.
     */
    private static long findRunningMemberBudgetIndex(ReplicationStatus status, DiskUsage usage) {
        FileSystemSpace space = usage.getLogSpace();
        long budgetBytes = space.isBelow(Threshold.DELETIONS) ? 0 : Math.min(space.reserveBytes(), usage.maxLogBytes());
        return Math.max(status.baseIndex(), usage.log().findTrimIndex(budgetBytes));
    }

    /** Returns the headroom that each voter of the best majority has, unless too few have reported recently. */
    private Optional<Long> findMajorityHeadroom(Membership membership, long nowMillis) {
        List<Member> voters = membership.listVoters();
        return voters.stream()
                .flatMap(member -> Stream.ofNullable(reports.get(member.id())))
                .filter(received -> received.isRecent(nowMillis))
                .map(received -> received.report().headroomBytes() - (admittedBytes - received.admittedBytes()))
                .sorted(Comparator.reverseOrder())
                .skip(Majority.computeSize(voters.size()) - 1)
                .findFirst();
    }

    private Participation chooseParticipation(
            FileSystemSpace space, long replicationBytes, long majorityBytes, long nowMillis) {

        // The margins prevent oscillation, and switchovers between nodes whose disks are about equally full.
        if (fullSinceMillis <= nowMillis - RELEASE_DELAY_MILLIS
                && replicationBytes <= (participation == Participation.SUSPENDED ? space.getMarginBytes() : 0)) {
            return Participation.SUSPENDED;
        }
        return majorityBytes > space.reserveBytes() ? Participation.REPLICA_ONLY : Participation.NORMAL;
    }

    private boolean pollBuildDeletion(DiskUsage usage, long nowMillis) {
        if (!usage.tableSpace().isBelow(Threshold.BUILD_FILES)) {
            buildDeletionMillis = Long.MAX_VALUE;
            return false;
        }
        boolean isDue = nowMillis >= buildDeletionMillis;
        if (isDue || buildDeletionMillis == Long.MAX_VALUE) {
            buildDeletionMillis = nowMillis + RELEASE_DELAY_MILLIS;
        }
        return isDue;
    }
}
