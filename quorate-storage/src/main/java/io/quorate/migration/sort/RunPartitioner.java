package io.quorate.migration.sort;

import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Divides the keys of sorted runs into ranges that can be merged independently, by a sample of their indexes. */
final class RunPartitioner {
    private static final int SAMPLES_PER_RANGE = 64;

    private final long rangeBytes;
    private final long bytesPerSample;
    private final SplittableRandom random = new SplittableRandom(0);

    /** The sampled keys with the bytes that each represents. The first and last bound the keys of all runs. */
    private final TreeMap<byte[], Long> bytesByKey = new TreeMap<>(Arrays::compareUnsigned);

    private RunPartitioner(long rangeBytes) {
        this.rangeBytes = rangeBytes;
        bytesPerSample = Math.ceilDiv(rangeBytes, SAMPLES_PER_RANGE);
    }

    /** Returns consecutive ranges of about {@code rangeBytes} each that cover every key of {@code runs}. */
    static List<KeyRange> partitionRuns(List<SortedRun> runs, long rangeBytes) throws IOException {
        RunPartitioner partitioner = new RunPartitioner(rangeBytes);
        for (SortedRun run : runs) {
            partitioner.addSamples(run);
        }
        return partitioner.listRanges();
    }

    private void addSamples(SortedRun run) throws IOException {
        SortedRun.Index index = run.readIndex();
        long endPosition = run.dataBytes();
        for (SortedRun.IndexEntry entry : index.entries().reversed()) {
            long entryBytes = endPosition - entry.position();
            if (random.nextLong(bytesPerSample) < entryBytes) {
                bytesByKey.merge(entry.key(), Math.max(entryBytes, bytesPerSample), Long::sum);
            }
            endPosition = entry.position();
        }
        bytesByKey.putIfAbsent(index.entries().getFirst().key(), 0L);
        bytesByKey.putIfAbsent(KeyRange.getSuccessor(index.lastKey()), 0L);
    }

    private List<KeyRange> listRanges() {
        List<byte[]> boundaries = new ArrayList<>();
        long currentBytes = rangeBytes;
        int remainingSamples = bytesByKey.size();
        for (Map.Entry<byte[], Long> sample : bytesByKey.entrySet()) {
            remainingSamples--;
            if (currentBytes >= rangeBytes || remainingSamples == 0) {
                boundaries.add(sample.getKey());
                currentBytes = 0;
            }
            currentBytes += sample.getValue();
        }
        return KeyRange.fromBoundaries(boundaries);
    }
}
