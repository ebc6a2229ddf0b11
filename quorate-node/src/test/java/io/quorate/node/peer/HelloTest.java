package io.quorate.node.peer;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class HelloTest {

    @Test
    void refusesNewerFormatVersion() {
        assertRefusesNewerVersion("peer hello", () -> Hello.decode(ByteBuffer.wrap(new byte[] {NEWER_VERSION})));
    }
}
