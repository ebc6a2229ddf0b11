package io.quorate.migration;

import io.quorate.base.ByteReader;
import io.quorate.base.ErrorCode;
import io.quorate.schema.TableDefinition;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A decision about a migration, as the log carries it. Times come from the primary, so that apply is deterministic. */
public sealed interface MigrationEntry {
    /**
     * Queues a migration, and starts it if {@code plan} is current and the table has no other unfinished migration.
     * Repeating an id with the same change has no effect.
     */
    record Submit(
            MigrationSpec spec,
            Controls controls,
            Instant time,
            @Nullable MigrationPlan plan) implements MigrationEntry {
        @Override
        public boolean includesCutOver() {
            return plan != null && plan.getMethod() == MigrationPlan.Method.METADATA && controls.allowsCutOver();
        }
    }

    /**
     * Completes a metadata-only {@code submission} that is new or already queued, and directly follows the build {@code
     * buildId}, which then cuts over to {@code laterTarget}. If that state has changed, it is a plain submission. Needs group version 4.
     */
    record Overtake(Submit submission, long buildId, TableDefinition laterTarget) implements MigrationEntry {
        @Override
        public boolean includesCutOver() {
            return true;
        }
    }

    /**
     * Makes a metadata-only change that a queued migration needs before it can start. The table's writes must be held.
     */
    record Prepare(String id, MigrationPlan plan) implements MigrationEntry {
        @Override
        public boolean includesCutOver() {
            return true;
        }
    }

    /** Records that every row below the encoded primary key {@code nextKey} has its number. Needs group version 2. For a running migration that validates foreign keys, it holds the position of that validation. */
    record NumberingCheckpoint(String id, int attempt, byte[] nextKey) implements MigrationEntry {}

    /** Starts a migration that is first in its table's queue. */
    record Start(String id, MigrationPlan plan) implements MigrationEntry {}

    /** Discards the build {@code buildId}, so that the migration is planned again. Needs group version 3. */
    record Requeue(String id, long buildId) implements MigrationEntry {}

    /** Records that a routed statement waits for the migration, so that its repetition finds the outcome. */
    record Attach(String id, String statementId) implements MigrationEntry {}

    record Control(String id, Controls.Action action, long maxRowsPerSecond) implements MigrationEntry {}

    /** Queues a rolled-back migration again, unless {@code attempt} has already been retried. */
    record Retry(String id, int attempt, Instant time, DataLossPolicy dataLossPolicy) implements MigrationEntry {
        public Retry(String id, int attempt, Instant time) {
            this(id, attempt, time, DataLossPolicy.DEFAULT);
        }
    }

    /** The primary appends it only while it holds the table's writes and its own shadow table is ready. */
    record CutOver(String id, long buildId, Instant time, List<String> leftOutNodes, long copiedRowCount)
            implements MigrationEntry {
        /** Creates an entry without {@code copiedRowCount}, which needs group version 2. */
        public CutOver(String id, long buildId, Instant time, List<String> leftOutNodes) {
            this(id, buildId, time, leftOutNodes, 0);
        }

        @Override
        public boolean includesCutOver() {
            return true;
        }
    }

    record Rollback(String id, int attempt, Instant time, ErrorCode code, String reason) implements MigrationEntry {}

    /** Raises the revision below which the requests of rollout {@code id} are rejected. Needs group version 3. */
    record Fence(String id, long revision) implements MigrationEntry {}

    /** Applies {@code entry} unless a {@link Fence} of rollout {@code id} exceeds {@code revision}. Needs group version 3. */
    record Fenced(String id, long revision, MigrationEntry entry) implements MigrationEntry {
        @Override
        public boolean includesCutOver() {
            return entry.includesCutOver();
        }
    }

    /** Decodes a payload after its header. */
    static MigrationEntry decode(ByteReader body) {
        return MigrationEntryCodec.decodeEntry(body);
    }

    /** Returns whether the entry can replace the table's definition, so that writes must be held. */
    default boolean includesCutOver() {
        return false;
    }

    default Optional<MigrationPlan> findPlan() {
        return switch (this) {
            case Submit submit -> Optional.ofNullable(submit.plan());
            case Overtake overtake -> overtake.submission().findPlan();
            case Prepare prepare -> Optional.of(prepare.plan());
            case Start start -> Optional.of(start.plan());
            case Fenced fenced -> fenced.entry().findPlan();
            default -> Optional.empty();
        };
    }

    default byte[] encode() {
        return MigrationEntryCodec.encodeEntry(this);
    }
}
