package io.quorate.workload.faults;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of the fault benchmark.
 *
 * @param additionalWritesPerSecond the rate of the clients that only write
 * @param roundCount the number of migrations, each with one fault
 * @param cutOverPercent the share of faults that are timed around the cut-over entry; the others hit the backfill
 * @param faults each is used once, in random order, before any is repeated
 * @param scenarios are drawn like {@code faults}, and independently of them
 * @param historyFile receives the recorded history as JSON
 * @param checksForeignKeys whether to run the {@link ReferenceWorkload} too
 */
public record FaultSettings(
        int rowCount,
        int requestsPerSecond,
        int additionalWritesPerSecond,
        long seed,
        int roundCount,
        int cutOverPercent,
        List<Fault> faults,
        List<MigrationScenario> scenarios,
        @Nullable Path historyFile,
        Consumer<String> log,
        boolean checksForeignKeys) {
    public FaultSettings(
            int rowCount,
            int requestsPerSecond,
            int additionalWritesPerSecond,
            long seed,
            int roundCount,
            int cutOverPercent,
            List<Fault> faults,
            List<MigrationScenario> scenarios,
            @Nullable Path historyFile,
            Consumer<String> log) {
        this(
                rowCount,
                requestsPerSecond,
                additionalWritesPerSecond,
                seed,
                roundCount,
                cutOverPercent,
                faults,
                scenarios,
                historyFile,
                log,
                false);
    }
}
