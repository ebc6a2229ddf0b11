package io.quorate.workload.load;

import io.quorate.workload.table.WriteKind;
import java.util.random.RandomGenerator;

/** The share of each kind of write. What the three percentages leave is deletes. */
public enum WriteMix {
    STANDARD(60, 20, 15),
    HEAVY_DELETES(15, 5, 40);

    private final int unindexedPercent;
    private final int indexedPercent;
    private final int insertPercent;

    WriteMix(int unindexedPercent, int indexedPercent, int insertPercent) {
        this.unindexedPercent = unindexedPercent;
        this.indexedPercent = indexedPercent;
        this.insertPercent = insertPercent;
    }

    WriteKind chooseKind(RandomGenerator random) {
        int percentile = random.nextInt(100);
        if (percentile < unindexedPercent + indexedPercent) {
            return percentile < unindexedPercent ? WriteKind.UPDATE_UNINDEXED : WriteKind.UPDATE_INDEXED;
        }
        return percentile < unindexedPercent + indexedPercent + insertPercent ? WriteKind.INSERT : WriteKind.DELETE;
    }
}
