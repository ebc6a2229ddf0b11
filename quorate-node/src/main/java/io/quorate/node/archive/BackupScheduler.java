package io.quorate.node.archive;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.Json;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.archive.format.BaseManifest;
import io.quorate.node.archive.format.CommitTimes;
import io.quorate.node.archive.format.ObjectName;
import io.quorate.node.archive.format.Pruner;
import io.quorate.node.archive.format.RetentionClock;
import io.quorate.node.archive.format.Timeline;
import io.quorate.node.peer.RequestChannel;
import io.quorate.platform.Threads;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * On the primary: has a replica write a base backup when the last one is too old or damaged or a gap follows it, and then prunes the
 * archive. One thread runs the rounds, and the other methods are thread-safe.
 */
final class BackupScheduler {
    private static final Duration MAX_LISTING_INTERVAL = Duration.ofHours(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);
    private static final long REQUEST_TIMEOUT_SECONDS = 10;

    /** What the rounds share with the {@link LogArchiver}. */
    record Context(
            Archive archive, ArchiveSettings settings, long groupId, BooleanSupplier isActive, MarkerWriter markers) {}

    private final ArchiveHost host;
    private final Context context;
    private final LogArchiver log;
    private final BaseBackupWriter localWriter;

    private Deadline nextListing = Deadline.after(Duration.ZERO);
    private Deadline nextAttempt = Deadline.after(Duration.ZERO);

    /** The {@link LogArchiver#getRunStartIndex} that a base backup is known to lead to, or -1. */
    private volatile long restorableRunStart = -1;

    /** The findings that the last listing reflects. */
    private volatile List<GroupEvent> listedDivergences = List.of();

    private volatile @Nullable String obstacle;
    private volatile @Nullable String backupNode;

    BackupScheduler(ArchiveHost host, Context context, LogArchiver log, BaseBackupWriter localWriter) {
        this.host = host;
        this.context = context;
        this.log = log;
        this.localWriter = localWriter;
    }

    boolean isRestorable() {
        return restorableRunStart == log.getRunStartIndex()
                && listedDivergences.equals(context.markers().listMarkedDivergences());
    }

    /** Explains why none of the existing base backups leads to the present. */
    Optional<String> findObstacle() {
        return Optional.ofNullable(obstacle);
    }

    @Nullable
    String findBackupNode() {
        return backupNode;
    }

    /** Returns false if nothing was due. */
    boolean runRound() {
        if (!nextAttempt.isExpired() || (isRestorable() && !nextListing.isExpired())) {
            return false;
        }
        try {
            maintainArchive();
            return true;
        } catch (RuntimeException e) {
            nextAttempt = Deadline.after(RETRY_INTERVAL);
            throw e;
        }
    }

    private void maintainArchive() {
        // These are read before the listing, which need not show the objects that are written meanwhile.
        long runStartIndex = log.getRunStartIndex();
        long archivedIndex = log.getArchivedIndex();
        context.archive().checkDescriptor();
        context.markers().markDamagedBases();
        List<GroupEvent> divergences = context.markers().listMarkedDivergences();
        List<Timeline> timelines = context.archive().listTimelines();
        Optional<Timeline> current = timelines.stream()
                .filter(timeline -> timeline.getGroupId() == context.groupId())
                .filter(timeline -> !timeline.listBases().isEmpty())
                .findFirst();
        Optional<ObjectName.Base> newest = current.flatMap(
                timeline -> timeline.listIntactBases().reversed().stream().findFirst());
        boolean isComplete = newest.isPresent()
                && current.orElseThrow().findWindow(newest.get()).getLastIndex()
                        >= Math.max(archivedIndex, runStartIndex);
        restorableRunStart = isComplete ? runStartIndex : -1;
        listedDivergences = divergences;
        if (isComplete || current.isEmpty()) {
            obstacle = null;
        } else {
            obstacle = newest.isPresent()
                    ? "the archived log has a gap"
                    : "the base backups are from a node that was found to differ";
        }
        Duration untilDue = isComplete
                ? Duration.between(
                        Instant.now(),
                        CommitTimes.toInstant(newest.orElseThrow().timeMicros())
                                .plus(context.settings().backupInterval()))
                : Duration.ZERO;
        // Pruning comes first, because a full archive takes no backup.
        try {
            current.ifPresent(timeline -> pruneArchive(timelines, timeline));
        } finally {
            if (!untilDue.isPositive()) {
                requestBackup(newest.flatMap(base -> BaseManifest.findManifest(context.archive(), base))
                        .map(BaseManifest::node)
                        .orElse(""));
            }
        }
        nextListing = Deadline.after(untilDue.compareTo(MAX_LISTING_INTERVAL) < 0 ? untilDue : MAX_LISTING_INTERVAL);
    }

