package io.quorate.node.event;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.PeriodicTask;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.commit.CommitService;
import io.quorate.node.peer.PeerNetwork;
import io.quorate.node.peer.RequestChannel;
import io.quorate.node.replica.EventHistory;
import io.quorate.node.replica.Replica;
import io.quorate.replication.NodeId;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Brings what this node's {@link EventHistory} adds to the {@link ReplicatedEvents} into the log: the primary commits it, and
 * a replica sends it to the primary. Nothing waits for that, and an event stays in the node's own history meanwhile. See
 * journal/replicated-events.md.
 */
public final class EventReplicator {
    private static final String SERVICE = "events";
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final long REQUEST_TIMEOUT_SECONDS = 5;
    private static final int MAX_EVENTS_PER_ENTRY = 32;

    /** The components that a replicator uses and does not own. */
    public record Dependencies(
            Store store, EventHistory history, Replica replica, CommitService commits, PeerNetwork network) {}

    private final String group;
    private final Dependencies node;
    private final EventCodec codec;
    private final ReplicatedEvents replicated;

    // Confined to the thread of the periodic task.
    private Set<GroupEvent> previousChanges = Set.of();
    private List<GroupEvent> lastSentChanges = List.of();

    /** Registers the entry handler, so create it before the store applies any entry. */
    public EventReplicator(String group, Dependencies node) {
        this.group = group;
        this.node = node;
        codec = new EventCodec(group);
        replicated = ReplicatedEvents.open(node.store(), codec);
    }

    /** Lets {@code store} apply the entries of events without a replicator, for a replay. */
    public static void registerHandler(Store store, String group) {
        ReplicatedEvents.open(store, new EventCodec(group));
    }

    /** Returns the replicated events of one type. */
    public static List<GroupEvent> readEvents(Store store, String group, GroupEvent.Type type) {
        return ReplicatedEvents.readEvents(store, new EventCodec(group), type.name())
                .toList();
    }

    public PeriodicTask start() {
        node.network().serveRequests(SERVICE, Thread::startVirtualThread, (_, request) -> answerRequest(request));
        PeriodicTask task = PeriodicTask.start("replicate events", POLL_INTERVAL, this::replicateChanges);
        // Only the primary knows the cause and the duration of its promotion, and may fail soon.
        Runnable listener = () -> {
            if (isWritable()) {
                task.requestRun();
            }
        };
        node.history().setChangeListener(listener);
        node.replica().addStateListener(listener);
        return task;
    }

    /** Returns the group's events and this node's own, oldest first. */
    public List<GroupEvent> listEvents() {
        return replicated.mergeReports(listOwnEvents()).reversed();
    }

    private List<GroupEvent> listOwnEvents() {
        return node.history().listEvents().stream()
                .filter(event -> event.group().equals(group))
                .toList();
    }

    private boolean isWritable() {
        return node.commits().getUnrestrictedEpoch() != CommitService.NO_EPOCH;
    }

    private boolean isSupported() {
        return node.store().getGroupVersion().isAtLeast(GroupVersion.V4);
    }

    private void replicateChanges() {
        if (!isSupported()) {
            return;
        }
        NodeId primary = node.replica().getRoleState().primary();
        if (isWritable()) {
            commitReports(listOwnEvents());
        } else if (primary != null && !primary.equals(node.replica().getNodeId())) {
            sendChanges(primary);
        }
    }

    /** Waits one round with each change, since the primary has usually recorded the same event and is busiest just after it. */
    private void sendChanges(NodeId primary) {
        List<GroupEvent> changes = replicated.listChanges(listOwnEvents());
        List<GroupEvent> dueChanges = changes.stream()
                .filter(previousChanges::contains)
                .limit(MAX_EVENTS_PER_ENTRY)
                .toList();
        previousChanges = Set.copyOf(changes);
        // A node whose apply lags still lacks what it has sent.
        if (dueChanges.isEmpty() || dueChanges.equals(lastSentChanges)) {
            return;
        }
        try (RequestChannel channel = node.network().openRequestChannel(primary, SERVICE)) {
            boolean isCommitted = channel.sendRequest(codec.encodeEvents(dueChanges, new ByteWriter()))
                    .thenApply(response -> new ByteReader(response).readBoolean())
                    .orTimeout(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .exceptionally(_ -> false)
                    .join();
            lastSentChanges = isCommitted ? dueChanges : List.of();
        }
    }

    private byte[] answerRequest(byte[] request) {
        ByteWriter response = new ByteWriter();
        response.writeBoolean(isSupported() && commitReports(codec.decodeEvents(new ByteReader(request))));
        return response.toByteArray();
    }

    /**
     * Returns whether the applied state includes {@code reports}. An entry replaces whole events, so it must be merged from the
     * result of every earlier one: a writable epoch has applied the earlier epochs, and this lock covers the rest.
     */
    private synchronized boolean commitReports(List<GroupEvent> reports) {
        long epoch = node.commits().getUnrestrictedEpoch();
        if (epoch == CommitService.NO_EPOCH) {
            return false;
        }
        List<GroupEvent> changes = replicated.listChanges(reports);
        for (int start = 0; start < changes.size(); start += MAX_EVENTS_PER_ENTRY) {
            byte[] payload = replicated.encodeEntry(
                    changes.subList(start, Math.min(changes.size(), start + MAX_EVENTS_PER_ENTRY)));
            boolean isApplied = CommitService.adaptCallback(
                            callback -> node.commits().submit(epoch, payload, callback))
                    .handle((_, failure) -> failure == null)
                    .join();
            if (!isApplied) {
                return false;
            }
        }
        return true;
    }
}
