package io.quorate.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ByteSizeTest {
    @ParameterizedTest
    @CsvSource({"1MiB, 1048576", "1536MiB, 1610612736", "20GiB, 21474836480", "2048TiB, 2251799813685248"})
    void parsesAndFormats(String text, long expectedBytes) {
        assertThat(ByteSize.parse(text)).isEqualTo(new ByteSize(expectedBytes)).hasToString(text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"20", "20GB", "0MiB", "-1GiB", "1.5GiB", "99999999999TiB"})
    void rejectsInvalidSize(String text) {
        assertThatThrownBy(() -> ByteSize.parse(text)).hasMessageContaining("'" + text + "', expected");
    }
}
