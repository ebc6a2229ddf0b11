package io.quorate.node.archive;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.Json;
import io.quorate.node.archive.PeerUploadServer.Request;
import io.quorate.node.archive.PeerUploadServer.Response;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.peer.RequestChannel;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the primary: has a replica's {@link PeerUploadServer} upload the entries that this node's log lacks. Not thread-safe. */
final class PeerUploadClient {
    private static final Logger LOG = LoggerFactory.getLogger(PeerUploadClient.class);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration UPLOAD_TIMEOUT = Duration.ofMinutes(2);

    /** A replica that cannot reach a working archive must not keep all later entries out of it. */
    private static final int MAX_FAILURE_COUNT = 5;

    /** The entries up to {@code lastIndex} are uploaded, or else no node can upload them. */
    record Result(long lastIndex, boolean isUploaded) {}

    private final ArchiveHost host;
    private final Archive archive;
    private final ArchiveSettings settings;
    private final long groupId;

    private @Nullable NodeId source;
    private int failureCount;

    PeerUploadClient(ArchiveHost host, Archive archive, ArchiveSettings settings, long groupId) {
        this.host = host;
        this.archive = archive;
        this.settings = settings;
        this.groupId = groupId;
    }

    /** Handles the leading entries of the range. Throws if a replica has them, and a later attempt may upload them. */
    Result uploadSegment(long firstIndex, long lastIndex) {
        long lastMissingIndex = lastIndex;
        List<String> failures = new ArrayList<>();
        for (NodeId node : listReplicas()) {
            Response missing = sendRequest(node, new Request(groupId, firstIndex, lastIndex, null), QUERY_TIMEOUT);
            if (missing.error() != null) {
                continue;
            }
            if (missing.index() >= firstIndex) {
                lastMissingIndex = Math.min(lastMissingIndex, missing.index());
                continue;
            }
            if (source == null) {
                LOG.info("asking {} to archive index={}, which this node's log no longer has", node.name(), firstIndex);
            }
            Response upload = sendRequest(node, new Request(groupId, firstIndex, lastIndex, settings), UPLOAD_TIMEOUT);
            source = node;
            if (upload.index() >= firstIndex) {
                failureCount = 0;
                return new Result(upload.index(), true);
            }
            failures.add(node.name() + ": " + upload.error());
        }
        if (!failures.isEmpty()) {
            // Failures during an outage of the archive do not count.
            archive.checkDescriptor();
            archive.initialize();
            if (++failureCount < MAX_FAILURE_COUNT) {
                throw OperationException.ofFailure(
                        "no node has uploaded index=%d: %s".formatted(firstIndex, String.join("; ", failures)));
            }
        }
        failureCount = 0;
        return new Result(lastMissingIndex, false);
    }

    /** The last source comes first, so that an unreachable node does not delay each segment. */
    private List<NodeId> listReplicas() {
        return host.replica().getMembership().listVoters().stream()
                .map(Member::id)
                .filter(id -> !id.equals(host.replica().getNodeId()))
                .sorted(Comparator.comparing(id -> !id.equals(source)))
                .toList();
    }

    private Response sendRequest(NodeId node, Request request, Duration timeout) {
        try (RequestChannel channel = host.network().openRequestChannel(node, PeerUploadServer.SERVICE)) {
            return channel.sendRequest(Json.MAPPER.writeValueAsBytes(request))
                    .thenApply(response -> Json.MAPPER.readValue(response, Response.class))
                    .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> new Response(request.firstIndex() - 1, "it is unreachable"))
                    .join();
        }
    }
}
