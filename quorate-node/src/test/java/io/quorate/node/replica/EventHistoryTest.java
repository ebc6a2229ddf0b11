package io.quorate.node.replica;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventHistoryTest {

    @Test
    void refusesNewerFormatVersion(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("events.json"),
                "{\"events\": [{\"type\": \"future_type\"}], \"format_version\": " + NEWER_VERSION + "}");

        assertRefusesNewerVersion("events.json", () -> new EventHistory(file));
    }
}
