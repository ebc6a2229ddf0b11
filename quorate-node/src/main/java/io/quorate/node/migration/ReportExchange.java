package io.quorate.node.migration;

import io.quorate.base.Deadline;
import io.quorate.cluster.Address;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.migration.BuildReport;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.cutover.GroupProgress;
import io.quorate.migration.cutover.VoterState;
import io.quorate.migration.pacing.LatencyReading;
import io.quorate.migration.pacing.Pacer;
import io.quorate.node.migration.MigrationMessage.Leaders;
import io.quorate.node.migration.MigrationMessage.Reconfirm;
import io.quorate.node.migration.MigrationMessage.Report;
import io.quorate.node.migration.MigrationMessage.WriteLatency;
import io.quorate.node.peer.PeerMessenger;
import io.quorate.node.replica.Replica;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.store.GroupVersion;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends this node's reports to the primary and, on the primary, keeps the last report of each node. Thread-safe. */
final class ReportExchange {
    private static final Logger LOG = LoggerFactory.getLogger(ReportExchange.class);

    static final Duration ACTIVE_INTERVAL = Duration.ofMillis(50);
    static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

    private static final Duration ACTIVE_TIMEOUT = Duration.ofMillis(500);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(3);

    /** A node that restarts keeps its build, so its last report counts toward the group's progress for this long. */
    private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(10);

    private static final double MAX_FRACTION_DEFICIT = 0.03;
    /** A replica whose apply is later than this needs its processor time for that. */
    private static final Duration MAX_LAG_FOR_CATCH_UP = Duration.ofSeconds(1);

    private record ReceivedReport(Report report, long timeNanos) {
        boolean isRecent() {
            return isNewerThan(report.builds().isEmpty() ? IDLE_TIMEOUT : ACTIVE_TIMEOUT);
        }

        boolean isNewerThan(Duration timeout) {
            return System.nanoTime() - timeNanos < timeout.toNanos();
        }
    }

    private final Replica replica;
    private final PeerMessenger messenger;
    private final LocalBuilds builds;
    private final Pacer pacer;
    private final Map<NodeId, ReceivedReport> reports = new ConcurrentHashMap<>();
    private final Map<NodeId, CatchUpTracker> catchUpTrackers = new ConcurrentHashMap<>();
    private volatile Reconfirm lastReconfirm = new Reconfirm(0, 0);
    private volatile List<BuildReport> leaders = List.of();
    private Deadline nextLeaderBroadcast = Deadline.after(Duration.ZERO);

    ReportExchange(Replica replica, PeerMessenger messenger, LocalBuilds builds, Pacer pacer) {
        this.pacer = pacer;
        this.replica = replica;
        this.messenger = messenger;
        this.builds = builds;
    }

    void receiveMessage(NodeId sender, byte[] bytes) {
        try {
            switch (MigrationMessage.decode(bytes)) {
                case Reconfirm reconfirm -> lastReconfirm = reconfirm;
                case WriteLatency latency -> pacer.acceptWriteReading(latency.reading(), latency.isBehind());
                case Leaders received -> leaders = received.builds();
                case Report report -> receiveReport(sender, report);
            }
        } catch (RuntimeException e) {
            LOG.warn("ignoring a migration message from {}: {}", sender, e.toString());
        }
    }

    private void receiveReport(NodeId sender, Report report) {
        reports.put(sender, new ReceivedReport(report, System.nanoTime()));
        ReceivedReport own = reports.get(replica.getNodeId());
        if (own != null) {
            catchUpTrackers
                    .computeIfAbsent(sender, _ -> new CatchUpTracker())
                    .recordReport(report, own.report(), System.nanoTime());
        }
    }

    /** See {@link CatchUpTracker}. */
    boolean isVoterCatchingUp() {
        return listVoters().stream()
                .flatMap(voter -> Stream.ofNullable(catchUpTrackers.get(voter.id())))
                .anyMatch(tracker -> tracker.isCatchingUp(System.nanoTime()));
    }

    /** On the primary, also passes the write latency to the pacers, or only its limit unless a build or a dry run uses them. */
    void sendReport(long availableDiskBytes, boolean hasDryRun, GroupVersion version) {
        RoleState role = replica.getRoleState();
        Member self = replica.getMembership().findMember(replica.getNodeId());
        NodeId primary = role.primary();
        if (self == null || primary == null) {
            return;
        }
        // The round is read before the builds, so that a report never confirms a round with older state.
        Reconfirm reconfirm = lastReconfirm;
        long round = reconfirm.epoch() == role.epoch() ? reconfirm.round() : 0;
        // A snapshot replaces this node's builds, so no cut-over may count on them. Nor may it count on a node
        // that another cut-over left out, or a majority could consist of nodes that each lack one of the two tables.
        boolean withholdsReadiness =
                replica.isSnapshotPending() || builds.findBlockedCutOver().isPresent();
        List<BuildReport> buildReports = builds.listReports().stream()
                .filter(build -> !(withholdsReadiness && build.isReady()))
                .map(build -> build.adaptToVersion(version))
                .toList();
        Report report = new Report(
                role.epoch(),
                self.incarnation(),
                round,
                replica.getAppliedIndex(),
                replica.getApplyLag(),
                availableDiskBytes,
                buildReports);
        reports.put(self.id(), new ReceivedReport(report, System.nanoTime()));
        if (primary.equals(self.id())) {
            Optional<LatencyReading> reading = hasDryRun || !buildReports.isEmpty()
                    ? pacer.pollWriteReading(System.nanoTime())
                    : pacer.pollWriteLimit();
            reading.ifPresent(present -> shareWriteLatency(role.epoch(), present, version));
        } else {
            messenger.sendMessage(primary, report.encode());
        }
    }

