package io.quorate.node.version;

import io.quorate.base.PeriodicTask;
import io.quorate.commit.CommitService;
import io.quorate.node.peer.PeerNetwork;
import io.quorate.node.peer.RequestChannel;
import io.quorate.node.replica.Replica;
import io.quorate.replication.FieldReader;
import io.quorate.replication.FieldWriter;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells peers the newest group version that this node supports. On the primary, it logs that version once every member
 * has reported it in one round of requests.
 */
public final class GroupUpgrader {
    private static final Logger LOG = LoggerFactory.getLogger(GroupUpgrader.class);
    private static final String SERVICE = "version";
    private static final int FORMAT_VERSION = 1;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(3);
    private static final long REQUEST_TIMEOUT_SECONDS = 5;
    private static final byte[] ANNOUNCEMENT =
            FieldWriter.encode(writer -> writer.writeByte(FORMAT_VERSION).writeLong(GroupVersion.LATEST.getNumber()));

    private final Store store;
    private final Replica replica;
    private final CommitService commits;
    private final PeerNetwork network;

    private GroupUpgrader(Store store, Replica replica, CommitService commits, PeerNetwork network) {
        this.store = store;
        this.replica = replica;
        this.commits = commits;
        this.network = network;
    }

    public static PeriodicTask start(Store store, Replica replica, CommitService commits, PeerNetwork network) {
        network.serveRequests(SERVICE, Runnable::run, (_, _) -> ANNOUNCEMENT);
        PeriodicTask task = PeriodicTask.start(
                "raise the group version",
                POLL_INTERVAL,
                new GroupUpgrader(store, replica, commits, network)::raiseVersion);
        replica.addStateListener(task::requestRun);
        return task;
    }

    private void raiseVersion() {
        long epoch = commits.getWritableEpoch();
        if (epoch == CommitService.NO_EPOCH || store.getGroupVersion() == GroupVersion.LATEST) {
            return;
        }
        Membership membership = replica.getMembership();
        // A pending member joins only if it can decode its membership, and may never start.
        if (membership.members().stream()
                        .filter(member -> !member.pending())
                        .map(Member::id)
                        .allMatch(this::supportsLatestVersion)
                && membership.equals(replica.getMembership())) {
            LOG.info("every member supports group version={}", GroupVersion.LATEST.getNumber());
            // After a failure, the next primary repeats the round.
            commits.submit(epoch, GroupVersion.LATEST.encodeEntry(), _ -> {});
        }
    }

    private boolean supportsLatestVersion(NodeId member) {
        if (member.equals(replica.getNodeId())) {
            return true;
        }
        try (RequestChannel channel = network.openRequestChannel(member, SERVICE)) {
            return channel.sendRequest(ANNOUNCEMENT)
                    .thenApply(response -> decodeVersion(response) >= GroupVersion.LATEST.getNumber())
                    .orTimeout(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .exceptionally(_ -> false)
                    .join();
        }
    }

    private static long decodeVersion(byte[] announcement) {
        return FieldReader.decode(
                "version message", FORMAT_VERSION, ByteBuffer.wrap(announcement), FieldReader::readCounter);
    }
}
