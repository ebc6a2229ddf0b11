package io.quorate.migration;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;

import org.junit.jupiter.api.Test;

class MigrationCodecTest {

    @Test
    void refusesNewerFormatVersion() {
        assertRefusesNewerVersion("migration record", () -> MigrationCodec.decodeMigration(new byte[] {NEWER_VERSION}));
    }
}