    /** A timeline outside the lineage may be the only copy of a lost cluster, or belong to another one. */
    private void pruneArchive(List<Timeline> timelines, Timeline current) {
        RetentionClock clock =
                new RetentionClock(timelines, Instant.now(), context.settings().backupInterval());
        if (context.isActive().getAsBoolean()) {
            Pruner.pruneTimeline(
                    context.archive(),
                    current,
                    clock.computeCutoffMicros(context.settings().retention()));
        }
        if (context.isActive().getAsBoolean() && isRestorable()) {
            Pruner.pruneAncestors(context.archive(), timelines, current, Set.copyOf(host.listAncestorIds()), clock);
        }
    }

    /** Tries the source of the previous backup first, because only its backup is incremental. */
    private void requestBackup(String previousNode) {
        NodeId self = host.replica().getNodeId();
        List<NodeId> replicas = host.replica().getMembership().listVoters().stream()
                .map(Member::id)
                .filter(id -> !id.equals(self))
                .sorted(Comparator.comparing((NodeId id) -> id.name().equals(previousNode))
                        .thenComparing(NodeId::name)
                        .reversed())
                .toList();
        BaseBackupWriter.Request request = new BaseBackupWriter.Request(context.groupId(), log.commitHold());
        StringJoiner failures = new StringJoiner("; ", "no node has written it: ", "");
        for (NodeId node : replicas.isEmpty() ? List.of(self) : replicas) {
            backupNode = node.name();
            try {
                String error = node.equals(self)
                        ? waitForBackup(() -> localWriter.answerRequest(request))
                        : waitForRemoteBackup(node, request);
                if (error == null && hasBaseFrom(request.minimumIndex())) {
                    return;
                }
                failures.add(node.name() + ": "
                        + Objects.requireNonNullElse(
                                error,
                                "the primary does not find its backup at %s; check that every host has mounted the same directory"
                                        .formatted(context.archive())));
            } finally {
                backupNode = null;
            }
        }
        throw OperationException.ofFailure(failures.toString());
    }

    private boolean hasBaseFrom(long minimumIndex) {
        return context.archive().listBases(context.groupId()).stream().anyMatch(base -> base.index() >= minimumIndex);
    }

    private @Nullable String waitForRemoteBackup(NodeId node, BaseBackupWriter.Request request) {
        try (RequestChannel channel = host.network().openRequestChannel(node, BaseBackupWriter.SERVICE)) {
            return waitForBackup(() -> channel.sendRequest(Json.MAPPER.writeValueAsBytes(request))
                    .thenApply(response -> Json.MAPPER.readValue(response, BaseBackupWriter.Response.class))
                    .orTimeout(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .exceptionally(_ -> new BaseBackupWriter.Response(true, "it is unreachable"))
                    .join());
        }
    }

    /** Returns the error of the backup, or null. */
    private @Nullable String waitForBackup(Supplier<BaseBackupWriter.Response> poller) {
        while (context.isActive().getAsBoolean()) {
            BaseBackupWriter.Response response = poller.get();
            if (response.finished()) {
                return response.error();
            }
            Threads.sleepUninterruptibly(POLL_INTERVAL);
        }
        return "the primary or the settings have changed";
    }
}
