package io.quorate.mysql.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.mysql.PayloadReader;
import io.quorate.mysql.TestPackets;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ParameterDecoderTest {
    private static Object[] decodeParameters(ParameterDecoder decoder, String hex) {
        return decoder.readParameters(
                new PayloadReader(HexFormat.of().parseHex(hex.replace(" ", ""))), CharacterSet.UTF8MB4);
    }

    static Stream<Arguments> listTypedValues() {
        return Stream.of(
                Arguments.of("0100 ff", -1L),
                Arguments.of("0180 ff", 255L),
                Arguments.of("0300 feffffff", -2L),
                Arguments.of("0880 ffffffffffffffff", new BigInteger("18446744073709551615")),
                Arguments.of("0500 000000000000f83f", 1.5),
                Arguments.of("f600 04312e3530", new BigDecimal("1.50")),
                Arguments.of("0a00 04da070a11", LocalDate.of(2010, 10, 17)),
                Arguments.of("0c00 0bda070a11131b1e01000000", LocalDateTime.parse("2010-10-17T19:27:30.000001")),
                Arguments.of("0c00 0dda070a11131b1e01000000b6fe", Text.of("2010-10-17 19:27:30.000001-05:30")),
                Arguments.of("0700 0dda070a11131b1e000000000000", Text.of("2010-10-17 19:27:30+00:00")),
                Arguments.of("0b00 080101000000020304", Duration.parse("-P1DT2H3M4S")),
                Arguments.of("fd00 02c3a9", Text.of("é")),
                Arguments.of("fd00 01e9", new Binary(new byte[] {(byte) 0xE9})),
                Arguments.of("fc00 0161", new Binary(new byte[] {'a'})));
    }

    @ParameterizedTest
    @MethodSource("listTypedValues")
    void decodesValue(String typeAndValue, Object expected) {
        assertThat(decodeParameters(new ParameterDecoder(1, new byte[0]), "00 01" + typeAndValue))
                .containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "00 00, INVALID_ARGUMENTS",
        "00 01 0500 000000000000f87f, INVALID_ARGUMENTS",
        "00 01 f600 083165393939393939, INVALID_ARGUMENTS",
        "00 01 0a00 04da07021e, TRUNCATED_INCORRECT_VALUE",
        "00 01 fd00 feffffffffffffffff, MALFORMED_PACKET"
    })
    void refusesInvalidValue(String hex, ErrorCode expected) {
        TestPackets.assertFailsWith(expected, () -> decodeParameters(new ParameterDecoder(1, new byte[0]), hex));
    }

    @Test
    void keepsTypesBetweenExecutionsAndJoinsLongData() {
        ParameterDecoder decoder = new ParameterDecoder(2, new byte[0]);
        assertThat(decodeParameters(decoder, "01 01 fd00 0100 07")).containsExactly(null, 7L);
        decoder.appendLongData(0, new byte[] {'a'});
        decoder.appendLongData(0, new byte[] {'b'});
        assertThat(decodeParameters(decoder, "00 00 08")).containsExactly(Text.of("ab"), 8L);
    }

    @Test
    void decodesNullWithoutTypes() {
        assertThat(decodeParameters(new ParameterDecoder(1, new byte[0]), "01 00"))
                .containsOnlyNulls();
    }
}
