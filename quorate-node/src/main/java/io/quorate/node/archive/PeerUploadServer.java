package io.quorate.node.archive;

import io.quorate.log.CommittedLogReader;
import io.quorate.node.archive.format.Archive;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** On a replica: uploads entries that the primary's log lacks, as after a snapshot or with a smaller disk. Thread-safe. */
final class PeerUploadServer {
    static final String SERVICE = "archive-log";

    /** Without {@code settings}, it asks only which entries the node has. Its own settings can be outdated. */
    record Request(
            long groupId,
            long firstIndex,
            long lastIndex,
            @Nullable ArchiveSettings settings) {}

    /**
     * {@code index} answers a request with settings by the last uploaded index. Otherwise it is the last index of the
     * leading entries that the node lacks. In both cases, {@code firstIndex - 1} means none.
     */
    record Response(long index, @Nullable String error) {}

    private final ArchiveHost host;
    private final Function<ArchiveSettings, Archive> archiveOpener;

    PeerUploadServer(ArchiveHost host, Function<ArchiveSettings, Archive> archiveOpener) {
        this.host = host;
        this.archiveOpener = archiveOpener;
    }

    Response answerRequest(Request request) {
        BooleanSupplier isActive = () ->
                host.groupId().getAsLong() == request.groupId() && !host.store().isDamaged();
        long firstIndex = request.firstIndex();
        long lastIndex = Math.min(request.lastIndex(), host.store().getAppliedIndex());
        long baseIndex = host.logReaders().apply(firstIndex).getBaseIndex();
        if (!isActive.getAsBoolean() || lastIndex < firstIndex) {
            return new Response(firstIndex - 1, "it has not applied index=" + firstIndex);
        }
        if (request.settings() == null) {
            return new Response(Math.max(baseIndex, firstIndex - 1), null);
        }
        try (Archive archive = archiveOpener.apply(request.settings())) {
            return new Response(
                    new SegmentUploader(host, archive, request.groupId(), isActive)
                            .uploadSegment(firstIndex, lastIndex),
                    null);
        } catch (CommittedLogReader.EntryTrimmedException | RuntimeException e) {
            return new Response(firstIndex - 1, ArchiveSession.describeFailure(e));
        }
    }
}
