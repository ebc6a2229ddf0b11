package io.quorate.schema.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GtidSetTest {
    private static final UUID SOURCE = UUID.fromString("3e11fa47-71ca-11e1-9e33-c80aa9429562");

    @Test
    void normalizesItsText() {
        assertThat(GtidSet.parse(
                        " F0000000-0000-0000-0000-000000000000:7,\n%1$s:4-5:1-2:9:3, ,%1$s:8-6".formatted(SOURCE)))
                .hasToString(SOURCE + ":1-5:9,\nf0000000-0000-0000-0000-000000000000:7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"abc", "%s:0", "%s:1-", "%s:", "%s:99999999999999999999"})
    void refusesMalformedText(String format) {
        assertThatThrownBy(() -> GtidSet.parse(format.formatted(SOURCE))).hasMessageStartingWith("Malformed GTID set");
    }

    @Test
    void subtractsAsBitSetsDo() {
        Random random = new Random(1);
        for (int round = 0; round < 1000; round++) {
            BitSet expected = new BitSet();
            BitSet excluded = new BitSet();
            GtidSet difference = generateSet(random, expected).subtract(generateSet(random, excluded));
            expected.andNot(excluded);
            for (int number = 1; number < 50; number++) {
                assertThat(difference.contains(SOURCE, number)).isEqualTo(expected.get(number));
            }
            assertThat(difference.isEmpty()).isEqualTo(expected.isEmpty());
        }
    }

    private static GtidSet generateSet(Random random, BitSet numbers) {
        GtidSet set = new GtidSet();
        for (int count = random.nextInt(8); count > 0; count--) {
            int first = random.nextInt(1, 40);
            int last = first + random.nextInt(8);
            set.addInterval(SOURCE, first, last);
            numbers.set(first, last + 1);
        }
        return set;
    }
}
