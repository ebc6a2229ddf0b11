package io.quorate.migration;

import io.quorate.base.ErrorCode;
import java.time.Instant;
import java.util.List;

/**
 * The replicated progress of a migration. The transitions are from queued to running, from running to completed, from
 * either unfinished stage to rolled back, and, by a retry, from rolled back to queued.
 */
public sealed interface Stage {
    record Queued() implements Stage {}

    /** {@code buildId} is the index of the entry that started the migration. */
    record Running(long buildId, MigrationPlan plan) implements Stage {}

    /** A stage that the entry at {@code logIndex} reached. */
    sealed interface Finished extends Stage {
        long logIndex();

        Instant time();
    }

    /**
     * {@code leftOutNodes} were not known to be ready when the primary decided to cut over. {@code copiedRowCount} is the
     * number of rows that its build scanned.
     */
    record Completed(
            long logIndex,
            Instant time,
            CompletedBuild build,
            long schemaVersion,
            List<String> leftOutNodes,
            long copiedRowCount)
            implements Finished {
        public Completed(
                long logIndex,
                Instant time,
                Running build,
                long schemaVersion,
                List<String> leftOutNodes,
                long copiedRowCount) {
            this(logIndex, time, CompletedBuild.fromStage(build), schemaVersion, leftOutNodes, copiedRowCount);
        }

        Completed omitPlan() {
            return new Completed(logIndex, time, build.omitPlan(), schemaVersion, leftOutNodes, copiedRowCount);
        }
    }

    record RolledBack(long logIndex, Instant time, ErrorCode code, String reason) implements Finished {}
}
