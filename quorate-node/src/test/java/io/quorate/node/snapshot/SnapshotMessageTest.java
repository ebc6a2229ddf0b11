package io.quorate.node.snapshot;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;

import org.junit.jupiter.api.Test;

class SnapshotMessageTest {

    @Test
    void refusesNewerFormatVersion() {
        assertRefusesNewerVersion("snapshot message", () -> SnapshotMessage.decode(new byte[] {NEWER_VERSION}));
    }
}
