package io.quorate.migration.shadow;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;

import org.junit.jupiter.api.Test;

class BuildStateTest {

    @Test
    void refusesNewerFormatVersion() {
        assertRefusesNewerVersion("shadow table state", () -> BuildState.decode(new byte[] {NEWER_VERSION}));
    }
}
