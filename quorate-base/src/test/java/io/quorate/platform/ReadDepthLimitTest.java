package io.quorate.platform;

import static io.quorate.platform.ReadDepthLimit.MIN_READER_DEPTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ReadDepthLimitTest {
    private static final int QUEUE_CAPACITY = 256;

    private final ReadDepthLimit limit = new ReadDepthLimit(QUEUE_CAPACITY);

    @Test
    void saturatedReadersShareHalfOfTheQueueEqually() {
        Random random = new Random(1);
        int[] depths = new int[8];
        for (int step = 0; step < 2000; step++) {
            int reader = random.nextInt(depths.length);
            int completedCount = random.nextInt(depths[reader] + 1);
            depths[reader] -= completedCount;
            limit.releaseReads(completedCount, depths[reader]);
            depths[reader] += limit.acquireReads(depths[reader], 1000);

            assertThat(depths[reader]).isGreaterThanOrEqualTo(MIN_READER_DEPTH);
            assertThat(Arrays.stream(depths).sum())
                    .isLessThanOrEqualTo(QUEUE_CAPACITY / 2 + depths.length * MIN_READER_DEPTH);
        }
        assertThat(depths).containsOnly(QUEUE_CAPACITY / 2 / depths.length);

        Arrays.stream(depths).forEach(depth -> limit.releaseReads(depth, 0));
        assertThat(limit.acquireReads(0, 1000)).isEqualTo(QUEUE_CAPACITY / 2);
    }
}
