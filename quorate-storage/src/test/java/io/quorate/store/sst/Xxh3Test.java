package io.quorate.store.sst;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Random;
import org.junit.jupiter.api.Test;

class Xxh3Test {
    @Test
    void equalsTheJavaImplementationAtEveryLength() {
        byte[] bytes = new byte[5000];
        new Random(1).nextBytes(bytes);
        for (int length = 0; length < 4200; length++) {
            int offset = length % 17;
            assertThat(Xxh3.hashBytes(bytes, offset, length))
                    .as("length=%d", length)
                    .isEqualTo(Hashing.xxh3_64().hashBytesToLong(bytes, offset, length));
        }
    }
}
