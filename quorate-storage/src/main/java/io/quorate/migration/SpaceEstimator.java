package io.quorate.migration;

import io.quorate.base.ByteWriter;
import io.quorate.base.RowMemory;
import io.quorate.base.SqlException;
import io.quorate.migration.pacing.BuildMemory;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.KeyEffect;
import io.quorate.schema.TableChange;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.schema.codec.RowConverter;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import java.time.ZoneId;
import java.util.DoubleSummaryStatistics;

/** Estimates the sizes of a build's files from the conversion of a {@link RowSample}. */
final class SpaceEstimator {
    /** The lengths and key trailer of an entry in a table file, less the key prefix that it typically omits. */
    private static final int ENTRY_OVERHEAD_BYTES = 8;

    /** A build stores blocks uncompressed unless they shrink by a third, whereas the source may be compressed. */
    private static final double MAX_EXPANSION = 1.5;

    /** See {@link BuildEstimate}. */
    record Sizes(long builtBytes, long runBytes, long deltaBytesPerChange) {}

    private final MigrationPlan plan;

    // Weighted sums over the sampled rows that fit the target layout.
    private final double[] keyBytesByIndex;
    private double sourceKeyBytes;
    private double sourceRowBytes;
    private double convertedRowBytes;
    private double sampledRowCount;

    SpaceEstimator(MigrationPlan plan, ZoneId zone, ConversionVersion version, ReadView view, Keyspace sourceRows) {
        this.plan = plan;
        keyBytesByIndex = new double[plan.target().indexes().size()];
        RowConverter converter = new RowConverter(plan.source(), plan.target(), zone, version);
        IndexKeyEncoder keyEncoder = new IndexKeyEncoder(plan.target());
        RowSample.visitRows(
                view, sourceRows, (keyBytes, row, weight) -> sampleRow(keyBytes, row, weight, converter, keyEncoder));
    }

    /** {@code sourceFileBytes} is the stored size of the source's {@code rowCount} rows. */
    Sizes estimateSizes(long rowCount, long sourceFileBytes) {
        if (sampledRowCount == 0) {
            return new Sizes(sourceFileBytes, 0, 0);
        }
        TableChange change = new TableChange(plan.source(), plan.target());
        KeyEffect keyEffect = change.getPrimaryKeyEffect();
        double scale = (double) rowCount / sampledRowCount;
        long overheadBytes = rowCount * ENTRY_OVERHEAD_BYTES;
        double builtBytes = 0;
        DoubleSummaryStatistics runBytes = new DoubleSummaryStatistics();
        runBytes.accept(0);
        for (IndexDefinition index : plan.listBuiltIndexes()) {
            double keyBytes = scale * keyBytesByIndex[plan.target().indexes().indexOf(index)];
            if (index.isPrimary()) {
                double compressedBytes = sourceFileBytes * getRowGrowth();
                double entryBytes = keyBytes + scale * convertedRowBytes;
                builtBytes += Math.clamp(entryBytes + overheadBytes, compressedBytes, MAX_EXPANSION * compressedBytes);
                runBytes.accept(keyEffect.keepsOrder() ? 0 : Math.max(entryBytes, compressedBytes));
            } else {
                builtBytes += keyBytes + overheadBytes;
                boolean isCopied =
                        change.findIdenticalIndex(index).isPresent() && !plan.hasRule(MigrationPlan.Rule.LOSSLESS_DROP);
                runBytes.accept(isCopied ? 0 : keyBytes);
            }
        }
        if (keyEffect == KeyEffect.MAY_COLLIDE) {
            double ownerBytes = scale * (keyBytesByIndex[0] + sourceKeyBytes);
            builtBytes += ownerBytes + overheadBytes;
            runBytes.accept(ownerBytes);
        }
        // A change records a tombstone and an entry.
        return new Sizes(
                (long) builtBytes, (long) runBytes.getMax(), (long) (2 * runBytes.getSum() / Math.max(1, rowCount)));
    }

    private double getRowGrowth() {
        return (double) (keyBytesByIndex[0] + convertedRowBytes) / (sourceKeyBytes + sourceRowBytes);
    }

    private void sampleRow(
            int keyBytes, byte[] row, double weight, RowConverter converter, IndexKeyEncoder keyEncoder) {
        ByteWriter converted = new ByteWriter();
        try (RowMemory.Scope _ = BuildMemory.openLimitScope()) {
            converter.convertRow(row, 0, row.length, converted);
        } catch (SqlException | RowMemory.RefusedException _) {
            return;
        }
        sampledRowCount += weight;
        sourceKeyBytes += weight * keyBytes;
        sourceRowBytes += weight * row.length;
        convertedRowBytes += weight * converted.length();
        keyEncoder.setRow(converted.array(), 0, converted.length());
        ByteWriter key = new ByteWriter();
        for (int indexNumber = 0; indexNumber < keyBytesByIndex.length; indexNumber++) {
            key.reset();
            keyEncoder.appendKey(indexNumber, key);
            keyBytesByIndex[indexNumber] += weight * key.length();
        }
    }
}
