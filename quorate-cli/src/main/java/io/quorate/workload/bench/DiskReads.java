package io.quorate.workload.bench;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one node read past the page cache in a time range, for requests, apply, compactions and builds together.
 *
 * @param requestsPerSecond the statements that the node answered: writes on the primary, reads on a replica
 * @param readsPerSecond the reads of its block device times its share of their bytes; null without such a device
 * @param readsPerRequest null without requests or a block device
 * @param bytesPerRequest null without requests
 */
public record DiskReads(
        long requestsPerSecond,
        @Nullable Long readsPerSecond,
        long bytesPerSecond,
        @Nullable Double readsPerRequest,
        @Nullable Long bytesPerRequest) {
    /** The arguments are rates; {@code deviceReads} and {@code deviceBytes} are 0 if they are unknown. */
    static DiskReads computeReads(double requests, double bytes, double deviceReads, double deviceBytes) {
        // The counters are not read at one instant, so the share can exceed 1.
        Double reads = deviceBytes > 0 ? Double.valueOf(deviceReads * Math.min(1, bytes / deviceBytes)) : null;
        if (bytes == 0) {
            reads = 0.0;
        }
        return new DiskReads(
                Math.round(requests),
                reads == null ? null : Math.round(reads),
                Math.round(bytes),
                reads == null || requests == 0 ? null : Math.round(1000 * reads / requests) / 1000.0,
                requests == 0 ? null : Math.round(bytes / requests));
    }

    String formatText() {
        return "%d MiB/s read, %s reads and %s bytes a request"
                .formatted(
                        bytesPerSecond >> 20,
                        readsPerRequest == null ? "unknown" : "%.2f".formatted(readsPerRequest),
                        Objects.toString(bytesPerRequest, "unknown"));
    }
}
