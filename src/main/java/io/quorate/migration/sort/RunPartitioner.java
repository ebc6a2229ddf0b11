package io.quorate.migration.sort;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Divides the keys of sorted runs into ranges that can be merged independently. */
public final class RunPartitioner {
    /** Each partition reads the index of every run, so their number is bounded. */
    private static final int MAX_PARTITION_COUNT = 512;

    private RunPartitioner() {}

    /** Returns consecutive ranges of at least {@code minBytes} each, but for the last, that cover every key of {@code runs}. */
    public static List<KeyRange> partitionRuns(List<SortedRun> runs, long minBytes) throws IOException {
        long targetBytes =
                Math.max(minBytes, runs.stream().mapToLong(SortedRun::dataBytes).sum() / MAX_PARTITION_COUNT);
        TreeMap<byte[], Long> bytesByKey = new TreeMap<>(Arrays::compareUnsigned);
        for (SortedRun run : runs) {
            addSamples(run, bytesByKey);
        }
        List<byte[]> boundaries = new ArrayList<>();
        long rangeBytes = targetBytes;
        int remainingSamples = bytesByKey.size();
        for (Map.Entry<byte[], Long> sample : bytesByKey.entrySet()) {
            remainingSamples--;
            if (rangeBytes >= targetBytes || remainingSamples == 0) {
                boundaries.add(sample.getKey());
                rangeBytes = 0;
            }
            rangeBytes += sample.getValue();
        }
        return KeyRange.fromBoundaries(boundaries);
    }

    private static void addSamples(SortedRun run, Map<byte[], Long> bytesByKey) throws IOException {
        try (FileChannel channel = FileChannel.open(run.path())) {
            SortedRun.Index index = run.readIndex(channel);
            long endPosition = run.dataBytes();
            for (SortedRun.IndexEntry entry : index.entries().reversed()) {
                bytesByKey.merge(entry.key(), endPosition - entry.position(), Long::sum);
                endPosition = entry.position();
            }
            bytesByKey.putIfAbsent(KeyRange.getSuccessor(index.lastKey()), 0L);
        }
    }
}
