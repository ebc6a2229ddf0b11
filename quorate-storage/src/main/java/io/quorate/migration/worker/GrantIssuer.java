package io.quorate.migration.worker;

import io.quorate.migration.worker.WorkerMessage.Grant;
import io.quorate.migration.worker.WorkerMessage.Usage;
import io.quorate.platform.IoBudget;
import java.util.Optional;

/** The node's side of one {@link RemoteIoBudget}. Not thread-safe. */
final class GrantIssuer {
    private final IoBudget budget;
    private int grantedRequestBytes;

    GrantIssuer(IoBudget budget) {
        this.budget = budget;
    }

    /** Charges {@code usage}, and returns the answer unless it has neither a delay nor another request size. */
    Optional<Grant> chargeUsage(Usage usage) {
        long delayNanos = budget.reserveBytes(usage.kind(), usage.byteCount());
        int requestBytes = budget.getRequestBytes();
        if (delayNanos <= 0 && requestBytes == grantedRequestBytes) {
            return Optional.empty();
        }
        grantedRequestBytes = requestBytes;
        return Optional.of(new Grant(usage.kind(), delayNanos, requestBytes));
    }
}
