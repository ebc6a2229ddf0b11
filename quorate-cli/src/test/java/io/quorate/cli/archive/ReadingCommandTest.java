package io.quorate.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadingCommandTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-10T09:30:00Z",
                "2027-01-10 09:30 utc",
                "2027-01-10T10:30:00+0100",
                "2027-01-10 04:00:00 -0530",
                "2027-01-10 10:30:00 +01:00",
                "2027-01-10 10:30 +01",
                "2027-01-10T09:30:00,000000000+00:00"
            })
    void parsesTheTimesThatCommonToolsPrint(String text) {
        assertThat(ReadingCommand.parseTime("--until", text)).isEqualTo("2027-01-10T09:30:00Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-10 09:30:00", "2027-01-10", "2027-01-10 09:30 CET", "2027-02-30T09:30Z", "10m"})
    void refusesAnAmbiguousOrInvalidTime(String text) {
        assertThatThrownBy(() -> ReadingCommand.parseTime("--until", text)).hasMessageContaining("with an offset");
    }
}
