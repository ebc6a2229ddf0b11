package io.quorate.schema.collation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.Collation;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class CollationKeysTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            UTF8MB4_0900_AI_CI, Straße, STRASSE, 0
            UTF8MB4_0900_AI_CI, a, 'a ', -1
            UTF8MB4_0900_AI_CI, _, -, -1
            UTF8MB4_0900_AI_CI, 😀, 😁, -1
            UTF8MB4_UNICODE_CI, 😀, 😁, 0
            UTF8MB4_UNICODE_CI, é, 'E  ', 0
            UTF8MB4_GENERAL_CI, ß, s, 0
            UTF8MB4_GENERAL_CI, 'a \t', a, -1
            UTF8MB4_GENERAL_CI, 'a  b', 'a b', -1
            UTF8MB4_GENERAL_CI, 'a \t', 'a  \t', -1
            UTF8MB4_BIN, a, 'a b', -1
            UTF8MB4_BIN, ￥, 😀, -1
            UTF8MB4_0900_BIN, a, 'a ', -1
            LATIN1_SWEDISH_CI, z, Ä, -1
            LATIN1_SWEDISH_CI, ü, Y, 0
            LATIN1_BIN, €, é, -1
            """)
    void comparesAsMysql(Collation collation, String left, String right, int expectedOrder) {
        assertThat(Integer.signum(CollationKeys.of(collation).compare(left.getBytes(UTF_8), right.getBytes(UTF_8))))
                .isEqualTo(expectedOrder);
    }

    @ParameterizedTest
    @EnumSource
    void usesOneByteForEachAsciiCharacter(Collation collation) {
        byte[] string = "Order 2024-A_z/9".getBytes(UTF_8);
        assertThat(CollationKeys.of(collation).getKey(string)).hasSize(string.length + 1);
    }

    @Property
    void delimitsKeyOfMalformedInput(@ForAll Collation collation, @ForAll byte[] string) {
        byte[] key = CollationKeys.of(collation).getKey(string);
        assertThat(CollationKeys.of(collation).skipKey(key, 0, 0)).isEqualTo(key.length);
    }
}
