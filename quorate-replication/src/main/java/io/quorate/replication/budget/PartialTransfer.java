package io.quorate.replication.budget;

import io.quorate.platform.IoScheduler;
import io.quorate.replication.NodeId;
import java.util.List;
import java.util.stream.Stream;

/** The {@code byteCount} bytes of a snapshot that have arrived. Only {@code source} can supply the rest. */
public record PartialTransfer(NodeId source, long byteCount) {
    /** How long a source keeps an unused checkpoint, and the longest that a receiver waits for a source. */
    public static final long TIMEOUT_MILLIS = 15 * 60_000;

    private static final long RESTART_MILLIS = 10_000;

    /** Waits for the source for as long as a restart and a repetition of the transfer could take, then adds the others. */
    public List<NodeId> chooseSources(List<NodeId> candidates, long stalledMillis) {
        if (!candidates.contains(source)) {
            return candidates;
        }
        long repetitionMillis = 1000 * byteCount / IoScheduler.MIN_BYTES_PER_SECOND;
        return byteCount > 0 && stalledMillis < Math.min(TIMEOUT_MILLIS, RESTART_MILLIS + repetitionMillis)
                ? List.of(source)
                : Stream.concat(Stream.of(source), candidates.stream())
                        .distinct()
                        .toList();
    }
}
