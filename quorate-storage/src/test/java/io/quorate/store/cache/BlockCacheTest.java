package io.quorate.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockCacheTest {
    private static final int CAPACITY_BYTES = 256 << 10;

    @Test
    void keepsBlockThatIsUsedWhileOthersPass() {
        ByteWriter target = new ByteWriter();
        try (BlockCache cache = new BlockCache(CAPACITY_BYTES)) {
            offerBlock(cache, 0);
            offerBlock(cache, 1);
            for (int id = 2; id < 1000; id++) {
                offerBlock(cache, id);
                assertThat(cache.copyBlock(0, target)).isTrue();
            }
            assertThat(target.toByteArray()).isEqualTo(createBlock(0));
            assertThat(cache.copyBlock(1, target)).isFalse();
        }
    }

    @Test
    void returnsOnlyWholeBlocksWhileOtherThreadsOverwriteThem() {
        try (BlockCache cache = new BlockCache(CAPACITY_BYTES / 8)) {
            assertThat(IntStream.range(0, 4)
                            .parallel()
                            .map(seed -> countHits(cache, seed))
                            .sum())
                    .isPositive();
        }
    }

    @Test
    void keepsTagOfRenewedBlock() {
        byte[] line = new byte[64];
        byte[] block = new byte[1000];
        new SplittableRandom(1).nextBytes(block);
        try (BlockCache cache = new BlockCache(CAPACITY_BYTES)) {
            assertThat(cache.copyLine(0, 128, line)).isEqualTo(BlockCache.NOT_CACHED);
            cache.offerBlock(0, block, 0, block.length, 63);
            for (int id = 1; id < 1000; id++) {
                offerBlock(cache, id);
                assertThat(cache.copyLine(0, 128, line)).isEqualTo(63);
                assertThat(line).isEqualTo(Arrays.copyOfRange(block, 128, 192));
            }
        }
    }

    @Test
    void returnsOnlyLinesAndTagsOfRequestedBlockWhileOtherThreadsOverwriteIt() {
        try (BlockCache cache = new BlockCache(CAPACITY_BYTES / 8)) {
            assertThat(IntStream.range(0, 4)
                            .parallel()
                            .map(seed -> countLineHits(cache, seed))
                            .sum())
                    .isPositive();
        }
    }

    private static int countLineHits(BlockCache cache, int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] line = new byte[64];
        int hitCount = 0;
        for (int i = 0; i < 200_000; i++) {
            int id = random.nextInt(16);
            int offset = random.nextInt(40) * line.length;
            byte[] block = createBlock(id);
            var _ = cache.prefetchSlot(id) + cache.prefetchLines(new long[] {cache.locateLine(id, offset)}, 1);
            int tag = cache.copyLine(id, offset, line);
            if (tag == BlockCache.NOT_CACHED) {
                cache.offerBlock(id, block, 0, block.length, id);
            } else {
                hitCount++;
                assertThat(tag).isEqualTo(id);
                assertThat(Arrays.mismatch(line, 0, line.length, block, offset, offset + line.length))
                        .isNegative();
            }
        }
        return hitCount;
    }

    private static int countHits(BlockCache cache, int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        ByteWriter target = new ByteWriter();
        int hitCount = 0;
        for (int i = 0; i < 200_000; i++) {
            int id = random.nextInt(16);
            if (cache.copyBlock(id, target)) {
                hitCount++;
                assertThat(Arrays.mismatch(target.toByteArray(), createBlock(id)))
                        .isNegative();
            } else {
                offerBlock(cache, id);
            }
        }
        return hitCount;
    }

    private static void offerBlock(BlockCache cache, int id) {
        byte[] block = createBlock(id);
        cache.offerBlock(id, block, 0, block.length);
    }

    private static byte[] createBlock(int id) {
        byte[] block = new byte[3000 + id % 16 * 131];
        Arrays.fill(block, (byte) (id + 1));
        return block;
    }
}
