package io.quorate.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Checks how a decoder treats the data of a future release. */
public final class FormatAssertions {
    /** Higher than the version of every format. */
    public static final byte NEWER_VERSION = 99;

    private FormatAssertions() {}

    /** Asserts that {@code decoding} fails, and names the format, {@link #NEWER_VERSION} and the supported version. */
    public static void assertRefusesNewerVersion(String formatName, ThrowingCallable decoding) {
        assertThatThrownBy(decoding)
                .hasMessageContainingAll(formatName, "format version=" + NEWER_VERSION, "supported version=");
    }
}
