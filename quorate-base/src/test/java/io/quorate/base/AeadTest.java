package io.quorate.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AeadTest {
    private final Aead aead = new Aead(new byte[] {1}, new byte[] {2});

    @Test
    void decryptsAnyPartOfABuffer() {
        byte[] content = new byte[5000];
        new Random(1).nextBytes(content);
        for (int length : List.of(0, 1, 15, 16, 1023, 1024, 1025, 2048, 4993)) {
            byte[] encrypted = aead.encrypt(new byte[] {9}, ByteBuffer.wrap(content, 7, length));

            assertThat(encrypted).startsWith(9);
            assertThat(aead.decrypt(encrypted, 1).orElseThrow()).isEqualTo(Arrays.copyOfRange(content, 7, 7 + length));
            assertThat(new Aead(new byte[] {1}, new byte[] {3}).decrypt(encrypted, 1))
                    .isEmpty();
        }
    }
}
