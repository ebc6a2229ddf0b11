package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeMemory;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BloomFilterTest {
    private static final int KEY_COUNT = 200_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hasFewFalsePositivesAndNoFalseNegativesEvenWhenClosed(boolean isOffHeap) {
        BloomFilter filter = new BloomFilter(KEY_COUNT, isOffHeap);
        try (filter) {
            streamKeys(0).forEach(key -> filter.addKey(key, key.length));

            assertThat(streamKeys(0).allMatch(filter::mayContain)).isTrue();
            assertThat(streamKeys(KEY_COUNT).filter(filter::mayContain).count()).isLessThan(KEY_COUNT / 50);
        }

        byte[] lateKey = {1};
        filter.addKey(lateKey, lateKey.length);
        assertThat(filter.mayContain(lateKey)).isTrue();
        assertThat(streamKeys(0).limit(100).allMatch(filter::mayContain)).isTrue();
    }

    @Test
    void holdsThreeBillionKeysAtThreeTimesItsCapacityInABudgetOf16Gibibytes() {
        StoreOptions options = StoreOptions.forMemory(new NodeMemory(16L << 30).getStoreBytes());

        assertThat(BloomFilter.computeCapacity(options.keyFilterBytes())).isGreaterThan(1_000_000_000L);
    }

    private static Stream<byte[]> streamKeys(int firstNumber) {
        return IntStream.range(firstNumber, firstNumber + KEY_COUNT)
                .mapToObj(number ->
                        ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
    }
}
