package io.quorate.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.admin.archive.ArchiveApi;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadingCommandTest {
    private static Optional<ArchiveApi.Status> createStatus(double lagSeconds, String... errors) {
        return Optional.of(
                new ArchiveApi.Status("1", "/a", null, null, 1L, lagSeconds, true, null, List.of(errors), null));
    }

    @Test
    void repeatsAFlushUntilTheArchiveIsCurrentOrHasAnError() {
        for (Optional<ArchiveApi.Status> last : List.of(createStatus(1), createStatus(32, "32 s behind"))) {
            Iterator<Optional<ArchiveApi.Status>> answers =
                    List.of(createStatus(12), createStatus(22), last).iterator();

            assertThat(ReadingCommand.repeatFlush(answers::next)).isEqualTo(last);
        }
    }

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
