package io.quorate.workload.history;

import static java.util.Objects.requireNonNull;

import io.quorate.workload.Findings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P2: one node acknowledges writes in each epoch, and none does once a later epoch has acknowledged a write. */
final class SinglePrimaryChecker {
    private SinglePrimaryChecker() {}

    static void checkHistory(History history, Findings violations) {
        List<History.Write> writes = history.writes().stream()
                .filter(write -> write.isAcknowledged() && write.epoch() != null)
                .toList();
        RunningMaximum newestEpoch = new RunningMaximum();
        writes.forEach(write -> newestEpoch.addValue(write.time().endNanos(), requireNonNull(write.epoch())));
        Map<Long, String> primaryByEpoch = new HashMap<>();
        for (History.Write write : writes) {
            long epoch = requireNonNull(write.epoch());
            String primary = primaryByEpoch.computeIfAbsent(epoch, _ -> write.node());
            if (!primary.equals(write.node())) {
                violations.add("%s also acknowledged writes in the epoch of %s".formatted(primary, write));
            }
            long newerEpoch = newestEpoch.getMaximumBefore(write.time().startNanos());
            if (newerEpoch > epoch) {
                violations.add("epoch %d had acknowledged a write before %s was sent".formatted(newerEpoch, write));
            }
        }
    }
}