    /** Lets the builds that are behind catch up. Only the migration thread calls it, from group version 2 on. */
    void followLeaders() {
        RoleState role = replica.getRoleState();
        if (role.role() == Role.PRIMARY && nextLeaderBroadcast.isExpired()) {
            nextLeaderBroadcast = Deadline.after(ACTIVE_INTERVAL);
            leaders = GroupProgress.listLeaders(listVoters().stream()
                    .flatMap(voter -> findReport(voter).stream())
                    .flatMap(report -> report.builds().stream()));
            broadcastMessage(new Leaders(role.epoch(), leaders).encode());
        }
        builds.followLeaders(leaders, replica.isServingReads());
    }

    /** Returns the voters' last reports of a build, for display only: they include nodes that have just failed. */
    List<BuildReport> listLastReports(long buildId) {
        return listVoters().stream()
                .flatMap(voter -> Stream.ofNullable(reports.get(voter.id())))
                .filter(received -> received.isNewerThan(RESTART_TIMEOUT))
                .flatMap(received -> received.report().findBuild(buildId).stream())
                .toList();
    }

    void requestReports(long epoch, long round) {
        broadcastMessage(new Reconfirm(epoch, round).encode());
    }

    private void shareWriteLatency(long epoch, LatencyReading reading, GroupVersion version) {
        Map<NodeId, Report> voterReports = new HashMap<>();
        listVoters().forEach(voter -> findReport(voter).ifPresent(report -> voterReports.put(voter.id(), report)));
        // The second highest fraction, so that one fast machine does not make all others count as behind.
        double referenceFraction = voterReports.values().stream()
                .map(ReportExchange::sumFractions)
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(0.0);
        voterReports.forEach((node, report) -> {
            if (node.equals(replica.getNodeId())) {
                pacer.acceptWriteReading(reading, false);
                return;
            }
            boolean isBehind = version.isAtLeast(GroupVersion.V4)
                    && sumFractions(report) < referenceFraction - MAX_FRACTION_DEFICIT
                    && report.applyLag().compareTo(MAX_LAG_FOR_CATCH_UP) < 0;
            LatencyReading assigned = isOnAnotherHost(node) ? reading.keepOnlyBacklog() : reading;
            messenger.sendMessage(node, new WriteLatency(epoch, assigned, isBehind).encode());
        });
    }

    private boolean isOnAnotherHost(NodeId node) {
        return findAddress(node)
                .flatMap(address -> findAddress(replica.getNodeId()).map(own -> !own.hasSameHost(address)))
                .orElse(false);
    }

    private Optional<Address> findAddress(NodeId node) {
        return Optional.ofNullable(replica.getMembership().findMember(node))
                .map(member -> GroupMember.decodeDescriptor(node.name(), member.descriptor(), member.voter())
                        .peerAddress());
    }

    private static double sumFractions(Report report) {
        return report.builds().stream()
                .mapToDouble(build -> build.progress().fraction())
                .sum();
    }

    private void broadcastMessage(byte[] message) {
        listVoters().stream()
                .map(Member::id)
                .filter(id -> !id.equals(replica.getNodeId()))
                .forEach(id -> messenger.sendMessage(id, message));
    }

    List<Member> listVoters() {
        return replica.getMembership().members().stream().filter(Member::voter).toList();
    }

    /** Returns the last report of {@code member} if it is recent, and from the current epoch and incarnation. */
    Optional<Report> findReport(Member member) {
        return Optional.ofNullable(reports.get(member.id()))
                .filter(ReceivedReport::isRecent)
                .map(ReceivedReport::report)
                .filter(report -> report.incarnation() == member.incarnation()
                        && report.epoch() == replica.getRoleState().epoch());
    }

    List<VoterState> listVoterStates(long buildId) {
        return listVoters().stream()
                .map(voter -> findReport(voter)
                        .map(report -> new VoterState(
                                voter.id().name(),
                                report.findBuild(buildId).orElse(null),
                                report.confirmedRound(),
                                report.applyLag()))
                        .orElseGet(() -> new VoterState(voter.id().name(), null, 0, Duration.ZERO)))
                .toList();
    }

    /** Returns the index that each voter serves, by its name, or 0 for one without a recent report. */
    Map<String, Long> getServedIndexes() {
        return listVoters().stream()
                .collect(Collectors.toMap(
                        voter -> voter.id().name(),
                        voter -> findReport(voter).map(Report::appliedIndex).orElse(0L)));
    }

    Optional<BuildReport> findLocalBuild(long buildId) {
        return Optional.ofNullable(reports.get(replica.getNodeId()))
                .flatMap(received -> received.report().findBuild(buildId));
    }
}
