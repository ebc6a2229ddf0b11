package io.quorate.migration;

import io.quorate.base.Majority;
import io.quorate.schema.KeyEffect;
import io.quorate.schema.TableChange;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The size of a build on one node.
 *
 * @param builtBytes the size of the keyspaces to build
 * @param runBytes the largest size of the sorted runs of one keyspace
 * @param deltaBytesPerChange what a write that changes every sorted entry of its row adds to the delta
 * @param growthBytes what the writes during the build add to both tables and to the delta
 * @param workTime the time that one unpaced worker needs on the machine of journal/dry-run-estimate.md
 */
public record BuildEstimate(
        long rowCount, long builtBytes, long runBytes, long deltaBytesPerChange, long growthBytes, Duration workTime) {
    /** The allowance for superseded entries that await a compaction. */
    private static final double SPACE_MARGIN = 0.1;

    private static final double NANOS_PER_SOURCE_BYTE = 8;
    private static final double NANOS_PER_VALIDATED_BYTE = 3;
    private static final double NANOS_PER_WRITTEN_BYTE = 9;
    private static final double NANOS_PER_SORTED_ENTRY = 1200;

    /** Creates the estimate for a table that nobody writes to. */
    public BuildEstimate(long rowCount, long builtBytes, long runBytes, Duration workTime) {
        this(rowCount, builtBytes, runBytes, 0, 0, workTime);
    }

    /** Estimates from the size of the source table and from the conversion of some of its rows. */
    public static BuildEstimate estimateBuild(Store store, MigrationPlan plan, ZoneId zone) {
        try (ReadView view = store.openLatestView()) {
            if (!view.canRead(plan.source())) {
                return new BuildEstimate(0, 0, 0, Duration.ZERO);
            }
            Keyspace rows = view.getKeyspace(plan.source().primaryKey().keyspaceId());
            long rowCount = rows.estimateKeyCount();
            if (plan.getMethod() == MigrationPlan.Method.METADATA) {
                return new BuildEstimate(rowCount, 0, 0, Duration.ZERO);
            }
            long sourceBytes = rows.estimateBytes();
            if (!plan.buildsKeyspaces()) {
                return new BuildEstimate(
                        rowCount, 0, 0, Duration.ofNanos((long) (NANOS_PER_VALIDATED_BYTE * sourceBytes)));
            }
            SpaceEstimator.Sizes sizes = new SpaceEstimator(
                            plan, zone, plan.selectConversionVersion(store.getGroupVersion()), view, rows)
                    .estimateSizes(rowCount, sourceBytes);
            return new BuildEstimate(
                    rowCount,
                    sizes.builtBytes(),
                    sizes.runBytes(),
                    sizes.deltaBytesPerChange(),
                    0,
                    estimateWorkTime(plan, rowCount, sourceBytes, sizes.builtBytes()));
        }
    }

    private static Duration estimateWorkTime(MigrationPlan plan, long rowCount, long sourceBytes, long builtBytes) {
        KeyEffect keyEffect = new TableChange(plan.source(), plan.target()).getPrimaryKeyEffect();
        boolean sortsRows = !keyEffect.keepsOrder();
        // Rows in a new order are written to sorted runs first, and keys that may collide are sorted once more.
        long sortCount = plan.listBuiltIndexes().stream()
                        .filter(index -> sortsRows || !index.isPrimary())
                        .count()
                + (keyEffect == KeyEffect.MAY_COLLIDE ? 1 : 0);
        return Duration.ofNanos((long) (NANOS_PER_SOURCE_BYTE * sourceBytes
                + NANOS_PER_WRITTEN_BYTE * builtBytes * (sortsRows ? 2 : 1)
                + NANOS_PER_SORTED_ENTRY * rowCount * sortCount));
    }

    /** Adds the effect of writes at {@code rate} for {@code duration}. */
    BuildEstimate addGrowth(TableWriteRates.Rate rate, Duration duration) {
        // An added row is stored in both layouts. On average, half of the changes fall into ranges that have a backlog.
        double bytesPerSecond = rate.addedRowsPerSecond() * 2 * builtBytes / Math.max(1, rowCount)
                + rate.changesPerSecond() * deltaBytesPerChange / 2;
        return new BuildEstimate(
                rowCount,
                builtBytes,
                runBytes,
                deltaBytesPerChange,
                (long) (bytesPerSecond * duration.toMillis() / 1e3),
                workTime);
    }

    /** Returns the peak additional space: the runs of each keyspace are deleted once its files are complete. */
    public long getRequiredBytes() {
        return builtBytes + runBytes + growthBytes + (long) (SPACE_MARGIN * builtBytes);
    }

    /** Returns the part of the required space that a build has yet to take at {@code progress}, from 0 to 1. */
    public long getRemainingBytes(double progress) {
        return (long) (getRequiredBytes() * (1 - progress));
    }

    /**
     * Describes the voters that lack space if the others are no majority. A voter that is not listed may have space.
     */
    public Optional<String> findDiskShortage(Map<String, Long> availableBytesByVoter, int voterCount) {
        List<String> shortages = availableBytesByVoter.entrySet().stream()
                .filter(voter -> voter.getValue() < getRequiredBytes())
                .map(voter -> voter.getKey() + " has " + formatBytes(voter.getValue()))
                .sorted()
                .toList();
        if (builtBytes == 0 || !Majority.isBlockedBy(shortages.size(), voterCount)) {
            return Optional.empty();
        }
        return Optional.of(
                "it needs about %s of disk space on a majority of the nodes, but %s beyond what running migrations need; free some space or wait for those, and start it again"
                        .formatted(formatBytes(getRequiredBytes()), String.join(", ", shortages)));
    }

    private static String formatBytes(long bytes) {
        return Math.ceilDiv(Math.max(bytes, 0), 1 << 20) + " MiB";
    }
}
