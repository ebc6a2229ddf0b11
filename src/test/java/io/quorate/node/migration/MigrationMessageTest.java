package io.quorate.node.migration;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;

import org.junit.jupiter.api.Test;

class MigrationMessageTest {

    @Test
    void refusesNewerFormatVersion() {
        assertRefusesNewerVersion("migration message", () -> MigrationMessage.decode(new byte[] {NEWER_VERSION}));
    }
}
