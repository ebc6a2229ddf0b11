package io.quorate.log;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskWitnessTest {

    @Test
    void refusesNewerFormatVersion(@TempDir Path directory) throws IOException {
        Path file = Files.write(
                directory.resolve("witness"),
                ByteBuffer.allocate(Long.BYTES).putLong(NEWER_VERSION).array());

        assertRefusesNewerVersion("disk witness", () -> DiskWitness.openExisting(file));
    }
}
